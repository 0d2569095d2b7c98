//! Which columns identify a row only together with others. With the key `(tenant_id, id)`, every
//! tenant has an invoice 7, so an equality with that column alone restricts nothing.

use muster_plan::Type;

use super::keys::{is_row_key, list_ancestors, list_terminal_columns};
use super::names::{has_label_name, has_tenant_name, has_user_name};
use super::references::TableColumn;
use crate::schema::{Schema, TableSchema};

/// What a column's value identifies by itself, from the safest case to the least safe.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum KeyPart {
    /// One row, because the column is unique or refers to a unique one.
    Unique,
    /// It is in no composite key, or names something outside it, like `tenant_id`.
    Independent,
    /// It may be a number or a name within the key's other columns.
    Ambiguous,
    /// It is the `id` of a key such as `(tenant_id, id)`.
    RowNumber,
}

/// `other` is the table whose rows `column` is compared with, or written to.
pub(super) fn classify_column<'a>(
    schema: &'a Schema,
    column: TableColumn<'a>,
    other: &'a TableSchema,
) -> KeyPart {
    let terminals = list_terminal_columns(schema, column);
    if terminals.iter().any(|own| own.is_unique()) {
        return KeyPart::Unique;
    }
    let is_in_both_tables = |sibling: TableColumn<'a>| {
        [column.table, other].into_iter().all(|table| {
            (0..table.columns.len()).map(|index| TableColumn { table, index }).any(|own| {
                own.get_schema().name == sibling.get_schema().name
                    || list_ancestors(schema, own).contains(&sibling)
            })
        })
    };
    let classify_in_key = |terminal: TableColumn<'a>, key: &[Option<usize>]| {
        let columns = key.iter().filter(|own| **own != Some(terminal.index));
        let columns = columns.map(|own| own.map(|index| TableColumn { index, ..terminal }));
        // Partitioning by time forces the time into the key, and it separates no owners.
        let siblings = Vec::from_iter(columns.filter(|own| !own.is_some_and(TableColumn::is_time)));
        let is_scope = key[0] == Some(terminal.index)
            && matches!(siblings[..], [Some(sibling)] if is_row_key(sibling));
        // Any column but a label can be the scope, unless it follows a tenant's column.
        let get_position =
            |own: TableColumn| key.iter().position(|&index| index == Some(own.index));
        let is_primary = key.iter().flatten().eq(&terminal.table.primary_key);
        let may_be_scope = |own| {
            let is_later = get_position(terminal) < get_position(own);
            // A label that starts a primary key, or names a user in one, can be the owner.
            let is_label = has_label_name(own)
                && if is_primary {
                    is_later && !has_user_name(own)
                } else {
                    is_later || !has_user_name(own)
                };
            is_reference(own) || !(is_label || (has_tenant_name(terminal) && is_later))
        };
        let has_shared_scope =
            || siblings.iter().flatten().any(|own| may_be_scope(*own) && is_in_both_tables(*own));
        if siblings.is_empty() || is_scope {
            KeyPart::Independent
        } else if is_row_key(terminal) {
            KeyPart::RowNumber
        } else if is_reference(terminal) && !has_shared_scope() {
            KeyPart::Independent
        } else {
            KeyPart::Ambiguous
        }
    };
    let parts = terminals.iter().flat_map(|&terminal| {
        let keys = terminal.table.indexes.iter().filter(|own| own.is_unique);
        keys.filter(move |own| own.columns.contains(&Some(terminal.index)))
            .map(move |own| classify_in_key(terminal, &own.columns))
    });
    parts.max().unwrap_or(KeyPart::Independent)
}

/// Whether `column` looks like the identifier of something else than its own row.
fn is_reference(column: TableColumn) -> bool {
    let is_uuid = column.get_schema().value_type == Some(Type::Uuid);
    !is_row_key(column) && (is_uuid || column.has_identifier_name() || column.has_foreign_key())
}

/// Whether an equality of the two columns alone relates their rows. `is_claim` says that `from`
/// equals a claim.
pub(super) fn is_whole_link<'a>(
    schema: &'a Schema,
    [from, to]: [TableColumn<'a>; 2],
    is_claim: bool,
) -> bool {
    let parts = [classify_column(schema, from, to.table), classify_column(schema, to, from.table)];
    match parts[0].max(parts[1]) {
        KeyPart::Unique | KeyPart::Independent => true,
        KeyPart::Ambiguous => is_claim || parts.contains(&KeyPart::Unique),
        KeyPart::RowNumber => false,
    }
}

/// Whether `columns` include every column of a composite unique key or foreign key of `table`.
pub(super) fn covers_composite_key(table: &TableSchema, columns: &[usize]) -> bool {
    let unique = table.indexes.iter().filter(|own| own.is_unique && own.predicate.is_none());
    let foreign = table
        .iter_declared_foreign_keys()
        .map(|key| Vec::from_iter(key.columns.iter().map(|(own, _)| table.find_column(own))));
    unique.map(|own| own.columns.clone()).chain(foreign).any(|key| {
        key.len() > 1 && key.iter().all(|own| own.is_some_and(|own| columns.contains(&own)))
    })
}
