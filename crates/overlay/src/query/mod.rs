//! One query that has a membership: its entries, and what the log does to them.

mod hold;
mod shown;

use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::Arc;

use foldhash::HashMap;

use crate::affected_roots::AffectedRoots;
use crate::compiled::CompiledQuery;
use crate::entry::EntryPath;
use crate::evaluator::{PendingEntry, evaluate_root};
use crate::faults::Faults;
use crate::groups::Groups;
use crate::log::{Log, LogRange};
use crate::members::{MemberChanges, Members};
use crate::mutation::LoggedMutation;
use crate::query_rows::QueryRows;
use crate::row_state::RowState;
use crate::tables::{Key, RowId};
use crate::{Progress, QueryResult, Row};

/// Unless `needs_rebuild`, `pending` equals what `rebuild` would compute from `members` and `range`.
pub(crate) struct ConfirmedQuery {
    pub query: Arc<CompiledQuery>,
    pub members: Members,
    pub progress: Progress,
    pub pending: HashMap<Key, Arc<PendingEntry>>,
    pub needs_rebuild: bool,
    range: LogRange,
    /// The counts of `members`.
    groups: Groups,
    result: Option<Arc<QueryResult>>,
    is_result_outdated: bool,
    faults: Faults,
}

/// The base rows that a change may affect, each with its state before the change. The state is
/// `None` if the row's roots must be evaluated even when it stays equal.
pub(crate) type ChangedRows = HashMap<RowId, Option<Rc<RowState>>>;

impl ConfirmedQuery {
    pub fn new(
        query: Arc<CompiledQuery>,
        rows: Vec<Arc<Row>>,
        is_exhaustive: bool,
        progress: Progress,
        faults: Faults,
    ) -> Self {
        let members = Members::new(query.clone(), rows, is_exhaustive);
        let mut groups = Groups::default();
        members.iter_rows().for_each(|row| groups.count_row(&query.plan, row, 1, false));
        Self {
            query,
            members,
            progress,
            pending: HashMap::default(),
            needs_rebuild: true,
            range: LogRange::default(),
            groups,
            result: None,
            is_result_outdated: true,
            faults,
        }
    }

    fn get_rows<'a>(&'a self, log: &'a Log) -> QueryRows<'a> {
        QueryRows::new(&self.query, &self.members, log, &self.range)
    }

    pub fn rebuild_if_needed(&mut self, log: &Log) {
        if !std::mem::take(&mut self.needs_rebuild) {
            return;
        }
        self.range = log.get_range(self.progress.watermark, self.progress.rolled_back_id);
        self.is_result_outdated |= !self.pending.is_empty();
        self.pending = HashMap::default();
        let written_rows = log
            .iter_after(self.progress.watermark)
            .flat_map(|mutation| mutation.iter_written_rows());
        let changed_rows = written_rows
            .filter(|row| self.query.reads_table(row.table))
            .map(|row| (row.clone(), None))
            .collect();
        self.evaluate_changed_rows(log, changed_rows);
    }

    /// Call before the mutations enter or leave this query's range, or are rebased.
    pub fn get_changed_rows<'a>(
        &self,
        log: &Log,
        mutations: impl Iterator<Item = &'a LoggedMutation>,
    ) -> ChangedRows {
        let rows = self.get_rows(log);
        let mut changed_rows = ChangedRows::default();
        for mutation in mutations {
            for row in mutation.iter_rows().filter(|row| self.query.reads_table(row.table)) {
                self.add_changed_row(&rows, row, &mut changed_rows);
            }
        }
        changed_rows
    }

    fn add_changed_row(&self, rows: &QueryRows, row: &RowId, changed_rows: &mut ChangedRows) {
        let is_root_only = self.query.iter_sources(row.table).all(|source| source == 0);
        changed_rows.insert(row.clone(), (!is_root_only).then(|| rows.get_state(row)));
    }

    pub fn evaluate_changed_rows(&mut self, log: &Log, changed_rows: ChangedRows) {
        if changed_rows.is_empty() {
            return;
        }
        let rows = QueryRows::new(&self.query, &self.members, log, &self.range);
        let (mut roots, mut indirect_roots) = (AffectedRoots::default(), AffectedRoots::default());
        let has_known_links = self.query.has_known_links();
        let has_lookups = self.query.sources.iter().any(|source| source.needs_complete_lookup);
        for (row, previous) in &changed_rows {
            let Some(previous) = previous.as_deref() else {
                roots.add_row(&rows, row, None);
                continue;
            };
            if row.table == self.query.sources[0].table.id {
                roots.keys.insert(row.key.clone());
            }
            let state = rows.get_state(row);
            // An equal state can still come with a lookup that is now known to be complete.
            if *state == *previous && !has_lookups {
                continue;
            }
            let is_unwritten = has_known_links && !state.is_written && !previous.is_written;
            if is_unwritten { &mut indirect_roots } else { &mut roots }.add_row(
                &rows,
                row,
                Some(previous),
            );
        }
        // A row that no mutation writes cannot affect a member that depends on no write.
        roots.keys.extend(
            indirect_roots.keys.into_iter().filter(|key| {
                self.pending.contains_key(key) || self.members.get_row(key).is_none()
            }),
        );
        for key in roots.keys {
            self.is_result_outdated |= match evaluate_root(&rows, &key, self.faults) {
                Some(entry) => {
                    self.pending.insert(key, Arc::new(entry));
                    true
                }
                None => self.pending.remove(&key).is_some(),
            };
        }
    }

    /// Moves to another membership and progress. Returns the changes that undo `changes`.
    pub fn advance(
        &mut self,
        log: &Log,
        changes: MemberChanges,
        is_exhaustive: bool,
        progress: Progress,
    ) -> MemberChanges {
        let range = log.get_range(progress.watermark, progress.rolled_back_id);
        let retired = || {
            log.iter_after(self.range.watermark)
                .take_while(|mutation| mutation.id <= range.watermark)
        };
        let pending_count = log.get_last_id().saturating_sub(range.watermark);
        let step_count =
            range.watermark.saturating_sub(self.range.watermark) + changes.len() as u64;
        self.needs_rebuild |= range.watermark < self.range.watermark || step_count >= pending_count;

        let mut changed_rows = ChangedRows::default();
        if !self.needs_rebuild {
            let rebases = [&self.range.rebase, &range.rebase];
            let rebased = rebases
                .into_iter()
                .filter(|_| !Arc::ptr_eq(rebases[0], rebases[1]))
                .flat_map(|rebase| {
                    rebase
                        .mutations
                        .keys()
                        .chain(&rebase.rolled_back_ids)
                        .filter(|&&id| id > range.watermark)
                        .filter_map(|&id| log.get_mutation(id))
                });
            changed_rows =
                self.get_changed_rows(log, retired().chain(rebased).map(|mutation| &**mutation));
            self.add_rows_of_changed_entries(log, &changes, &mut changed_rows);
        }
        let inverse = self.replace_members(changes, is_exhaustive);
        (self.range, self.progress) = (range, progress);
        self.evaluate_changed_rows(log, changed_rows);
        inverse
    }

    fn add_rows_of_changed_entries(
        &self,
        log: &Log,
        changes: &MemberChanges,
        changed_rows: &mut ChangedRows,
    ) {
        let rows = self.get_rows(log);
        for entry in
            changes.iter().flat_map(|(key, row)| row.iter().chain(self.members.get_row(key)))
        {
            for (source, compiled) in self.query.sources.iter().enumerate() {
                let _ = EntryPath::new(&self.query, entry.get_fields()).visit_rows(
                    source,
                    &mut |path| {
                        self.add_changed_row(
                            &rows,
                            &RowId { table: compiled.table.id, key: path.get_key(source) },
                            changed_rows,
                        );
                        ControlFlow::Continue(())
                    },
                );
            }
        }
    }

    fn replace_members(
        &mut self,
        mut changes: MemberChanges,
        is_exhaustive: bool,
    ) -> MemberChanges {
        self.is_result_outdated |=
            !changes.is_empty() || is_exhaustive != self.members.is_exhaustive;
        self.members.is_exhaustive = is_exhaustive;
        for (key, row) in &mut changes {
            row.iter().for_each(|row| self.groups.count_row(&self.query.plan, row, 1, false));
            *row = self.members.replace_row(key, row.take());
            row.iter().for_each(|row| self.groups.count_row(&self.query.plan, row, -1, false));
        }
        changes.reverse();
        changes
    }
}
