//! Rewrites the scalar subqueries of a policy as EXISTS. A device would evaluate a scalar subquery,
//! and so receive the rows that the policy hides.

use muster_plan::CompareOperator::{Equal, IsDistinctFrom};

use crate::composition::has_one_row_at_most;
use crate::schema::Schema;
use crate::syntax::{Node, NodeKind, Select, SelectItem};

/// Only whether `condition` is true matters. A subquery that has no proven rewrite stays.
pub(super) fn rewrite_scalar_subqueries(schema: &Schema, condition: &mut Node) {
    if let NodeKind::And(operands) | NodeKind::Or(operands) = &mut condition.kind {
        return operands.iter_mut().for_each(|operand| rewrite_scalar_subqueries(schema, operand));
    }
    rewrite_null_safe_test(schema, condition);
    if let Some(mut select) = take_subquery(schema, condition, true) {
        select.condition = Node::conjoin(select.condition.into_iter().chain([condition.clone()]));
        condition.kind = NodeKind::Exists(Select { limit: None, ..select }.into());
    }
    rewrite_nested_conditions(schema, condition);
}

/// A subquery is distinct from a constant unless it has a row that equals it, as in `IS NOT TRUE`.
fn rewrite_null_safe_test(schema: &Schema, node: &mut Node) {
    match &mut node.kind {
        NodeKind::Not(operand) => rewrite_null_safe_test(schema, operand),
        NodeKind::Compare(IsDistinctFrom, left, right) if is_non_null_constant(right) => {
            let kind = NodeKind::Compare(Equal, left.clone(), right.clone());
            let mut equality = Node { kind, line: node.line };
            rewrite_scalar_subqueries(schema, &mut equality);
            if let NodeKind::Exists(_) = equality.kind {
                node.kind = NodeKind::Not(equality.into());
            }
        }
        _ => {}
    }
}

fn is_non_null_constant(node: &Node) -> bool {
    match &node.kind {
        NodeKind::Cast(operand, _) => is_non_null_constant(operand),
        kind => matches!(kind, NodeKind::Bool(_) | NodeKind::Number(_) | NodeKind::String(_)),
    }
}

fn rewrite_nested_conditions(schema: &Schema, node: &mut Node) {
    let (operands, subquery) = node.get_parts_mut();
    operands.into_iter().for_each(|operand| rewrite_nested_conditions(schema, operand));
    if let Some(condition) = subquery.and_then(|subquery| subquery.condition.as_mut()) {
        rewrite_scalar_subqueries(schema, condition);
    }
}

/// Replaces a subquery in `node` with its column, and returns it. Without a row in that subquery,
/// `node` is NULL, or may be false if `is_condition`.
fn take_subquery(schema: &Schema, node: &mut Node, is_condition: bool) -> Option<Select> {
    use NodeKind::{Cast, Compare, CompareArray, Not, ScalarSubquery};
    match &node.kind {
        ScalarSubquery(select) => {
            let [SelectItem::Expression { node: column, .. }] = select.items.as_slice() else {
                return None;
            };
            let keeps_row =
                |limit: &Node| matches!(&limit.kind, NodeKind::Number(number) if number == "1");
            let is_lookup = matches!(column.kind, NodeKind::Column(_))
                && !select.may_group()
                && select.limit.iter().all(keeps_row)
                && has_one_row_at_most(schema, select);
            let select = is_lookup.then(|| (**select).clone())?;
            *node = column.clone();
            Some(select)
        }
        Compare(IsDistinctFrom, ..) => None,
        CompareArray { is_all, .. } if *is_all || !is_condition => None,
        Compare(..) | CompareArray { .. } | Cast(..) | Not(_) => {
            node.get_parts_mut().0.into_iter().find_map(|item| take_subquery(schema, item, false))
        }
        _ => None,
    }
}
