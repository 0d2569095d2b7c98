//! Keeps a part from evaluating an expression for a row on which a condition skips it.
//!
//! A part evaluates each input for every row, so `price / quantity` needs a guard of its own if a
//! CASE, an OR or a HAVING that the device evaluates protects it. The device must not evaluate it
//! instead: it would receive the operands, which an expression such as `right(number, 4)` hides.

use muster_plan::CompareOperator;

use crate::syntax::{Node, NodeKind, Select};

/// What becomes of an input that can fail and that a condition may skip.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum GuardMode {
    /// As in `Parts`, but a subquery is guarded too, and the device reports a division by zero.
    Device,
    /// The parts evaluate it under those of the conditions that they can evaluate.
    Parts,
}

/// Whether the node itself, and not only one of its operands, can raise an error.
fn is_partial(kind: &NodeKind) -> bool {
    const TOTAL_CALLS: [&str; 17] = [
        "coalesce",
        "nullif",
        "greatest",
        "least",
        "array",
        "||",
        "lower",
        "upper",
        "length",
        "left",
        "right",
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

/// Conditions of which one is true exactly if `condition` is. A part may be able to evaluate only some.
pub(super) fn split_condition(condition: &Node) -> Vec<Node> {
    let negate = |own: &Node| Node { kind: NodeKind::Not(own.clone().into()), line: own.line };
    let alternatives = match &condition.kind {
        NodeKind::Or(operands) => operands.clone(),
        NodeKind::Not(operand) => match &operand.kind {
            NodeKind::And(operands) => operands.iter().map(negate).collect(),
            NodeKind::Not(inner) => vec![(**inner).clone()],
            _ => return vec![condition.clone()],
        },
        NodeKind::Compare(CompareOperator::IsDistinctFrom, operand, value) => {
            match (&operand.kind, &value.kind) {
                (NodeKind::And(operands), NodeKind::Bool(true)) => {
                    operands.iter().map(create_not_true).collect()
                }
                (NodeKind::Not(inner), NodeKind::Bool(true)) => {
                    return [split_condition(inner), vec![condition.clone()]].concat();
                }
                _ => return vec![condition.clone()],
            }
        }
        _ => return vec![condition.clone()],
    };
    alternatives.iter().flat_map(split_condition).collect()
}

/// The conditions under which `node` divides by a value of the row that is zero. None of them does so
/// itself, if those before it are not true.
pub(super) fn list_zero_divisions(node: &Node) -> Vec<Node> {
    let create_node = |kind| Node { kind, line: node.line };
    let (mut conditions, mut skip_lists) = (Vec::new(), list_skip_conditions(node).into_iter());
    for operand in node.clone().get_parts_mut().0 {
        let skip_conditions = skip_lists.next().unwrap_or_default();
        let divisions = list_zero_divisions(operand).into_iter();
        conditions.extend(divisions.map(|own| add_guards(&own, skip_conditions.iter().cloned())));
    }
    if let NodeKind::Call(name, operands) = &node.kind
        && let ("/" | "%" | "mod" | "div", [dividend, divisor]) = (name.as_str(), &operands[..])
        && !divisor.list_aliases().is_empty()
    {
        let zero = create_node(NodeKind::Number("0".into())).into();
        let is_zero = NodeKind::Compare(CompareOperator::Equal, divisor.clone().into(), zero);
        let is_null = (!dividend.list_aliases().is_empty())
            .then(|| create_node(NodeKind::IsNull(dividend.clone().into())));
        conditions.push(add_guards(&create_node(is_zero), is_null.into_iter()));
    }
    conditions
}

/// 0 if one of `failures` is true, and otherwise 1.
pub(super) fn create_validity_flag(failures: &[Node], line: usize) -> Node {
    let create_number = |digits: &str| Node { kind: NodeKind::Number(digits.into()), line };
    let branches = failures.iter().map(|own| (own.clone(), create_number("0"))).collect();
    let otherwise = Some(create_number("1").into());
    Node { kind: NodeKind::Case { operand: None, branches, otherwise }, line }
}

/// `CASE WHEN 1 / flag = 1 THEN value END`, which divides by zero where the guarded `value` would have.
pub(super) fn require_validity(value: Node, flag: Node) -> NodeKind {
    let line = value.line;
    let create_node = |kind| Node { kind, line };
    let one = create_node(NodeKind::Number("1".into()));
    let quotient = create_node(NodeKind::Call("/".into(), vec![one.clone(), flag]));
    let is_valid = NodeKind::Compare(CompareOperator::Equal, quotient.into(), one.into());
    NodeKind::Case {
        operand: None,
        branches: vec![(create_node(is_valid), value)],
        otherwise: None,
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

pub(super) fn create_not_true(condition: &Node) -> Node {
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
