//! The result of one query, maintained as memberships, writes and verdicts change.

mod changes;
mod copies;
mod decision;
mod entry;
mod identities;
mod retained;
mod retention;
pub(crate) mod revisions;
mod transition;
pub(crate) mod undecided;
mod unhashed;
mod unknown_targets;
mod values;
mod watchers;
mod window;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use muster_plan::Output;

use self::decision::{Decider, Previous};
pub(crate) use self::entry::PendingEntry;
use self::identities::Identities;
pub(crate) use self::retained::RetainedRows;
use self::revisions::{Revisions, RootState};
pub(crate) use self::transition::Transition;
use self::unhashed::Unhashed;
use self::unknown_targets::WritesWithUnknownTargets;
use self::watchers::Watchers;
pub(crate) use self::window::{Window, WindowRows, can_displace_rows};
use crate::compiled::CompiledQuery;
use crate::faults::Faults;
use crate::groups::Groups;
use crate::log::Log;
use crate::members::{Members, get_root_key};
use crate::proof::{RecentChanges, Snapshot};
use crate::query_rows::QueryRows;
use crate::rollbacks::Rollbacks;
use crate::tables::{Key, RowId, TableId};
use crate::{MutationId, Progress, QueryResult, Row, RowList};

/// Everything outside one query that its result depends on.
pub(crate) struct Environment<'a> {
    pub log: &'a Log,
    /// Every membership, the newest first.
    pub memberships: &'a [&'a Members],
    /// The device has the verdicts up to this mutation.
    pub decided_id: MutationId,
    pub evidence_version: u64,
    pub faults: Faults,
    /// See [`crate::Overlay::get_decision_count`].
    pub decision_count: &'a Cell<u64>,
}

/// What has happened since the last result.
#[derive(Clone, Default)]
struct Changes {
    roots: HashSet<Key>,
    /// For each root whose membership changed, the entry that the last result was based on.
    former_members: HashMap<Key, Option<Arc<Row>>>,
    rows: HashSet<RowId>,
    rollbacks: Option<Arc<Rollbacks>>,
    /// Every root that the log can affect must be decided again.
    is_total: bool,
    /// An earlier display has shown the rows that the log admits, except those that it disproved.
    is_resumed: bool,
    /// See [`crate::ShownWrites::decided_id`].
    resumed_id: MutationId,
    /// A membership that shares a table with the query has changed.
    has_new_evidence: bool,
    /// The result that the caller has, if [`Display::continue_from`] has replaced it.
    published_result: Option<Arc<QueryResult>>,
    /// See [`Display::set_trial`].
    trial: Option<(u64, Box<Display>)>,
}

#[derive(Clone)]
pub(crate) struct Display {
    query: Arc<CompiledQuery>,
    entries: HashMap<Key, PendingEntry>,
    /// The keys of the entries with `depends_on_evidence`.
    evidence_roots: HashSet<Key>,
    /// The keys of the entries with a `history` or `is_disputed`.
    history_roots: HashSet<Key>,
    watchers: Watchers,
    /// The keys of the undecided entries without a row.
    hidden_roots: HashSet<Key>,
    /// The tables, other than the query's, from which a write has computed a shown value.
    origin_tables: HashSet<TableId>,
    undecided_count: usize,
    omitted_count: usize,
    unknown_target_writes: WritesWithUnknownTargets,
    identities: Identities,
    /// The members and the rows of `entries`, whatever the LIMIT. Empty for a count.
    rows: RowList,
    groups: Groups,
    window: Option<Window>,
    /// The keys of the entries with `lacks_sort_value`, if there is a `window`.
    unranked_roots: BTreeSet<Key>,
    /// The shown roots that other memberships can put beyond the LIMIT: those of `unranked_roots`, those
    /// whose sort values may be outdated, and the spare rows that a pending row can precede. A reopened query
    /// may have other such memberships, and cannot derive that these rows were shown.
    moved_up_keys: Vec<Key>,
    root_revisions: Revisions<RootState>,
    overflow_revisions: Revisions<bool>,
    changes: Changes,
    result: Option<Arc<QueryResult>>,
    /// The last mutation, and the environment's version, when `result` was computed.
    shown_id: MutationId,
    evidence_version: Cell<u64>,
    /// The last mutation when `result` was last computed or found to be valid.
    valid_id: Cell<MutationId>,
    /// That of the membership that `result` was computed from.
    shown_progress: Progress,
    /// The hash of the evidence when the entries that depend on it were last decided.
    evidence_hash: u64,
    /// Counts the changes of the tables that joins and subqueries read.
    link_version: u64,
    /// Such a table has been written since the last change of the evidence.
    has_new_linked_write: bool,
    is_history_changed: bool,
    /// A mutation after the watermark writes a table whose keys are hashed.
    has_hashed_write: bool,
    /// Since the spare rows were used up, a shown row has left that may be just beyond them.
    has_lost_row: bool,
    /// The images of the mutations up to this one were erased while the membership lacked them.
    erased_id: MutationId,
}

impl Display {
    pub fn new(members: &Members, log: &Log, retained: RetainedRows) -> Self {
        let plan = &members.query.plan;
        let mut groups = Groups::default();
        let rows = match plan.output {
            Output::Rows { .. } => members.iter_rows().cloned().collect(),
            Output::Groups { .. } => {
                members.iter_rows().for_each(|row| groups.count_row(plan, row, 1, false));
                RowList::default()
            }
        };
        let mut display = Self {
            query: members.query.clone(),
            entries: HashMap::default(),
            evidence_roots: HashSet::default(),
            history_roots: HashSet::default(),
            watchers: Watchers::default(),
            hidden_roots: HashSet::default(),
            origin_tables: HashSet::default(),
            undecided_count: 0,
            omitted_count: 0,
            unknown_target_writes: WritesWithUnknownTargets::default(),
            identities: Identities::default(),
            window: plan.limit.map(|limit| Window::new(limit as usize, rows.clone())),
            unranked_roots: BTreeSet::new(),
            moved_up_keys: Vec::new(),
            root_revisions: Revisions::default(),
            overflow_revisions: Revisions::default(),
            rows,
            groups,
            changes: Changes { is_total: true, ..Changes::default() },
            result: None,
            shown_id: log.get_last_id(),
            evidence_version: Cell::new(0),
            valid_id: Cell::new(log.get_last_id()),
            shown_progress: members.progress,
            evidence_hash: 0,
            link_version: 0,
            has_new_linked_write: false,
            is_history_changed: true,
            has_hashed_write: false,
            has_lost_row: false,
            erased_id: 0,
        };
        display.import_rows(members, log, retained);
        display
    }

    /// Declares that an earlier display has shown the log that the next result reflects.
    pub fn assume_estimates_shown(&mut self, decided_id: MutationId) {
        (self.changes.is_resumed, self.changes.resumed_id) = (true, decided_id);
    }

    /// Takes over the decisions of `copy`, whose results no caller has seen.
    pub fn continue_from(&mut self, mut copy: Self) {
        copy.changes.published_result = self.changes.published_result.take().or(self.result.take());
        *self = copy;
    }

    pub fn is_undecided(&self, key: &Key) -> bool {
        self.entries.get(key).is_some_and(|entry| entry.is_undecided)
    }

    pub fn list_replaced_members(&self) -> RowList {
        let entries = self
            .entries
            .values()
            .filter(|entry| entry.row.iter().all(|row| row.has_pending_writes()));
        let mut members = Vec::from_iter(entries.filter_map(|entry| entry.member.clone()));
        members.sort_unstable_by(|left, right| left.get_sort_key().cmp(right.get_sort_key()));
        members.into_iter().collect()
    }

    /// The keys of the pending rows that are no members, or have a written row that `is_relinked`.
    pub fn list_unlinked_rows(&self, is_relinked: impl Fn(&RowId) -> bool) -> BTreeSet<Vec<u8>> {
        let is_unlinked = |entry: &&PendingEntry| {
            entry.member.is_none()
                || self.has_hashed_write
                || entry.written_rows.iter().any(&is_relinked)
        };
        let rows = self.entries.values().filter(is_unlinked).filter_map(|entry| entry.row.as_ref());
        rows.filter(|row| row.has_pending_writes()).map(|row| row.get_key().to_vec()).collect()
    }

    /// The members that the last result removes, moves back or doubts for a write after `watermark`.
    pub fn count_removals(&self, log: &Log, watermark: MutationId) -> usize {
        let is_removed = |entry: &&PendingEntry| {
            let is_kept = |member: &Arc<Row>| {
                entry.is_displacing
                    && entry.row.iter().any(|row| row.get_sort_key() <= member.get_sort_key())
            };
            let is_pending = |row| !log.get_write_ids(row, watermark).is_empty();
            entry.member.as_ref().is_some_and(|member| !is_kept(member))
                && (entry.written_rows.is_empty() || entry.written_rows.iter().any(is_pending))
        };
        self.entries.values().filter(is_removed).count()
    }

    /// Returns whether `export_rows` may have changed since the last call.
    pub fn take_history_change(&mut self) -> bool {
        std::mem::take(&mut self.is_history_changed)
    }

    /// Returns the last result, unless something may have changed it.
    pub fn get_valid_result(
        &self,
        evidence_version: u64,
        last_id: MutationId,
    ) -> Option<&Arc<QueryResult>> {
        let Changes { roots, rows, is_total, is_resumed, published_result, trial, .. } =
            &self.changes;
        let is_valid = roots.is_empty()
            && published_result.is_none()
            && trial.is_none()
            && rows.is_empty()
            && !is_total
            && !is_resumed
            && (self.evidence_version.get() == evidence_version
                || self.entries.is_empty()
                    && self.unknown_target_writes.evidence_rows.is_empty()
                    && !self.has_hashed_write);
        if is_valid {
            self.evidence_version.set(evidence_version);
            self.valid_id.set(last_id);
        }
        self.result.as_ref().filter(|_| is_valid)
    }

    pub fn refresh(&mut self, members: &Members, environment: &Environment) -> Arc<QueryResult> {
        if let Some(result) = self.adopt_trial(environment) {
            return result;
        }
        let rows = QueryRows::new(members, environment.log, environment.memberships);
        let mut changes = std::mem::take(&mut self.changes);
        self.add_dependent_roots(&rows, environment, &mut changes);
        if members.progress.watermark != self.shown_progress.watermark {
            self.is_history_changed |= self.root_revisions.remove_decided(environment.decided_id)
                | self.overflow_revisions.remove_decided(environment.decided_id);
        }
        let former_overflow = self.find_new_write(environment).map(|id| (id, self.list_overflow()));

        let own_membership = [members];
        let own_snapshot = Snapshot::new(&rows, &own_membership, false);
        let snapshots = Snapshot::group_by_position(&rows, environment.memberships);
        let unhashed_members = members
            .create_unhashed()
            .filter(|_| self.query.is_written(rows.log, rows.range.watermark));
        let unhashed_rows = unhashed_members
            .as_ref()
            .map(|member| QueryRows::new(member, rows.log, rows.memberships));
        let unhashed_snapshots = unhashed_rows
            .as_ref()
            .map(|unhashed_row| Snapshot::group_by_position(unhashed_row, rows.memberships));
        let unhashed_decider =
            unhashed_rows.as_ref().zip(unhashed_snapshots.as_ref()).map(|(rows, snapshots)| {
                Decider {
                    has_hashed_removal: false,
                    environment,
                    rows,
                    own_snapshot: (snapshots
                        .iter()
                        .find(|snapshot| snapshot.progress == members.progress))
                    .expect("the environment has the query's own membership"),
                    snapshots,
                    retention_snapshots: snapshots,
                    unhashed: None,
                    is_resumed: changes.is_resumed,
                    resumed_id: changes.resumed_id,
                }
            });
        let mut identities = std::mem::take(&mut self.identities);
        if let Some(unhashed) = &unhashed_decider {
            let find_shown_row = |key: &Key| {
                let member = changes
                    .former_members
                    .get(key)
                    .map_or_else(|| members.get_row(key), Option::as_ref);
                self.find_shown_row(self.entries.get(key), member).cloned()
            };
            let has_left = |key: &Key| {
                let retention = self.entries.get(key).and_then(PendingEntry::get_retention);
                retention.is_some_and(|retention| retention.was_member)
            };
            let is_total = changes.is_total || changes.has_new_evidence;
            let keys = identities.update(
                (members, unhashed),
                (&changes.rows, is_total),
                &changes.former_members,
                find_shown_row,
                has_left,
            );
            changes.roots.extend(keys);
        } else {
            changes.roots.extend(std::mem::take(&mut identities).iter_keys().cloned());
        }
        let mut decider = Decider {
            has_hashed_removal: false,
            unhashed: unhashed_decider
                .as_ref()
                .map(|decider| Unhashed { decider, identities: &identities }),
            environment,
            rows: &rows,
            own_snapshot: &own_snapshot,
            snapshots: &snapshots,
            retention_snapshots: unhashed_snapshots.as_ref().unwrap_or(&snapshots),
            is_resumed: changes.is_resumed,
            resumed_id: changes.resumed_id,
        };
        let had_removal = self.unknown_target_writes.may_remove_rows();
        let named_keys = self.unknown_target_writes.update(
            &rows,
            unhashed_rows.as_ref().map(|rows| (rows, decider.get_retention_snapshot())),
            decider.get_current_snapshot(),
            &changes.rows,
            changes.is_total,
        );
        changes.roots.extend(named_keys.into_iter().filter(|_| self.window.is_some()));
        let has_hashed_write = self.query.is_hashed_table_written(rows.log, rows.range.watermark);
        self.has_hashed_write = has_hashed_write;
        decider.has_hashed_removal =
            has_hashed_write && self.unknown_target_writes.may_remove_rows();
        // `identities` has the roots that the links lead to.
        let is_hashed_link = |row: &RowId| {
            self.query.hashed_tables.contains(&row.table)
                && unhashed_rows.as_ref().is_none_or(|rows| rows.may_affect_any_root(row))
        };
        if decider.has_hashed_removal != (had_removal && has_hashed_write)
            || changes.rows.iter().any(is_hashed_link)
        {
            let entries = self
                .entries
                .iter()
                .filter(|(_, entry)| entry.member.is_none() || entry.history.is_some());
            changes.roots.extend(entries.map(|(key, _)| key.clone()));
        }
        let rollbacks = changes.rollbacks.take().unwrap_or_default();
        // The log's order is also that of its memory, and often that of the result.
        let (table, mut roots) = (self.query.sources[0].table.id, Vec::from_iter(&changes.roots));
        roots.sort_by_cached_key(|&key| {
            rows.log.get_write_ids(&RowId { table, key: key.clone() }, 0).first().copied()
        });
        for key in roots {
            let member = changes
                .former_members
                .get(key)
                .map_or_else(|| members.get_row(key), Option::as_ref);
            self.update_root(&decider, key, member, &rollbacks);
        }
        while let keys @ [_, ..] = &self.list_outdated_roots()[..] {
            keys.iter()
                .for_each(|key| self.update_root(&decider, key, members.get_row(key), &rollbacks));
        }

        // A write can load closed queries as evidence, but only the write has then moved a row.
        let is_write_step = self.result.is_some()
            && rows.log.get_last_id() > self.shown_id
            && self.query.is_written(rows.log, self.shown_id)
            && members.progress.ordinal == self.shown_progress.ordinal
            && rollbacks.mutations.is_empty();
        let has_advanced =
            self.evidence_version.get() != environment.evidence_version && !is_write_step;
        // Since the query was closed, newer values may have moved an undecided row before shown members.
        let is_behind =
            snapshots.iter().any(|snapshot| snapshot.progress.ordinal > members.progress.ordinal);
        if let Some(window) = self.window.as_mut().filter(|_| changes.is_resumed && is_behind) {
            window.assume_members_shown(members);
        }
        let mut result = self.compute_rows(&rows, &identities, has_advanced);
        // A retained row that the LIMIT has cut must not return when there is room again.
        let is_cut = |key: &&Key| {
            let entry = &self.entries[*key];
            let row = entry.row.as_ref().filter(|_| entry.history.is_some());
            row.is_some_and(|row| result.rows.find_row(row.get_sort_key()).is_none())
        };
        let cut_roots: Vec<Key> = self
            .window
            .iter()
            .flat_map(|_| self.history_roots.iter().filter(is_cut))
            .cloned()
            .collect();
        decider.is_resumed = false;
        for key in &cut_roots {
            let (member, recent) =
                (members.get_row(key), RecentChanges { shown_id: 0, rollbacks: &rollbacks });
            let previous = Previous { entry: None, member, row: None, recent, ordinal: 0 };
            let entry = self.decide_root(&decider, key, &previous);
            let recent = RecentChanges { shown_id: self.shown_id, ..recent };
            let previous = Previous { entry: self.entries.get(key), recent, ..previous };
            self.add_revision(key, self.create_revision(&decider, key, &previous, entry.as_ref()));
            self.replace_entry(key, member, member, false, entry);
        }
        if !cut_roots.is_empty() {
            result = self.compute_rows(&rows, &identities, false);
        }
        self.identities = identities;
        former_overflow.iter().for_each(|(id, _)| self.record_uncut_roots(*id, &result.rows));
        let moved_up_keys = self.list_moved_up_keys(members, &result.rows);
        self.is_history_changed |= moved_up_keys != self.moved_up_keys;
        self.moved_up_keys = moved_up_keys;
        // The store must have the last write that did not remove a disproved row, or a restart
        // would, and it has only the retained rows that a LIMIT shows.
        self.is_history_changed |=
            self.history_roots.iter().map(|key| &self.entries[key]).any(|entry| {
                entry.is_disproved || self.window.is_some() && entry.history.is_some()
            });
        former_overflow.iter().for_each(|(id, keys)| self.record_overflow(*id, keys));
        (self.shown_id, self.shown_progress) = (environment.log.get_last_id(), members.progress);
        self.evidence_version.set(environment.evidence_version);
        self.valid_id.set(self.shown_id);
        let result = result.share_with(changes.published_result.as_ref().or(self.result.as_ref()));
        self.result.insert(result).clone()
    }

    /// See [`Self::moved_up_keys`]. `shown` are the rows of the result.
    fn list_moved_up_keys(&self, members: &Members, shown: &RowList) -> Vec<Key> {
        let has_shown_row = |key: &&Key| {
            let row = self.entries[*key].row.as_ref();
            row.is_some_and(|row| shown.find_row(row.get_sort_key()).is_some())
        };
        let unproven_roots = self.window.iter().flat_map(Window::iter_unproven_roots);
        let roots = self.unranked_roots.iter().chain(unproven_roots).filter(has_shown_row);
        let mut keys = Vec::from_iter(BTreeSet::from_iter(roots).into_iter().cloned());
        let Some(limit) = self.query.plan.limit.filter(|_| {
            self.window.is_some() && (self.undecided_count > 0 || !self.evidence_roots.is_empty())
        }) else {
            return keys;
        };
        let is_shown = |row: &&Arc<Row>| {
            shown.find_row(row.get_sort_key()).is_some_and(|row| !row.has_pending_writes())
        };
        let spare_rows = members.iter_rows().skip(limit as usize).take(self.entries.len());
        keys.extend(spare_rows.filter(is_shown).map(|row| get_root_key(&self.query, row)));
        keys
    }

    /// Decides a root again. `member` is the entry that the last result was based on.
    fn update_root(
        &mut self,
        decider: &Decider,
        key: &Key,
        member: Option<&Arc<Row>>,
        rollbacks: &Rollbacks,
    ) {
        decider.environment.decision_count.update(|count| count + 1);
        if self.has_erased_cause(decider.rows, key) {
            // Its decision stands, so `list_outdated_roots` must not return it again.
            self.entries
                .get_mut(key)
                .into_iter()
                .for_each(|item| item.link_version = self.link_version);
            return;
        }
        let (QueryRows { members, log, range, .. }, entry) = (decider.rows, self.entries.get(key));
        let history =
            entry.and_then(|entry| entry.history.as_ref()).filter(|_| self.result.is_none());
        let recent = RecentChanges {
            shown_id: history.map_or(self.shown_id, |history| history.shown_id),
            rollbacks,
        };
        let (row, ordinal) = (self.find_shown_row(entry, member), self.shown_progress.ordinal);
        let previous = Previous { entry, member, row, recent, ordinal };
        let is_written = self.query.is_written(log, range.watermark);
        let mut entry = is_written.then(|| self.decide_root(decider, key, &previous)).flatten();
        let was_shown = previous.row.is_some();
        if let Some(entry) = entry.as_mut().filter(|entry| entry.row.is_none()) {
            entry.removal_id = match was_shown {
                true => (self.find_new_write(decider.environment))
                    .filter(|&id| id == self.valid_id.get() + 1)
                    .unwrap_or(0),
                false => previous.entry.map_or(0, |old| old.removal_id),
            };
        }
        self.add_revision(key, self.create_revision(decider, key, &previous, entry.as_ref()));
        self.has_lost_row |= was_shown
            && members.get_row(key).is_none()
            && entry.as_ref().is_none_or(|entry| entry.row.is_none());
        self.replace_entry(key, member, members.get_row(key), was_shown, entry);
    }

    fn decide_root<'a>(
        &self,
        decider: &Decider<'a>,
        key: &'a Key,
        previous: &Previous<'a>,
    ) -> Option<PendingEntry> {
        let entry = decider.decide_root(key, previous);
        match self.window.is_some() && self.unknown_target_writes.may_remove_root(key) {
            true => decider.require_hashed_proof(key, entry),
            false => entry,
        }
    }

    /// Returns the row that the last result had for a root with this entry and member.
    fn find_shown_row<'a>(
        &self,
        entry: Option<&'a PendingEntry>,
        member: Option<&'a Arc<Row>>,
    ) -> Option<&'a Arc<Row>> {
        let row = entry.map_or(member, |entry| entry.row.as_ref())?;
        let is_shown = match (&self.result, &self.window) {
            (None, _) => entry.is_some(),
            (Some(_), None) => true,
            (Some(result), Some(_)) => result.rows.find_row(row.get_sort_key()).is_some(),
        };
        is_shown.then_some(row)
    }

    fn replace_entry(
        &mut self,
        key: &Key,
        old_member: Option<&Arc<Row>>,
        member: Option<&Arc<Row>>,
        was_shown: bool,
        mut entry: Option<PendingEntry>,
    ) {
        let old_entry = self.entries.remove(key);
        let old_row = old_entry.as_ref().map_or(old_member, |entry| entry.row.as_ref());
        // Every later result would have to compare an equal copy with the row that it shares.
        if let Some((row, old)) = entry.as_mut().and_then(|entry| entry.row.as_mut()).zip(old_row)
            && row.has_pending_writes()
            && row == old
        {
            row.clone_from(old);
        }
        let [old_watched, watched] = [&old_entry, &entry]
            .map(|element| element.as_ref().map_or(&[][..], |item| &item.watched_rows));
        self.watchers.replace_rows(key, old_watched, watched);
        let row = entry.as_ref().map_or(member, |entry| entry.row.as_ref());
        let plan = &self.query.plan;
        if let Output::Rows { .. } = plan.output {
            let is_moved =
                |old: &&Arc<Row>| row.is_none_or(|row| row.get_sort_key() != old.get_sort_key());
            old_row.filter(is_moved).map(|old| self.rows.remove_row(old.get_sort_key()));
            row.into_iter().for_each(|row| self.rows.insert_row(row.clone()));
        } else {
            for (entry, row, weight) in [(&old_entry, old_row, -1), (&entry, row, 1)] {
                let changed = entry
                    .as_ref()
                    .filter(|entry| entry.row.as_ref().is_none_or(|row| row.has_pending_writes()));
                row.into_iter()
                    .for_each(|row| self.groups.count_row(plan, row, weight, changed.is_some()));
                let replaced = changed.and_then(|entry| entry.member.as_ref());
                replaced
                    .into_iter()
                    .for_each(|member| self.groups.add_weights(plan, member, 0, weight));
            }
        }
        if let Some(window) = &mut self.window {
            let is_displacing = entry.as_ref().is_none_or(|entry| entry.is_displacing);
            window.set_position_proven(
                key,
                entry.as_ref().is_none_or(|entry| !entry.is_position_unproven),
            );
            window.replace_row(plan, key, old_row, was_shown, row, is_displacing);
        }
        if let Some(old) = old_entry {
            self.undecided_count -= usize::from(old.is_undecided);
            self.omitted_count -= usize::from(old.is_omitted);
            self.is_history_changed |= old.history.is_some();
            self.evidence_roots.remove(key);
            self.history_roots.remove(key);
            self.hidden_roots.remove(key);
            self.unranked_roots.remove(key);
        }
        if let Some(entry) = entry {
            self.undecided_count += usize::from(entry.is_undecided);
            self.omitted_count += usize::from(entry.is_omitted);
            self.is_history_changed |= entry.history.is_some();
            let query = self.query.unhashed.as_ref().unwrap_or(&self.query);
            let tables = entry.watched_rows.iter().map(|row| row.table);
            self.origin_tables.extend(tables.filter(|&table| !query.reads_table(table)));
            self.evidence_roots.extend(entry.depends_on_evidence.then(|| key.clone()));
            self.hidden_roots
                .extend((entry.is_undecided && entry.row.is_none()).then(|| key.clone()));
            self.unranked_roots
                .extend((entry.lacks_sort_value && self.window.is_some()).then(|| key.clone()));
            self.history_roots
                .extend((entry.history.is_some() || entry.is_disputed).then(|| key.clone()));
            self.entries
                .insert(key.clone(), PendingEntry { link_version: self.link_version, ..entry });
        }
    }

    fn compute_rows(
        &mut self,
        rows: &QueryRows,
        identities: &Identities,
        has_advanced: bool,
    ) -> QueryResult {
        let (members, plan) = (rows.members, &self.query.plan);
        let mut result = QueryResult {
            rows: RowList::default(),
            is_complete: members.is_exhaustive,
            has_more_rows: !members.is_exhaustive,
            is_awaiting_confirmation: self.undecided_count > 0
                || !self.unknown_target_writes.is_empty()
                || self.query.is_hashed_table_written(rows.log, members.progress.watermark),
        };
        if let Output::Groups { .. } = plan.output {
            let (groups, has_more_groups) = self.groups.update_rows(plan);
            (result.rows, result.has_more_rows) = (groups, result.has_more_rows || has_more_groups);
        } else if let Some(window) = &mut self.window {
            let advanced_from =
                self.result.as_ref().filter(|_| has_advanced).map(|result| &result.rows);
            let may_remove_rows = self.unknown_target_writes.may_remove_unnamed_rows();
            let table = self.query.sources[0].table.id;
            let window_rows = WindowRows {
                plan,
                last_id: rows.log.get_last_id(),
                candidates: &self.rows,
                members: Some(members),
                get_key: &|row| get_root_key(&self.query, row),
                find_row: &|key| {
                    self.entries
                        .get(key)
                        .map_or_else(|| members.get_row(key), |entry| entry.row.as_ref())
                },
                is_written: &|key| {
                    identities.find_real_key(key).is_some()
                        || rows.log.is_written(&RowId { table, key: key.clone() }, &rows.range)
                },
                find_member: &|key| members.get_row(key),
            };
            let selection = match self.entries.is_empty() && !may_remove_rows {
                true => window.select_members(&self.rows),
                false => window.select_rows(&window_rows, advanced_from, may_remove_rows),
            };
            self.is_history_changed |= selection.is_overflow_changed;
            result.is_complete |= selection.is_full;
            result.is_complete &= !selection.may_lack_row;
            result.has_more_rows |= selection.rows.len() < self.rows.len();
            self.has_lost_row &= !result.is_complete;
            result.is_awaiting_confirmation |= selection.is_uncertain || self.has_lost_row;
            result.rows = selection.rows;
        } else {
            result.rows = self.rows.clone();
        }
        result.is_complete &= self.omitted_count == 0;
        result
    }
}
