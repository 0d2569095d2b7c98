//! GROUP BY. A change computes the row of its own group again.

use foldhash::HashMap;
use muster_plan::{Grouping, Value};

use super::Result;
use super::aggregates::{Accumulator, InputCounts};
use super::changes::{Changes, Counter, Index};
use super::tuple::Tuple;

#[derive(Default)]
struct Group {
    /// Its members, and without GROUP BY the outer rows that read it.
    references: Counter,
    pending_members: Counter,
    /// The members with [`Tuple::may_lack_siblings`].
    partial_members: Counter,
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

    pub fn apply_changes(
        &mut self,
        grouping: &Grouping,
        input: Changes,
        parameters: &[Value],
    ) -> Result<Changes> {
        let aggregates = &grouping.aggregates;
        self.accumulators.resize_with(aggregates.len(), Accumulator::default);
        for (tuple, is_added) in input.into_tuples() {
            let key = tuple.encode_key(&grouping.keys, parameters)?.0;
            let group = change_group(&mut self.unchanged, &mut self.changed, &key);
            group.pending_members.count_change(tuple.is_pending, is_added);
            if tuple.is_former {
                continue;
            }
            group.references.count_change(true, is_added);
            group.partial_members.count_change(tuple.may_lack_siblings, is_added);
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
            if !grouping.keys.is_empty() {
                // A confirmed member has every column and an exact rank, so it precedes the pending ones.
                let position = [&[u8::from(tuple.is_pending)], &tuple.key[..]].concat();
                let member = Tuple { key: Vec::new(), sort_key: Vec::new(), ..tuple };
                self.members.set_value(&key, &position, is_added.then_some(member));
            }
        }
        let mut output = Changes::default();
        for (key, mut group) in std::mem::take(&mut self.changed) {
            let old = group.row.take();
            if !group.references.is_positive() {
                output.removed.extend(old);
                self.unchanged.extend(group.pending_members.is_positive().then_some((key, group)));
                continue;
            }
            group.row = Some(self.create_row(grouping, &key, &group)?);
            output.replace_tuple(old, group.row.as_ref());
            self.unchanged.insert(key, group);
        }
        Ok(output)
    }

    fn create_row(&mut self, grouping: &Grouping, key: &[u8], group: &Group) -> Result<Tuple> {
        let first = self.members.find_first(key).cloned();
        let first = first.unwrap_or_else(|| Tuple { outer_key: key.to_vec(), ..Tuple::default() });
        let is_pending = group.pending_members.is_positive();
        let mut row = Tuple { key: key.to_vec(), is_pending, may_lack_siblings: false, ..first };
        row.may_lack_partners |= group.partial_members.is_positive();
        row.values.resize(grouping.input_column_count, Value::Null);
        for (index, aggregate) in grouping.aggregates.iter().enumerate() {
            let combined = self.accumulators[index].combine_inputs(aggregate, key);
            let counts = group.counts.get(index).copied().unwrap_or_default();
            row.push_cell(counts.create_cell(
                aggregate,
                combined,
                is_pending || self.ignores_errors,
            )?);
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
