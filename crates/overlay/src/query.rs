//! One query that has a membership: its entries, what the log does to them, and its result.

use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use muster_plan::Output;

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

    /// Returns the written rows behind the result rows that `advance` would remove although
    /// `progress` does not reflect their mutations. The query is left as it was.
    pub fn find_removed_writes(
        &mut self,
        log: &Log,
        changes: &MemberChanges,
        is_exhaustive: bool,
        progress: Progress,
    ) -> Vec<RowId> {
        let is_unchanged = changes.is_empty()
            && is_exhaustive == self.members.is_exhaustive
            && progress.watermark == self.progress.watermark;
        if is_unchanged || log.get_last_id() <= progress.watermark {
            return Vec::new();
        }
        self.rebuild_if_needed(log);
        let last_row = self.get_last_row_of_limit();
        let shown_entries: Vec<(Key, Arc<PendingEntry>)> = (self.pending.iter())
            .filter(|(_, entry)| {
                self.get_admitted_row(entry)
                    .is_some_and(|row| row.has_pending_writes() && is_within_limit(row, last_row))
            })
            .map(|(key, entry)| (key.clone(), entry.clone()))
            .collect();
        if shown_entries.is_empty() {
            return Vec::new();
        }
        let previous = (
            self.pending.clone(),
            self.range.clone(),
            self.progress,
            self.members.is_exhaustive,
            self.is_result_outdated,
        );
        let inverse = self.advance(log, changes.clone(), is_exhaustive, progress);
        self.rebuild_if_needed(log);

        let last_row = self.get_last_row_of_limit();
        let removed_writes = shown_entries
            .iter()
            .filter(|(key, _)| !self.is_shown(key, last_row))
            .map(|(_, entry)| entry)
            .flat_map(|entry| &entry.written_rows)
            .filter(|row| log.is_written(row, &self.range))
            .cloned()
            .collect();
        self.replace_members(inverse, previous.3);
        (self.pending, self.range, self.progress, _, self.is_result_outdated) = previous;
        removed_writes
    }

    /// Whether an entry contains, counts or depends on `row`.
    pub fn depends_on(&self, row: &RowId) -> bool {
        self.members.holds_row(row)
            || self.pending.values().any(|entry| entry.written_rows.contains(row))
    }

    fn get_admitted_row<'a>(&self, entry: &'a PendingEntry) -> Option<&'a Arc<Row>> {
        let is_inside = |row: &Row| self.members.is_inside_window(row.get_sort_key());
        entry.row.as_ref().filter(|row| {
            entry
                .previous_row
                .as_ref()
                .is_none_or(|previous| !is_inside(previous) && is_inside(row))
        })
    }

    /// Returns `None` unless the result has as many entries as its limit.
    fn get_last_row_of_limit(&self) -> Option<&Arc<Row>> {
        let index = (self.query.plan.limit? as usize).checked_sub(1)?;
        self.iter_shown_entries().nth(index)
    }

    fn is_shown(&self, root_key: &Key, last_row: Option<&Arc<Row>>) -> bool {
        let row = match self.pending.get(root_key) {
            Some(entry) => self.get_admitted_row(entry),
            None => self.members.get_row(root_key),
        };
        row.is_some_and(|row| is_within_limit(row, last_row))
    }

    /// The entries with the overlay applied, in order and up to the limit.
    fn iter_shown_entries(&self) -> impl Iterator<Item = &Arc<Row>> {
        let replaced: HashSet<*const Row> = self
            .pending
            .values()
            .filter_map(|entry| entry.member.as_ref().map(Arc::as_ptr))
            .collect();
        let mut members = self
            .members
            .iter_rows()
            .enumerate()
            .filter(move |(_, row)| !replaced.contains(&Arc::as_ptr(row)))
            .peekable();
        let mut overlaid: Vec<&Arc<Row>> =
            self.pending.values().filter_map(|entry| self.get_admitted_row(entry)).collect();
        overlaid.sort_unstable_by_key(|row| row.get_sort_key());
        // A binary search for each overlaid row avoids reading the sort key of every member.
        let mut overlaid =
            overlaid.into_iter().map(|row| (self.members.get_position(row), row)).peekable();
        std::iter::from_fn(move || {
            let member_index = members.peek().map_or(usize::MAX, |(index, _)| *index);
            let next = overlaid.next_if(|(position, _)| *position <= member_index);
            next.or_else(|| members.next()).map(|(_, row)| row)
        })
        .take(self.query.plan.limit.map_or(usize::MAX, |limit| limit as usize))
    }

    fn compute_result(&self) -> QueryResult {
        let plan = &self.query.plan;
        if let Output::Groups { .. } = plan.output {
            let mut groups = self.groups.clone();
            for entry in self
                .pending
                .values()
                .filter(|entry| entry.row.as_ref().is_none_or(|row| row.has_pending_writes()))
            {
                entry.member.iter().for_each(|row| groups.count_row(plan, row, -1, true));
                entry.row.iter().for_each(|row| groups.count_row(plan, row, 1, true));
            }
            return QueryResult {
                rows: groups.into_rows(plan),
                is_complete: self.members.is_exhaustive,
            };
        }
        let limit = plan.limit.map_or(usize::MAX, |limit| limit as usize);
        let mut rows =
            Vec::with_capacity(limit.min(self.members.iter_rows().len() + self.pending.len()));
        rows.extend(self.iter_shown_entries().cloned());
        let is_full = rows.len() == limit
            && rows.last().is_none_or(|row| self.members.is_inside_window(row.get_sort_key()));
        QueryResult { rows, is_complete: self.members.is_exhaustive || is_full }
    }

    pub fn get_result(&mut self, log: &Log) -> Arc<QueryResult> {
        self.rebuild_if_needed(log);
        match &self.result {
            Some(result) if !self.is_result_outdated => result.clone(),
            _ => {
                self.is_result_outdated = false;
                let result = self.compute_result().share_with(self.result.as_ref());
                self.result.insert(result).clone()
            }
        }
    }
}

fn is_within_limit(row: &Row, last_row: Option<&Arc<Row>>) -> bool {
    last_row.is_none_or(|last_row| row.get_sort_key() <= last_row.get_sort_key())
}
