//! Whether a rejected write had one of the conflicts that `mutations.sql` names (P1).

use std::collections::HashMap;
use std::ops::Range;

use super::writes::Write;
use super::{Promise, Report};
use crate::oracle::Oracle;
use crate::record::{Change, DatabaseRecord, Entry, Row, get_text};

/// A commit becomes visible after its record is written, so later commits can be visible before it.
const VISIBILITY_LAG_COMMIT_COUNT: usize = 100;

/// From the log index `restored_index` on, the device shows only lists of the restored database.
pub fn check_conflicts(
    writes: &[Write],
    oracle: &Oracle,
    technician_id: i64,
    restored_index: Option<usize>,
    entries: &[Entry],
    report: &mut Report,
) {
    let database = &oracle.database;
    let mut changes_by_key: HashMap<&str, Vec<&Change>> = HashMap::new();
    for change in database.changes.iter().filter(|change| !change.is_lost) {
        let key = change.old.iter().chain(&change.new).map(|row| get_text(row, "id")).next();
        changes_by_key.entry(key.unwrap_or_default()).or_default().push(change);
    }
    for (index, write) in writes.iter().enumerate() {
        let dependency = find_rejected_dependency(write, &writes[..index]);
        if !write.is_rejected() {
            // Before a restore, the device may have seen the earlier write accepted.
            if let Some(earlier) = dependency.filter(|w| w.original_commit_index.is_none()) {
                let text = format!("write {} rests on the rejected write {}", write.id, earlier.id);
                report.add_violation(Promise::Dependency, write.sent_index, text);
            }
            continue;
        }
        report.add_count("writes_rejected", 1);
        report.add_count("writes_with_rejected_dependency", usize::from(dependency.is_some()));
        let has_conflict = if may_have_rejected_dependency(write, writes) {
            Some(true)
        } else if ["create_note", "log_part"].contains(&write.mutation.as_str()) {
            Some(is_job_missing(write, writes, database))
        } else {
            changes_by_key.get(write.get_key()).and_then(|changes| {
                let commit_indexes = find_commit_range(writes, index, database)?;
                let earlier_changes = &changes
                    [..changes.partition_point(|change| change.commit_index < commit_indexes.end)];
                if write.is_superseded
                    && restored_index.is_none_or(|index| index > write.sent_index)
                    && is_note_newer(write, &writes[..index], earlier_changes, database, entries)
                {
                    return Some(true);
                }
                let versions = list_versions(changes, commit_indexes);
                let outcomes = versions.map(|row| is_guard_true(write, row, technician_id));
                Some(outcomes.collect::<Option<Vec<_>>>()?.contains(&false))
            })
        };
        report.add_count("rejections_checked", usize::from(has_conflict.is_some()));
        if has_conflict == Some(false) {
            let text = format!("write {}, {}, had no conflict", write.id, write.mutation);
            report.add_violation(Promise::Rejection, write.sent_index, text);
        }
    }
}

/// Whether `write` has no `-- after restore: apply`, and its note was written since the restore by the dispatcher,
/// or by a write of `earlier` that was not from a lost history. `changes` has those that are not lost and can precede `write`.
fn is_note_newer(
    write: &Write,
    earlier: &[Write],
    changes: &[&Change],
    database: &DatabaseRecord,
    entries: &[Entry],
) -> bool {
    let Some(restore) = database.restore else { return false };
    // The confirmed file proves that a device has lost no commit. Its earlier writes may have had that proof.
    let has_lost_proof = entries[write.sent_index..write.rejection_index.unwrap_or(entries.len())]
        .iter()
        .any(|entry| matches!(entry, Entry::Started { is_confirmed_file_deleted: true, .. }));
    ["edit_note", "touch_note"].contains(&write.mutation.as_str())
        && (changes
            .iter()
            .any(|change| change.is_dispatcher && change.commit_index > restore.commit_index)
            || earlier.iter().any(|other| {
                other.get_key() == write.get_key()
                    && other.commit_index > Some(restore.commit_index)
                    && (other.sent_time_ms > restore.time_ms || has_lost_proof)
            }))
}

/// The writes of `earlier` that raised the revision which `write` expects, and were rejected.
fn list_rejected_revisions<'a>(
    write: &'a Write,
    earlier: &'a [Write],
) -> impl Iterator<Item = &'a Write> {
    earlier.iter().filter(move |other| {
        write.mutation == "edit_note"
            && ["edit_note", "touch_note"].contains(&other.mutation.as_str())
            && other.get_key() == write.get_key()
            && other.is_rejected()
    })
}

/// Such a write that was still pending when `write` was saved.
fn find_rejected_dependency<'a>(write: &'a Write, earlier: &'a [Write]) -> Option<&'a Write> {
    list_rejected_revisions(write, earlier).find(|w| w.rejection_index > Some(write.saved_index))
}

/// Whether such a write was still pending when `write` was requested.
fn may_have_rejected_dependency(write: &Write, writes: &[Write]) -> bool {
    list_rejected_revisions(write, &writes[..write.id - 1])
        .any(|other| other.rejection_index > Some(write.sent_index))
}

/// Notes and parts are accepted on any job that exists, and the workload deletes no job.
fn is_job_missing(write: &Write, writes: &[Write], database: &DatabaseRecord) -> bool {
    let job_id = &write.arguments["job_id"];
    let is_creation_rejected = writes.iter().any(|other| {
        other.is_rejected()
            && other.mutation == "create_follow_up_job"
            && other.arguments["job_id"] == *job_id
    });
    // Another device's job exists again only after that device's replay.
    let insertions =
        database.changes.iter().filter(|change| change.is_lost && change.old.is_none());
    is_creation_rejected
        || insertions.flat_map(|change| &change.new).any(|row| row.get("id") == Some(job_id))
}

/// Returns the commits after one of which `writes[index]` ran, or `None` if that may have been in
/// the history that the restore lost.
fn find_commit_range(
    writes: &[Write],
    index: usize,
    database: &DatabaseRecord,
) -> Option<Range<usize>> {
    let write = &writes[index];
    let next = writes[index..].iter().find_map(|later| later.commit_index);
    let mut earlier = writes[..index].iter().rev().filter_map(|other| other.commit_index);
    // The write may share the transaction of the one before it, and then ran before that commit.
    let previous = earlier.next();
    let previous_transaction = earlier.find(|&other| Some(other) != previous).unwrap_or(0);
    let mut same_row =
        writes[..index].iter().rev().filter(|other| other.get_key() == write.get_key());
    let start = same_row
        .find_map(|other| other.commit_index)
        .unwrap_or(0)
        .max(previous_transaction.saturating_sub(VISIBILITY_LAG_COMMIT_COUNT));
    let is_history_known = database.restore.is_none_or(|restore| {
        next.is_some_and(|next| next < restore.commit_index)
            || (write.sent_time_ms > restore.time_ms && start > restore.commit_index)
    });
    is_history_known.then(|| start..next.map_or(usize::MAX, |next| next + 1))
}

/// Lists the versions of a row that exist during the commits in `commit_indexes`, from the first
/// one's first change on. `changes` has all of the row's changes. `None` is a missing row.
fn list_versions<'a>(
    changes: &[&'a Change],
    commit_indexes: Range<usize>,
) -> impl Iterator<Item = Option<&'a Row>> {
    let [start, end] = [commit_indexes.start, commit_indexes.end]
        .map(|index| changes.partition_point(|change| change.commit_index < index));
    let first = match changes.get(start) {
        Some(change) if change.commit_index == commit_indexes.start => None,
        Some(change) => Some(change.old.as_ref()),
        None => changes.last().map(|change| change.new.as_ref()),
    };
    first.into_iter().chain(changes[start..end].iter().map(|change| change.new.as_ref()))
}

/// Returns `None` for a mutation whose guard also reads other rows.
fn is_guard_true(write: &Write, row: Option<&Row>, technician_id: i64) -> Option<bool> {
    let Some(row) = row else {
        return ["edit_note", "touch_note", "delete_note", "stop_timer"]
            .contains(&&*write.mutation)
            .then_some(false);
    };
    let is_owner = |column| row[column] == technician_id;
    let has_status = |statuses: &[&str]| {
        is_owner("technician_id") && statuses.contains(&get_text(row, "status"))
    };
    Some(match write.mutation.as_str() {
        "start_job" => has_status(&["assigned", "on_hold"]),
        "hold_job" => has_status(&["assigned", "in_progress"]),
        "close_job" if write.arguments["outcome"] == "no_access" => has_status(&["in_progress"]),
        "edit_note" => {
            is_owner("author_id") && row["revision"] == write.arguments["expected_revision"]
        }
        "touch_note" => is_owner("author_id"),
        "delete_note" => is_owner("author_id") && row["is_customer_visible"] == false,
        "stop_timer" => is_owner("technician_id") && row["ended_at"].is_null(),
        _ => return None,
    })
}
