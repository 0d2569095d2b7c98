//! Keeps a part from evaluating an expression for a row on which a condition skips it.
//!
//! A part evaluates each input for every row, so `price / quantity` must not be an input of its own
//! if a CASE, an OR or a HAVING that the device evaluates protects it.

use muster_plan::CompareOperator;

use crate::syntax::{Node, NodeKind, Select};

/// What becomes of an input that can fail and that a condition may skip.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum GuardMode {
    /// The parts select its operands, and the device evaluates it. The device may lack a function.
    Device,
    /// The parts evaluate it under those of the conditions that they can evaluate.
    Parts,
}

/// Whether the node itself, and not only one of its operands, can raise an error.
fn is_partial(kind: &NodeKind) -> bool {
    const TOTAL_CALLS: [&str; 15] = [
        "coalesce",
        "nullif",
        "greatest",
        "least",
        "array",
        "||",
        "lower",
        "upper",
        "length",
        "->",
        "->>",
        "to_json",
        "to_jsonb",
        "json_build_object",
        "jsonb_build_object",
    ];
    match kind {
        NodeKind::Cast(operand, name) => {
            name.name != ["text"] && !operand.list_aliases().is_empty()
        }
        NodeKind::Call(name, _) => !TOTAL_CALLS.contains(&name.as_str()),
        _ => false,
    }
}

pub(super) fn can_fail(node: &Node) -> bool {
    node.contains(is_partial)
}

/// For each operand of [`Node::get_parts_mut`], the conditions under each of which it is skipped.
pub(super) fn list_skip_conditions(node: &Node) -> Vec<Vec<Node>> {
    let create_node = |kind| Node { kind, line: node.line };
    let negate = |operand: Node| create_node(NodeKind::Not(operand.into()));
    let list_preceding = |conditions: Vec<Node>| {
        Vec::from_iter((0..conditions.len()).map(|index| conditions[..index].to_vec()))
    };
    match &node.kind {
        NodeKind::Or(operands) => list_preceding(operands.clone()),
        NodeKind::And(operands) => list_preceding(operands.iter().cloned().map(negate).collect()),
        NodeKind::Call(name, operands) if name == "coalesce" => {
            let is_null = |own: &Node| create_node(NodeKind::IsNull(own.clone().into()));
            list_preceding(operands.iter().map(is_null).map(negate).collect())
        }
        NodeKind::Case { operand, branches, otherwise } => {
            let (mut lists, mut preceding) = (Vec::new(), Vec::new());
            for (value, _) in branches {
                let condition = operand.as_ref().map_or(value.clone(), |own| {
                    create_node(NodeKind::Compare(
                        CompareOperator::Equal,
                        own.clone(),
                        value.clone().into(),
                    ))
                });
                lists.extend([
                    preceding.clone(),
                    [&preceding[..], &[create_not_true(&condition)]].concat(),
                ]);
                preceding.push(condition);
            }
            lists.extend(operand.iter().map(|_| Vec::new()));
            lists.extend(otherwise.iter().map(|_| preceding.clone()));
            lists
        }
        _ => Vec::new(),
    }
}

/// `value`, or NULL if one of `skip_conditions` is true.
pub(super) fn add_guards(value: &Node, skip_conditions: impl Iterator<Item = Node>) -> Node {
    let create_node = |kind| Node { kind, line: value.line };
    let branches = Vec::from_iter(skip_conditions.map(|own| (own, create_node(NodeKind::Null))));
    if branches.is_empty() {
        return value.clone();
    }
    create_node(NodeKind::Case { operand: None, branches, otherwise: Some(value.clone().into()) })
}

/// `select` without any input row if one of `skip_conditions` is true.
pub(super) fn guard_subquery<'a>(
    select: &Select,
    skip_conditions: impl Iterator<Item = &'a Node>,
) -> Select {
    let conjuncts = select.condition.iter().cloned().chain(skip_conditions.map(create_not_true));
    Select { condition: Node::conjoin(conjuncts), ..select.clone() }
}

fn create_not_true(condition: &Node) -> Node {
    let line = condition.line;
    let value = Node { kind: NodeKind::Bool(true), line };
    Node {
        kind: NodeKind::Compare(
            CompareOperator::IsDistinctFrom,
            condition.clone().into(),
            value.into(),
        ),
        line,
    }
}
