//! The mutation log, indexed by row, so that any row can be replayed alone.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use foldhash::HashMap;
use muster_plan::Value;
use smallvec::SmallVec;

use crate::MutationId;
use crate::mutation::LoggedMutation;
use crate::rebase::Rebase;
use crate::row_state::RowState;
use crate::tables::{Image, Key, RowId, TableId, encode_key};

#[derive(Default)]
pub(crate) struct Log {
    mutations: BTreeMap<MutationId, Arc<LoggedMutation>>,
    rejected_ids: BTreeSet<MutationId>,
    /// The mutations that store or write each row, in order.
    histories: HashMap<RowId, SmallVec<[Arc<LoggedMutation>; 2]>>,
    complete_lookups: BTreeSet<(u64, MutationId)>,
    /// Built on first use. They keep pruned mutations until `pruned_count` exceeds the log's length.
    column_indexes: RefCell<Vec<ColumnIndex>>,
    pruned_count: usize,
    /// Keyed by the last rolled-back id.
    rebases: RefCell<HashMap<Option<MutationId>, Arc<Rebase>>>,
    pub skips_rebase: bool,
}

/// The mutations that apply on top of one confirmed state.
#[derive(Clone, Default)]
pub(crate) struct LogRange {
    pub watermark: MutationId,
    pub rebase: Arc<Rebase>,
}

/// For each value that a column takes in an image or a write, the rows and their last such mutation.
struct ColumnIndex {
    table: TableId,
    column: Option<usize>,
    /// `None` holds the rows whose value depends on the state that the log is replayed on.
    rows: HashMap<Option<Key>, HashMap<Key, MutationId>>,
}

impl Log {
    pub fn contains(&self, id: MutationId) -> bool {
        self.mutations.contains_key(&id)
    }

    pub fn get_last_id(&self) -> MutationId {
        self.mutations.last_key_value().map_or(0, |(&id, _)| id)
    }

    pub fn get_last_rejected_id(&self) -> MutationId {
        self.rejected_ids.last().copied().unwrap_or(0)
    }

    /// Whether adding `mutation` leaves every existing [`LogRange`] valid.
    pub fn is_append(&self, mutation: &LoggedMutation) -> bool {
        mutation.id > self.get_last_id() && mutation.decided_id >= self.get_last_rejected_id()
    }

    pub fn add_mutation(&mut self, mutation: Arc<LoggedMutation>) {
        if !self.is_append(&mutation) {
            self.rebases.get_mut().clear();
        }
        for row in mutation.iter_rows() {
            let history = self.histories.entry(row.clone()).or_default();
            if let Err(index) = history.binary_search_by_key(&mutation.id, |other| other.id) {
                history.insert(index, mutation.clone());
            }
        }
        self.complete_lookups
            .extend(mutation.complete_lookups.iter().map(|&lookup| (lookup, mutation.id)));
        self.column_indexes.get_mut().iter_mut().for_each(|index| index.add_mutation(&mutation));
        self.mutations.insert(mutation.id, mutation);
    }

    /// Returns whether the verdict changed.
    pub fn set_rejected(&mut self, id: MutationId, is_rejected: bool) -> bool {
        let is_changed = if is_rejected {
            self.contains(id) && self.rejected_ids.insert(id)
        } else {
            self.rejected_ids.remove(&id)
        };
        if is_changed {
            self.rebases.get_mut().retain(|last_id, _| last_id.is_none_or(|last_id| last_id < id));
        }
        is_changed
    }

    /// Drops the mutations up to `through_id`, except those that a rebase of later ones reads.
    /// Returns the last id that is not needed.
    pub fn prune(&mut self, mut through_id: MutationId) -> MutationId {
        while let Some(first) = self.iter_after(through_id).next()
            && let Some(&rejected_id) =
                self.rejected_ids.range((Excluded(first.decided_id), Unbounded)).next()
            && rejected_id <= through_id
        {
            through_id = rejected_id.saturating_sub(1);
        }
        while let Some(entry) =
            self.mutations.first_entry().filter(|entry| *entry.key() <= through_id)
        {
            let mutation = entry.remove();
            for row in mutation.iter_rows() {
                let Some(history) = self.histories.get_mut(row) else { continue };
                let count = history.partition_point(|other| other.id <= through_id);
                history.drain(..count);
                if history.is_empty() {
                    self.histories.remove(row);
                }
            }
            for &lookup in &mutation.complete_lookups {
                self.complete_lookups.remove(&(lookup, mutation.id));
            }
            if self.rejected_ids.remove(&mutation.id) {
                self.rebases.get_mut().remove(&Some(mutation.id));
            }
            self.pruned_count += 1;
        }
        if self.pruned_count > self.mutations.len() {
            self.pruned_count = 0;
            self.column_indexes.get_mut().clear();
            self.histories.shrink_to_fit();
        }
        through_id
    }

    pub fn get_range(&self, watermark: MutationId, rolled_back_id: MutationId) -> LogRange {
        let ids = self.rejected_ids.range(..=rolled_back_id);
        let mut rebases = self.rebases.borrow_mut();
        let rebase = rebases.entry(ids.clone().next_back().copied()).or_insert_with(|| {
            let first_id = ids.clone().next().copied().filter(|_| !self.skips_rebase);
            let mutations = first_id.into_iter().flat_map(|id| self.mutations.range(id..));
            Arc::new(Rebase::new(ids.copied().collect(), mutations.map(|(_, mutation)| mutation)))
        });
        LogRange { watermark, rebase: rebase.clone() }
    }

    /// The stored mutations after `id`, rejected ones included.
    pub fn iter_after(&self, id: MutationId) -> impl Iterator<Item = &Arc<LoggedMutation>> {
        self.mutations.range((Excluded(id), Unbounded)).map(|(_, mutation)| mutation)
    }

    pub fn get_mutation(&self, id: MutationId) -> Option<&Arc<LoggedMutation>> {
        self.mutations.get(&id)
    }

    fn iter_history<'a>(
        &'a self,
        row: &RowId,
        range: &'a LogRange,
    ) -> impl DoubleEndedIterator<Item = &'a LoggedMutation> + use<'a> {
        let history = self.histories.get(row).map_or(&[][..], |history| history);
        history[history.partition_point(|mutation| mutation.id <= range.watermark)..]
            .iter()
            .filter(|mutation| !range.rebase.rolled_back_ids.contains(&mutation.id))
            .map(|mutation| &**range.rebase.mutations.get(&mutation.id).unwrap_or(mutation))
    }

    pub fn is_written(&self, row: &RowId, range: &LogRange) -> bool {
        self.iter_history(row, range)
            .rev()
            .any(|mutation| mutation.iter_written_rows().any(|written| written == row))
    }

    /// The last mutation after the watermark of `range` that writes `row` and is rolled back.
    pub fn find_last_rollback(&self, row: &RowId, range: &LogRange) -> Option<MutationId> {
        let history = self.histories.get(row)?.iter().rev();
        (history.take_while(|mutation| mutation.id > range.watermark))
            .filter(|mutation| range.rebase.rolled_back_ids.contains(&mutation.id))
            .find(|mutation| mutation.iter_written_rows().any(|written| written == row))
            .map(|mutation| mutation.id)
    }

    /// Replays `range` on the confirmed copy of a row, or without one on its first stored image.
    pub fn replay_row(&self, row: &RowId, confirmed: Option<Image>, range: &LogRange) -> RowState {
        let mut state = RowState::new(confirmed.unwrap_or_default());
        for mutation in self.iter_history(row, range) {
            if let Some(image) = mutation.images.get(row) {
                state.borrow_unknown_values(image);
            }
            mutation
                .writes
                .iter()
                .filter(|write| write.row == *row)
                .for_each(|write| state.apply_write(write));
        }
        state
    }

    pub fn is_lookup_complete(&self, fingerprint: u64, range: &LogRange) -> bool {
        self.complete_lookups
            .range(
                (fingerprint, range.watermark.saturating_add(1))..=(fingerprint, MutationId::MAX),
            )
            .any(|(_, id)| {
                !range.rebase.rolled_back_ids.contains(id)
                    && range
                        .rebase
                        .mutations
                        .get(id)
                        .is_none_or(|rebased| !rebased.complete_lookups.is_empty())
            })
    }

    /// Appends a superset of the keys of the rows in `range` whose `columns` ever have `values`.
    pub fn find_keys(
        &self,
        table: TableId,
        columns: &[usize],
        values: &[Value],
        range: &LogRange,
        keys: &mut Vec<Key>,
    ) {
        if self.get_last_id() <= range.watermark {
            return;
        }
        let column = columns.last().copied();
        let mut indexes = self.column_indexes.borrow_mut();
        let position = indexes
            .iter()
            .position(|index| (index.table, index.column) == (table, column))
            .unwrap_or_else(|| {
                let mut index = ColumnIndex { table, column, rows: HashMap::default() };
                self.mutations.values().for_each(|mutation| index.add_mutation(mutation));
                indexes.push(index);
                indexes.len() - 1
            });
        let value_key = Some(encode_key(values.last()));
        for rows in
            [&value_key, &None].into_iter().filter_map(|key| indexes[position].rows.get(key))
        {
            keys.extend(
                rows.iter().filter(|&(_, &id)| id > range.watermark).map(|(key, _)| key.clone()),
            );
        }
        for mutation in
            range.rebase.mutations.values().filter(|mutation| mutation.id > range.watermark)
        {
            visit_column_values(mutation, table, column, |key, value| {
                if value.is_none() || value == value_key {
                    keys.push(key.clone());
                }
            });
        }
    }
}

impl ColumnIndex {
    fn add_mutation(&mut self, mutation: &LoggedMutation) {
        visit_column_values(mutation, self.table, self.column, |key, value| {
            let last_id = self.rows.entry(value).or_default().entry(key.clone()).or_default();
            *last_id = mutation.id.max(*last_id);
        });
    }
}

/// Visits each row of `table` with the key of each value that `mutation` gives to its `column`.
fn visit_column_values(
    mutation: &LoggedMutation,
    table: TableId,
    column: Option<usize>,
    mut visitor: impl FnMut(&Key, Option<Key>),
) {
    for (row, image) in mutation.images.iter().filter(|(row, _)| row.table == table) {
        if let Some(value) = image.get_lookup_key(column.as_slice()) {
            visitor(&row.key, Some(value));
        }
    }
    for write in mutation.writes.iter().filter(|write| write.row.table == table) {
        if column.is_none() {
            visitor(&write.row.key, Some(Key::new()));
        } else if let Some((_, value)) =
            write.assignments.iter().find(|(assigned, _)| Some(*assigned) == column)
        {
            visitor(&write.row.key, value.as_ref().map(|value| encode_key([value])));
        }
    }
}
