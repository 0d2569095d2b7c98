//! DISTINCT, OFFSET and LIMIT, over tuples that have their sort keys.

use std::collections::BTreeSet;
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use muster_plan::{Block, Value};

use super::Result;
use super::changes::{Changes, Index};
use super::tuple::Tuple;
use super::uncertainty::Uncertainty;

/// Passes on the first tuple with each key.
#[derive(Default)]
pub(super) struct Distinct {
    input: Index<Tuple>,
    /// The uncertainty of each tuple of `input` that has any.
    uncertainties: Index<Uncertainty>,
}

impl Distinct {
    pub fn apply_changes(
        &mut self,
        block: &Block,
        input: Changes,
        parameters: &[Value],
    ) -> Result<Changes> {
        let mut old_rows = HashMap::default();
        for (mut tuple, is_added) in input.into_tuples() {
            let (mut key, uncertainty) = tuple.encode_key(&block.distinct, parameters)?;
            let is_position_unknown = tuple.uncertainty == Uncertainty::Unknown
                && tuple.encode_order(&block.order, parameters)?.uncertainty
                    == Uncertainty::Unknown;
            // A row that may be the first of some key is a duplicate only if the result shows no difference.
            let is_separate = uncertainty == Uncertainty::Unknown || is_position_unknown;
            key.push(is_separate.into());
            if is_separate {
                key.extend(tuple.encode_key(&block.columns, parameters)?.0);
                tuple.doubt_presence(Uncertainty::Unknown);
            } else if !tuple.has_new_key(&block.distinct) {
                tuple.doubt_presence(uncertainty);
            }
            old_rows.entry(key.clone()).or_insert_with(|| self.create_row(&key));
            if tuple.uncertainty.is_uncertain() {
                self.uncertainties.set_value(
                    &key,
                    &tuple.key,
                    is_added.then_some(tuple.uncertainty),
                );
            }
            self.input.apply_change(&key, tuple, is_added);
        }
        let mut output = Changes::default();
        for (key, old) in old_rows {
            output.replace_tuple(old, self.create_row(&key).as_ref());
        }
        Ok(output)
    }

    fn create_row(&self, key: &[u8]) -> Option<Tuple> {
        let mut tuples = self.input.iter_values(key);
        let mut row = Tuple { key: key.to_vec(), ..tuples.next()?.clone() };
        // Another tuple may be the first.
        let uncertainty =
            self.uncertainties.iter_values(key).max().filter(|_| tuples.next().is_some());
        row.presence.raise_to(uncertainty.copied().unwrap_or_default());
        row.is_unproven &= self.input.iter_values(key).all(|tuple| tuple.is_unproven);
        Some(row)
    }
}

/// Passes on a range of the tuples with each `outer_key`.
#[derive(Default)]
pub(super) struct Pages {
    input: Index<Tuple>,
    uncertain_input: Index<Tuple>,
    output: HashMap<Vec<u8>, Vec<Tuple>>,
    /// Those whose range leaves rows out, while a row's presence or position is uncertain.
    uncertain_keys: HashSet<Vec<u8>>,
    /// The rows of the last page that are pending only because an uncertain row may push them out.
    marked_keys: HashSet<Vec<u8>>,
    /// Valid only for an uncorrelated block.
    pub has_more_rows: bool,
    /// The next changes are a checkpoint's, so a pending row that they push out of the range stays.
    /// It is set only for the block of the query itself.
    pub has_advanced: bool,
    /// The order reads a total or another value of several rows, so any write can make it unknown.
    pub has_computed_order: bool,
    /// The keys of the tuples that have stayed.
    pub held_keys: BTreeSet<Vec<u8>>,
}

impl Pages {
    pub fn is_uncertain(&self) -> bool {
        !self.uncertain_keys.is_empty() || !self.held_keys.is_empty()
    }

    /// `is_scalar` says that the result must not exceed `range`.
    pub fn apply_changes(
        &mut self,
        range: &Range<usize>,
        is_scalar: bool,
        input: Changes,
    ) -> Changes {
        let keys = HashSet::from_iter(input.iter_tuples().map(|tuple| tuple.outer_key.clone()));
        let shown_rows = self.list_holdable_rows(&input);
        self.held_keys.retain(|key| shown_rows.iter().any(|row| row.key == *key));
        // A prediction neither removes a written row from a first page nor pushes another row out.
        let adds_uncertain_rows = range.start == 0 && !range.is_empty() && !is_scalar;
        for (tuple, is_added) in input.into_tuples() {
            let key = tuple.outer_key.clone();
            if tuple.uncertainty.is_uncertain() {
                self.uncertain_input.apply_change(&key, tuple.clone(), is_added);
            }
            if !(tuple.uncertainty.is_uncertain() && adds_uncertain_rows) {
                self.input.apply_change(&key, tuple, is_added);
            }
        }
        let mut output = Changes::default();
        for key in keys {
            let mut rows = self.select_page(&key, range);
            if adds_uncertain_rows {
                // The writes decide whether the last rows belong to the page, so those are pending too.
                let room =
                    range.len().saturating_sub(self.uncertain_input.iter_values(&key).count());
                self.marked_keys.clear();
                for row in rows.iter_mut().skip(room).filter(|row| !row.is_pending) {
                    row.is_pending = true;
                    self.marked_keys.insert(row.key.clone());
                }
                let mark_rank = |row: &Tuple| Tuple { has_unknown_rank: true, ..row.clone() };
                rows.extend(self.uncertain_input.iter_values(&key).map(mark_rank));
                if self.has_computed_order && rows.len() > range.len() {
                    mark_unproven_rows(&mut rows, range.len());
                }
            }
            let is_out = |held: &&Tuple| rows.iter().all(|row| row.key != held.key);
            let held_rows = Vec::from_iter(shown_rows.iter().filter(is_out).cloned());
            self.held_keys = held_rows.iter().map(|row| row.key.clone()).collect();
            rows.extend(held_rows);
            let is_cut = range.start > 0 || self.has_more_rows || rows.len() > range.len();
            let uncertainties = self.uncertain_input.iter_values(&key).map(|row| row.uncertainty);
            if let Some(uncertainty) = uncertainties.max().filter(|_| is_cut) {
                // A page with more rows than its limit has some that PostgreSQL does not return.
                let uncertainty =
                    if rows.len() > range.len() { Uncertainty::Unknown } else { uncertainty };
                rows.iter_mut().for_each(|row| row.presence.raise_to(uncertainty));
                self.uncertain_keys.insert(key.clone());
            } else {
                self.uncertain_keys.remove(&key);
            }
            self.replace_page(key, rows, &mut output);
        }
        output
    }

    /// The pending rows of an uncorrelated block's page that stay whatever their positions after `input`.
    fn list_holdable_rows(&self, input: &Changes) -> Vec<Tuple> {
        if !self.has_advanced && self.held_keys.is_empty() {
            return Vec::new();
        }
        if self.output.is_empty() {
            let is_held = |row: &&Tuple| row.is_pending && self.held_keys.contains(&row.key);
            return input.added.iter().filter(is_held).cloned().collect();
        }
        let mut changed_rows =
            HashMap::from_iter(input.removed.iter().map(|item| (&item.key, None)));
        changed_rows.extend(input.added.iter().map(|item| (&item.key, Some(item))));
        let rows =
            self.output.values().flatten().filter(|old| !self.marked_keys.contains(&old.key));
        let rows = rows.filter_map(|old| {
            let row = changed_rows.get(&old.key).copied().unwrap_or(Some(old))?;
            let is_still_held = self.held_keys.contains(&old.key) && row.sort_key == old.sort_key;
            (old.is_pending && row.is_pending && (self.has_advanced || is_still_held))
                .then(|| row.clone())
        });
        rows.collect()
    }

    fn select_page(&mut self, key: &[u8], range: &Range<usize>) -> Vec<Tuple> {
        let mut tuples = self.input.iter_values(key).skip(range.start);
        let rows = tuples.by_ref().take(range.len()).cloned().collect();
        self.has_more_rows = tuples.next().is_some();
        rows
    }

    fn replace_page(&mut self, key: Vec<u8>, rows: Vec<Tuple>, output: &mut Changes) {
        let old_rows = self.output.remove(&key).into_iter().flatten();
        let mut old_rows = HashMap::from_iter(old_rows.map(|row| (row.key.clone(), row)));
        rows.iter().for_each(|row| output.replace_tuple(old_rows.remove(&row.key), Some(row)));
        output.removed.extend(old_rows.into_values());
        if !rows.is_empty() {
            self.output.insert(key, rows);
        }
    }
}

/// Marks the rows that the first `row_count` may not include, because a position is unknown. The certain
/// ones of `rows` are first, and in their order.
fn mark_unproven_rows(rows: &mut [Tuple], row_count: usize) {
    let is_unknown = |row: &Tuple| row.uncertainty == Uncertainty::Unknown;
    let room = row_count.saturating_sub(rows.iter().filter(|row| is_unknown(row)).count());
    for (index, row) in rows.iter_mut().enumerate() {
        row.is_unproven |= is_unknown(row) || index >= room && !row.uncertainty.is_uncertain();
    }
}
