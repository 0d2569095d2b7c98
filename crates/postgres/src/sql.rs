//! Helpers for the text of statements and their arguments.

use muster_plan::{Collation, Expr, QueryPlan};

/// Formats each item and separates the results with commas.
pub(crate) fn join<T>(items: impl IntoIterator<Item = T>, format: impl Fn(T) -> String) -> String {
    items.into_iter().map(format).collect::<Vec<_>>().join(", ")
}

pub(crate) fn escape_nul(text: &str) -> String {
    text.replace('\0', "\\0")
}

/// Whether `plan` has an expression that only PostgreSQL evaluates, which can call any function.
pub(crate) fn has_sql_expression(plan: &QueryPlan) -> bool {
    plan.iter_expressions().any(|root| root.contains(|character| matches!(character, Expr::Sql(_))))
}

/// Whether `collation` can be dropped and created again. A prepared statement would keep the old one.
pub(crate) fn is_user_collation(collation: &Collation) -> bool {
    matches!(collation, Collation::Icu { name, .. } | Collation::Other { name, .. } if &*name.schema != "pg_catalog")
}

pub(crate) fn has_user_collation(plan: &QueryPlan) -> bool {
    let is_found = |expr: &Expr| expr.get_collation().is_some_and(is_user_collation);
    plan.order.iter().any(|key| is_user_collation(&key.collation))
        || plan.iter_expressions().any(|root| root.contains(is_found))
}
