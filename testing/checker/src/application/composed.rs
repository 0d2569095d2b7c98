//! Queries whose result rows are neither rows of one table nor plain counts of them.

use std::ops::ControlFlow;

use sqlparser::ast::{
    self, Expr, LimitClause, SetExpr, TableFactor, visit_expressions, visit_relations,
};

use super::query::{Query, Source, get_expression, take_limit};
use super::syntax::{find_table, get_column_name, get_name_parts};
use crate::history::Table;

const AGGREGATE_NAMES: [&str; 7] = ["sum", "avg", "min", "max", "bool_and", "bool_or", "every"];

/// Returns `None` unless `query` is composed. The checker then knows only which tables it reads.
pub(super) fn analyze_composed(
    name: &str,
    sql: &str,
    query: &ast::Query,
    tables: &[Table],
) -> Option<Query> {
    let mut sources = Vec::new();
    let _: ControlFlow<()> = visit_relations(query, |name| {
        sources.extend(find_table(tables, name).map(|table| Source { table, filters: Vec::new() }));
        ControlFlow::Continue(())
    });
    let mut members = query.clone();
    let limit = take_limit(&mut members);
    (is_composed(query) && !sources.is_empty()).then(|| Query {
        name: name.to_owned(),
        sql: sql.to_owned(),
        member_sql: members.to_string(),
        limit,
        is_ordered: query.order_by.is_some(),
        is_composed: true,
        id_column: find_id_column(&query.body),
        sources,
        ..Query::default()
    })
}

fn is_composed(query: &ast::Query) -> bool {
    let SetExpr::Select(select) = &*query.body else { return true };
    let has_composed_value = visit_expressions(query, |expression| {
        let is_composed = match expression {
            Expr::Subquery(_) => true,
            Expr::Function(function) => {
                let name = get_name_parts(&function.name).pop().unwrap_or_default();
                function.over.is_some()
                    || name.ends_with("_agg")
                    || AGGREGATE_NAMES.contains(&name.as_str())
            }
            _ => false,
        };
        if is_composed { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    let mut factors = select
        .from
        .iter()
        .flat_map(|item| item.joins.iter().map(|join| &join.relation).chain([&item.relation]));
    has_composed_value.is_break()
        || factors.any(|factor| !matches!(factor, TableFactor::Table { .. }))
        || query.with.is_some()
        || select.distinct.is_some()
        || select.having.is_some()
        || matches!(query.limit_clause, Some(LimitClause::LimitOffset { offset: Some(_), .. }))
}

fn find_id_column(body: &SetExpr) -> Option<usize> {
    match body {
        SetExpr::SetOperation { left, .. } => find_id_column(left),
        SetExpr::Select(select) => select.projection.iter().position(|item| {
            get_expression(item).and_then(get_column_name).is_some_and(|column| column.name == "id")
        }),
        _ => None,
    }
}
