//! Whether a shown result is one committed version of its query plus pending writes (P2).

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use serde_json::Value;

use super::Shown;
use super::writes::{Assignment, Write};
use crate::oracle::Timeline;
use crate::queries::{INCOMPLETE_JOBS, JOB_COUNTS, UNASSIGNED_COUNT};
use crate::record::{Row, get_row_key, get_text};

/// The values that each column of each row has in any version of any of a device's queries.
pub type CommittedValues<'a> = HashMap<(String, &'a str), Vec<&'a Value>>;

pub fn collect_values<'a>(timelines: impl Iterator<Item = &'a Timeline>) -> CommittedValues<'a> {
    let mut values = CommittedValues::new();
    for timeline in timelines {
        let mut previous_rows = HashMap::new();
        let set_rows = timeline.edits.iter().flat_map(|edit| &edit.row);
        for row in timeline.versions.iter().flat_map(|version| &version.rows).chain(set_rows) {
            let key = get_row_key(row);
            if previous_rows.insert(key.clone(), row) != Some(row) {
                for (column, value) in row {
                    values.entry((key.clone(), column)).or_default().push(value);
                }
            }
        }
    }
    values
}

/// The pending writes of one result, indexed by row.
pub struct Overlay<'a> {
    assignments: HashMap<&'a str, Vec<&'a (&'static str, Assignment)>>,
    /// Jobs whose child rows may enter or leave the query.
    parent_ids: HashSet<&'a str>,
    /// Jobs that may leave the query because a task is completed.
    completed_job_ids: HashSet<&'a str>,
    has_count_change: bool,
}

impl<'a> Overlay<'a> {
    pub fn new(query: &'a str, writes: &'a [Write], committed: &CommittedValues<'a>) -> Self {
        let mut assignments: HashMap<_, Vec<_>> = HashMap::new();
        for effect in writes.iter().flat_map(|write| &write.effects) {
            assignments.entry(effect.key.as_str()).or_default().extend(&effect.assignments);
        }
        let job_writes = || writes.iter().filter(|write| write.is_job_write());
        Self {
            assignments,
            parent_ids: match query.starts_with("my_open_job_") {
                true => job_writes().map(Write::get_key).collect(),
                false => HashSet::new(),
            },
            // A task that was never committed belongs to a job that a pending write created.
            completed_job_ids: (writes.iter())
                .filter(|write| query == INCOMPLETE_JOBS && write.mutation == "complete_task")
                .filter_map(|write| committed.get(&(write.get_key().to_owned(), "job_id")))
                .filter_map(|job_ids| job_ids[0].as_str())
                .collect(),
            has_count_change: [JOB_COUNTS, UNASSIGNED_COUNT].contains(&query)
                && job_writes().next().is_some(),
        }
    }

    /// Whether pending writes may add, remove, move or change `row`.
    fn is_affected(&self, row: &Row) -> bool {
        self.has_count_change
            || self.completed_job_ids.contains(get_text(row, "id"))
            || self.parent_ids.contains(get_text(row, "job_id"))
            || self.has_write_to(&get_row_key(row))
    }

    pub fn has_write_to(&self, key: &str) -> bool {
        self.assignments.contains_key(key)
    }

    /// Replays the assignments to one column. Returns `None` if the outcome is not specified.
    fn predict_value(&self, key: &str, column: &str, base: Option<&Value>) -> Option<Value> {
        let assignments = self.assignments.get(key).into_iter().flatten();
        let relevant = assignments.filter(|(name, _)| *name == column);
        relevant.fold(base.cloned(), |value, (_, assignment)| match assignment {
            Assignment::Set(value) => Some(value.clone()),
            Assignment::Add(amount) => {
                Some((((value?.as_f64()? + amount) * 1_000.0).round() / 1_000.0).into())
            }
            Assignment::Unspecified => None,
        })
    }

    /// `member` is the row's confirmed version. A non-member may come from any earlier result.
    pub fn is_row_explained(
        &self,
        row: &Row,
        member: Option<&Row>,
        committed: &CommittedValues,
    ) -> bool {
        let key = get_row_key(row);
        row.iter().all(|(column, value)| {
            let is_among = |values: &Vec<&Value>| {
                values.iter().any(|base| {
                    self.predict_value(&key, column, Some(base))
                        .is_none_or(|expected| expected == *value)
                })
            };
            match self.predict_value(&key, column, member.and_then(|member| member.get(column))) {
                Some(expected) => expected == *value,
                None if member.is_some() || value.is_null() => true,
                None => committed.get(&(key.clone(), column)).is_none_or(is_among),
            }
        })
    }

    fn is_explained(
        &self,
        shown: &Shown,
        members: &[Row],
        limit: Option<usize>,
        committed: &CommittedValues,
    ) -> bool {
        let limit = limit.unwrap_or(usize::MAX);
        let mut unaffected_members = members.iter().filter(|row| !self.is_affected(row));
        let has_same_prefix = (shown.rows.iter().filter(|row| !self.is_affected(row)))
            .all(|row| unaffected_members.next() == Some(row));
        let may_omit_rows = shown.rows.len() == limit
            || (!shown.is_complete && limit != usize::MAX && !self.assignments.is_empty());
        has_same_prefix
            && shown.rows.len() <= limit
            && (may_omit_rows || unaffected_members.next().is_none())
            && (self.has_count_change
                || shown.rows.iter().filter(|row| self.is_affected(row)).all(|row| {
                    let key = get_row_key(row);
                    let member = members.iter().find(|member| get_row_key(member) == key);
                    self.is_row_explained(row, member, committed)
                }))
    }

    /// Returns the lowest index in `commit_indexes` whose version explains `shown`.
    pub fn find_commit_index(
        &self,
        shown: &Shown,
        timeline: &Timeline,
        commit_indexes: Range<usize>,
        committed: &CommittedValues,
    ) -> Option<usize> {
        let versions = &timeline.versions;
        let first =
            versions.partition_point(|version| version.commit_index <= commit_indexes.start) - 1;
        (versions[first..].iter())
            .map(|version| (version.commit_index.max(commit_indexes.start), &version.rows))
            .take_while(|(index, _)| commit_indexes.contains(index))
            .find(|(_, rows)| self.is_explained(shown, rows, timeline.limit, committed))
            .map(|(index, _)| index)
    }
}
