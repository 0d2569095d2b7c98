//! The result of a derived query, maintained from the differences of its parent's result.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use muster_plan::{EvaluationError, Output};
use serde::{Deserialize, Serialize};

use super::decision::{Decider, Entry, Previous, Proof, get_root_id};
use super::evidence::compose_query;
use super::{DerivedQuery, RowError};
use crate::compiled::CompiledQuery;
use crate::display::revisions::{Overflow, Revisions};
use crate::display::{Window, WindowRows, can_displace_rows};
use crate::groups::Groups;
use crate::log::Log;
use crate::members::Members;
use crate::query_rows::QueryRows;
use crate::tables::{Key, RowId};
use crate::{MutationId, Overlay, Progress, QueryId, QueryResult, Row, RowList};

pub struct DerivedResult {
    pub query: DerivedQuery,
    /// The parent's query with this query's filter. Built at the first write.
    composed: Option<Arc<CompiledQuery>>,
    /// By the key of the parent's row.
    entries: HashMap<Key, Entry>,
    /// The keys of the entries that a write may concern, and of those with `is_retained`.
    written_keys: HashSet<Key>,
    retained_keys: HashSet<Key>,
    undecided_count: usize,
    omitted_count: usize,
    /// By the key of the entry.
    errors: BTreeMap<Key, RowError>,
    /// The rows of `entries`, whatever the LIMIT. Empty for a count.
    rows: RowList,
    groups: Groups,
    window: Option<Window>,
    /// What the first result starts from.
    stored_rows: StoredRows,
    /// The keys of `stored_rows.retained` that the LIMIT may have cut from the last result.
    unranked_keys: HashSet<Vec<u8>>,
    revisions: StoredRevisions,
    is_history_changed: bool,
    last: Option<Evaluation>,
}

/// A result and what it was computed from.
struct Evaluation {
    result: Arc<QueryResult>,
    parent: Arc<QueryResult>,
    progress: Progress,
    shown_id: MutationId,
    rejected_id: MutationId,
    evidence_version: u64,
    has_newer_data: bool,
}

/// The part of a result that depends on earlier results, in the form that the store keeps.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct StoredRows {
    rejected_id: MutationId,
    /// The key of each retained row, with the last mutation that wrote it and `Entry::was_member`.
    retained: BTreeMap<Vec<u8>, (MutationId, bool)>,
    /// The key of each row that is shown beyond the LIMIT.
    overflow: Overflow,
}

/// What the undecided writes have replaced in [`StoredRows::retained`] and [`StoredRows::overflow`]. It follows
/// those in the encoding, unless it is empty.
#[derive(Clone, Default, Serialize, Deserialize)]
struct StoredRevisions {
    retained: Revisions<Option<(MutationId, bool)>>,
    overflow: Revisions<bool>,
}

impl DerivedResult {
    /// `retained_rows` is what `take_changed_retained_rows` last returned, or empty.
    pub fn new(query: DerivedQuery, retained_rows: &[u8]) -> Self {
        // Without them the result still has every row that is known to match.
        let (stored_rows, rest) = postcard::take_from_bytes(retained_rows).unwrap_or_default();
        let window = query.plan.limit.map(|limit| Window::new(limit as usize, RowList::default()));
        Self {
            query,
            composed: None,
            entries: HashMap::default(),
            written_keys: HashSet::default(),
            retained_keys: HashSet::default(),
            undecided_count: 0,
            omitted_count: 0,
            errors: BTreeMap::new(),
            rows: RowList::default(),
            groups: Groups::default(),
            window,
            stored_rows,
            unranked_keys: HashSet::default(),
            revisions: postcard::from_bytes(rest).unwrap_or_default(),
            is_history_changed: true,
            last: None,
        }
    }

    /// `parent` has the shown rows of query `parent_id`, or at least those that can be in the result.
    /// Returns `None` if that query has no membership. An unchanged result keeps its `Arc`.
    pub fn get_result(
        &mut self,
        overlay: &mut Overlay,
        parent_id: QueryId,
        parent: Arc<QueryResult>,
    ) -> Option<Arc<QueryResult>> {
        let members = overlay.get_members(parent_id)?;
        let (progress, parent_query) = (members.progress, members.query.clone());
        let rewritten_keys = self.list_rewritten_keys(&overlay.log);
        if let Some(last) = &mut self.last
            && rewritten_keys.is_empty()
            && Arc::ptr_eq(&last.parent, &parent)
            && (last.evidence_version == overlay.evidence_version
                || self.written_keys.is_empty() && self.window.is_none())
        {
            (last.shown_id, last.rejected_id) =
                (overlay.log.get_last_id(), overlay.log.get_last_rejected_id());
            last.progress = progress;
            return Some(last.result.clone());
        }
        let has_newer_data = overlay.list_memberships()[0].progress.ordinal > progress.ordinal;
        if self.composed.is_none() && overlay.log.get_last_id() > progress.watermark {
            self.composed = compose_query(&self.query, &parent_query, &mut overlay.tables);
        }
        let has_advanced = self.last.as_ref().is_some_and(|last| last.progress != progress);
        let (overlay, log) = (&*overlay, &overlay.log);
        let memberships = overlay.list_memberships();
        let parent_rows = QueryRows::new(overlay.get_members(parent_id)?, log, &memberships);
        if self.last.is_none() {
            self.restore_revisions(log);
        }
        let shown_id = self.last.as_ref().map(|last| last.shown_id.max(overlay.get_decided_id()));
        let write_id = shown_id.and_then(|id| log.find_last_write_after(id));
        let former_overflow = write_id.map(|id| (id, self.list_overflow()));
        let mut changed_rows = self.list_changed_rows(overlay, parent_id, &parent, has_newer_data);
        for key in rewritten_keys {
            changed_rows
                .entry(key)
                .or_insert_with_key(|key| Some(self.entries[key].parent_row.clone()));
        }
        for (key, parent_row) in changed_rows {
            let decider = Decider {
                overlay,
                query: &self.query,
                parent_id,
                parent: &parent_rows,
                composed: self.composed.as_ref(),
                rejected_id: self
                    .last
                    .as_ref()
                    .map_or(self.stored_rows.rejected_id, |last| last.rejected_id),
            };
            let previous = self.find_previous(&key, parent_row.as_deref(), &parent_rows);
            let was_shown = previous.was_shown && !self.unranked_keys.contains(&key[..]);
            let entry = parent_row.and_then(|row| decider.decide_row(&row, previous));
            let is_released = previous.entry.is_some_and(|entry| entry.is_retained)
                && entry.as_ref().is_none_or(|entry| !entry.is_retained);
            if let Some((id, old)) =
                write_id.zip(previous.entry).filter(|_| is_released && was_shown)
            {
                let write_ids =
                    old.root.iter().flat_map(|root| log.get_write_ids(root, 0)).copied();
                let last_id = write_ids.filter(|&id| id <= previous.shown_id).max();
                let state = (last_id.unwrap_or(0), old.was_member);
                self.revisions.retained.add_state(&key, id, Some(state));
            } else if let Some(id) = write_id
                .filter(|_| !was_shown && entry.as_ref().is_some_and(|entry| entry.is_retained))
            {
                self.revisions.retained.add_state(&key, id, None);
            }
            self.replace_entry(key, was_shown, entry);
        }
        (self.stored_rows, self.unranked_keys) = Default::default();

        let mut result = self.compute_rows(&parent, &parent_rows, has_advanced);
        if let Some((id, former_overflow)) = former_overflow {
            let overflow = self.list_overflow();
            self.revisions.overflow.add_difference(id, &former_overflow, &overflow);
        }
        if has_advanced {
            let decided_id = overlay.get_decided_id();
            self.is_history_changed |= self.revisions.retained.remove_decided(decided_id)
                | self.revisions.overflow.remove_decided(decided_id);
        }
        result.is_complete &= self.query.ranks.is_complete();
        let result = result.share_with(self.last.as_ref().map(|last| &last.result));
        self.last = Some(Evaluation {
            result: result.clone(),
            parent,
            progress,
            shown_id: log.get_last_id(),
            rejected_id: log.get_last_rejected_id(),
            evidence_version: overlay.evidence_version,
            has_newer_data,
        });
        Some(result)
    }

    /// Makes the first result start from the stored rows as they were before the undone writes.
    fn restore_revisions(&mut self, log: &Log) {
        for (key, state) in self.revisions.retained.take_undone(log) {
            self.stored_rows.retained.remove(&key);
            self.stored_rows.retained.extend(state.map(|state| (key, state)));
        }
        self.revisions.overflow.restore_overflow(log, &mut self.stored_rows.overflow);
        for key in &self.stored_rows.overflow {
            self.window.iter_mut().for_each(|window| window.add_overflow(Key::from_slice(key)));
        }
    }

    fn list_overflow(&self) -> Overflow {
        self.window.iter().flat_map(Window::iter_overflow).map(|key| key.to_vec()).collect()
    }

    /// What the first result starts from.
    pub(crate) fn copy_stored_rows(&mut self, log: &Log) -> StoredRows {
        self.restore_revisions(log);
        self.stored_rows.clone()
    }

    /// Makes only the rows of `stored` count as shown for the LIMIT.
    pub(crate) fn adopt_ranks(&mut self, stored: StoredRows) {
        let keys = self.stored_rows.retained.keys();
        self.unranked_keys =
            keys.filter(|key| !stored.retained.contains_key(*key)).cloned().collect();
        self.stored_rows.overflow = stored.overflow;
    }

    /// An error that PostgreSQL would raise in place of the last result.
    pub fn get_error(&self) -> Option<&EvaluationError> {
        let mut errors = self.errors.iter();
        errors
            .find(|(key, item)| item.affects_other_rows || self.is_shown(key))
            .map(|(_, item)| &item.error)
    }

    /// Whether the last result has the row of the entry `key`. False for a count.
    fn is_shown(&self, key: &Key) -> bool {
        let row = self.entries[key].row.as_ref().zip(self.last.as_ref());
        row.is_some_and(|(row, last)| last.result.rows.find_row(row.get_sort_key()).is_some())
    }

    /// The retained rows with a write since the last result. It can take one out without changing its values.
    fn list_rewritten_keys(&self, log: &Log) -> Vec<Key> {
        let Some(last) = self.last.as_ref().filter(|last| last.shown_id < log.get_last_id()) else {
            return Vec::new();
        };
        let is_written = |key: &&Key| {
            self.entries[*key].root.iter().any(|root| get_last_write_id(log, root) > last.shown_id)
        };
        self.retained_keys.iter().filter(is_written).cloned().collect()
    }

    /// The keys to decide again, each with its row of `parent` if it has one.
    fn list_changed_rows(
        &self,
        overlay: &Overlay,
        parent_id: QueryId,
        parent: &QueryResult,
        has_newer_data: bool,
    ) -> HashMap<Key, Option<Arc<Row>>> {
        let (mut changed_rows, no_rows) = (HashMap::default(), RowList::default());
        let previous_rows = self.last.as_ref().map_or(&no_rows, |last| &last.parent.rows);
        for difference in RowList::iter_differences(previous_rows, &parent.rows) {
            if let Some((_, row)) = difference.old {
                changed_rows.entry(Key::from_slice(row.get_key())).or_default();
            }
            changed_rows.extend(
                difference.new.map(|(_, row)| (Key::from_slice(row.get_key()), Some(row.clone()))),
            );
        }
        if let Some(last) =
            self.last.as_ref().filter(|last| last.evidence_version != overlay.evidence_version)
        {
            let has_evidence = has_newer_data || last.has_newer_data;
            let members = overlay.get_members(parent_id);
            let may_change = |key: &&Key| {
                let entry = &self.entries[*key];
                let is_parent_undecided =
                    |root: &RowId| overlay.is_root_undecided(parent_id, &root.key);
                let parent_member =
                    entry.root.as_ref().and_then(|root| members?.get_row(&root.key));
                entry.is_undecided
                    || parent_member.map(Arc::as_ptr)
                        != entry.parent_member.as_ref().map(Arc::as_ptr)
                    || entry.proof != Proof::Parent
                    || entry.depends_on_evidence && has_evidence
                    || entry.is_parent_undecided
                        != entry.root.as_ref().is_some_and(is_parent_undecided)
            };
            for key in self.written_keys.iter().filter(may_change) {
                let get_row = || Some(self.entries[key].parent_row.clone());
                changed_rows.entry(key.clone()).or_insert_with(get_row);
            }
        }
        changed_rows
    }

    fn find_previous(&self, key: &Key, row: Option<&Row>, parent: &QueryRows) -> Previous<'_> {
        let Some(last) = &self.last else {
            // The query may have been closed while the row's writes were decided.
            let stored = self.stored_rows.retained.get(&key[..]).zip(row);
            let stored = stored.filter(|((id, _), row)| {
                *id > parent.range.watermark
                    || *id == get_last_write_id(parent.log, &get_root_id(parent.members, row))
            });
            let Some((&(shown_id, was_member), _)) = stored else { return Previous::default() };
            return Previous { entry: None, was_shown: true, was_member, shown_id };
        };
        let entry = self.entries.get(key);
        let is_shown = |row: &Arc<Row>| {
            self.window.is_none() || last.result.rows.find_row(row.get_sort_key()).is_some()
        };
        let was_shown = entry.and_then(|entry| entry.row.as_ref()).is_some_and(is_shown);
        let was_member = entry.is_some_and(|entry| entry.was_member);
        Previous { entry, was_shown, was_member, shown_id: last.shown_id }
    }

    fn replace_entry(&mut self, key: Key, was_shown: bool, mut entry: Option<Entry>) {
        self.errors.remove(&key);
        if let Some(entry) = &mut entry
            && let Some(error) = self.query.find_error(&entry.parent_row, entry.row.as_deref())
        {
            entry.is_omitted |= entry.row.take_if(|_| error.affects_other_rows).is_some();
            self.errors.insert(key.clone(), error);
        }
        let (plan, old_entry) = (&self.query.plan, self.entries.remove(&key));
        let [old_row, row] = [&old_entry, &entry].map(|entry| entry.as_ref()?.row.as_ref());
        if let Output::Rows { .. } = plan.output {
            old_row.map(|old| self.rows.remove_row(old.get_sort_key()));
            row.into_iter().for_each(|row| self.rows.insert_row(row.clone()));
        }
        if let Some(window) = &mut self.window {
            let is_displacing = entry
                .as_ref()
                .is_some_and(|entry| !entry.is_undecided && entry.proof != Proof::Missing)
                && row.is_some_and(|row| can_displace_rows(plan, row));
            window.set_position_proven(
                &key,
                entry.as_ref().is_none_or(|entry| entry.proof != Proof::Missing),
            );
            window.replace_row(plan, &key, old_row, was_shown, row, is_displacing);
        }
        for (entry, weight) in [(&old_entry, -1), (&entry, 1)] {
            let Some(entry) = entry else { continue };
            entry
                .row
                .iter()
                .for_each(|row| self.groups.count_row(plan, row, weight, row.has_pending_writes()));
            entry.member.iter().for_each(|row| self.groups.add_weights(plan, row, 0, weight));
            let add = |count: usize, is_counted| {
                count.wrapping_add_signed(weight as isize * isize::from(is_counted))
            };
            self.undecided_count = add(self.undecided_count, entry.is_undecided);
            self.omitted_count = add(self.omitted_count, entry.is_omitted);
            self.is_history_changed |= entry.is_retained;
        }
        self.written_keys.remove(&key);
        self.retained_keys.remove(&key);
        if let Some(entry) = entry {
            self.written_keys.extend(entry.root.is_some().then(|| key.clone()));
            self.retained_keys.extend(entry.is_retained.then(|| key.clone()));
            self.entries.insert(key, entry);
        }
    }

    fn compute_rows(
        &mut self,
        parent: &QueryResult,
        parent_rows: &QueryRows,
        has_advanced: bool,
    ) -> QueryResult {
        let plan = &self.query.plan;
        let mut result = QueryResult {
            rows: self.rows.clone(),
            is_complete: parent.is_complete && self.omitted_count == 0,
            has_more_rows: false,
            is_awaiting_confirmation: parent.is_awaiting_confirmation || self.undecided_count > 0,
        };
        if let Output::Groups { .. } = plan.output {
            (result.rows, result.has_more_rows) = self.groups.update_rows(plan);
        } else if let Some(window) = &mut self.window {
            let is_written = |key: &Key| {
                let root = self.entries[key].root.as_ref();
                root.is_some_and(|root| parent_rows.log.is_written(root, &parent_rows.range))
            };
            let rows = WindowRows {
                plan,
                last_id: parent_rows.log.get_last_id(),
                candidates: &self.rows,
                members: None,
                get_key: &|row| Key::from_slice(row.get_key()),
                find_row: &|key| self.entries.get(key)?.row.as_ref(),
                is_written: &is_written,
                find_member: &|key| self.entries.get(key)?.member.as_ref(),
            };
            let advanced_from =
                self.last.as_ref().filter(|_| has_advanced).map(|last| &last.result.rows);
            let selection = window.select_rows(&rows, advanced_from, false);
            self.is_history_changed |=
                selection.is_overflow_changed || !self.retained_keys.is_empty();
            result.is_complete &= !selection.may_lack_row;
            result.has_more_rows = selection.rows.len() < self.rows.len();
            result.is_awaiting_confirmation |= selection.is_uncertain;
            result.rows = selection.rows;
        }
        result
    }

    /// Returns the encoded retained rows if they may have changed. It is empty if there are none.
    pub fn take_changed_retained_rows(&mut self, overlay: &Overlay) -> Option<Vec<u8>> {
        std::mem::take(&mut self.is_history_changed)
            .then(|| self.encode_rows(overlay, self.retained_keys.iter()))
    }

    /// Encodes every shown row with pending writes as retained, for a result with another plan.
    pub fn encode_shown_writes(&self, overlay: &Overlay) -> Vec<u8> {
        let is_written =
            |entry: &Entry| entry.row.as_ref().is_some_and(|row| row.has_pending_writes());
        let written = self.entries.iter().filter(|(_, entry)| is_written(entry));
        self.encode_rows(overlay, written.map(|(key, _)| key))
    }

    /// The parent's query with this query's filter. `None` without a pending write.
    pub(crate) fn get_condition(&self) -> Option<&Arc<CompiledQuery>> {
        self.composed.as_ref()
    }

    /// The roots of the shown or counted rows that a write may concern.
    pub(crate) fn list_shown_roots(&self) -> HashSet<Key> {
        let is_shown = |key: &&Key| {
            self.entries[*key].row.is_some() && (self.window.is_none() || self.is_shown(key))
        };
        let entries = self.written_keys.iter().filter(is_shown).map(|key| &self.entries[key]);
        entries.filter_map(|entry| Some(entry.root.as_ref()?.key.clone())).collect()
    }

    /// Starts the result again, as if it had also shown the rows of `parent` with the root keys `keys`.
    pub(crate) fn add_shown_roots(
        &mut self,
        overlay: &Overlay,
        (members, parent): (&Members, &QueryResult),
        keys: &[Key],
    ) {
        let shown_keys = self.list_shown_roots();
        let keys = HashSet::from_iter(keys.iter().filter(|key| !shown_keys.contains(*key)));
        if keys.is_empty() {
            return;
        }
        if self.last.is_some() {
            let restarted = Self::new(self.query.clone(), &self.encode_shown_writes(overlay));
            *self = Self { composed: self.composed.take(), ..restarted };
        }
        self.stored_rows.rejected_id = overlay.log.get_last_rejected_id();
        for row in parent.rows.iter().filter(|row| row.has_pending_writes()) {
            let root = get_root_id(members, row);
            if keys.contains(&root.key) {
                let write_id = get_last_write_id(&overlay.log, &root);
                self.stored_rows.retained.insert(row.get_key().to_vec(), (write_id, true));
            }
        }
    }

    fn encode_rows<'a>(&self, overlay: &Overlay, keys: impl Iterator<Item = &'a Key>) -> Vec<u8> {
        let encode_row = |key: &Key| {
            let Entry { root, was_member, .. } = &self.entries[key];
            // A row that the LIMIT cuts would be taken for a shown one, and then stay beyond it.
            let root = root.as_ref().filter(|_| self.window.is_none() || self.is_shown(key));
            Some((key.to_vec(), (get_last_write_id(&overlay.log, root?), *was_member)))
        };
        let rows = StoredRows {
            rejected_id: overlay.log.get_last_rejected_id(),
            retained: keys.filter_map(encode_row).collect(),
            overflow: self.list_overflow(),
        };
        let has_revisions =
            !self.revisions.retained.is_empty() || !self.revisions.overflow.is_empty();
        match has_revisions {
            true => postcard::to_extend(&(rows, &self.revisions), Vec::new()),
            false if rows.retained.is_empty() && rows.overflow.is_empty() => Ok(Vec::new()),
            false => postcard::to_extend(&rows, Vec::new()),
        }
        .expect("serializing to a Vec cannot fail")
    }
}

fn get_last_write_id(log: &Log, root: &RowId) -> MutationId {
    log.get_write_ids(root, 0).last().copied().unwrap_or(0)
}
