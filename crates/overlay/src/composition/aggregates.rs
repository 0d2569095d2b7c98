//! Maintains one aggregate for every group of a block.

use std::hash::BuildHasher;

use foldhash::HashMap;
use muster_plan::{
    Aggregate, AggregateFunction, Collation, Expr, Function, RowScope, Type, Value, cast_value,
    encode_jsonb_sort_key,
};

use super::Result;
use super::changes::{Counter, Index};
use super::tuple::{Cell, Tuple};
use super::uncertainty::{Uncertainty, UncertaintyCounts};

/// The inputs of a sum form a trie by the hashes of their keys, and its nodes cache their sums.
/// Subtraction could not undo a float's rounding, a NaN, or the scale of a `numeric`.
const TRIE_DEPTH: usize = 8;
const TRIE_DEGREE: u8 = 4;
const LEAF_LENGTH_MAX: usize = 32;

/// A value that an aggregate combines with others.
#[derive(Clone)]
pub(super) struct Input {
    pub sort_key: Vec<u8>,
    pub value: Value,
    separator: Option<Box<Value>>,
}

/// What one tuple contributes to an aggregate.
#[derive(Default)]
pub(super) struct Contribution {
    pub input: Option<Input>,
    /// The aggregate is at least as uncertain. A tuple is never left out for lack of a value.
    uncertainty: Uncertainty,
    /// The result awaits confirmation, because more than a value's estimate may be wrong.
    is_undecided: bool,
    /// It rests on a column's default.
    has_default: bool,
}

pub(super) fn read_contribution(
    aggregate: &Aggregate,
    tuple: &Tuple,
    parameters: &[Value],
) -> Result<Contribution> {
    let evaluate =
        |expr: Option<&Expr>| expr.map(|expr| tuple.evaluate(expr, parameters)).transpose();
    let mut inputs = aggregate.arguments.iter().chain(&aggregate.filter);
    let mut contribution = Contribution {
        uncertainty: limit_for_list(aggregate, tuple.siblings),
        has_default: inputs.any(|expr| tuple.reads_default(expr)),
        ..Contribution::default()
    };
    if let Some(condition) = evaluate(aggregate.filter.as_ref())? {
        contribution.add_decision(condition.get_uncertainty());
        if condition.value != Value::Bool(true) {
            return Ok(contribution.for_tuple(tuple));
        }
    }
    contribution.add_decision(tuple.presence);
    let mut cell = tuple.evaluate(&aggregate.arguments[0], parameters)?;
    match cell.get_uncertainty() {
        Uncertainty::Unknown
            if cell.is_new_key && aggregate.function == AggregateFunction::Count => {}
        // The list keeps the element, unless it may be a duplicate or a LEFT JOIN's missing partner.
        Uncertainty::Unknown
            if is_list(aggregate) && !aggregate.is_distinct && !tuple.siblings.is_uncertain() =>
        {
            contribution.add_decision(Uncertainty::Predicted);
            cell.value = Value::Null;
        }
        Uncertainty::Unknown => {
            contribution.add_decision(Uncertainty::Unknown);
            return Ok(contribution.for_tuple(tuple));
        }
        uncertainty => contribution.uncertainty.raise_to(uncertainty),
    }
    if cell.value == Value::Null && !is_list(aggregate) {
        return Ok(contribution.for_tuple(tuple));
    }
    let mut position = tuple.encode_value_order(&aggregate.order, parameters)?;
    match position.uncertainty {
        Uncertainty::Unknown => {
            contribution.add_decision(limit_for_list(aggregate, Uncertainty::Unknown))
        }
        uncertainty => contribution.uncertainty.raise_to(uncertainty),
    }
    // PostgreSQL finds distinct values by sorting them, and `order` cannot have a document.
    if let (Value::Json(document), true) = (&cell.value, aggregate.is_distinct) {
        encode_jsonb_sort_key(document, &mut position.sort_key);
    }
    let separator = evaluate(aggregate.arguments.get(1))?;
    separator.iter().for_each(|cell| contribution.add_decision(cell.get_uncertainty()));
    let separator = separator.map(|cell| cell.value.into());
    contribution.input = Some(Input { sort_key: position.sort_key, value: cell.value, separator });
    Ok(contribution.for_tuple(tuple))
}

fn is_list(aggregate: &Aggregate) -> bool {
    matches!(aggregate.function, AggregateFunction::Array | AggregateFunction::Json)
}

/// A list shows the elements that the device has, also if it may lack others or their order.
pub(super) fn limit_for_list(aggregate: &Aggregate, uncertainty: Uncertainty) -> Uncertainty {
    if is_list(aggregate) { uncertainty.min(Uncertainty::Predicted) } else { uncertainty }
}

impl Contribution {
    fn add_decision(&mut self, uncertainty: Uncertainty) {
        self.uncertainty.raise_to(uncertainty);
        self.is_undecided |= uncertainty.is_uncertain();
    }

    /// No verdict settles a confirmed tuple's value that is unknown because it fails.
    fn for_tuple(self, tuple: &Tuple) -> Self {
        Self { is_undecided: self.is_undecided && tuple.is_pending, ..self }
    }

    pub fn is_undecided(&self) -> bool {
        self.is_undecided
    }
}

/// The state of one aggregate in one group.
#[derive(Clone, Copy, Default)]
pub(super) struct InputCounts {
    pub all: Counter,
    uncertainties: UncertaintyCounts,
    defaults: Counter,
}

impl InputCounts {
    /// It leaves `all` to the caller, who knows whether the input is a duplicate.
    pub fn count_contribution(&mut self, contribution: &Contribution, is_added: bool) {
        self.uncertainties.count_change(contribution.uncertainty, is_added);
        self.defaults.count_change(contribution.has_default, is_added);
    }

    /// `combined` is the sum of the inputs, the first or their collection, and NULL without any.
    pub fn create_cell(
        self,
        aggregate: &Aggregate,
        combined: Result<Value>,
        ignores_errors: bool,
    ) -> Result<Cell> {
        let (count, result_type) = (Value::Int(self.all.0 as i64), &aggregate.result_type);
        let result = match (aggregate.function, combined) {
            (AggregateFunction::Count, _) => Ok(count),
            (AggregateFunction::Average, Ok(sum)) => cast_value(count, &Type::Int8, result_type)
                .and_then(|count| create_operator(Function::Divide, result_type)(sum, count)),
            (_, combined) => combined,
        };
        let uncertainty = self.uncertainties.get_greatest();
        let value = match result {
            Ok(Value::Null) if uncertainty.is_uncertain() => Value::Unknown,
            Err(_) if ignores_errors => Value::Unknown,
            result => result?,
        };
        let mut cell = Cell { has_default: self.defaults.is_positive(), ..value.into() };
        cell.add_uncertainty(uncertainty);
        Ok(cell)
    }
}

#[derive(Default)]
pub(super) struct Accumulator {
    /// With DISTINCT, the inputs by group and value. Only the first of each is in `inputs`.
    duplicates: Index<Input>,
    /// By group: each value and its separator. A count stores none.
    inputs: Index<(Value, Option<Box<Value>>)>,
    /// By group and path in the trie.
    sums: HashMap<Vec<u8>, Value>,
    /// The tuples of all groups with [`Contribution::is_undecided`].
    pub undecided_inputs: Counter,
}

impl Accumulator {
    pub fn apply_change(
        &mut self,
        aggregate: &Aggregate,
        (group_key, counts): (&[u8], &mut InputCounts),
        (tuple, is_added): (&Tuple, bool),
        parameters: &[Value],
    ) -> Result<()> {
        let contribution = read_contribution(aggregate, tuple, parameters)?;
        counts.count_contribution(&contribution, is_added);
        self.undecided_inputs.count_change(contribution.is_undecided, is_added);
        let Some(mut input) = contribution.input else { return Ok(()) };
        match aggregate.function {
            AggregateFunction::Count | AggregateFunction::Sum | AggregateFunction::Average => {
                let hash = foldhash::quality::FixedState::default().hash_one(&tuple.key);
                let path: [u8; TRIE_DEPTH] = hash.to_le_bytes().map(|byte| byte % TRIE_DEGREE);
                input.sort_key = [&path[..], &tuple.key].concat();
            }
            _ => input.sort_key = [&input.sort_key[..], &tuple.sort_key, &tuple.key].concat(),
        }
        // Two documents can differ in the members that they lack.
        let is_partial = tuple.has_partial_document && matches!(input.value, Value::Json(_));
        let (old, new) = match (aggregate.is_distinct && !is_partial, is_added) {
            (false, false) => (Some(input), None),
            (false, true) => (None, Some(input)),
            (true, _) => {
                let key =
                    [group_key, &tuple.encode_key(&aggregate.arguments, parameters)?.0].concat();
                let old = self.duplicates.find_first(&key).cloned();
                // A confirmed input has an exact rank, so it precedes the pending ones.
                let position = [&[u8::from(tuple.is_pending)], &tuple.key[..]].concat();
                self.duplicates.set_value(&key, &position, is_added.then_some(input));
                (old, self.duplicates.find_first(&key).cloned())
            }
        };
        for (input, is_added) in [(old, false), (new, true)] {
            counts.all.count_change(input.is_some(), is_added);
            if let Some(input) = input.filter(|_| aggregate.function != AggregateFunction::Count) {
                self.store_input(group_key, input, is_added);
            }
        }
        Ok(())
    }

    fn store_input(&mut self, group_key: &[u8], input: Input, is_added: bool) {
        let Input { sort_key, value, separator } = input;
        if !self.sums.is_empty() {
            let path = [group_key, &sort_key[..TRIE_DEPTH]].concat();
            for length in group_key.len()..path.len() {
                self.sums.remove(&path[..length]);
            }
        }
        self.inputs.set_value(group_key, &sort_key, is_added.then_some((value, separator)));
    }

    /// The argument of [`InputCounts::create_cell`] for one group.
    pub fn combine_inputs(&mut self, aggregate: &Aggregate, group_key: &[u8]) -> Result<Value> {
        let Some((first, _)) = self.inputs.find_first(group_key) else { return Ok(Value::Null) };
        let format_text = |value: &Value| value.to_postgres_text(&aggregate.result_type);
        let iter_values = || self.inputs.iter_values(group_key).map(|(value, _)| value);
        Ok(match aggregate.function {
            AggregateFunction::Count | AggregateFunction::First => first.clone(),
            AggregateFunction::Array => Value::Array(iter_values().cloned().collect()),
            AggregateFunction::Text => {
                let others = self.inputs.iter_values(group_key).skip(1);
                let others = others
                    .flat_map(|(value, separator)| separator.as_deref().into_iter().chain([value]));
                let texts = [first].into_iter().chain(others).filter_map(format_text);
                Value::Text(texts.collect::<String>().into())
            }
            AggregateFunction::Json => {
                let mut text = String::from("[");
                for (index, (value, separator)) in self.inputs.iter_values(group_key).enumerate() {
                    text += match separator.as_deref() {
                        _ if index == 0 => "",
                        Some(Value::Text(text)) if *value != Value::Null => text,
                        _ => ", ",
                    };
                    text += format_text(value).as_deref().unwrap_or("null");
                }
                Value::Json((text + "]").into())
            }
            AggregateFunction::Sum | AggregateFunction::Average => {
                self.compute_sum(group_key, 0, &create_addition(&aggregate.result_type))?
            }
        })
    }

    fn compute_sum(
        &mut self,
        path: &[u8],
        depth: usize,
        add: &impl Fn(Value, Value) -> Result<Value>,
    ) -> Result<Value> {
        if let Some(sum) = self.sums.get(path) {
            return Ok(sum.clone());
        }
        if depth == TRIE_DEPTH || self.inputs.iter_values(path).nth(LEAF_LENGTH_MAX).is_none() {
            let mut values = self.inputs.iter_values(path).map(|(value, _)| value.clone());
            return values.try_fold(Value::Null, add);
        }
        let sum = (0..TRIE_DEGREE).try_fold(Value::Null, |sum, digit| {
            add(sum, self.compute_sum(&[path, &[digit]].concat(), depth + 1, add)?)
        })?;
        self.sums.insert(path.to_vec(), sum.clone());
        Ok(sum)
    }
}

/// An addition that skips NULL.
pub(super) fn create_addition(result_type: &Type) -> impl Fn(Value, Value) -> Result<Value> {
    let add = create_operator(Function::Add, result_type);
    move |left, right| match (left, right) {
        (Value::Null, value) | (value, Value::Null) => Ok(value),
        (left, right) => add(left, right),
    }
}

fn create_operator(
    function: Function,
    result_type: &Type,
) -> impl Fn(Value, Value) -> Result<Value> {
    let (arguments, result_type) =
        (vec![Expr::Parameter(0), Expr::Parameter(1)], result_type.clone());
    let call = Expr::Call { function, arguments, result_type, collation: Collation::C };
    move |left, right| call.evaluate(&RowScope { row: &[], parameters: &[left, right] })
}
