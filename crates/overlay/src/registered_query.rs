//! One query: its plan, its membership, and its result while that is open.

use std::sync::Arc;

use foldhash::HashMap;

use crate::checkpoint::PreparedUpdate;
use crate::compiled::CompiledQuery;
use crate::display::{Display, RetainedRows};
use crate::log::Log;
use crate::members::{ChangeCounts, MemberChanges, Members, get_root_key};
use crate::refill::Refill;
use crate::tables::Key;
use crate::{MutationId, OverlayError, Progress};

pub(crate) struct RegisteredQuery {
    pub query: Arc<CompiledQuery>,
    pub members: Option<Members>,
    /// `None` until the result is read, so a query that is only evidence costs no evaluation.
    pub display: Option<Display>,
    /// What the next display starts with.
    retained: RetainedRows,
    /// The encoding of the retained rows that the caller has.
    stored_bytes: Vec<u8>,
    is_partial: bool,
    /// `stored_bytes` may have another refill than `members`.
    is_refill_changed: bool,
    /// The evidence version at which no membership had a further row for a refill.
    pub exhausted_version: Option<u64>,
    /// For each shown root that holds the query, the last mutation when a checkpoint first removed it.
    pub awaited_ids: HashMap<Key, MutationId>,
}

/// What [`RegisteredQuery::end_trial`] restores.
pub(crate) struct Backup {
    pub display: Option<Display>,
    /// The former entry of each root that the trial changes.
    pub former_members: MemberChanges,
    /// `None` if the query had no membership.
    state: Option<MembersState>,
    is_refill_changed: bool,
}

struct MembersState {
    is_exhaustive: bool,
    progress: Progress,
    change_counts: ChangeCounts,
    refill_count: usize,
}

impl RegisteredQuery {
    pub fn new(query: Arc<CompiledQuery>, retained: RetainedRows) -> Self {
        Self {
            query,
            members: None,
            display: None,
            retained,
            stored_bytes: Vec::new(),
            is_partial: false,
            is_refill_changed: false,
            exhausted_version: None,
            awaited_ids: HashMap::default(),
        }
    }

    pub fn set_partial(&mut self) {
        self.is_partial = true;
        self.members.iter_mut().for_each(|members| members.is_partial = true);
    }

    pub fn get_open_parts(&mut self) -> Option<(&Members, &mut Display)> {
        self.members.as_ref().zip(self.display.as_mut())
    }

    /// Moves to another membership and progress. `changes` are relative to the received entries.
    pub fn advance(
        &mut self,
        log: &Log,
        mut changes: MemberChanges,
        is_exhaustive: bool,
        progress: Progress,
    ) {
        if let Some(members) = self.members.as_mut().filter(|members| members.refill_count > 0) {
            let keys = members.iter_refill_rows().map(|row| get_root_key(&self.query, row));
            changes.splice(..0, keys.map(|key| (key, None)));
            (members.refill_count, self.is_refill_changed) = (0, true);
        }
        self.change_members(log, changes, is_exhaustive, progress);
    }

    /// Applies `update` until [`Self::end_trial`]. With `has_result`, a copy of the display follows it,
    /// unless only the ordinal changes.
    pub fn start_trial(&mut self, log: &Log, update: PreparedUpdate, has_result: bool) -> Backup {
        let PreparedUpdate { changes, is_exhaustive, progress, .. } = update;
        let mut backup = Backup {
            display: self.display.take(),
            former_members: Vec::new(),
            state: None,
            is_refill_changed: self.is_refill_changed,
        };
        backup.display.iter_mut().for_each(|display| display.set_trial(None));
        if let Some(members) = &self.members {
            let refill_keys = members.iter_refill_rows().map(|row| get_root_key(&self.query, row));
            let keys = changes.iter().map(|(key, _)| key.clone()).chain(refill_keys);
            backup
                .former_members
                .extend(keys.map(|key| (key.clone(), members.get_row(&key).cloned())));
            let is_changed = !backup.former_members.is_empty()
                || is_exhaustive != members.is_exhaustive
                || progress.watermark != members.progress.watermark;
            self.display = backup.display.as_ref().filter(|_| has_result && is_changed).cloned();
            let &Members { is_exhaustive, progress, refill_count, .. } = members;
            let change_counts = members.change_counts.clone();
            backup.state =
                Some(MembersState { is_exhaustive, progress, change_counts, refill_count });
        }
        self.advance(log, changes, is_exhaustive, progress);
        backup
    }

    pub fn end_trial(&mut self, log: &Log, backup: Backup) {
        self.display = None;
        self.members.take_if(|_| backup.state.is_none());
        if let Some(state) = backup.state {
            self.advance(log, backup.former_members, state.is_exhaustive, state.progress);
            if let Some(members) = &mut self.members {
                (members.change_counts, members.refill_count) =
                    (state.change_counts, state.refill_count);
            }
        }
        (self.display, self.is_refill_changed) = (backup.display, backup.is_refill_changed);
        self.exhausted_version = None;
    }

    /// Appends `refill` to the membership, unless that has left the position of `refill`.
    pub fn add_refill(&mut self, log: &Log, refill: &Refill) -> Result<(), OverlayError> {
        let is_continued = |members: &&mut Members| members.progress.ordinal == refill.ordinal;
        let Some(members) = self.members.as_mut().filter(is_continued) else { return Ok(()) };
        let (mut changes, progress) = (refill.decode_entries(&self.query)?, members.progress);
        changes
            .retain(|(_, row)| row.iter().all(|row| !members.is_inside_window(row.get_sort_key())));
        if !changes.is_empty() {
            members.refill_count += changes.len();
            self.is_refill_changed = true;
            self.display.iter_mut().for_each(Display::invalidate);
            self.change_members(log, changes, refill.is_exhaustive, progress);
        }
        Ok(())
    }

    fn export_refill(&self) -> Option<Refill> {
        let members = self.members.as_ref().filter(|members| members.refill_count > 0)?;
        Some(Refill {
            ordinal: members.progress.ordinal,
            entries: members.iter_refill_rows().map(|row| row.get_entry().into_owned()).collect(),
            is_exhaustive: members.is_exhaustive,
        })
    }

    fn change_members(
        &mut self,
        log: &Log,
        changes: MemberChanges,
        is_exhaustive: bool,
        progress: Progress,
    ) {
        let Some(members) = &mut self.members else {
            let rows = changes.into_iter().filter_map(|(_, row)| row).collect();
            let members = Members::new(self.query.clone(), rows, is_exhaustive, progress);
            self.members.insert(members).is_partial = self.is_partial;
            return;
        };
        let changed_rows = (self.display.as_mut()).map(|display| {
            display.prepare_advance(members, log, &changes, is_exhaustive, progress)
        });
        for (key, row) in changes {
            members.replace_row(&key, row);
        }
        if members.progress != progress {
            members.loaded_roots.clear();
        }
        (members.is_exhaustive, members.progress) = (is_exhaustive, progress);
        if let Some((display, changed_rows)) = self.display.as_mut().zip(changed_rows) {
            display.record_changed_rows(members, log, changed_rows);
        }
    }

    /// Returns the display, or a new one. `None` if the query has no membership.
    pub fn take_display(&mut self, log: &Log) -> Option<Display> {
        let members = self.members.as_ref()?;
        let create_display = || Display::new(members, log, std::mem::take(&mut self.retained));
        Some(self.display.take().unwrap_or_else(create_display))
    }

    pub fn close_display(&mut self, log: &Log) {
        if let Some(display) = self.display.take() {
            self.retained = display.export_rows(log, false);
        }
    }

    pub fn load_retained_rows(&mut self, log: &Log, bytes: &[u8]) -> Result<(), OverlayError> {
        self.retained = RetainedRows::from_bytes(&self.query.plan, bytes)?;
        (self.display, self.stored_bytes) = (None, bytes.to_vec());
        self.retained.refill.take().map_or(Ok(()), |refill| self.add_refill(log, &refill))
    }

    /// Makes the next display start from every decision of this one.
    pub fn retain_decisions(&mut self, log: &Log, erased_id: MutationId) {
        if let Some(display) = self.display.take() {
            self.retained = display.export_decisions(log, erased_id);
        }
    }

    pub fn encode_retained_rows(&self, mut rows: RetainedRows) -> Vec<u8> {
        rows.refill = self.export_refill();
        rows.to_bytes(&self.query.plan)
    }

    pub fn take_changed_retained_rows(&mut self, log: &Log) -> Option<Vec<u8>> {
        let display = self.display.as_mut()?;
        let is_changed =
            display.take_history_change() | std::mem::take(&mut self.is_refill_changed);
        let rows = is_changed.then(|| display.export_rows(log, false))?;
        let bytes = self.encode_retained_rows(rows);
        (bytes != self.stored_bytes).then(|| {
            self.stored_bytes = bytes.clone();
            bytes
        })
    }

    /// Makes those of `rows` count as shown that the open result neither has nor has disproved.
    pub fn add_shown_rows(&mut self, log: &Log, mut rows: RetainedRows) {
        let Some((members, display)) = self.get_open_parts() else { return };
        let mut own_rows = display.export_rows(log, true);
        let own_keys = foldhash::HashSet::from_iter(own_rows.iter_keys());
        rows.retain_shown_roots(|key| members.get_row(key).is_none() && !own_keys.contains(key));
        if rows.iter_keys().next().is_some() {
            own_rows.append_roots(rows);
            (self.retained, self.display) = (own_rows, None);
        }
    }

    /// Returns the rows that this query shows for pending writes, as rows of `successor`.
    pub fn convert_shown_rows(&self, log: &Log, successor: &CompiledQuery) -> RetainedRows {
        let rows = self.display.as_ref().map(|display| display.export_rows(log, true));
        let mut rows = rows.unwrap_or_else(|| self.retained.clone());
        // Under the new plan, an unaffected member may match only through a pending write.
        if let Some(members) = &self.members
            && successor.is_written(log, members.progress.watermark)
        {
            rows.add_members(members, self.display.as_ref(), log.get_last_id());
            rows.remove_excluded_rows(log, members.progress.watermark, &self.query, successor);
        }
        rows.convert(&self.query, successor)
    }
}
