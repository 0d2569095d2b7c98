//! Identifiers that rows of different tenants can share, although they are no part of a composite key.

use std::collections::BTreeSet;

use muster_plan::Type;

use super::keys::{is_row_key, list_ancestors};
use super::names::{has_editor_name, has_tenant_name, has_user_name, is_named_in};
use super::references::TableColumn;
use crate::schema::{Schema, TableSchema};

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

/// Whether the name of `reference` says what it identifies, so that the type beside it is only an
/// attribute, as `device_type` is beside a `device_id` that equals `:auth_device_id`.
pub(super) fn names_one_kind<'a>(
    schema: &'a Schema,
    reference: TableColumn<'a>,
    claim_names: &[String],
) -> bool {
    list_ancestors(schema, reference).len() > 1
        || has_tenant_name(reference)
        || claim_names
            .iter()
            .map(String::as_str)
            .chain(["user"])
            .any(|own| is_named_in(reference, own))
}

/// Whether an equality of `from`, in a restricted row, and `to` can lead to another tenant's rows.
/// `claim_columns` equal a claim in that row, and `owner_columns` in any restricted row. `linked_columns`
/// have restricted their rows, so they name an owner.
pub(super) fn is_shared_by_tenants<'a>(
    schema: &'a Schema,
    [from, to]: [TableColumn<'a>; 2],
    claim_columns: &[usize],
    owner_columns: &[TableColumn<'a>],
    linked_columns: &[TableColumn<'a>],
) -> bool {
    // Another key of the row that a claim identifies is as good as that claim.
    if from.is_unique() && from.table.has_unique_key_within(claim_columns) {
        return false;
    }
    // A join from a user's rows, or from a membership, leaves them on purpose.
    let is_membership = |owner: TableColumn| {
        owner.table.name == from.table.name
            && from.table.has_unique_key_within(&[owner.index, from.index])
    };
    let may_be_tenant = |&own: &TableColumn| {
        has_tenant_name(own) || !(has_user_name(own) || own.is_unique() || is_membership(own))
    };
    let has_membership = owner_columns.iter().copied().any(is_membership);
    let implied = TableColumn::iter_columns(from.table)
        .filter(|&own| has_tenant_name(own) && !has_membership);
    // A link by a tenant's column is shared only beside another tenant's claim.
    let may_be_tenant =
        |own: &TableColumn| may_be_tenant(own) && (has_tenant_name(*own) || !has_tenant_name(to));
    let implied = implied.filter(|_| !has_tenant_name(to));
    let mut tenants = owner_columns.iter().copied().filter(may_be_tenant).chain(implied);
    let restricting_columns = [owner_columns, linked_columns].concat();
    tenants.any(|own| is_shared_by_owners(schema, [from, to], own, &restricting_columns))
}

/// Whether the rows of `to` belong to values of `owner`, and the row that `to` identifies does not.
fn is_shared_by_owners<'a>(
    schema: &'a Schema,
    [from, to]: [TableColumn<'a>; 2],
    owner: TableColumn<'a>,
    restricting_columns: &[TableColumn<'a>],
) -> bool {
    let owner_keys = list_ancestors(schema, owner);
    let is_owner = |column: TableColumn<'a>| {
        column.get_schema().name == owner.get_schema().name || owner_keys.contains(&column)
    };
    if to.is_unique() || is_owner(to) || is_owner(from) {
        return false;
    }
    let reaches_owner = |table, is_followed: &dyn Fn(TableColumn<'a>) -> bool| {
        list_reachable_columns(schema, table, is_followed).into_iter().any(is_owner)
    };
    let keys = [from, to].into_iter().flat_map(|own| {
        list_ancestors(schema, own)
            .into_iter()
            .skip(usize::from(!own.is_unique() && !is_row_key(own)))
    });
    let keys = Vec::from_iter(keys);
    // The schema says nothing about such an identifier, and numbers can repeat in each tenant.
    if keys.is_empty()
        && (!has_tenant_name(owner) || to.get_schema().value_type == Some(Type::Uuid))
    {
        return false;
    }
    // A row belongs to the tenant of its author or of an optional parent, but not to their depot.
    let is_followed: fn(TableColumn) -> bool = match has_tenant_name(owner) {
        true => |_| true,
        false => |own| !own.get_schema().is_nullable && !has_user_name(own),
    };
    // Where the joined table has the owner's column, an optional person gives the key no owner.
    let is_owning: fn(TableColumn) -> bool = match TableColumn::iter_columns(to.table).any(is_owner)
    {
        true => |own| !(has_editor_name(own) || has_user_name(own) && own.get_schema().is_nullable),
        false => |own| !has_editor_name(own),
    };
    let editors = restricting_columns.iter().filter(|&&own| has_editor_name(own));
    let person_keys = Vec::from_iter(editors.flat_map(|&own| list_ancestors(schema, own)));
    let names_person = |own| {
        has_user_name(own)
            || has_editor_name(own)
            || list_ancestors(schema, own).iter().any(|key| person_keys.contains(key))
    };
    // A row that has its own tenant does not take that of the key's editor.
    let has_own_tenant = reaches_owner(to.table, &|own| {
        own != to && !own.get_schema().is_nullable && !names_person(own)
    });
    let is_restricting =
        |own| restricting_columns.contains(&own) && !(has_own_tenant && has_editor_name(own));
    reaches_owner(to.table, &is_followed)
        && !keys
            .into_iter()
            .any(|own| reaches_owner(own.table, &|own| is_owning(own) || is_restricting(own)))
}

/// The columns of `table`, and of each table to which references that satisfy `is_followed` lead.
fn list_reachable_columns<'a>(
    schema: &'a Schema,
    table: &'a TableSchema,
    is_followed: &dyn Fn(TableColumn<'a>) -> bool,
) -> Vec<TableColumn<'a>> {
    let mut columns = Vec::from_iter(TableColumn::iter_columns(table));
    let mut table_names = BTreeSet::from([&table.name]);
    let mut index = 0;
    while let Some(&column) = columns.get(index) {
        for parent in list_ancestors(schema, column).into_iter().filter(|_| is_followed(column)) {
            if table_names.insert(&parent.table.name) {
                columns.extend(TableColumn::iter_columns(parent.table));
            }
        }
        index += 1;
    }
    columns
}
