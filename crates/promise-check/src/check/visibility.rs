//! Whether pending writes are visible (P3), and whether a device's lists agree with each other.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::writes::Write;
use super::{Report, Shown};
use crate::queries::*;
use crate::record::{Row, get_row_key, get_text};

fn is_removal(write: &Write, query: &str) -> bool {
    match write.mutation.as_str() {
        "close_job" => {
            query.starts_with("my_open_job")
                || [INCOMPLETE_JOBS, DEPOT_JOBS, DUE_JOBS, JOBS_AT_RISK].contains(&query)
        }
        "claim_job" => query == CLAIMABLE_JOBS,
        "start_job" => query == JOBS_AT_RISK,
        "hold_job" => query == SCHEDULE,
        "stop_timer" => query == RUNNING_TIMER,
        "delete_note" => true,
        _ => false,
    }
}

/// Describes a write in `pending` whose row is missing from a list that must gain it, or is still
/// in a list that must lose it.
pub fn find_invisible_write(
    query: &str,
    has_key: &dyn Fn(&str) -> bool,
    pending: &[Write],
) -> Option<String> {
    let last_writes: HashMap<_, _> = pending.iter().map(|write| (write.get_key(), write)).collect();
    pending.iter().enumerate().find_map(|(index, write)| {
        let last_write = last_writes[write.get_key()];
        let is_shown = has_key(write.get_key());
        let later_count =
            pending[index..].iter().filter(|later| later.mutation == write.mutation).count();
        // The workload's clock advances, so a new row sorts first; 20 is the lowest LIMIT here.
        let is_insertion = match (write.mutation.as_str(), query) {
            ("start_timer", RUNNING_TIMER) => true,
            ("create_note", RECENT_NOTES)
            | ("log_part", "my_recent_part_usage")
            | ("create_follow_up_job", "my_follow_up_jobs") => later_count <= 20,
            _ => false,
        };
        let is_wrong =
            if is_removal(last_write, query) { is_shown } else { is_insertion && !is_shown };
        is_wrong.then(|| {
            format!("write {}, {} of {}, is not visible", write.id, write.mutation, write.get_key())
        })
    })
}

/// Describes one of `removed_rows`, which left a list without LIMIT, if `previous` showed a write to
/// it that is still pending. `writes` has those sent before `shown`, of which the rejected ones up
/// to `rollback_id` may have been rolled back.
pub fn find_vanished_row(
    query: &str,
    previous: &Shown,
    shown: &Shown,
    removed_rows: &[Row],
    writes: &[Write],
    rollback_id: usize,
) -> Option<String> {
    let pending = writes.get(shown.watermark..).unwrap_or_default();
    let retired =
        writes.get(previous.watermark..shown.watermark.max(rollback_id)).unwrap_or_default();
    removed_rows.iter().find_map(|row| {
        let key = get_row_key(row);
        let write = pending
            .iter()
            .find(|write| write.get_key() == key && write.saved_index < shown.index)?;
        let is_related =
            |other: &Write| [key.as_str(), get_text(row, "job_id")].contains(&other.get_key());
        let is_removed = pending.iter().any(|other| is_related(other) && is_removal(other, query));
        let is_rolled_back = retired.iter().any(|other| is_related(other) && other.is_rejected());
        (!is_removed && !is_rolled_back).then(|| {
            format!("row {key} vanished with write {}, {}, pending", write.id, write.mutation)
        })
    })
}

/// Describes a difference between the open jobs and their counts or tasks, if they have one status.
///
/// A node may refuse one of two queries, and the other then advances alone. `separated_queries` has
/// the counts or tasks from when only they or only the jobs are current, until both are again.
/// A kill can hide that moment, and their times of confirmation then differ.
pub fn find_disagreement(
    results: &HashMap<&str, Shown>,
    separated_queries: &mut HashSet<&'static str>,
    report: &mut Report,
) -> Option<String> {
    let jobs = results.get(JOB_DETAILS)?;
    let [counts, tasks] = [JOB_COUNTS, JOB_TASKS].map(|query| {
        let peer = results.get(query)?;
        match [jobs, peer].map(|shown| shown.status == "current") {
            [true, true] => drop(separated_queries.remove(query)),
            [false, false] if jobs.confirmed_at_ms == peer.confirmed_at_ms => {}
            _ => drop(separated_queries.insert(query)),
        }
        let is_comparable = jobs.is_confirmed && peer.is_confirmed && peer.status == jobs.status;
        let is_separated = separated_queries.contains(query);
        let name = if is_separated { "agreements_suspended" } else { "agreements_checked" };
        report.add_count(name, usize::from(is_comparable));
        (is_comparable && !is_separated).then_some(peer)
    });
    (counts.and_then(|counts| compare_counts(jobs, counts)))
        .or_else(|| find_orphan_task(jobs, tasks?))
}

/// Returns the counts or tasks that fall behind the jobs, or the reverse, without `query`.
pub fn list_compared_peers(query: &str) -> impl Iterator<Item = &'static str> {
    [JOB_COUNTS, JOB_TASKS].into_iter().filter(move |&peer| query == peer || query == JOB_DETAILS)
}

fn compare_counts(jobs: &Shown, counts: &Shown) -> Option<String> {
    let mut expected = BTreeMap::new();
    for job in &jobs.rows {
        *expected.entry(get_text(job, "status")).or_insert(0.0) += 1.0;
    }
    let counts: BTreeMap<_, _> = (counts.rows.iter())
        .map(|row| (get_text(row, "status"), row["job_count"].as_f64().unwrap_or_default()))
        .collect();
    (counts != expected)
        .then(|| format!("the counts are {counts:?}, and the list has {expected:?}"))
}

fn find_orphan_task(jobs: &Shown, tasks: &Shown) -> Option<String> {
    let job_ids: HashSet<_> = jobs.rows.iter().map(|job| get_text(job, "id")).collect();
    let orphan = tasks.rows.iter().find(|task| !job_ids.contains(get_text(task, "job_id")))?;
    Some(format!("task {} is shown without job {}", orphan["id"], orphan["job_id"]))
}
