//! Finds the statements that name their rows by a list of keys, as in `id = ANY (:ids)`.

use muster_plan::{CompareOperator, Parameter, StatementOutline, Type};

use super::{Guard, TARGET, equate_with_parameter, list_columns};
use crate::schema::Schema;
use crate::syntax::{Node, NodeKind, Statement};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum KeyList {
    /// Each value of these parameters names at most one row, and no two values name the same.
    /// They are one array, or any number of scalars.
    Countable(Vec<usize>),
    /// The number of affected rows does not show whether each key had one.
    Uncountable,
}

/// A condition that compares `operand` with each of a list's values.
struct ListCondition {
    operand: Node,
    /// `None` if the values are not just parameters.
    parameters: Option<Vec<usize>>,
}

/// The list of arguments by which `statement` names its rows through a unique key, if it does.
pub(crate) fn find_key_list(
    schema: &Schema,
    statement: &Statement,
    (outline, parameters): (&StatementOutline, &[Parameter]),
) -> Option<KeyList> {
    let (from, condition, has_target) = match statement {
        Statement::Update { from, condition, .. } | Statement::Delete { from, condition } => {
            (from, condition, true)
        }
        Statement::Insert { source: select, .. } | Statement::Select(select) => {
            if select.from.is_empty() || select.may_group() || select.is_distinct {
                return None;
            }
            (&select.from, &select.condition, false)
        }
        Statement::Call(_) => return None,
    };
    let create_guard = |is_strict| {
        let mut guard =
            Guard { schema, outline, is_strict, relations: Vec::new(), conjuncts: Vec::new() };
        guard.add_block(from, condition.as_ref(), &[], true);
        guard
    };
    // Whether the statement has one row if each of `lists` has one value.
    let has_one_row = |mut guard: Guard, lists: &[ListCondition]| {
        guard
            .conjuncts
            .extend(lists.iter().map(|list| equate_with_parameter(list.operand.clone())));
        let is_target_single = guard.has_unique_target();
        match has_target {
            true => is_target_single,
            false => guard.relations[..from.len()].iter().all(|relation| relation.is_single),
        }
    };
    let list_conditions = |guard: &Guard| {
        Vec::from_iter(
            guard.conjuncts.iter().filter_map(|conjunct| read_list(conjunct, parameters)),
        )
    };
    if has_one_row(create_guard(true), &[]) {
        return None;
    }
    let lists = list_conditions(&create_guard(true));
    // Two keys of a joined table can lead to the same target.
    let is_target_column = |condition: &ListCondition| {
        matches!(condition.operand.kind, NodeKind::Column(_))
            && list_columns(&condition.operand)
                .iter()
                .all(|column| !has_target || column.0 == TARGET.to_string())
    };
    let countable = lists.iter().filter(|list| {
        is_target_column(list) && has_one_row(create_guard(true), std::slice::from_ref(list))
    });
    if let [ListCondition { parameters: Some(indexes), .. }] = Vec::from_iter(countable)[..] {
        return Some(KeyList::Countable(indexes.clone()));
    }
    let lists = list_conditions(&create_guard(false));
    let has_array = outline.parameter_uses.iter().any(|parameter_use| {
        let parameter = &parameters[parameter_use.parameter];
        !parameter.is_claim && matches!(parameter.value_type, Type::Array(_))
    });
    // The tree does not show a subquery that has a function in FROM.
    let mut guard = create_guard(false);
    let has_hidden_list = has_array
        && has_target
        && guard.conjuncts.iter().any(|conjunct| {
            conjunct.contains(|character| matches!(character, NodeKind::Unsupported(_)))
        });
    if has_hidden_list {
        let target = &outline.relations[TARGET];
        let names = target.compared_columns.iter().chain(&target.indirect_columns);
        let columns = names.map(|name| Node::from_column(&TARGET.to_string(), name, 1));
        guard.conjuncts.extend(columns.map(equate_with_parameter));
    }
    ((has_hidden_list || !lists.is_empty()) && has_one_row(guard, &lists))
        .then_some(KeyList::Uncountable)
}

/// `None` unless `condition` compares one operand with a list that has an argument.
fn read_list(condition: &Node, parameters: &[Parameter]) -> Option<ListCondition> {
    let (operand, values, is_array) = match &condition.kind {
        NodeKind::CompareArray { operator: CompareOperator::Equal, is_all: false, left, array } => {
            (&**left, vec![&**array], true)
        }
        NodeKind::InList(left, list) if list.len() > 1 => (&**left, Vec::from_iter(list), false),
        NodeKind::InSubquery(operands, select) if select.from.is_empty() => {
            let ([operand], [value]) = (&operands[..], &select.list_values()[..]) else {
                return None;
            };
            let NodeKind::Call(name, arrays) = &strip_casts(value).kind else { return None };
            (name == "unnest").then_some((operand, Vec::from_iter(arrays), true))?
        }
        NodeKind::Or(alternatives) => {
            let sides = alternatives.iter().map(|alternative| match &alternative.kind {
                NodeKind::Compare(CompareOperator::Equal, left, right) => {
                    Some(if left.list_columns().is_empty() { (right, left) } else { (left, right) })
                }
                _ => None,
            });
            let sides = sides.collect::<Option<Vec<_>>>()?;
            let fingerprint = sides[0].0.format_fingerprint();
            let has_one_operand =
                sides.iter().all(|side| side.0.format_fingerprint() == fingerprint);
            has_one_operand
                .then(|| (&**sides[0].0, sides.iter().map(|side| &**side.1).collect(), false))?
        }
        _ => return None,
    };
    let is_argument = |kind: &NodeKind| matches!(kind, NodeKind::Parameter(index) if !parameters[*index].is_claim);
    if !values.iter().any(|value| value.contains(is_argument)) {
        return None;
    }
    let (values, is_array) = match &strip_casts(values[0]).kind {
        NodeKind::Call(name, elements) if is_array && name == "array" => {
            (Vec::from_iter(elements), false)
        }
        _ => (values, is_array),
    };
    let indexes = values.iter().map(|value| match strip_casts(value).kind {
        NodeKind::Parameter(index)
            if matches!(parameters[index].value_type, Type::Array(_)) == is_array =>
        {
            Some(index)
        }
        _ => None,
    });
    Some(ListCondition { operand: operand.clone(), parameters: indexes.collect() })
}

fn strip_casts(node: &Node) -> &Node {
    match &node.kind {
        NodeKind::Cast(operand, _) => strip_casts(operand),
        _ => node,
    }
}
