//! Identifiers that rows of different tenants can share, although they are no part of a composite key.

use muster_plan::Type;

use super::keys::{is_row_key, list_ancestors, list_terminal_columns};
use super::references::TableColumn;
use crate::schema::Schema;

/// The column that names the table of a polymorphic reference, as `subject_type` does for
/// `subject_id` in Rails, and `content_type_id` for `object_id` in Django.
pub(super) fn find_type_column(column: TableColumn) -> Option<TableColumn> {
    if is_row_key(column) || column.has_foreign_key() {
        return None;
    }
    let names = [("_id", "_type"), ("Id", "Type"), ("object_id", "content_type_id")];
    names.into_iter().find_map(|(suffix, type_suffix)| {
        let stem = column.get_schema().name.strip_suffix(suffix)?;
        let index = column.table.find_column(&format!("{stem}{type_suffix}"))?;
        Some(TableColumn { index, ..column })
    })
}

/// Whether the polymorphic `reference` can equal `other` although it refers to another table.
pub(super) fn can_coincide<'a>(
    schema: &'a Schema,
    reference: TableColumn<'a>,
    other: TableColumn<'a>,
) -> bool {
    let types = [reference, other].map(|own| own.get_schema().value_type.as_ref());
    // A text `device_id` beside `device_type` refers to `devices`, if that table exists.
    types.iter().flatten().any(|own| own.is_integer())
        || (!types.contains(&Some(&Type::Uuid)) && list_ancestors(schema, reference).len() == 1)
}

/// Whether `reference` is in a table with the column `tenant`, and refers to a table that belongs to
/// no tenant. Only its name tells a tenant's column from a user's, which a join may leave on purpose.
pub(super) fn is_shared_by_tenants<'a>(
    schema: &'a Schema,
    reference: TableColumn<'a>,
    tenant: TableColumn<'a>,
) -> bool {
    const TENANT_NAMES: [&str; 6] =
        ["tenant", "org", "organization", "organisation", "company", "workspace"];
    let name = &tenant.get_schema().name;
    let stem = name.replace('_', "").to_lowercase();
    if !TENANT_NAMES.contains(&stem.trim_end_matches("id"))
        || reference.table.find_column(name).is_none_or(|index| index == reference.index)
        || reference.is_unique()
    {
        return false;
    }
    let owners = list_terminal_columns(schema, tenant);
    let mut tables =
        Vec::from_iter(list_ancestors(schema, reference)[1..].iter().map(|own| own.table));
    let mut table_index = 0;
    while let Some(&table) = tables.get(table_index) {
        if table.find_column(name).is_some()
            || owners.iter().any(|own| own.table.name == table.name)
        {
            return false;
        }
        let columns = (0..table.columns.len()).map(|index| TableColumn { table, index });
        for parent in columns.flat_map(|own| list_ancestors(schema, own)).map(|own| own.table) {
            tables.extend(tables.iter().all(|own| own.name != parent.name).then_some(parent));
        }
        table_index += 1;
    }
    !tables.is_empty()
}
