//! One window function. A change scans its partition, and passes on the rows whose value differs.

use foldhash::HashSet;
use muster_plan::{Aggregate, AggregateFunction, Value, Window, WindowFunction};

use super::Result;
use super::aggregates::{Input, InputCounts, create_addition, read_input};
use super::changes::{Changes, Index};
use super::tuple::{Cell, Tuple};

/// A value of the function, and whether it reads a pending row.
type Output = (Cell, bool);

struct Member {
    tuple: Tuple,
    /// Equal for peers.
    sort_key: Vec<u8>,
    is_position_uncertain: bool,
    /// For an aggregate, the result of [`read_input`].
    input: (Option<Input>, bool),
    output: Option<Output>,
}

impl Member {
    fn create_row(&self) -> Option<Tuple> {
        let (cell, is_pending) = self.output.clone()?;
        let mut row =
            Tuple { is_pending: self.tuple.is_pending || is_pending, ..self.tuple.clone() };
        row.push_cell(cell);
        Some(row)
    }
}

#[derive(Default)]
pub(super) struct Partitions(Index<Member>);

impl Partitions {
    pub fn apply_changes(
        &mut self,
        window: &Window,
        input: Changes,
        parameters: &[Value],
    ) -> Result<Changes> {
        let (mut changes, mut changed_keys) = (Changes::default(), HashSet::default());
        for (tuple, is_added) in input.into_tuples() {
            let (key, is_key_uncertain) = tuple.encode_key(&window.partition, parameters)?;
            let (sort_key, is_order_uncertain) =
                tuple.encode_value_order(&window.order, parameters)?;
            let input = match &window.function {
                WindowFunction::Aggregate { aggregate, .. } => {
                    read_input(aggregate, &tuple, parameters)?
                }
                _ => (None, false),
            };
            let position = [&sort_key[..], &tuple.encode_position()].concat();
            let is_position_uncertain = is_key_uncertain || is_order_uncertain;
            let member = Member { tuple, sort_key, is_position_uncertain, input, output: None };
            let old = self.0.set_value(&key, &position, is_added.then_some(member));
            changes.removed.extend(old.and_then(|member| member.create_row()));
            changed_keys.insert(key);
        }
        for key in changed_keys {
            let members = self.0.list_values_mut(&key);
            let is_uncertain = members.iter().any(|member| member.is_position_uncertain);
            let outputs = compute_outputs(&window.function, &members, parameters)?;
            for (member, (mut cell, is_pending)) in members.into_iter().zip(outputs) {
                cell.is_predicted |= is_uncertain && cell.value != Value::Unknown;
                let output = Some((cell, is_pending || is_uncertain));
                if member.output != output {
                    changes.removed.extend(member.create_row());
                    member.output = output;
                    changes.added.extend(member.create_row());
                }
            }
        }
        Ok(changes)
    }
}

fn compute_outputs(
    function: &WindowFunction,
    members: &[&mut Member],
    parameters: &[Value],
) -> Result<Vec<Output>> {
    let create_number = |index: usize| (Cell::from(Value::Int(index as i64 + 1)), false);
    match function {
        WindowFunction::RowNumber => Ok((0..members.len()).map(create_number).collect()),
        WindowFunction::Rank | WindowFunction::DenseRank => {
            let mut outputs = Vec::new();
            for (index, peers) in
                members.chunk_by(|left, right| left.sort_key == right.sort_key).enumerate()
            {
                let rank = if *function == WindowFunction::Rank { outputs.len() } else { index };
                outputs.resize(outputs.len() + peers.len(), create_number(rank));
            }
            Ok(outputs)
        }
        WindowFunction::Shift { value, offset, default } => {
            let read_value = |index: usize| {
                let other =
                    index.checked_add_signed(*offset as isize).and_then(|own| members.get(own));
                let (member, expr) = other.map_or((&members[index], default), |own| (own, value));
                Ok((member.tuple.evaluate(expr, parameters)?, member.tuple.is_pending))
            };
            (0..members.len()).map(read_value).collect()
        }
        WindowFunction::Aggregate { aggregate, includes_peers } => {
            compute_running_values(aggregate, *includes_peers, members)
        }
    }
}

fn compute_running_values(
    aggregate: &Aggregate,
    includes_peers: bool,
    members: &[&mut Member],
) -> Result<Vec<Output>> {
    let add = create_addition(&aggregate.result_type);
    let (mut outputs, mut counts, mut is_pending) = (Vec::new(), InputCounts::default(), false);
    let (mut combined, mut least_key) = (Ok(Value::Null), None);
    for peers in members.chunk_by(|left, right| includes_peers && left.sort_key == right.sort_key) {
        for member in peers {
            let (input, is_uncertain) = &member.input;
            is_pending |= member.tuple.is_pending;
            counts.all.count_change(input.is_some(), true);
            counts.uncertain.count_change(*is_uncertain, true);
            counts.count_default(aggregate, &member.tuple, true);
            let Some(Input { sort_key, value, .. }) = input else { continue };
            match aggregate.function {
                AggregateFunction::Sum | AggregateFunction::Average => {
                    combined = combined.and_then(|sum| add(sum, value.clone()));
                }
                _ if least_key.is_none_or(|least| sort_key < least) => {
                    (combined, least_key) = (Ok(value.clone()), Some(sort_key));
                }
                _ => {}
            }
        }
        let ignores_errors = is_pending || peers[0].tuple.ignores_errors;
        let cell = counts.create_cell(aggregate, combined.clone(), ignores_errors)?;
        outputs.resize(outputs.len() + peers.len(), (cell, is_pending));
    }
    Ok(outputs)
}
