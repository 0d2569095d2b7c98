//! The value of a USING column whose two sides have different types.

use muster_plan::{Type, find_common_type};

use crate::syntax::{Node, NodeKind, Select};

/// A call around the cast of an integer column to the wider type of its partner.
const WIDENED_INTEGER: &str = "a widened integer";

/// Returns `None` if the merged column is the left one as it is. As in PostgreSQL, it has the common
/// type, and an inner join takes it from the right side if only that needs no conversion.
pub(super) fn merge_columns(
    (left, left_type): (Node, Type),
    (right, right_type): (Node, Type),
    is_left_join: bool,
) -> Option<Node> {
    let common_type = match (&left_type, &right_type) {
        (Type::Date | Type::Timestamp, Type::TimestampTz) | (Type::Time, Type::Interval) => {
            right_type.clone()
        }
        (_, Type::Text(_)) if left_type.is_citext() => Type::Text(None),
        (Type::Numeric(Some(_)), Type::Numeric(None)) if !is_left_join => return Some(right),
        _ => find_common_type(&[Some(left_type.clone()), Some(right_type.clone())])?,
    };
    if common_type == left_type.strip_modifier() {
        return None;
    }
    let (line, converted) = (left.line, left.cast_to(&common_type));
    Some(match common_type {
        _ if common_type.is_integer() => {
            Node { kind: NodeKind::Call(WIDENED_INTEGER.into(), vec![converted]), line }
        }
        _ if common_type == right_type && !is_left_join => right,
        _ => converted,
    })
}

/// Whether two equal values of these types look the same, unlike the numerics 3 and 3.0.
pub(super) fn are_interchangeable(left: &Type, right: &Type) -> bool {
    match left.strip_modifier() {
        Type::Numeric(_) | Type::Interval | Type::Other(_) => false,
        candidate => {
            candidate == right.strip_modifier() || (candidate.is_integer() && right.is_integer())
        }
    }
}

/// Keeps the cast of a widened integer in `node` only where its width can change a result, so that
/// elsewhere the column stays a key. Returns whether it has kept one.
pub(super) fn resolve_widened_integers(node: &mut Node, is_width_needed: bool) -> bool {
    if let NodeKind::Call(name, operands) = &node.kind
        && name == WIDENED_INTEGER
    {
        *node = match &operands[0].kind {
            NodeKind::Cast(column, _) if !is_width_needed => (**column).clone(),
            _ => operands[0].clone(),
        };
        return resolve_widened_integers(node, false) | is_width_needed;
    }
    let is_width_needed = match &node.kind {
        NodeKind::Call(name, _) => !name.contains("json"),
        NodeKind::Aggregate(aggregate) => aggregate.name == "sum" || is_width_needed,
        NodeKind::Case { .. } | NodeKind::Window(_) => is_width_needed,
        _ => false,
    };
    let (operands, subquery) = node.get_parts_mut();
    let operands =
        operands.into_iter().map(|operand| resolve_widened_integers(operand, is_width_needed));
    operands.fold(subquery.is_some_and(resolve_select), |left, right| left | right)
}

/// Applies [`resolve_widened_integers`] to every clause.
pub(super) fn resolve_select(select: &mut Select) -> bool {
    let nodes = select.list_all_nodes_mut().into_iter();
    nodes.fold(false, |has_cast, node| resolve_widened_integers(node, false) | has_cast)
}

pub(super) fn is_widened_integer(node: &Node) -> bool {
    matches!(&node.kind, NodeKind::Call(name, _) if name == WIDENED_INTEGER)
}
