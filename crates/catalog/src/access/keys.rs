//! Which table's rows a column identifies. Site 7 and job 7 share a number and nothing else, so a
//! value that is restricted as one table's key does not restrict another table.

use super::references::TableColumn;
use crate::schema::{Schema, TableSchema};

/// Whether `schema` shows that the two columns identify rows of different tables.
pub(super) fn are_unrelated<'a>(
    schema: &'a Schema,
    left: TableColumn<'a>,
    right: TableColumn<'a>,
) -> bool {
    let (left_keys, right_keys) = (list_root_keys(schema, left), list_root_keys(schema, right));
    !left_keys.is_empty()
        && !right_keys.is_empty()
        && !left_keys.iter().any(|key| right_keys.contains(key))
}

/// The keys at which the references from `column` end. Empty if none is known.
fn list_root_keys<'a>(schema: &'a Schema, column: TableColumn<'a>) -> Vec<TableColumn<'a>> {
    let mut keys = list_terminal_columns(schema, column);
    keys.retain(|&own| is_row_key(own) || (own != column && own.is_unique()));
    keys
}

/// The columns at which the references from `column` end, which is itself if it has none.
pub(super) fn list_terminal_columns<'a>(
    schema: &'a Schema,
    column: TableColumn<'a>,
) -> Vec<TableColumn<'a>> {
    let mut columns = list_ancestors(schema, column);
    columns.retain(|&own| list_parents(schema, own).is_empty());
    columns
}

/// `column`, and the columns that it refers to directly or indirectly.
pub(super) fn list_ancestors<'a>(
    schema: &'a Schema,
    column: TableColumn<'a>,
) -> Vec<TableColumn<'a>> {
    let mut reached = vec![column];
    let mut index = 0;
    while let Some(&own) = reached.get(index) {
        for parent in list_parents(schema, own) {
            reached.extend((!reached.contains(&parent)).then_some(parent));
        }
        index += 1;
    }
    reached
}

/// A primary key of one column, or the `id` of one such as `(tenant_id, id)`.
pub(super) fn is_row_key(column: TableColumn) -> bool {
    let name = &column.get_schema().name;
    column.is_primary_key()
        || (column.table.primary_key.contains(&column.index)
            && (name.eq_ignore_ascii_case("id") || is_named_after(name, column.table)))
}

/// The columns that the foreign keys of `column` refer to. Without one, a name such as `job_id`
/// refers to the key of `jobs`.
fn list_parents<'a>(schema: &'a Schema, column: TableColumn<'a>) -> Vec<TableColumn<'a>> {
    let name = &column.get_schema().name;
    let mut parents = Vec::new();
    for key in column.table.iter_declared_foreign_keys() {
        let table = schema.tables.iter().find(|table| table.name == key.referenced_table);
        let pairs = key.columns.iter().filter(|(own, _)| own == name);
        parents.extend(pairs.filter_map(|(_, referenced)| {
            Some(TableColumn { table: table?, index: table?.find_column(referenced)? })
        }));
    }
    if parents.is_empty() {
        let tables = schema.tables.iter().filter(|table| is_named_after(name, table));
        let keys = tables.flat_map(|table| {
            table.primary_key.iter().map(move |&index| TableColumn { table, index })
        });
        parents.extend(keys.filter(|key| is_row_key(*key)));
    }
    parents.retain(|parent| *parent != column);
    parents
}

fn is_named_after(column_name: &str, table: &TableSchema) -> bool {
    let stem = ["_id", "Id", "ID"].iter().find_map(|suffix| column_name.strip_suffix(suffix));
    let Some(stem) = stem else { return false };
    let normalize = |name: &str| name.replace('_', "").to_lowercase();
    let (stem, table_name) = (normalize(stem), normalize(&table.name.name));
    matches!(table_name.strip_prefix(&stem), Some("" | "s" | "es"))
        || stem.strip_suffix('y').is_some_and(|own| table_name.strip_prefix(own) == Some("ies"))
}
