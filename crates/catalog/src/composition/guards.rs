//! Keeps a part from evaluating an expression for a row on which a condition skips it.
//!
//! A part evaluates each input for every row, so `price / quantity` needs a guard of its own if a
//! CASE, an OR or a HAVING that the device evaluates protects it. The device must not evaluate it
//! instead: it would receive the operands, which an expression such as `right(number, 4)` hides.

use muster_plan::CompareOperator;

use super::joins::Joins;
use crate::binder::{FAILURE, NULL_ON_ERROR, SUBQUERY_COLUMN};
use crate::schema::Schema;
use crate::syntax::{Aggregate, Node, NodeKind, Select, Window};

/// What becomes of an input that can fail and that a condition may skip.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum GuardMode {
    /// As in `Parts`, but a subquery is guarded too, and an error that the device's own
    /// conditions may skip is deferred to the device.
    Device,
    /// The parts evaluate it under those of the conditions that they can evaluate.
    Parts,
}

/// Whether the node itself, and not only one of its operands, can raise an error.
fn is_partial(kind: &NodeKind) -> bool {
    const TOTAL_CALLS: [&str; 18] = [
        SUBQUERY_COLUMN,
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

/// Whether the scalar subquery `select` can fail because it has a second row.
pub(super) fn may_have_two_rows(schema: &Schema, select: &Select) -> bool {
    !(select.limit.as_ref().is_some_and(|limit| limit.is_number("1"))
        || (select.is_grouped() && select.group_by.is_empty())
        || Joins::new(schema, select).has_one_row_at_most())
}

/// Limits `select` to one row, and returns the item that tells whether it had a second, if there is one.
pub(super) fn defer_second_row(select: &mut Select) -> Option<Node> {
    if select.limit.is_some() || select.is_distinct || select.has_late_clause() {
        return None;
    }
    let line = select.line;
    let create_node = |kind| Node { kind, line };
    let function = NodeKind::Count { argument: None, filter: None };
    let count =
        Window { function, partition_by: Vec::new(), order_by: Vec::new(), includes_peers: true };
    let one = select.limit.insert(create_node(NodeKind::Number("1".into()))).clone();
    let count = create_node(NodeKind::Window(count.into()));
    Some(create_node(NodeKind::Compare(CompareOperator::Greater, count.into(), one.into())))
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
            let is_null = |node: &Node| create_node(NodeKind::IsNull(node.clone().into()));
            list_preceding(operands.iter().map(is_null).map(negate).collect())
        }
        NodeKind::Case { operand, branches, otherwise } => {
            let (mut lists, mut preceding) = (Vec::new(), Vec::new());
            for (value, _) in branches {
                let condition = operand.as_ref().map_or(value.clone(), |operand| {
                    create_node(NodeKind::Compare(
                        CompareOperator::Equal,
                        operand.clone(),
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
    let negate = |node: &Node| Node { kind: NodeKind::Not(node.clone().into()), line: node.line };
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

/// `value`, or NULL if it fails.
pub(super) fn catch_errors(value: &Node) -> Node {
    Node { kind: NodeKind::Call(NULL_ON_ERROR.into(), vec![value.clone()]), line: value.line }
}

/// The condition that `value` fails.
pub(super) fn create_failure_test(value: &Node) -> Node {
    let is_null = |node: Node| Node { kind: NodeKind::IsNull(node.into()), line: value.line };
    is_null(catch_errors(&is_null(value.clone())))
}

/// Like [`catch_errors`] and [`create_failure_test`], for a subquery's item, which can have aggregates.
/// The subquery also fails if `other_test` is true.
pub(super) fn catch_item_errors(item: &Node, other_test: Option<Node>) -> [Node; 2] {
    fn catch_in_aggregates(node: &mut Node, tests: &mut Vec<Node>) {
        match &mut node.kind {
            NodeKind::Aggregate(aggregate) if can_fail(&aggregate.arguments[0]) => {
                let test = Aggregate {
                    name: "bool_or".into(),
                    arguments: vec![create_failure_test(&aggregate.arguments[0])],
                    is_distinct: false,
                    filter: aggregate.filter.clone(),
                    order_by: Vec::new(),
                    is_order_implied: false,
                };
                tests.push(Node { kind: NodeKind::Aggregate(test.into()), line: node.line });
                aggregate.arguments[0] = catch_errors(&aggregate.arguments[0]);
            }
            _ => {
                node.get_parts_mut().0.into_iter().for_each(|item| catch_in_aggregates(item, tests))
            }
        }
    }
    let (mut item, mut tests) = (item.clone(), Vec::from_iter(other_test));
    catch_in_aggregates(&mut item, &mut tests);
    tests.push(create_failure_test(&item));
    [catch_errors(&item), Node { kind: NodeKind::Or(tests), line: item.line }]
}

/// `value`, or an error if `has_failed` is true.
pub(super) fn require_validity(value: Node, has_failed: Node) -> NodeKind {
    let line = value.line;
    let create_node = |kind| Node { kind, line };
    let is_valid = NodeKind::Case {
        operand: None,
        branches: vec![(has_failed, create_node(NodeKind::Call(FAILURE.into(), Vec::new())))],
        otherwise: Some(create_node(NodeKind::Bool(true)).into()),
    };
    NodeKind::Case {
        operand: None,
        branches: vec![(create_node(is_valid), value)],
        otherwise: None,
    }
}

/// The `value` of a result of [`require_validity`], and any other node as it is.
pub(super) fn strip_validity_check(node: &Node) -> &Node {
    let is_failure = |kind: &NodeKind| matches!(kind, NodeKind::Call(name, _) if name == FAILURE);
    if let NodeKind::Case { branches, .. } = &node.kind
        && let [(Node { kind: NodeKind::Case { branches, .. }, .. }, value)] = branches.as_slice()
        && is_failure(&branches[0].1.kind)
    {
        return value;
    }
    node
}

/// `value`, or NULL if one of `skip_conditions` is true.
pub(super) fn add_guards(value: &Node, skip_conditions: impl Iterator<Item = Node>) -> Node {
    let create_node = |kind| Node { kind, line: value.line };
    let branches =
        Vec::from_iter(skip_conditions.map(|condition| (condition, create_node(NodeKind::Null))));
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
