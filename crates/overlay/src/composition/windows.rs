//! One window function. A change scans its partition, and passes on the rows whose value differs.

use foldhash::HashSet;
use muster_plan::{Aggregate, AggregateFunction, Value, Window, WindowFunction};

use super::Result;
use super::aggregates::{Contribution, Input, InputCounts, create_addition, read_contribution};
use super::changes::{Changes, Counter, Index};
use super::tuple::{Cell, Position, Tuple};
use super::uncertainty::{Uncertainty, UnknownKeys};

/// A value of the function, and whether it reads a pending row.
type Output = (Cell, bool);

struct Member {
    tuple: Tuple,
    /// Its sort key is equal for peers.
    position: Position,
    /// That of its being in the partition.
    presence: Uncertainty,
    /// Empty unless the function is an aggregate.
    contribution: Contribution,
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
pub(super) struct Partitions {
    members: Index<Member>,
    unknown_keys: UnknownKeys,
    /// The members whose positions or contributions leave the result awaiting confirmation.
    undecided_members: Counter,
}

impl Partitions {
    pub fn has_undecided_member(&self) -> bool {
        self.undecided_members.is_positive()
    }

    pub fn apply_changes(
        &mut self,
        window: &Window,
        input: Changes,
        parameters: &[Value],
    ) -> Result<Changes> {
        let (mut changes, mut changed_keys) = (Changes::default(), HashSet::default());
        for (tuple, is_added) in input.into_tuples() {
            if !tuple.is_row() {
                if tuple.is_undecided() {
                    self.unknown_keys.count_change(
                        (&tuple, is_added),
                        &window.partition,
                        parameters,
                    )?;
                }
                // The later windows need it too.
                let mut tuple = tuple;
                tuple.push_cell(Value::Unknown.into());
                changes.push_tuple(tuple, is_added);
                continue;
            }
            let (key, mut presence) = tuple.encode_key(&window.partition, parameters)?;
            if tuple.has_new_key(&window.partition) {
                presence = Uncertainty::Certain;
            } else if presence == Uncertainty::Unknown {
                self.unknown_keys.count_change(
                    (&tuple, is_added),
                    &window.partition,
                    parameters,
                )?;
            }
            presence.raise_to(tuple.presence);
            let position = tuple.encode_value_order(&window.order, parameters)?;
            let contribution = match &window.function {
                WindowFunction::Aggregate { aggregate, .. } => {
                    read_contribution(aggregate, &tuple, parameters)?
                }
                _ => Contribution::default(),
            };
            let is_undecided = contribution.is_undecided()
                || (tuple.is_pending && position.uncertainty == Uncertainty::Unknown);
            self.undecided_members.count_change(is_undecided, is_added);
            let index_position = [&position.sort_key[..], &tuple.encode_position()].concat();
            let member = Member { tuple, position, presence, contribution, output: None };
            let old = self.members.set_value(&key, &index_position, is_added.then_some(member));
            changes.removed.extend(old.and_then(|member| member.create_row()));
            changed_keys.insert(key);
        }
        if self.unknown_keys.take_change() {
            for member in self.members.iter_values(&[]) {
                changed_keys.insert(member.tuple.encode_key(&window.partition, parameters)?.0);
            }
        }
        for key in changed_keys {
            let members = self.members.list_values_mut(&key);
            let Some(first) = members.first() else { continue };
            let uncertainties = match self.unknown_keys.may_join_group(
                &first.tuple,
                &window.partition,
                parameters,
            )? {
                true => vec![Uncertainty::Unknown; members.len()],
                false => list_uncertainties(&window.function, &members),
            };
            let outputs = compute_outputs(&window.function, &members, parameters)?;
            for ((member, (mut cell, is_pending)), uncertainty) in
                members.into_iter().zip(outputs).zip(uncertainties)
            {
                cell.add_uncertainty(uncertainty);
                let output = Some((cell, is_pending || uncertainty.is_uncertain()));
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

/// For each member, the uncertainty of which rows precede it.
fn list_uncertainties(function: &WindowFunction, members: &[&mut Member]) -> Vec<Uncertainty> {
    let presence = members.iter().map(|member| member.presence.max(member.tuple.siblings));
    let positions =
        members.iter().map(|member| member.position.uncertainty.min(Uncertainty::Predicted));
    let mut uncertainties =
        vec![presence.chain(positions).max().unwrap_or_default(); members.len()];
    // A row with an unknown sort value can be anywhere among those that tie with it before that value.
    for Position { sort_key, uncertainty, known_length } in
        members.iter().map(|member| &member.position)
    {
        if *uncertainty != Uncertainty::Unknown {
            continue;
        }
        let prefix = &sort_key[..*known_length];
        let start = members.partition_point(|member| member.position.sort_key.as_slice() < prefix);
        let count =
            members[start..].partition_point(|member| member.position.sort_key.starts_with(prefix));
        let distance = match function {
            WindowFunction::Shift { offset, .. } => offset.unsigned_abs() as usize,
            // The number of different values decides each later rank.
            WindowFunction::DenseRank => members.len(),
            _ => 0,
        };
        if count > 1 {
            let end = (start + count + distance).min(members.len());
            uncertainties[start.saturating_sub(distance)..end].fill(Uncertainty::Unknown);
        }
    }
    uncertainties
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
            for (index, peers) in members
                .chunk_by(|left, right| left.position.sort_key == right.position.sort_key)
                .enumerate()
            {
                let rank = if *function == WindowFunction::Rank { outputs.len() } else { index };
                outputs.resize(outputs.len() + peers.len(), create_number(rank));
            }
            Ok(outputs)
        }
        WindowFunction::Shift { value, offset, default } => {
            let read_value = |index: usize| {
                let other =
                    index.checked_add_signed(*offset as isize).and_then(|item| members.get(item));
                let (member, expr) =
                    other.map_or((&members[index], default), |other| (other, value));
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
    for peers in members
        .chunk_by(|left, right| includes_peers && left.position.sort_key == right.position.sort_key)
    {
        for member in peers {
            let input = &member.contribution.input;
            is_pending |= member.tuple.is_pending;
            counts.all.count_change(input.is_some(), true);
            counts.count_contribution(&member.contribution, true);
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
