//! Which equalities with a restricted row restrict another row. Only keys and declarations decide.

use muster_plan::Type;

use super::declarations::{ACCESS_FILE, ColumnName, LINK, POLYMORPHIC, format_declared_columns};
use super::references::TableColumn;
use crate::diagnostic::Problem;
use crate::schema::Schema;

/// `(from, to)`: the column `to` of a row equals the column `from` of a restricted row.
pub(super) type Equality<'a> = (TableColumn<'a>, TableColumn<'a>);

/// Returns those of `equalities`, all between the same two rows, that restrict the second row.
pub(super) fn find_link<'a>(
    schema: &'a Schema,
    equalities: &[Equality<'a>],
) -> Option<Vec<Equality<'a>>> {
    let select_all = |is_match: &dyn Fn(usize, Equality<'a>) -> bool, count: usize| {
        let find_match = |index| equalities.iter().copied().find(|&pair| is_match(index, pair));
        (0..count).map(find_match).collect::<Option<Vec<_>>>()
    };
    let select_one = |is_match: &dyn Fn(Equality<'a>) -> bool| select_all(&|_, it| is_match(it), 1);
    let (source, target) = equalities.first().map(|(from, to)| (from.table, to.table))?;
    let find_parent_key = || {
        let keys = source.iter_declared_foreign_keys();
        keys.filter(|key| key.referenced_table == target.name).find_map(|key| {
            let is_match = |index: usize, (from, to): Equality| {
                let (child, parent) = &key.columns[index];
                from.get_schema().name == *child && to.get_schema().name == *parent
            };
            select_all(&is_match, key.columns.len())
        })
    };
    let find_same_key = || {
        let keys = target.indexes.iter().filter(|key| key.is_unique && key.predicate.is_none());
        let mut keys = Vec::from_iter(keys);
        keys.sort_by_key(|key| &key.columns);
        keys.into_iter().find_map(|key| {
            let is_match = |index: usize, (from, to): Equality| {
                from == to && key.columns[index] == Some(to.index)
            };
            select_all(&is_match, key.columns.len())
        })
    };
    let find_declared = || {
        schema.access.links.iter().find_map(|link| {
            let is_match = |index: usize, (from, to): Equality<'a>| {
                // A reference grants its parent, and so what a link from the parent's key grants.
                let is_parent =
                    |parent: &TableColumn| link[index].0 == *parent && parent.is_unique();
                link[index].1 == to
                    && (link[index].0 == from
                        || (link.len() == 1 && list_ancestors(schema, from).iter().any(is_parent)))
            };
            select_all(&is_match, link.len())
        })
    };
    let find_any = || {
        select_one(&|pair| {
            schema.access.allows_all_links
                && can_link(schema, pair)
                && !is_part_of_foreign_key(pair, equalities)
        })
    };
    select_one(&|(from, to)| to.is_unique() && list_ancestors(schema, from).contains(&to))
        .or_else(find_parent_key)
        .or_else(find_same_key)
        .or_else(find_declared)
        .or_else(find_any)
}

/// Whether `equalities` have only some columns of a foreign key between the two tables, `pair` among them.
fn is_part_of_foreign_key<'a>(pair: Equality<'a>, equalities: &[Equality<'a>]) -> bool {
    let is_part = |orient: fn(Equality<'a>) -> Equality<'a>| {
        let get_names = |pair| {
            let (child, parent) = orient(pair);
            (child.get_schema().name.clone(), parent.get_schema().name.clone())
        };
        let (child, parent) = orient(pair);
        let equated = Vec::from_iter(equalities.iter().copied().map(get_names));
        child.table.iter_declared_foreign_keys().any(|key| {
            key.referenced_table == parent.table.name
                && !parent.is_unique()
                && key.columns.contains(&get_names(pair))
                && !key.columns.iter().all(|names| equated.contains(names))
        })
    };
    is_part(|pair| pair) || is_part(|(from, to)| (to, from))
}

/// Whether the equality may relate two rows. A flag or an enum has a few values that cover every row.
pub(super) fn can_link<'a>(schema: &'a Schema, (from, to): Equality<'a>) -> bool {
    !is_enumerable(from) && !are_unrelated(schema, from, to)
}

fn is_enumerable(column: TableColumn) -> bool {
    matches!(column.get_schema().value_type, Some(Type::Bool | Type::Enum(_)))
}

/// Adds the declaration that makes a link of `equalities` to `problem`, if they can be one.
pub(super) fn suggest_link<'a>(
    schema: &'a Schema,
    equalities: &[Equality<'a>],
    problem: &mut Problem,
) {
    let refers_back = |(from, to): &Equality<'a>| list_ancestors(schema, *to).contains(from);
    let whole_key = equalities.iter().find(|pair| pair.0.is_unique() && refers_back(pair));
    let equalities = whole_key.map_or(equalities, std::slice::from_ref);
    let (from, to): (Vec<_>, Vec<_>) =
        equalities.iter().copied().filter(|(from, _)| !is_enumerable(*from)).unzip();
    if from.is_empty() {
        return;
    }
    let [from_text, to_text] = [&from, &to].map(|columns| format_declared_columns(schema, columns));
    let line = format!("{LINK}: {from_text} -> {to_text}");
    let may_be_polymorphic = |column: &TableColumn| {
        !column.has_foreign_key()
            && !column.is_unique()
            && schema.access.find_type_column(*column).is_none()
    };
    let note = match from.len() == 1 && from.iter().chain(&to).any(may_be_polymorphic) {
        true => format!(" (a column that can refer to several tables also needs {POLYMORPHIC}:)"),
        false => String::new(),
    };
    problem.fix = format!(
        "if whoever reaches a row of {} may reach every row of {} that this equality matches, \
         add `{line}` to {ACCESS_FILE}{note}. Otherwise {}",
        from[0].table.name, to[0].table.name, problem.fix
    );
    problem.declaration = Some(line);
}

/// Whether the two columns identify rows of different tables, and no declared link says otherwise.
/// Site 7 and job 7 share a number and nothing else.
pub(super) fn are_unrelated<'a>(
    schema: &'a Schema,
    left: TableColumn<'a>,
    right: TableColumn<'a>,
) -> bool {
    let [left_keys, right_keys] = [left, right].map(|column| list_root_keys(schema, column));
    let is_declared = || {
        let [left, right] = [left, right].map(|column| list_ancestors(schema, column));
        let has_column =
            |columns: &[TableColumn], name: &ColumnName| columns.iter().any(|it| name == it);
        schema.access.links.iter().flatten().any(|(from, to)| {
            [(from, to), (to, from)]
                .into_iter()
                .any(|(first, second)| has_column(&left, first) && has_column(&right, second))
        })
    };
    !left_keys.is_empty()
        && !right_keys.is_empty()
        && !left_keys.iter().any(|key| right_keys.contains(key))
        && !is_declared()
}

/// The unique keys at which the references from `column` end. Empty if none is known.
pub(super) fn list_root_keys<'a>(
    schema: &'a Schema,
    column: TableColumn<'a>,
) -> Vec<TableColumn<'a>> {
    let mut keys = list_ancestors(schema, column);
    keys.retain(|&key| {
        (key.is_primary_key() || (key != column && key.is_unique()))
            && list_parents(schema, key).is_empty()
    });
    keys
}

/// `column`, and the columns that it refers to directly or indirectly, nearest first.
pub(super) fn list_ancestors<'a>(
    schema: &'a Schema,
    column: TableColumn<'a>,
) -> Vec<TableColumn<'a>> {
    let mut reached = vec![column];
    let mut index = 0;
    while let Some(&child) = reached.get(index) {
        for parent in list_parents(schema, child) {
            reached.extend((!reached.contains(&parent)).then_some(parent));
        }
        index += 1;
    }
    reached
}

/// The other columns that the foreign keys of `column` refer to.
fn list_parents<'a>(schema: &'a Schema, column: TableColumn<'a>) -> Vec<TableColumn<'a>> {
    let mut parents = Vec::new();
    for key in column.table.iter_declared_foreign_keys() {
        let table = schema.tables.iter().find(|table| table.name == key.referenced_table);
        let pairs = key.columns.iter().filter(|(child, _)| *child == column.get_schema().name);
        parents.extend(pairs.filter_map(|(_, referenced)| {
            Some(TableColumn { table: table?, index: table?.find_column(referenced)? })
        }));
    }
    parents.retain(|parent| *parent != column);
    parents
}
