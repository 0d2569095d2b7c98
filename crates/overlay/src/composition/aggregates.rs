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
use crate::tables::is_unknown;

/// The inputs of a sum form a trie by the hashes of their keys, and its nodes cache their sums.
/// Subtraction could not undo a float's rounding, a NaN, or the scale of a `numeric`.
const TRIE_DEPTH: usize = 8;
const TRIE_DEGREE: u8 = 4;
const LEAF_LENGTH_MAX: usize = 32;

/// What one tuple contributes to an aggregate.
#[derive(Clone)]
pub(super) struct Input {
    pub sort_key: Vec<u8>,
    pub value: Value,
    separator: Option<Box<Value>>,
}

/// Also returns whether a predicted or unknown value took part.
pub(super) fn read_input(
    aggregate: &Aggregate,
    tuple: &Tuple,
    parameters: &[Value],
) -> Result<(Option<Input>, bool)> {
    let evaluate =
        |expr: Option<&Expr>| expr.map(|own| tuple.evaluate(own, parameters)).transpose();
    let condition = evaluate(aggregate.filter.as_ref())?;
    let is_uncertain = condition.as_ref().is_some_and(Cell::is_uncertain);
    if condition.is_some_and(|cell| cell.value != Value::Bool(true)) {
        return Ok((None, is_uncertain));
    }
    let cell = tuple.evaluate(&aggregate.arguments[0], parameters)?;
    let is_uncertain = is_uncertain || cell.is_uncertain();
    let keeps_nulls =
        matches!(aggregate.function, AggregateFunction::Array | AggregateFunction::Json);
    // The known inputs still show, so a child that the device cannot compute hides no other.
    if is_unknown(&cell.value) || (cell.value == Value::Null && !keeps_nulls) {
        return Ok((None, is_uncertain));
    }
    let (mut sort_key, is_order_uncertain) =
        tuple.encode_value_order(&aggregate.order, parameters)?;
    // PostgreSQL finds distinct values by sorting them, and `order` cannot have a document.
    if let (Value::Json(document), true) = (&cell.value, aggregate.is_distinct) {
        encode_jsonb_sort_key(document, &mut sort_key);
    }
    let separator = evaluate(aggregate.arguments.get(1))?.map(|cell| cell.value.into());
    Ok((Some(Input { sort_key, value: cell.value, separator }), is_uncertain || is_order_uncertain))
}

/// The state of one aggregate in one group.
#[derive(Clone, Copy, Default)]
pub(super) struct InputCounts {
    pub all: Counter,
    pub uncertain: Counter,
    defaults: Counter,
}

impl InputCounts {
    /// Counts `tuple` if what it contributes rests on a column's default.
    pub fn count_default(&mut self, aggregate: &Aggregate, tuple: &Tuple, is_added: bool) {
        let mut inputs = aggregate.arguments.iter().chain(&aggregate.filter);
        self.defaults.count_change(inputs.any(|own| tuple.reads_default(own)), is_added);
    }

    /// `combined` is the sum of the inputs, the first or their collection, and NULL without any.
    /// The result is predicted if an input is predicted or unknown.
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
        let value = match result {
            Ok(Value::Null) if self.uncertain.is_positive() => Value::Unknown,
            Err(_) if ignores_errors => Value::Unknown,
            result => result?,
        };
        Ok(Cell {
            is_predicted: self.uncertain.is_positive() && value != Value::Unknown,
            has_default: self.defaults.is_positive(),
            value,
        })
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
}

impl Accumulator {
    pub fn apply_change(
        &mut self,
        aggregate: &Aggregate,
        (group_key, counts): (&[u8], &mut InputCounts),
        (tuple, is_added): (&Tuple, bool),
        parameters: &[Value],
    ) -> Result<()> {
        let (input, is_uncertain) = read_input(aggregate, tuple, parameters)?;
        counts.uncertain.count_change(is_uncertain || tuple.may_lack_siblings, is_added);
        counts.count_default(aggregate, tuple, is_added);
        let Some(mut input) = input else { return Ok(()) };
        match aggregate.function {
            AggregateFunction::Count | AggregateFunction::Sum | AggregateFunction::Average => {
                let hash = foldhash::quality::FixedState::default().hash_one(&tuple.key);
                let path: [u8; TRIE_DEPTH] = hash.to_le_bytes().map(|byte| byte % TRIE_DEGREE);
                input.sort_key = [&path[..], &tuple.key].concat();
            }
            _ => input.sort_key = [&input.sort_key[..], &tuple.sort_key, &tuple.key].concat(),
        }
        let (old, new) = match (aggregate.is_distinct, is_added) {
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
                        Some(Value::Text(own)) if *value != Value::Null => own,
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
