//! The mutation log, indexed by row, so that any row can be replayed alone.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use foldhash::HashMap;
use muster_plan::{Action, Value};
use smallvec::SmallVec;

use crate::MutationId;
use crate::column_index::{ColumnIndex, ColumnValue, visit_column_values};
use crate::default_origins::DefaultOrigins;
use crate::mutation::{LoggedMutation, Write};
use crate::rebase::Rebase;
use crate::row_state::RowState;
use crate::tables::{Image, Key, Presence, RowId, TableId, encode_key, is_unknown};

/// A shorter history is replayed from its start each time.
const CACHED_HISTORY_LENGTH_MIN: usize = 6;
/// Each query, and each group of queries at one position, replays a row on its own copy.
const CACHED_REPLAY_COUNT_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct Log {
    mutations: BTreeMap<MutationId, Arc<LoggedMutation>>,
    rejected_ids: BTreeSet<MutationId>,
    /// See [`crate::Overlay::mark_conflict_free`].
    pub conflict_free_ids: BTreeSet<MutationId>,
    histories: HashMap<RowId, History>,
    /// The ordinal of each complete lookup, by its fingerprint and mutation.
    complete_lookups: BTreeMap<(u64, MutationId), u64>,
    /// The last mutation that writes each table.
    last_write_ids: HashMap<TableId, MutationId>,
    /// The mutations that can change more of a table than their writes say. `None` stands for all tables.
    unpredicted_writes: BTreeSet<(Option<TableId>, MutationId)>,
    /// Recent replays of the rows with long histories, the newest last.
    replays: RefCell<HashMap<RowId, Vec<Replay>>>,
    /// Built on first use. They keep pruned mutations until `pruned_count` exceeds the log's length.
    column_indexes: RefCell<Vec<ColumnIndex>>,
    pruned_count: usize,
    /// Extended to the last mutation on each use.
    default_origins: RefCell<DefaultOrigins>,
    /// The log without its rejected mutations. Computed on first use.
    rebase: OnceCell<Arc<Rebase>>,
    /// The highest ordinal of a value in an image or of a complete lookup.
    pub newest_image_ordinal: u64,
    pub skips_rebase: bool,
    /// Counts the additions, replacements and rejections of mutations.
    pub change_count: u64,
    /// While it is set, no later mutation has an effect. A rejected one still disputes its rows.
    pub visible_id: Option<MutationId>,
}

/// The mutations that apply on top of one confirmed state.
#[derive(Clone, Default)]
pub(crate) struct LogRange {
    pub watermark: MutationId,
    pub rebase: Arc<Rebase>,
}

#[derive(Default)]
struct History {
    /// The mutations that store or write the row, in order.
    steps: SmallVec<[Step; 1]>,
    /// Those that write it.
    write_ids: SmallVec<[MutationId; 2]>,
}

struct Step {
    id: MutationId,
    mutation: Arc<LoggedMutation>,
    /// It only stores the same image as the step before, as each note of one job does with that job.
    is_repetition: bool,
}

fn is_repetition(row: &RowId, previous: &LoggedMutation, mutation: &LoggedMutation) -> bool {
    !mutation.writes.has_row(row)
        && previous.images.get(row) == mutation.images.get(row)
        // An update ignores the absence of its row, so the next such image counts.
        && mutation.images.get(row).is_none_or(|image| image.presence != Presence::Absent)
}

impl History {
    fn add_step(&mut self, row: &RowId, mutation: &Arc<LoggedMutation>) {
        let Err(index) = self.steps.binary_search_by_key(&mutation.id, |step| step.id) else {
            return;
        };
        let previous = self.steps[..index].last();
        let is_repetition =
            previous.is_some_and(|previous| is_repetition(row, &previous.mutation, mutation));
        self.steps.get_mut(index).into_iter().for_each(|next| next.is_repetition = false);
        self.steps
            .insert(index, Step { id: mutation.id, mutation: mutation.clone(), is_repetition });
    }
}

/// A row's state after the mutations up to `last_id`, from which a later replay continues.
struct Replay {
    confirmed: Option<Image>,
    watermark: MutationId,
    last_id: MutationId,
    state: RowState,
}

impl Log {
    pub fn contains(&self, id: MutationId) -> bool {
        self.mutations.contains_key(&id)
    }

    pub fn get_last_id(&self) -> MutationId {
        self.visible_id.unwrap_or_else(|| self.mutations.last_key_value().map_or(0, |(&id, _)| id))
    }

    pub fn is_undone(&self, id: MutationId) -> bool {
        self.mutations.get(&id).is_some_and(|mutation| mutation.is_empty())
    }

    /// The last mutation after `id` that is not undone.
    pub fn find_last_write_after(&self, id: MutationId) -> Option<MutationId> {
        let ids = self.mutations.range(..=self.get_last_id()).rev().map(|(&id, _)| id);
        ids.take_while(|&later_id| later_id > id).find(|&id| !self.is_undone(id))
    }

    pub fn get_last_rejected_id(&self) -> MutationId {
        self.rejected_ids.last().copied().unwrap_or(0)
    }

    pub fn list_rejections_after(&self, id: MutationId) -> Vec<MutationId> {
        self.rejected_ids.range((Excluded(id), Unbounded)).copied().collect()
    }

    /// Whether adding `mutation` leaves every existing [`LogRange`] valid.
    pub fn is_append(&self, mutation: &LoggedMutation) -> bool {
        mutation.id > self.get_last_id() && mutation.decided_id >= self.get_last_rejected_id()
    }

    fn clear_derived_state(&mut self) {
        self.rebase.take();
        self.default_origins.take();
        self.replays.get_mut().clear();
    }

    pub fn add_mutation(&mut self, mutation: Arc<LoggedMutation>) {
        let id = mutation.id;
        self.change_count += 1;
        if !self.is_append(&mutation) {
            self.clear_derived_state();
        }
        for row in mutation.iter_rows() {
            self.histories.entry(row.clone()).or_default().add_step(row, &mutation);
        }
        for row in mutation.iter_written_rows() {
            let write_ids = &mut self.histories.entry(row.clone()).or_default().write_ids;
            if let Err(index) = write_ids.binary_search(&id) {
                write_ids.insert(index, id);
            }
            let last_id = self.last_write_ids.entry(row.table).or_default();
            *last_id = id.max(*last_id);
        }
        self.unpredicted_writes
            .extend(mutation.get_unpredicted_tables().iter().map(|&table| (table, id)));
        let lookups = mutation.complete_lookups.iter();
        let data = mutation.images.values().flat_map(Image::iter_known);
        let ordinals = data
            .map(|(_, datum)| datum.ordinal)
            .chain(lookups.clone().map(|lookup| lookup.ordinal));
        self.newest_image_ordinal = ordinals.fold(self.newest_image_ordinal, u64::max);
        self.complete_lookups
            .extend(lookups.map(|lookup| ((lookup.fingerprint, id), lookup.ordinal)));
        self.column_indexes.get_mut().iter_mut().for_each(|index| index.add_mutation(&mutation));
        self.mutations.insert(id, mutation);
    }

    /// Returns whether the rejection is new.
    pub fn reject_mutation(&mut self, id: MutationId) -> bool {
        let is_new = self.contains(id) && self.rejected_ids.insert(id);
        if is_new {
            self.change_count += 1;
            self.clear_derived_state();
        }
        is_new
    }

    /// Treats every later mutation as made before the verdict on mutation `id`.
    pub fn revise_verdict(&mut self, id: MutationId) {
        let revise_mutation = |mutation: &Arc<LoggedMutation>| {
            let mut revised = mutation.with_images(mutation.images.clone());
            revised.decided_id = revised.decided_id.min(id - 1);
            revised
        };
        self.replace_mutations(self.mutations.values().map(revise_mutation).collect());
    }

    /// Replaces the mutations that have the ids of `revised`.
    pub fn replace_mutations(&mut self, revised: Vec<LoggedMutation>) {
        let Self {
            mut mutations, rejected_ids, conflict_free_ids, skips_rebase, change_count, ..
        } = std::mem::take(self);
        (self.rejected_ids, self.conflict_free_ids) = (rejected_ids, conflict_free_ids);
        (self.skips_rebase, self.change_count) = (skips_rebase, change_count);
        mutations.extend(revised.into_iter().map(|mutation| (mutation.id, Arc::new(mutation))));
        mutations.into_values().for_each(|mutation| self.add_mutation(mutation));
    }

    /// Whether `row` stands for an insert with a generated key that `range` does not make, because its
    /// membership has the real row. Also returns whether the later writes have found that row.
    pub fn find_replacement(&self, row: &RowId, range: &LogRange) -> Option<bool> {
        let get_mutation =
            |id: &MutationId| range.rebase.mutations.get(id).or(self.mutations.get(id));
        let mutations = self.get_write_ids(row, range.watermark).iter().filter_map(get_mutation);
        let write = mutations.clone().find_map(|mutation| mutation.writes.iter_row(row).next())?;
        (write.action != Action::Insert && write.key_values.iter().any(is_unknown))
            .then(|| mutations.clone().any(|mutation| !mutation.late_rows.is_empty()))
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
                let count = history.steps.partition_point(|step| step.id <= through_id);
                history.steps.drain(..count);
                history
                    .write_ids
                    .drain(..history.write_ids.partition_point(|&id| id <= through_id));
                if history.steps.is_empty() {
                    self.histories.remove(row);
                    self.replays.get_mut().remove(row);
                }
            }
            for &table in mutation.get_unpredicted_tables() {
                self.unpredicted_writes.remove(&(table, mutation.id));
            }
            for lookup in &mutation.complete_lookups {
                self.complete_lookups.remove(&(lookup.fingerprint, mutation.id));
            }
            self.conflict_free_ids.remove(&mutation.id);
            if self.rejected_ids.remove(&mutation.id) {
                self.clear_derived_state();
            }
            self.pruned_count += 1;
        }
        if self.pruned_count > self.mutations.len() {
            self.pruned_count = 0;
            self.default_origins.take();
            self.column_indexes.get_mut().clear();
            self.histories.shrink_to_fit();
        }
        through_id
    }

    pub fn get_range(&self, watermark: MutationId) -> LogRange {
        let rebase = self.rebase.get_or_init(|| {
            let first_id = self.rejected_ids.first().filter(|_| !self.skips_rebase);
            let mutations = first_id.into_iter().flat_map(|id| self.mutations.range(id..));
            Arc::new(Rebase::new(
                self.rejected_ids.clone(),
                mutations.map(|(_, mutation)| mutation),
            ))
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

    /// Whether a mutation after `watermark` writes `table`, even if it is rejected.
    pub fn is_table_written(&self, table: TableId, watermark: MutationId) -> bool {
        self.last_write_ids.get(&table).is_some_and(|&id| id > watermark)
    }

    /// Whether a mutation after `watermark` may change rows of `table` that the device has not
    /// identified, even if it is rejected.
    pub fn has_unpredicted_write(&self, table: TableId, watermark: MutationId) -> bool {
        let has_write = |table| {
            let range = (Excluded((table, watermark)), Excluded((table, MutationId::MAX)));
            watermark < MutationId::MAX && self.unpredicted_writes.range(range).next().is_some()
        };
        has_write(None) || has_write(Some(table))
    }

    /// The mutations of `range` that can change more than their writes say, without the rejected ones.
    pub fn list_unpredicted_mutations<'a>(
        &'a self,
        range: &'a LogRange,
    ) -> Vec<&'a LoggedMutation> {
        let Rebase { rolled_back_ids, mutations } = &*range.rebase;
        (self.unpredicted_writes.iter().map(|(_, id)| id))
            .filter(|id| **id > range.watermark && !rolled_back_ids.contains(id))
            .filter_map(|id| Some(&**mutations.get(id).or(self.mutations.get(id))?))
            .collect()
    }

    /// The mutations after `watermark` that write `row`, rejected ones included.
    pub fn get_write_ids(&self, row: &RowId, watermark: MutationId) -> &[MutationId] {
        let ids = self.get_stored_write_ids(row, watermark);
        self.visible_id.map_or(ids, |last_id| &ids[..ids.partition_point(|&id| id <= last_id)])
    }

    /// The same, whatever `visible_id` is.
    pub fn get_stored_write_ids(&self, row: &RowId, watermark: MutationId) -> &[MutationId] {
        let ids = self.histories.get(row).map_or(&[][..], |history| &history.write_ids);
        &ids[ids.partition_point(|&id| id <= watermark)..]
    }

    /// Whether a mutation writes `row` or has an image of it.
    pub fn has_row(&self, row: &RowId) -> bool {
        self.histories.contains_key(row)
    }

    /// Whether the last mutation that has stored or written `row` has this image of it.
    pub fn has_last_image(&self, row: &RowId, image: &Image) -> bool {
        let step = self.histories.get(row).and_then(|history| history.steps.last());
        step.is_some_and(|step| step.mutation.images.get(row) == Some(image))
    }

    /// Whether `mutation`, which is about to be appended, stores only the image of `row` that an undecided
    /// mutation has stored last. The row's state then stays the same at every position.
    pub fn is_image_repeated(&self, row: &RowId, mutation: &LoggedMutation) -> bool {
        let step = self.histories.get(row).and_then(|history| history.steps.last());
        step.is_some_and(|step| {
            (mutation.decided_id + 1..mutation.id).contains(&step.id)
                && step.mutation.decided_id == mutation.decided_id
                && self.visible_id.is_none()
                && is_repetition(row, &step.mutation, mutation)
        })
    }

    pub fn is_written(&self, row: &RowId, range: &LogRange) -> bool {
        let ids = self.get_write_ids(row, range.watermark);
        let Rebase { rolled_back_ids, mutations } = &*range.rebase;
        (ids.iter().filter(|id| !rolled_back_ids.contains(id)))
            .filter_map(|id| mutations.get(id).or(self.mutations.get(id)))
            .any(|mutation| mutation.changes_row(row))
    }

    /// Whether a mutation after both `id` and `visible_id` writes `row`. `false` without a `visible_id`.
    pub fn has_hidden_write(&self, row: &RowId, id: MutationId) -> bool {
        self.visible_id
            .is_some_and(|last_id| !self.get_stored_write_ids(row, id.max(last_id)).is_empty())
    }

    /// Returns the last mutation of `range` up to `last_id` that assigns `column` of `row`.
    pub fn find_last_assignment(
        &self,
        row: &RowId,
        column: usize,
        range: &LogRange,
        last_id: MutationId,
    ) -> Option<&Arc<LoggedMutation>> {
        let ids = self.get_write_ids(row, range.watermark);
        (ids[..ids.partition_point(|&id| id <= last_id)].iter().rev())
            .filter(|id| !range.rebase.rolled_back_ids.contains(id))
            .filter_map(|&id| self.get_mutation(id))
            .find(|mutation| {
                let writes = mutation.writes.iter_row(row);
                writes.flat_map(|write| &write.assignments).any(|candidate| candidate.0 == column)
            })
    }

    /// Whether the mutations of `range` compute `column` of `row` from a default, through any rows.
    pub fn has_copied_default(&self, row: &RowId, column: usize, range: &LogRange) -> bool {
        let mut origins = self.default_origins.borrow_mut();
        (self.iter_after(origins.last_id))
            .filter(|mutation| !range.rebase.rolled_back_ids.contains(&mutation.id))
            .for_each(|mutation| origins.add_mutation(mutation));
        origins.find_origin_id(row, column, self.get_last_id()) > range.watermark
    }

    /// The writes of the mutations after `watermark` that store an image of `row`, or write it.
    pub fn iter_reading_writes(
        &self,
        row: &RowId,
        watermark: MutationId,
    ) -> impl Iterator<Item = &Write> {
        let steps = self.histories.get(row).map_or(&[][..], |history| &history.steps);
        let steps = &steps[steps.partition_point(|step| step.id <= watermark)..];
        steps.iter().flat_map(|step| &step.mutation.writes)
    }

    /// The rolled-back mutations of `range` that write `row`, the last one first.
    pub fn iter_rollbacks<'a>(
        &'a self,
        row: &'a RowId,
        range: &'a LogRange,
    ) -> impl Iterator<Item = &'a LoggedMutation> {
        (range.rebase.rolled_back_ids.range((Excluded(range.watermark), Unbounded)).rev())
            .filter(|id| self.get_stored_write_ids(row, range.watermark).binary_search(id).is_ok())
            .filter_map(|id| Some(&**self.mutations.get(id)?))
    }

    /// Replays `range` on the confirmed copy of a row, or without one on its first stored image.
    pub fn replay_row(&self, row: &RowId, confirmed: Option<Image>, range: &LogRange) -> RowState {
        let history = self.histories.get(row).map_or(&[][..], |history| &history.steps);
        let history = self.visible_id.map_or(history, |last_id| {
            &history[..history.partition_point(|step| step.id <= last_id)]
        });
        let get_suffix = |id| &history[history.partition_point(|step| step.id <= id)..];
        let replay_suffix = |state: &mut RowState, id| {
            let mut has_previous_image = false;
            for step in get_suffix(id) {
                let is_rolled_back = range.rebase.rolled_back_ids.contains(&step.id);
                let rebased = range.rebase.mutations.get(&step.id);
                let is_redundant = step.is_repetition && has_previous_image && rebased.is_none();
                if !is_rolled_back && !is_redundant {
                    state.apply_mutation(row, rebased.unwrap_or(&step.mutation));
                }
                has_previous_image = !is_rolled_back && rebased.is_none();
            }
        };
        let watermark = range.watermark;
        let is_current = self.rebase.get().is_some_and(|rebase| Arc::ptr_eq(rebase, &range.rebase));
        if !is_current || get_suffix(watermark).len() < CACHED_HISTORY_LENGTH_MIN {
            let mut state = RowState::new(confirmed.unwrap_or_default());
            replay_suffix(&mut state, watermark);
            return state;
        }
        let mut replays = self.replays.borrow_mut();
        let replays = replays.entry(row.clone()).or_default();
        let is_match = |replay: &Replay| {
            replay.watermark == watermark
                && replay.last_id <= self.get_last_id()
                && replay.confirmed == confirmed
        };
        let mut replay = match replays.iter().rposition(is_match) {
            Some(index) => replays.remove(index),
            None => {
                let state = RowState::new(confirmed.clone().unwrap_or_default());
                Replay { confirmed, watermark, last_id: watermark, state }
            }
        };
        replay_suffix(&mut replay.state, replay.last_id);
        replay.last_id = self.get_last_id();
        let state = replay.state.clone();
        replays.drain(..replays.len().saturating_sub(CACHED_REPLAY_COUNT_MAX));
        replays.push(replay);
        state
    }

    /// The ordinals at which mutations of `range` stored every match of a lookup, the last first.
    pub fn iter_lookup_ordinals<'a>(
        &'a self,
        fingerprint: u64,
        range: &'a LogRange,
    ) -> impl Iterator<Item = u64> + 'a {
        let Rebase { rolled_back_ids, mutations } = &*range.rebase;
        self.complete_lookups
            .range(
                (fingerprint, range.watermark.saturating_add(1))..=(fingerprint, MutationId::MAX),
            )
            .rev()
            .filter(|((_, id), _)| {
                !rolled_back_ids.contains(id)
                    && self.visible_id.is_none_or(|last_id| *id <= last_id)
                    && mutations.get(id).is_none_or(|rebased| !rebased.complete_lookups.is_empty())
            })
            .map(|(_, &ordinal)| ordinal)
    }

    fn read_index<T>(
        &self,
        table: TableId,
        column: Option<usize>,
        reader: impl FnOnce(&ColumnIndex) -> T,
    ) -> T {
        let mut indexes = self.column_indexes.borrow_mut();
        let position = indexes
            .iter()
            .position(|index| (index.table, index.column) == (table, column))
            .unwrap_or_else(|| {
                let mut index = ColumnIndex::new(table, column);
                self.mutations.values().for_each(|mutation| index.add_mutation(mutation));
                indexes.push(index);
                indexes.len() - 1
            });
        reader(&indexes[position])
    }

    /// Appends a superset of the keys of the rows in `range` whose `columns` ever have `values`.
    /// Of the rows that `range` inserts, it takes the last `insert_count_max`, and returns whether
    /// those are all.
    pub fn find_keys(
        &self,
        table: TableId,
        (columns, values): (&[usize], &[Value]),
        range: &LogRange,
        insert_count_max: usize,
        keys: &mut Vec<Key>,
    ) -> bool {
        if self.get_last_id() <= range.watermark {
            return true;
        }
        let expected = [ColumnValue::Constant(encode_key(values.last())), ColumnValue::Relative];
        self.find_indexed_keys(
            table,
            columns.last().copied(),
            &expected,
            range,
            insert_count_max,
            keys,
        )
    }

    /// Appends a superset of the keys of the rows that `range` writes without knowing all `columns`.
    pub fn find_unlinked_keys(
        &self,
        table: TableId,
        columns: &[usize],
        range: &LogRange,
        keys: &mut Vec<Key>,
    ) {
        if let Some(&column) = columns.last()
            && self.is_table_written(table, range.watermark)
        {
            self.find_indexed_keys(
                table,
                Some(column),
                &[ColumnValue::Unknown],
                range,
                usize::MAX,
                keys,
            );
        }
    }

    fn find_indexed_keys(
        &self,
        table: TableId,
        column: Option<usize>,
        expected: &[ColumnValue],
        range: &LogRange,
        insert_count_max: usize,
        keys: &mut Vec<Key>,
    ) -> bool {
        for mutation in
            range.rebase.mutations.values().filter(|mutation| mutation.id > range.watermark)
        {
            visit_column_values(mutation, table, column, |key, value, _| {
                keys.extend(expected.contains(&value).then(|| key.clone()));
            });
        }
        self.read_index(table, column, |index| {
            let find_keys = |value| index.find_keys(value, range.watermark, insert_count_max, keys);
            expected.iter().map(find_keys).filter(|has_all| !has_all).count() == 0
        })
    }
}
