//! What a column's name says where the keys of two schemas have the same shape and another meaning.

use super::references::TableColumn;

const TENANT_NAMES: &str = "tenant org organization organisation company workspace";
const USER_NAMES: &str = "user uid sub profile person member employee staff worker technician \
    engineer driver agent owner author creator assignee sender recipient email username by to";
const EDITOR_NAMES: &str =
    "by creator editor updater modifier createdby updatedby modifiedby create write";
const LABEL_NAMES: &str = "name email username slug title number position version";

fn is_listed(names: &str, name: &str) -> bool {
    names.split(' ').any(|own| own == name)
}

/// The words of the column's name in lower case, without a last word `id`.
fn list_words(column: TableColumn) -> Vec<String> {
    let name = heck::AsSnakeCase(&column.get_schema().name).to_string();
    name.trim_end_matches("_id").split('_').map(str::to_owned).collect()
}

pub(super) fn has_tenant_name(column: TableColumn) -> bool {
    is_listed(TENANT_NAMES, list_words(column).concat().trim_end_matches("id"))
}

/// As in `user_id`, `leadTechnicianId`, `created_by` or `assigned_to`.
pub(super) fn has_user_name(column: TableColumn) -> bool {
    list_words(column).last().is_some_and(|own| is_listed(USER_NAMES, own))
}

/// Whether the column names or numbers its own row, so that it is no tenant.
pub(super) fn has_label_name(column: TableColumn) -> bool {
    is_listed(LABEL_NAMES, &column.get_schema().name.to_lowercase())
}

/// Whether `name` contains the column's name, without its last word `id`.
pub(super) fn is_named_in(column: TableColumn, name: &str) -> bool {
    name.to_lowercase().replace('_', "").contains(&list_words(column).concat())
}

/// As in `created_by` or `updated_by_id`, which say who has written a row, and not whose it is.
pub(super) fn has_editor_name(column: TableColumn) -> bool {
    let words = list_words(column);
    words[0] != "owned" && words.iter().any(|own| is_listed(EDITOR_NAMES, own))
}
