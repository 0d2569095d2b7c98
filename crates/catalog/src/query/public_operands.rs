//! Sends the public columns of a join partner that a condition reads together with other rows.
//!
//! A device needs them to decide what its write does to such a condition, as in
//! `s.quantity > 0 OR NOT p.is_discontinued`. The list that selects them is often a large set, which is
//! confirmed at other positions than the join, and so proves nothing about it.

use std::sync::Arc;

use muster_plan::{ColumnRef, Expr, Field, LinkKind, Output, QueryPlan, Table};

use super::output::create_hidden_name;
use crate::expr_tree::collect_columns;

/// Appends those columns to the fields of each list, and of each count with real keys. Returns the indexes of the plans that changed.
pub(crate) fn add_public_operands(queries: &mut [Arc<QueryPlan>]) -> Vec<usize> {
    let mut changed_indexes = Vec::new();
    for index in 0..queries.len() {
        for column in list_unsent_operands(&queries[index]) {
            let table = &queries[index].sources[column.source].table;
            let public_field =
                queries.iter().find_map(|plan| find_public_field(plan, table, column.column));
            let Some(value_type) = public_field.map(|field| field.value_type.clone()) else {
                continue;
            };
            let fields = &mut Arc::make_mut(&mut queries[index]).fields;
            let (name, expr) = (create_hidden_name(fields.len()), Expr::Column(column));
            fields.push(Field { name, expr, value_type, is_nullable: true });
            changed_indexes.push(index);
        }
    }
    changed_indexes.dedup();
    changed_indexes
}

/// The columns that the residuals of `plan` read from its join partners, and that its entries lack.
/// The values of a partner whose key is hashed could identify it, so it has none.
fn list_unsent_operands(plan: &QueryPlan) -> Vec<ColumnRef> {
    if plan.is_part() || plan.hashing.is_some() && !matches!(plan.output, Output::Rows { .. }) {
        return Vec::new();
    }
    let hashed_sources =
        plan.hashing.as_ref().map_or(Vec::new(), |hashing| hashing.list_sources(plan));
    let residuals = plan.sources.iter().flat_map(|source| &source.residual);
    let columns = std::collections::BTreeSet::from_iter(residuals.flat_map(collect_columns));
    let is_unsent = |column: &ColumnRef| {
        plan.sources[column.source]
            .link
            .as_ref()
            .is_some_and(|link| link.kind != LinkKind::Subquery)
            && !hashed_sources.contains(&column.source)
            && plan.fields.iter().all(|field| field.expr != Expr::Column(*column))
    };
    columns.into_iter().filter(is_unsent).collect()
}

/// The field by which `plan` gives every token `column` of every row of `table`, with the row's key.
fn find_public_field<'a>(plan: &'a QueryPlan, table: &Table, column: usize) -> Option<&'a Field> {
    let ([source], Output::Rows { column_count }) = (&plan.sources[..], &plan.output) else {
        return None;
    };
    let is_public = source.table.name == table.name
        && source.filter.is_empty()
        && source.residual.is_empty()
        && plan.parameters.is_empty()
        && plan.limit.is_none()
        && plan.hashing.is_none()
        && !plan.is_part();
    let is_column = |field: &&Field| {
        matches!(field.expr, Expr::Column(selected)
            if source.table.columns[selected.column].name == table.columns[column].name)
    };
    plan.fields[..*column_count].iter().filter(|_| is_public).find(is_column)
}
