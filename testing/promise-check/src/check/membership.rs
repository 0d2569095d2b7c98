//! Whether a shown result is one committed version of its query plus pending writes (P2).

use std::collections::HashMap;
use std::ops::Range;

use serde_json::Value;

use super::Shown;
use super::overlay::Overlay;
use crate::oracle::{Timeline, Version};
use crate::queries::{EDITED_NOTES, INCOMPLETE_JOBS};
use crate::record::{Row, get_row_key};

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

/// Lists the versions that exist during `commit_indexes`, each with its first index among them and
/// with the versions after it.
pub fn list_versions(
    timeline: &Timeline,
    commit_indexes: Range<usize>,
) -> impl Iterator<Item = (usize, &Version, &[Version])> {
    let (versions, start) = (&timeline.versions, commit_indexes.start);
    let first = versions.partition_point(|version| version.commit_index <= start) - 1;
    (first..versions.len())
        .map(move |i| (versions[i].commit_index.max(start), &versions[i], &versions[i + 1..]))
        .take_while(move |(index, ..)| commit_indexes.contains(index))
}

pub fn get_members(timeline: &Timeline, commit_index: usize) -> &[Row] {
    list_versions(timeline, commit_index..usize::MAX).next().map_or(&[], |version| &version.1.rows)
}

/// Returns the lowest index in `commit_indexes` whose version explains the rows of `overlay`. With
/// `is_exact` false, the rows that its writes concern are not compared.
pub fn find_commit_index(
    overlay: &Overlay,
    timeline: &Timeline,
    commit_indexes: Range<usize>,
    is_exact: bool,
) -> Option<usize> {
    let limit = timeline.limit.unwrap_or(usize::MAX);
    let is_explained = |&(_, version, later): &(usize, &Version, &[Version])| match overlay
        .explains_count(&version.rows)
    {
        Some(is_explained) => is_explained || !is_exact,
        None => {
            find_wrong_unaffected_row(overlay, &version.rows, limit).is_none()
                && (!is_exact
                    || (has_true_flags(overlay, &version.rows, limit)
                        && find_wrong_affected_row(overlay, &version.rows, later, limit).is_none()))
        }
    };
    list_versions(timeline, commit_indexes).find(is_explained).map(|(index, ..)| index)
}

/// Describes the first wrong row, in the version of `commit_indexes` that agrees the longest.
pub fn describe_mismatch(
    overlay: &Overlay,
    timeline: &Timeline,
    commit_indexes: Range<usize>,
) -> Option<String> {
    let limit = timeline.limit.unwrap_or(usize::MAX);
    let mismatches = list_versions(timeline, commit_indexes).map(|(index, version, later)| {
        let affected =
            || Some((usize::MAX, find_wrong_affected_row(overlay, &version.rows, later, limit)?));
        (find_wrong_unaffected_row(overlay, &version.rows, limit).or_else(affected), index)
    });
    let (mismatch, index) =
        mismatches.max_by_key(|(row, _)| row.map_or(usize::MAX, |row| row.0))?;
    let problem =
        mismatch.map_or("the flags are".into(), |(_, row)| format!("row {} is", get_row_key(row)));
    Some(format!("at commit {index}, {problem} wrong"))
}

/// The rows that no write concerns must be the first such members, in order. Returns the first that
/// is wrong or missing, with its index among them.
fn find_wrong_unaffected_row<'a>(
    overlay: &Overlay<'a>,
    members: &'a [Row],
    limit: usize,
) -> Option<(usize, &'a Row)> {
    let mut unaffected_members = members.iter().filter(|row| !overlay.is_affected(row));
    let mut count = 0;
    for row in overlay.shown.rows.iter().filter(|row| !overlay.is_affected(row)) {
        if unaffected_members.next() != Some(row) {
            return Some((count, row));
        }
        count += 1;
    }
    Some(count)
        .zip(unaffected_members.next())
        .filter(|_| !may_omit_last_rows(overlay, members, limit))
}

fn may_omit_last_rows(overlay: &Overlay, members: &[Row], limit: usize) -> bool {
    overlay.shown.rows.len() >= limit
        || (!overlay.shown.is_complete && members.len() > limit && overlay.has_writes())
}

/// The number of rows that the server confirms for `limit`.
fn get_window_size(limit: usize) -> usize {
    limit.saturating_add(25.max(limit / 4))
}

fn find_wrong_affected_row<'a>(
    overlay: &Overlay<'a>,
    members: &'a [Row],
    later: &[Version],
    limit: usize,
) -> Option<&'a Row> {
    let shown = overlay.shown;
    let is_shown = |row: &Row| shown.keys.contains(&get_row_key(row));
    let is_allowed = |key: &str, row: Option<&Row>, member: Option<&Row>| {
        overlay.is_allowed(row, member, &|is_member| {
            let has_row = |version: &Version| version.rows.iter().any(|r| get_row_key(r) == key);
            let is_decided_here = |(member, next): (&Row, &Version)| {
                overlay.are_rejections_before(member, next.commit_index)
            };
            later.iter().any(|version| has_row(version) == is_member)
                || (is_member && member.zip(later.first()).is_some_and(is_decided_here))
        })
    };
    // The members before the last unaffected row that is shown must be shown too, unless a write
    // can change their rank.
    let covered_count = match may_omit_last_rows(overlay, members, limit) {
        false => members.len(),
        true if [INCOMPLETE_JOBS, EDITED_NOTES].contains(&overlay.query) => 0,
        true => (members.iter().rposition(|row| !overlay.is_affected(row) && is_shown(row)))
            .unwrap_or(0),
    };
    let mut missing = members[..covered_count].iter().filter(|row| !is_shown(row));
    missing.find(|member| !is_allowed(&get_row_key(member), None, Some(member))).or_else(|| {
        shown.rows.iter().filter(|row| overlay.is_affected(row)).find(|row| {
            let key = get_row_key(row);
            let rank = members.iter().position(|member| get_row_key(member) == key);
            // The server confirms no row beyond the spare ones, so the device has only its image.
            let is_unconfirmed = rank.is_some_and(|rank| rank >= get_window_size(limit));
            !(is_allowed(&key, Some(row), rank.map(|rank| &members[rank]))
                || (is_unconfirmed && is_allowed(&key, Some(row), None)))
        })
    })
}

/// Only rows that writes concern exceed the LIMIT, and `has_more_rows` is true to the members.
fn has_true_flags(overlay: &Overlay, members: &[Row], limit: usize) -> bool {
    let Shown { rows, is_awaiting_confirmation, has_more_rows, .. } = overlay.shown;
    let count_unaffected = |rows: &[Row]| rows.iter().filter(|r| !overlay.is_affected(r)).count();
    (rows.len() <= limit || (*is_awaiting_confirmation && count_unaffected(rows) <= limit))
        && match has_more_rows {
            Some(true) => members.len() > limit || (overlay.has_writes() && rows.len() >= limit),
            Some(false) => count_unaffected(members) == count_unaffected(rows),
            None => true,
        }
}
