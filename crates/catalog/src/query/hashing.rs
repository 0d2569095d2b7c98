//! Finds the values of an entry that the SQL does not select.

use std::collections::BTreeSet;

use muster_plan::{ColumnRef, Expr, GroupValue, Hashing, LinkKind, Output, QueryPlan, Type};

use crate::annotations::{KEYS, format_table_name};
use crate::diagnostic::{Problem, Result};
use crate::expr_tree::{collect_columns, reads_rows};

/// Devices may have the primary keys of `declared_sources`. Returns `None` if nothing is hashed.
pub(crate) fn plan_hashing(plan: &QueryPlan, declared_sources: &[usize]) -> Option<Hashing> {
    let readable = find_readable_columns(plan, declared_sources);
    let is_selected = |field: usize| {
        match &plan.output {
        Output::Rows { column_count } => field < *column_count,
        Output::Groups { columns, .. } => columns.iter().any(|column| {
            matches!(column.value, GroupValue::Field(item) | GroupValue::CountIf(item) if item == field)
        }),
    }
    };
    let key_columns: BTreeSet<ColumnRef> =
        (0..plan.sources.len()).flat_map(|source| iter_key_columns(plan, source)).collect();
    let is_identity = |field: usize| match (&plan.fields[field].expr, &plan.output) {
        (Expr::Column(column), _) if key_columns.contains(column) => true,
        (_, Output::Groups { group_fields, .. }) => group_fields.contains(&field),
        _ => false,
    };
    let fields = (0..plan.fields.len()).filter(|&field| {
        is_identity(field)
            && !is_selected(field)
            && !collect_columns(&plan.fields[field].expr).is_subset(&readable)
    });
    let witness_columns = key_columns.difference(&readable).copied().filter(|column| {
        let link = &plan.sources[column.source].link;
        link.as_ref().is_some_and(|link| link.kind == LinkKind::Subquery)
    });
    let mut hashing = Hashing {
        fields: fields.collect(),
        witness_columns: witness_columns.collect(),
        ..Hashing::default()
    };
    let sources = hashing.list_sources(plan).into_iter();
    let tables: BTreeSet<_> =
        sources.map(|source| plan.sources[source].table.name.clone()).collect();
    hashing.tables = tables.into_iter().collect();
    (!hashing.tables.is_empty()).then_some(hashing)
}

/// Refuses to sort by a key that a device gets only as a hash. `sort_fields` has `(field, line)`.
pub(super) fn check_sort_fields(
    plan: &QueryPlan,
    sort_fields: &[(usize, usize)],
    declared_sources: &[usize],
    input_sources: &[usize],
) -> Result<()> {
    let Output::Rows { column_count } = plan.output else { return Ok(()) };
    let readable = find_readable_columns(plan, declared_sources);
    for &(field, line) in sort_fields.iter().filter(|(field, _)| *field >= column_count) {
        let columns = collect_columns(&plan.fields[field].expr);
        let Some(column) =
            columns.difference(&readable).find(|item| !input_sources.contains(&item.source))
        else {
            continue;
        };
        let table = &plan.sources[column.source].table;
        let name = &table.columns[column.column].name;
        let message = format!("ORDER BY reads \"{name}\", which is not selected");
        let fix = format!(
            "select it, or let devices have it with the line \"-- {KEYS}: {}\" after \"-- name:\"",
            format_table_name(&table.name)
        );
        return Err(Problem::new(line, message, fix));
    }
    Ok(())
}

fn iter_key_columns(plan: &QueryPlan, source: usize) -> impl Iterator<Item = ColumnRef> {
    plan.sources[source].table.key.iter().map(move |&column| ColumnRef { source, column })
}

/// The columns that are selected or declared, or that equal such a column, a parameter or a literal.
fn find_readable_columns(plan: &QueryPlan, declared_sources: &[usize]) -> BTreeSet<ColumnRef> {
    let selected_fields: Vec<usize> = match &plan.output {
        Output::Rows { column_count } => (0..*column_count).collect(),
        Output::Groups { columns, group_fields, .. } => (group_fields.iter().copied())
            .filter(|&field| columns.iter().any(|column| column.value == GroupValue::Field(field)))
            .collect(),
    };
    let members =
        Vec::from_iter(selected_fields.iter().flat_map(|&field| plan.list_members(field)));
    let selected = selected_fields.iter().map(|&field| &plan.fields[field].expr).chain(&members);
    let filters = plan.sources.iter().flat_map(|source| &source.filter);
    let equalities = filters.flat_map(Expr::iter_equal_sides);
    let constant = equalities.filter(|(_, value)| !reads_rows(value)).map(|(column, _)| column);
    let mut readable: BTreeSet<_> = selected.chain(constant).filter_map(get_column).collect();
    readable.extend(declared_sources.iter().flat_map(|&source| iter_key_columns(plan, source)));
    // Each pass follows at least one more link of the tree.
    for _ in 1..plan.sources.len() {
        for (source, item) in plan.sources.iter().enumerate() {
            let Some(link) = &item.link else { continue };
            for &(parent_column, column) in &link.columns {
                let parent = ColumnRef { source: link.parent, column: parent_column };
                let child = ColumnRef { source, column };
                let is_inner = link.kind == LinkKind::InnerJoin;
                if readable.contains(&parent) || (is_inner && readable.contains(&child)) {
                    readable.extend([parent, child]);
                }
            }
        }
    }
    readable
}

/// Looks through the casts that lose nothing.
fn get_column(expr: &Expr) -> Option<ColumnRef> {
    match expr {
        Expr::Column(column) => Some(*column),
        Expr::Cast { operand, from: Type::Text(_) | Type::Uuid, to: Type::Text(None) }
        | Expr::Cast { operand, from: Type::Int2 | Type::Int4, to: Type::Int8 } => {
            get_column(operand)
        }
        _ => None,
    }
}
