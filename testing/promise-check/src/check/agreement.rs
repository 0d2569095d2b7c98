//! Whether a device's lists agree with each other.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::{Report, Shown};
use crate::queries::*;
use crate::record::get_text;

/// Describes a job that a write brings into a list, in the group of results that ends at `index`,
/// although the list of all open jobs is further ahead and lacks it.
pub fn find_ghost(results: &HashMap<&str, Shown>, index: usize) -> Option<String> {
    let jobs = results.get(JOB_DETAILS).filter(|jobs| jobs.is_confirmed && jobs.is_complete)?;
    [JOBS_BY_PRIORITY, DUE_JOBS].into_iter().find_map(|query| {
        let shown = results.get(query).filter(|shown| shown.end_index > index)?;
        let is_behind = shown.watermark < jobs.watermark && !jobs.is_awaiting_confirmation;
        let mut admitted = shown.new_keys.intersection(&shown.pending_keys);
        let key = admitted.find(|key| {
            is_behind && !jobs.keys.contains(*key) && !shown.former_spare_keys.contains(*key)
        })?;
        Some(format!("{key} enters {query}, although {JOB_DETAILS} shows that it has left"))
    })
}

/// Describes a difference between the open jobs and their counts or tasks, if they have one status.
///
/// A node may refuse one of two queries, and the other then advances alone. `separated_queries` has
/// the counts or tasks from when only they or only the jobs are current, until both are again and
/// neither awaits confirmation.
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
            // A write made meanwhile can keep its job in only the one that was behind.
            [true, true] if jobs.is_awaiting_confirmation || peer.is_awaiting_confirmation => {}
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

fn compare_counts(jobs: &Shown, counts_result: &Shown) -> Option<String> {
    let mut expected = BTreeMap::new();
    for job in &jobs.rows {
        *expected.entry(get_text(job, "status")).or_insert(0.0) += 1.0;
    }
    let counts: BTreeMap<_, _> = (counts_result.rows.iter())
        .map(|row| (get_text(row, "status"), row["job_count"].as_f64().unwrap_or_default()))
        .collect();
    // Only a result that says it is incomplete may lack rows of the other.
    let has_all = |shown: &Shown, item: &BTreeMap<_, f64>, other: &BTreeMap<_, f64>| {
        !shown.is_complete || other.iter().all(|(status, count)| item.get(status) >= Some(count))
    };
    (!has_all(counts_result, &counts, &expected) || !has_all(jobs, &expected, &counts))
        .then(|| format!("the counts are {counts:?}, and the list has {expected:?}"))
}

fn find_orphan_task(jobs: &Shown, tasks: &Shown) -> Option<String> {
    // A task with a write stays until its verdict, also after its job has left.
    let orphan = tasks.rows.iter().find(|task| {
        let is_retained =
            tasks.is_awaiting_confirmation && tasks.pending_keys.contains(get_text(task, "id"));
        jobs.is_complete && !jobs.keys.contains(get_text(task, "job_id")) && !is_retained
    })?;
    Some(format!("task {} is shown without job {}", orphan["id"], orphan["job_id"]))
}
