//! Counts by group.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use muster_plan::{GroupValue, Output, QueryPlan, Value, copy_ranks, encode_row};

use crate::tables::{Key, encode_key, is_unknown};
use crate::{Row, RowList};

/// The groups of a set of entries. Every method does nothing for a plan without groups.
#[derive(Clone, Default)]
pub(crate) struct Groups {
    by_key: HashMap<Key, Group>,
    /// The number of groups with an unknown value.
    unknown_count: usize,
    /// The groups that have changed since [`Self::update_rows`].
    changed_keys: HashSet<Key>,
    /// What it has computed for each group, in order and by key.
    rows: RowList,
    rows_by_key: HashMap<Key, Arc<Row>>,
}

#[derive(Clone)]
struct Group {
    /// The values of the group fields.
    values: Vec<Value>,
    /// The ranks of those values, if an entry had any.
    ranks: Vec<Value>,
    entry_count: i64,
    /// One per output column.
    counts: Vec<Count>,
    /// The number of entries that a pending write adds to the group, changes or removes from it.
    pending_count: i64,
}

/// The number of a group's entries that one column counts, and of those for which the device cannot be sure.
#[derive(Clone, Copy, Default)]
struct Count {
    value: i64,
    predicted: i64,
    unknown: i64,
}

impl Group {
    /// With `may_lack_entries`, an entry with an unknown value can belong to the group.
    fn create_row(&self, plan: &QueryPlan, may_lack_entries: bool) -> Option<Arc<Row>> {
        let Output::Groups { group_fields, columns, order, .. } = &plan.output else { return None };
        let (mut values, mut predicted_columns) = (Vec::new(), Vec::new());
        for (index, (column, count)) in columns.iter().zip(&self.counts).enumerate() {
            values.push(match column.value {
                GroupValue::Field(field) => {
                    let index = group_fields.iter().position(|&other| other == field);
                    index.map_or(Value::Unknown, |index| self.values[index].clone())
                }
                _ if may_lack_entries || count.unknown > 0 => Value::Unknown,
                _ => Value::Int(count.value),
            });
            predicted_columns
                .extend((count.predicted > 0 && !is_unknown(&values[index])).then_some(index));
        }
        values.extend_from_slice(&self.ranks);
        let is_pending = self.pending_count > 0 || may_lack_entries;
        let row = Row::new(encode_row(&self.values), order, values, columns.len(), is_pending);
        Some(Arc::new(row.with_predicted_fields(predicted_columns)))
    }

    /// Whether the entries of `other`, which has an unknown value, can belong to this group.
    fn may_include(&self, other: &Group) -> bool {
        let mut pairs = self.values.iter().zip(&other.values);
        self.values != other.values
            && pairs.all(|(value, other)| {
                is_unknown(other) || encode_key([value]) == encode_key([other])
            })
    }
}

impl Groups {
    /// Adds `weight`, which is 1 or -1, for the entry `row`.
    pub fn count_row(&mut self, plan: &QueryPlan, row: &Row, weight: i64, is_pending: bool) {
        self.add_weights(plan, row, weight, if is_pending { weight } else { 0 });
    }

    /// Adds `weight` to the counts of the group of `row`, and `pending_weight` to its pending entries.
    pub fn add_weights(&mut self, plan: &QueryPlan, row: &Row, weight: i64, pending_weight: i64) {
        let Output::Groups { group_fields, columns, .. } = &plan.output else { return };
        let fields = row.read_fields();
        let values = group_fields.iter().map(|&field| &fields[field]);
        let key = encode_key(values.clone());
        let has_unknown_value = values.clone().any(is_unknown);
        self.unknown_count += usize::from(has_unknown_value && !self.by_key.contains_key(&key));
        self.changed_keys.insert(key.clone());
        let group = self.by_key.entry(key.clone()).or_insert_with(|| Group {
            values: values.cloned().collect(),
            ranks: Vec::new(),
            entry_count: 0,
            counts: vec![Count::default(); columns.len()],
            pending_count: 0,
        });
        // Another node may give a text no rank, so the newest confirmed entry decides.
        if weight > 0 && !row.has_pending_writes() {
            group.ranks.clear();
            copy_ranks(&fields, &mut group.ranks);
        }
        group.entry_count += weight;
        group.pending_count += pending_weight;
        let is_uncertain = |&field: &usize| row.is_predicted(field) || is_unknown(&fields[field]);
        let has_uncertain_group = group_fields.iter().any(is_uncertain);
        for (count, column) in group.counts.iter_mut().zip(columns) {
            let (condition, is_predicted) = match column.value {
                GroupValue::CountIf(field) => (&fields[field], row.is_predicted(field)),
                GroupValue::Count | GroupValue::Field(_) => (&Value::Bool(true), false),
            };
            count.value += weight * i64::from(*condition == Value::Bool(true));
            count.predicted += weight * i64::from(is_predicted || has_uncertain_group);
            count.unknown += weight * i64::from(is_unknown(condition));
        }
        if group.entry_count == 0 && group.pending_count == 0 {
            self.by_key.remove(&key);
            self.unknown_count -= usize::from(has_unknown_value);
        }
    }

    /// Returns the rows up to the LIMIT, and whether there are more. It computes only the changed groups,
    /// unless an unknown value can concern any of them.
    pub fn update_rows(&mut self, plan: &QueryPlan) -> (RowList, bool) {
        let Output::Groups { group_fields, limit, .. } = &plan.output else {
            return Default::default();
        };
        for key in std::mem::take(&mut self.changed_keys) {
            let group = self.by_key.get(&key).filter(|group| group.entry_count > 0);
            let row = group.and_then(|group| group.create_row(plan, false));
            if row.as_ref() != self.rows_by_key.get(&key) {
                self.rows_by_key.remove(&key).map(|old| self.rows.remove_row(old.get_sort_key()));
                row.iter().for_each(|row| self.rows.insert_row(row.clone()));
                self.rows_by_key.extend(row.map(|row| (key, row)));
            }
        }
        let limit = limit.map_or(usize::MAX, |limit| limit as usize);
        let rows = match () {
            _ if self.unknown_count > 0 || group_fields.is_empty() => {
                self.clone().into_rows(plan).into()
            }
            _ if self.rows.len() > limit => self.rows.iter().take(limit).cloned().collect(),
            _ => self.rows.clone(),
        };
        (rows, self.rows.len() > limit)
    }

    pub fn into_rows(self, plan: &QueryPlan) -> Vec<Arc<Row>> {
        let Output::Groups { group_fields, columns, limit, .. } = &plan.output else {
            return Vec::new();
        };
        let mut groups: Vec<Group> = self
            .by_key
            .into_values()
            .filter(|group| group.entry_count > 0 || group_fields.is_empty())
            .collect();
        if groups.is_empty() && group_fields.is_empty() {
            groups.push(Group {
                values: Vec::new(),
                ranks: Vec::new(),
                entry_count: 0,
                counts: vec![Count::default(); columns.len()],
                pending_count: 0,
            });
        }
        // The server gives an inserted row a key that no other row has.
        let key_fields = &plan.key_fields;
        let has_new_key = |group: &Group| {
            let mut values = group_fields.iter().zip(&group.values);
            values.any(|(field, value)| is_unknown(value) && *key_fields == [*field])
        };
        let unknown_groups = groups
            .iter()
            .filter(|group| group.values.iter().any(is_unknown) && !has_new_key(group));
        let unknown_groups = Vec::from_iter(unknown_groups.cloned());
        let create_row = |group: &Group| {
            group.create_row(plan, unknown_groups.iter().any(|other| group.may_include(other)))
        };
        sort_and_limit(groups.iter().filter_map(create_row).collect(), *limit)
    }
}

pub(crate) fn sort_and_limit(mut rows: Vec<Arc<Row>>, limit: Option<u32>) -> Vec<Arc<Row>> {
    rows.sort_unstable_by(|left, right| left.get_sort_key().cmp(right.get_sort_key()));
    rows.truncate(limit.map_or(usize::MAX, |limit| limit as usize));
    rows
}
