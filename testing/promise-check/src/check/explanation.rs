//! Searches the history for the commit that explains a result.

use std::collections::HashMap;
use std::ops::Range;

use super::large_set::LargeSet;
use super::membership::{CommittedValues, describe_mismatch, find_commit_index};
use super::overlay::{Overlay, Unreflected};
use super::writes::Write;
use super::{Promise, Shown, visibility};
use crate::fleet::FleetDevice;
use crate::oracle::{Oracle, Timeline};

pub type Finding = (Promise, String);

/// What one device's results are compared with.
pub struct Explainer<'a> {
    pub oracle: &'a Oracle,
    pub device: &'a FleetDevice,
    pub writes: &'a [Write],
    pub committed: CommittedValues<'a>,
    pub sets: HashMap<&'a str, LargeSet<'a>>,
}

impl<'a> Explainer<'a> {
    pub fn get_timeline(&self, query: &str) -> &'a Timeline {
        &self.oracle.timelines[self.device.query_indexes[query]]
    }

    pub fn find_invisible_write(
        &self,
        query: &str,
        shown: &Shown,
        unreflected: Unreflected,
    ) -> Option<String> {
        let has_key = |key: &str| match self.sets.get(query) {
            Some(set) => set.rows.contains_key(key),
            None => shown.keys.contains(key),
        };
        visibility::find_invisible_write(query, shown, &has_key, unreflected)
    }

    fn find_index(&self, overlay: &Overlay, range: Range<usize>, is_exact: bool) -> Option<usize> {
        match self.sets.get(overlay.query) {
            Some(set) => set.find_commit_index(overlay, range, is_exact),
            None => find_commit_index(overlay, self.get_timeline(overlay.query), range, is_exact),
        }
    }

    /// Whether the rows that no write concerns are those of a commit from `commit_index` on.
    pub fn is_as_new_as(
        &self,
        query: &str,
        shown: &Shown,
        unreflected: Unreflected,
        commit_index: usize,
    ) -> bool {
        let overlay = Overlay::new(query, shown, unreflected, &self.committed);
        self.find_index(&overlay, commit_index..usize::MAX, false).is_some()
    }

    /// Returns the lowest commit index that `shown` can have. It must not be below
    /// `monotonic_start`, which the query has shown before, or below `fresh_start`.
    pub fn explain_result(
        &self,
        query: &str,
        shown: &Shown,
        unreflected: Unreflected,
        [monotonic_start, fresh_start]: [usize; 2],
    ) -> Result<usize, Finding> {
        let ranges = self.list_commit_ranges(shown.watermark);
        let find_from = |unreflected, start: usize| {
            let overlay = Overlay::new(query, shown, unreflected, &self.committed);
            let ranges = ranges.iter().map(|range| range.start.max(start)..range.end);
            ranges
                .filter(|r| !r.is_empty())
                .find_map(|range| self.find_index(&overlay, range, true))
        };
        let invisible_write = self.find_invisible_write(query, shown, unreflected);
        if let (None, Some(index)) =
            (&invisible_write, find_from(unreflected, monotonic_start.max(fresh_start)))
        {
            return Ok(index);
        }
        let rolled_back = unreflected.writes.iter().find(|write| unreflected.is_rolled_back(write));
        let without_rollback =
            Unreflected { end_index: 0, decided_id: 0, confirmed_id: 0, ..unreflected };
        Err(if let Some(text) = invisible_write {
            (Promise::Visible, text)
        } else if find_from(unreflected, monotonic_start).is_some() {
            (Promise::Status, format!("it lacks commit {fresh_start}, made before the connection"))
        } else if find_from(unreflected, 0).is_some() {
            (Promise::Monotonic, format!("it is older than commit {monotonic_start}, shown before"))
        } else if let Some(write) = rolled_back.filter(|_| find_from(without_rollback, 0).is_some())
        {
            (Promise::Rollback, format!("it shows a stored rejection, from write {} on", write.id))
        } else {
            let count = unreflected.list_pending().count();
            let mut text = format!("no commit in {ranges:?} plus {count} writes explains it");
            let overlay = Overlay::new(query, shown, unreflected, &self.committed);
            for range in ranges.into_iter().filter(|_| !self.sets.contains_key(query)) {
                let mismatch = describe_mismatch(&overlay, self.get_timeline(query), range);
                text.extend(mismatch.map(|mismatch| format!("; {mismatch}")));
            }
            (Promise::Membership, text)
        })
    }

    /// Returns the commits that have exactly the device's writes up to `watermark`, before the
    /// restore and from it on.
    fn list_commit_ranges(&self, watermark: usize) -> [Range<usize>; 2] {
        let (reflected, later) = self.writes.split_at(watermark);
        let find_range = |get_index: fn(&Write) -> Option<usize>, bounds: Range<usize>| {
            let start = reflected.iter().rev().find_map(get_index).unwrap_or(0);
            start.max(bounds.start)..later.iter().find_map(get_index).unwrap_or(bounds.end)
        };
        let restore_index = self.oracle.database.restore.map_or(0, |restore| restore.commit_index);
        let is_reflected_before_restore = reflected
            .iter()
            .all(|write| write.is_rejected() || write.original_commit_index.is_some());
        let end_before_restore = if is_reflected_before_restore { restore_index } else { 0 };
        let before = find_range(|write| write.original_commit_index, 0..restore_index);
        [
            before.start..before.end.min(end_before_restore),
            find_range(|write| write.commit_index, restore_index..usize::MAX),
        ]
    }
}
