//! Whether pending writes are visible, and whether their rows stay (P3).

use std::collections::HashMap;

use super::Shown;
use super::overlay::Unreflected;
use super::writes::Write;
use crate::queries::*;
use crate::record::{Row, get_row_key, get_text};

/// Whether the row of `write` is not in `query` after it.
fn is_removal(write: &Write, query: &str) -> bool {
    let is_unassigned_list = [CLAIMABLE_JOBS, URGENT_JOBS].contains(&query);
    match write.mutation.as_str() {
        _ if write.is_job_write() && is_unassigned_list => true,
        "close_job" => {
            query.starts_with("my_open_job")
                || [INCOMPLETE_JOBS, DEPOT_JOBS, DUE_JOBS, JOBS_AT_RISK].contains(&query)
        }
        "claim_job" => query == INCOMPLETE_JOBS,
        "start_job" => query == JOBS_AT_RISK,
        "hold_job" => [SCHEDULE, DAY_JOBS].contains(&query),
        "stop_timer" => query == RUNNING_TIMER,
        "delete_note" => true,
        _ => false,
    }
}

/// Whether `write` can take a row out of `query`: its own, or one that depends on it.
pub fn can_remove(write: &Write, query: &str) -> bool {
    is_removal(write, query) || (write.mutation == "complete_task" && query == INCOMPLETE_JOBS)
}

/// Whether `write` can bring a row into `query`: its own, or one that depends on it. The workload
/// starts and holds only jobs that are open already.
pub fn can_admit(write: &Write, query: &str) -> bool {
    match write.mutation.as_str() {
        "start_job" => query == INCOMPLETE_JOBS,
        "hold_job" => [INCOMPLETE_JOBS, JOBS_AT_RISK].contains(&query),
        "close_job" => query == CLOSED_JOBS,
        "edit_note" | "touch_note" => query == EDITED_NOTES,
        "complete_task" | "stop_timer" | "delete_note" => false,
        _ => true,
    }
}

/// Describes a pending write whose row is missing from a list that must gain it, or is still in a
/// list that must lose it.
pub fn find_invisible_write(
    query: &str,
    shown: &Shown,
    has_key: &dyn Fn(&str) -> bool,
    unreflected: Unreflected,
) -> Option<String> {
    let pending = unreflected.list_pending();
    // An update of a deleted row has no effect.
    let deletions = pending.clone().filter(|write| write.mutation == "delete_note");
    let last_writes: HashMap<_, _> =
        pending.clone().chain(deletions).map(|write| (write.get_key(), write)).collect();
    pending.clone().find_map(|write| {
        let key = write.get_key();
        let count_later =
            || pending.clone().filter(|w| w.id >= write.id && w.mutation == write.mutation).count();
        let is_insertion = match (write.mutation.as_str(), query) {
            ("start_timer", RUNNING_TIMER) => true,
            // The workload's clock advances, so a new row sorts first; 20 is the lowest LIMIT here.
            ("create_note", RECENT_NOTES)
            | ("log_part", "my_recent_part_usage")
            | ("create_follow_up_job", "my_follow_up_jobs") => count_later() <= 20,
            ("claim_job" | "create_follow_up_job", JOB_DETAILS) => {
                write.id > unreflected.confirmed_id && !shown.is_awaiting_confirmation
            }
            _ => false,
        };
        // A list that is behind a rejection may omit its row, if it says so.
        let is_omitted = || {
            let mut writes = unreflected.writes.iter();
            shown.is_awaiting_confirmation
                && writes.any(|other| other.get_key() == key && unreflected.is_rolled_back(other))
        };
        let is_wrong = match is_removal(last_writes[key], query) {
            true => has_key(key),
            false => is_insertion && !has_key(key) && !is_omitted(),
        };
        is_wrong.then(|| format!("write {}, {} of {key}, is not visible", write.id, write.mutation))
    })
}

/// Two consecutive results of one query.
pub struct Step<'a> {
    pub query: &'a str,
    pub limit: Option<usize>,
    pub previous: &'a Shown,
    pub shown: &'a Shown,
    /// Whether a commit that may precede the write has taken the row with this key out of the result.
    pub may_have_left: &'a dyn Fn(&str, &Write) -> bool,
    /// The same for the commits from that of the write until the result was received.
    pub has_left_since: &'a dyn Fn(&str, &Write) -> bool,
}

impl Step<'_> {
    /// Describes one of `removed_rows` that has a write without a verdict, unless a write or a
    /// rollback removed it or other rows fill the LIMIT. `writes` has all writes of the device.
    pub fn find_vanished_row(
        &self,
        removed_rows: &[Row],
        writes: &[Write],
        unreflected: Unreflected,
    ) -> Option<String> {
        let Self { query, limit, previous, shown, .. } = *self;
        let is_full = limit.is_some_and(|limit| shown.rows.len() >= limit);
        removed_rows.iter().find_map(|row| {
            let key = get_row_key(row);
            let is_related =
                |other: &Write| [key.as_str(), get_text(row, "job_id")].contains(&other.get_key());
            // A list that is behind a rejection may omit its row, if it says so.
            let is_omitted = shown.is_awaiting_confirmation
                && !shown.is_complete
                && unreflected
                    .writes
                    .iter()
                    .any(|other| is_related(other) && unreflected.is_rolled_back(other));
            let write = unreflected.list_pending().find(|write| {
                write.get_key() == key
                    && write.id > unreflected.confirmed_id
                    && !(write.id <= unreflected.decided_id
                        && (is_omitted || (self.has_left_since)(&key, write)))
                    && !(previous.hidden_index.is_some_and(|index| index < write.sent_index)
                        && (self.may_have_left)(&key, write))
                    && match is_full {
                        // A time from the device's clock never moves a row beyond the LIMIT.
                        true => {
                            write.mutation == "touch_note" && write.saved_index == shown.end_index
                        }
                        false => write.saved_index < shown.index,
                    }
            })?;
            let is_removed = unreflected.list_pending().any(|other| {
                (is_related(other) || other.mutation == "complete_task") && can_remove(other, query)
            });
            let is_rolled_back =
                writes[previous.watermark.min(writes.len())..].iter().any(|other| {
                    is_related(other)
                        && unreflected.is_rolled_back(other)
                        && can_admit(other, query)
                });
            (!is_removed && !is_rolled_back).then(|| {
                format!("row {key} vanished with write {}, {}, pending", write.id, write.mutation)
            })
        })
    }
}
