//! Finds the values that a one-to-many LEFT JOIN sends although its result may not show them.
//!
//! The part for the parents evaluates `coalesce(child.name, parent.name)` with NULL for the child, and
//! also does so for the parents that have one.

use std::collections::BTreeSet;

use muster_plan::{ColumnRef, Expr, LinkKind, QueryPlan, RowScope, SqlCall, Type, Value};

use crate::expr_tree::{collect_columns, rewrite_leaves};

/// The columns that `field` of `plan` reveals, if `plan` is among the parents of a join with
/// `parent_columns`. Those that the plan selects by themselves are left out.
pub(crate) fn list_unmatched_columns(
    plan: &QueryPlan,
    parent_columns: &[usize],
    field: usize,
) -> BTreeSet<ColumnRef> {
    // Without parent columns, the part has only the parents that have no child.
    if parent_columns.is_empty() || parent_columns.contains(&field) {
        return BTreeSet::new();
    }
    let mut null_sources = BTreeSet::new();
    for (index, source) in plan.sources.iter().enumerate() {
        let Some(link) = source.link.as_ref().filter(|link| link.kind == LinkKind::LeftJoin) else {
            continue;
        };
        let mut conjuncts = source.filter.iter().chain(&source.residual);
        if null_sources.contains(&link.parent)
            || conjuncts.any(|conjunct| is_never_true(&simplify_expr(conjunct, &null_sources)))
        {
            null_sources.insert(index);
        }
    }
    let mut columns = collect_columns(&simplify_expr(&plan.fields[field].expr, &null_sources));
    let selected =
        parent_columns.iter().filter(|&&column| column < plan.get_output_columns().len());
    let selected = Vec::from_iter(selected.map(|&selected| &plan.fields[selected].expr));
    columns.retain(|&column| !selected.contains(&&Expr::Column(column)));
    columns
}

/// `expr` with NULL for the columns of `null_sources`, and without the operands that have no effect then.
fn simplify_expr(expr: &Expr, null_sources: &BTreeSet<usize>) -> Expr {
    let mut expr = expr.clone();
    rewrite_leaves(&mut expr, &mut |leaf| {
        if matches!(leaf, Expr::Column(column) if null_sources.contains(&column.source)) {
            *leaf = create_constant(Value::Null);
        }
    });
    fold_constants(&mut expr);
    expr
}

fn fold_constants(expr: &mut Expr) {
    expr.list_operands_mut().into_iter().for_each(fold_constants);
    match expr {
        Expr::Case { branches, otherwise } => {
            branches.retain(|(condition, _)| !is_never_true(condition));
            if branches.is_empty() {
                *expr = (**otherwise).clone();
            }
        }
        Expr::Sql(call)
            if is_strict(call) && call.arguments.contains(&create_constant(Value::Null)) =>
        {
            *expr = create_constant(Value::Null);
        }
        _ => {}
    }
    match expr.evaluate(&RowScope { row: &[], parameters: &[] }) {
        Ok(Value::Unknown) | Err(_) => {}
        Ok(value) => *expr = create_constant(value),
    }
}

/// The evaluator does not read the type of a literal.
fn create_constant(value: Value) -> Expr {
    Expr::Literal(value, Type::Bool)
}

fn is_never_true(condition: &Expr) -> bool {
    matches!(condition, Expr::Literal(Value::Null | Value::Bool(false), _))
        || matches!(condition, Expr::And(operands) if operands.iter().any(is_never_true))
}

/// Whether a NULL argument is known to make the result NULL.
fn is_strict(call: &SqlCall) -> bool {
    const NAMES: [&str; 9] = [
        SqlCall::CAST,
        SqlCall::OUTPUT,
        "to_json",
        "to_jsonb",
        "extract",
        "date_trunc",
        "timezone",
        "age",
        "to_char",
    ];
    let is_operator = !call.name.contains(char::is_alphanumeric) && &*call.name != "||";
    is_operator || NAMES.contains(&&*call.name)
}
