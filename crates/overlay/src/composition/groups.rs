//! GROUP BY. A change computes the row of its own group again.

use foldhash::HashMap;
use muster_plan::{Grouping, Value};

use super::Result;
use super::aggregates::{Accumulator, InputCounts, limit_for_list};
use super::changes::{Changes, Counter, Index};
use super::tuple::{Role, Tuple};
use super::uncertainty::{Uncertainty, UncertaintyCounts, UnknownKeys};

#[derive(Default)]
struct Group {
    /// Its members, and without GROUP BY the outer rows that read it.
    references: Counter,
    pending_members: Counter,
    /// That of [`Tuple::siblings`] in its members.
    siblings: UncertaintyCounts,
    /// The members whose keys are predicted or unknown.
    doubtful_members: Counter,
    /// The members that are certain to be present, with this key.
    certain_members: Counter,
    /// The members without [`Tuple::is_unproven`].
    proven_members: Counter,
    /// By aggregate.
    counts: Vec<InputCounts>,
    row: Option<Tuple>,
}

#[derive(Default)]
pub(super) struct Groups {
    unchanged: HashMap<Vec<u8>, Group>,
    changed: HashMap<Vec<u8>, Group>,
    /// Empty without GROUP BY, where only aggregates read the input.
    members: Index<Tuple>,
    accumulators: Vec<Accumulator>,
    unknown_keys: UnknownKeys,
    /// See [`super::Composition::ignores_errors`].
    pub ignores_errors: bool,
}

impl Groups {
    /// Without GROUP BY, an outer row has a group even if it has no input.
    pub fn count_outer_row(&mut self, grouping: &Grouping, outer_key: &[u8], is_added: bool) {
        if grouping.keys.is_empty() {
            let group = change_group(&mut self.unchanged, &mut self.changed, outer_key);
            group.references.count_change(true, is_added);
        }
    }

    pub fn has_undecided_input(&self) -> bool {
        self.accumulators.iter().any(|accumulator| accumulator.undecided_inputs.is_positive())
    }

    pub fn apply_changes(
        &mut self,
        grouping: &Grouping,
        input: Changes,
        parameters: &[Value],
    ) -> Result<Changes> {
        let aggregates = &grouping.aggregates;
        self.accumulators.resize_with(aggregates.len(), Accumulator::default);
        let mut output = Changes::default();
        for (tuple, is_added) in input.into_tuples() {
            let (key, uncertainty) = tuple.encode_key(&grouping.keys, parameters)?;
            if tuple.is_undecided() {
                self.unknown_keys.count_change((&tuple, is_added), &grouping.keys, parameters)?;
                // Its group may come or go too.
                if !grouping.keys.is_empty() {
                    let mut tuple = tuple;
                    tuple.values.resize(grouping.input_column_count, Value::Null);
                    aggregates.iter().for_each(|_| tuple.push_cell(Value::Unknown.into()));
                    output.push_tuple(tuple, is_added);
                }
                continue;
            }
            let group = change_group(&mut self.unchanged, &mut self.changed, &key);
            group
                .pending_members
                .count_change(tuple.is_pending || tuple.presence.is_uncertain(), is_added);
            if tuple.role == Role::Former {
                self.store_member(grouping, &key, tuple, is_added);
                continue;
            }
            group.references.count_change(true, is_added);
            group.proven_members.count_change(!tuple.is_unproven, is_added);
            group.siblings.count_change(tuple.siblings, is_added);
            // A new key has a group of its own.
            let is_doubtful = uncertainty.is_uncertain() && !tuple.has_new_key(&grouping.keys);
            group.doubtful_members.count_change(is_doubtful, is_added);
            group
                .certain_members
                .count_change(!is_doubtful && !tuple.presence.is_uncertain(), is_added);
            if is_doubtful && uncertainty == Uncertainty::Unknown {
                self.unknown_keys.count_change((&tuple, is_added), &grouping.keys, parameters)?;
            }
            group.counts.resize(aggregates.len(), InputCounts::default());
            for (index, accumulator) in self.accumulators.iter_mut().enumerate() {
                let group = (&key[..], &mut group.counts[index]);
                accumulator.apply_change(
                    &aggregates[index],
                    group,
                    (&tuple, is_added),
                    parameters,
                )?;
            }
            self.store_member(grouping, &key, tuple, is_added);
        }
        if self.unknown_keys.take_change() {
            self.changed.extend(self.unchanged.drain());
        }
        for (key, mut group) in std::mem::take(&mut self.changed) {
            let old = group.row.take();
            if !group.references.is_positive()
                && !self.may_have_members(grouping, &key, parameters)?
            {
                output.removed.extend(old);
                self.unchanged.extend(group.pending_members.is_positive().then_some((key, group)));
                continue;
            }
            group.row = Some(self.create_row(grouping, (&key, &group), parameters)?);
            output.replace_tuple(old, group.row.as_ref());
            self.unchanged.insert(key, group);
        }
        Ok(output)
    }

    fn store_member(&mut self, grouping: &Grouping, key: &[u8], tuple: Tuple, is_added: bool) {
        if !grouping.keys.is_empty() {
            // A confirmed member has every column and an exact rank, so it precedes the pending ones.
            let rank = u8::from(tuple.is_pending) + u8::from(tuple.role == Role::Former);
            let position = [&[rank], &tuple.key[..]].concat();
            let member = Tuple { key: Vec::new(), sort_key: Vec::new(), ..tuple };
            self.members.set_value(key, &position, is_added.then_some(member));
        }
    }

    /// Whether a group that has lost all its members may have rows that the device lacks.
    fn may_have_members(
        &self,
        grouping: &Grouping,
        key: &[u8],
        parameters: &[Value],
    ) -> Result<bool> {
        let former = self
            .members
            .find_first(key)
            .filter(|former| former.list_outdated_indexes(&grouping.keys).is_empty());
        let Some(former) = former else { return Ok(false) };
        self.unknown_keys.has_undecided_member(former, &grouping.keys, parameters)
    }

    fn create_row(
        &mut self,
        grouping: &Grouping,
        (key, group): (&[u8], &Group),
        parameters: &[Value],
    ) -> Result<Tuple> {
        let first = self.members.find_first(key).cloned();
        let first = first.unwrap_or_else(|| Tuple { outer_key: key.to_vec(), ..Tuple::default() });
        let may_lack_members = !grouping.aggregates.is_empty()
            && self.unknown_keys.may_join_group(&first, &grouping.keys, parameters)?;
        let is_pending = group.pending_members.is_positive() || may_lack_members;
        let mut row = Tuple {
            key: key.to_vec(),
            is_pending,
            has_unknown_rank: false,
            is_unproven: first.is_unproven && !group.proven_members.is_positive(),
            siblings: Uncertainty::Certain,
            role: Role::Row,
            outdated_columns: Vec::new(),
            ..first
        };
        row.partners.raise_to(group.siblings.get_greatest());
        if !group.references.is_positive() {
            row.is_unproven = true;
            row.doubt_presence(Uncertainty::Unknown);
        } else if group.certain_members.is_positive() {
            row.presence = Uncertainty::Certain;
        } else if group.doubtful_members.is_positive() {
            row.doubt_presence(row.encode_key(&grouping.keys, parameters)?.1);
        }
        row.values.resize(grouping.input_column_count, Value::Null);
        for (index, aggregate) in grouping.aggregates.iter().enumerate() {
            let combined = self.accumulators[index].combine_inputs(aggregate, key);
            let counts = group.counts.get(index).copied().unwrap_or_default();
            let mut cell =
                counts.create_cell(aggregate, combined, is_pending || self.ignores_errors)?;
            if may_lack_members {
                cell.add_uncertainty(limit_for_list(aggregate, Uncertainty::Unknown));
            } else if group.doubtful_members.is_positive() {
                cell.add_uncertainty(Uncertainty::Predicted);
            }
            row.push_cell(cell);
        }
        Ok(row)
    }
}

fn change_group<'a>(
    unchanged: &mut HashMap<Vec<u8>, Group>,
    changed: &'a mut HashMap<Vec<u8>, Group>,
    key: &[u8],
) -> &'a mut Group {
    changed.entry(key.to_vec()).or_insert_with(|| unchanged.remove(key).unwrap_or_default())
}
