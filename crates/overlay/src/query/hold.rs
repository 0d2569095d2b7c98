//! Tries a checkpoint on a query, to find the shown writes that it would remove too early.

use std::sync::Arc;

use super::ConfirmedQuery;
use crate::evaluator::PendingEntry;
use crate::log::Log;
use crate::members::MemberChanges;
use crate::tables::{Key, RowId};
use crate::{Progress, Row};

impl ConfirmedQuery {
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
        let previous = (self.pending.clone(), self.range.clone(), self.progress);
        let (was_exhaustive, was_outdated) = (self.members.is_exhaustive, self.is_result_outdated);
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
        self.replace_members(inverse, was_exhaustive);
        (self.pending, self.range, self.progress) = previous;
        self.is_result_outdated = was_outdated;
        removed_writes
    }

    /// Whether an entry contains, counts or depends on `row`.
    pub fn depends_on(&self, row: &RowId) -> bool {
        self.members.holds_row(row)
            || self.pending.values().any(|entry| entry.written_rows.contains(row))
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
}

fn is_within_limit(row: &Row, last_row: Option<&Arc<Row>>) -> bool {
    last_row.is_none_or(|last_row| row.get_sort_key() <= last_row.get_sort_key())
}
