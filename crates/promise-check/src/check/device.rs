//! Checks each result in one device's log.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use serde::Deserialize;
use serde_json::Value;

use super::conflict::check_conflicts;
use super::large_set::LargeSet;
use super::membership::{CommittedValues, Overlay, collect_values};
use super::writes::{Write, collect_writes, match_commits, match_lost_commits};
use super::{Promise, Report, Shown, index_commits, visibility};
use crate::fleet::FleetDevice;
use crate::oracle::{Oracle, Timeline};
use crate::record::{Entry, Row, SetDifference, TransactionId, get_row_key, normalize_rows};

type Finding = (Promise, String);

pub fn check_device(oracle: &Oracle, device_index: usize, entries: &[Entry]) -> Report {
    let device = &oracle.devices[device_index];
    let mut report = Report { source: format!("device{device_index}.jsonl"), ..Default::default() };
    let mut writes = collect_writes(entries, device.technician.id, &mut report);
    match_commits(&mut writes, &oracle.database, device.technician.id, &mut report);
    match_lost_commits(&mut writes, &oracle.database, device.technician.id, &mut report);
    check_conflicts(&writes, oracle, device.technician.id, &mut report);
    let timelines = || {
        (device.query_indexes.iter())
            .map(|(name, &index)| (name.as_str(), &oracle.timelines[index]))
    };
    let mut checker = DeviceChecker {
        oracle,
        device,
        writes: &writes,
        commit_indexes: index_commits(oracle),
        committed: collect_values(timelines().map(|(_, timeline)| timeline)),
        results: HashMap::new(),
        sets: (timelines().filter(|(_, timeline)| timeline.versions.is_empty()))
            .map(|(name, timeline)| (name, LargeSet::new(&timeline.edits)))
            .collect(),
        stored_queries: HashSet::new(),
        confirmed: HashMap::new(),
        rollback_ids: HashMap::new(),
        separated_queries: HashSet::new(),
        connection_commit_index: 0,
        rejection_count: 0,
        report,
    };
    checker.check_entries(entries);
    checker.check_convergence(entries.len().saturating_sub(1));
    checker.report
}

struct DeviceChecker<'a> {
    oracle: &'a Oracle,
    device: &'a FleetDevice,
    writes: &'a [Write],
    commit_indexes: HashMap<TransactionId, usize>,
    committed: CommittedValues<'a>,
    /// What the running process shows.
    results: HashMap<&'a str, Shown>,
    sets: HashMap<&'a str, LargeSet<'a>>,
    /// The queries whose confirmed rows the store must have.
    stored_queries: HashSet<&'a str>,
    /// Per query, across restarts: the lowest commit index that its last confirmed result can have.
    confirmed: HashMap<&'a str, usize>,
    /// A query that fails rolls back the rejected writes up to some id, without a new watermark.
    /// These are the lowest and the highest value that this id can have.
    rollback_ids: HashMap<&'a str, [usize; 2]>,
    separated_queries: HashSet<&'static str>,
    /// A commit that was acknowledged before the current connection began.
    connection_commit_index: usize,
    rejection_count: u64,
    report: Report,
}

impl<'a> DeviceChecker<'a> {
    fn get_timeline(&self, query: &str) -> &'a Timeline {
        &self.oracle.timelines[self.device.query_indexes[query]]
    }

    fn check_entries(&mut self, entries: &'a [Entry]) {
        // Output is read late, so only a request that was answered gives a safe lower bound on the
        // time of the lines after its reply.
        let (mut sent_time_ms, mut earliest_time_ms) = (0, 0);
        let mut is_connected = false;
        // The last result of each query from before a kill, or before it was unsubscribed.
        let mut closed_results = HashMap::new();
        let mut removed_query = None;
        for (index, entry) in entries.iter().enumerate() {
            match entry {
                Entry::Started { time_ms, is_confirmed_file_deleted } => {
                    (earliest_time_ms, is_connected, removed_query) = (*time_ms, false, None);
                    closed_results.extend(self.results.drain());
                    self.report.add_count("device_kills", usize::from(index > 0));
                    if *is_confirmed_file_deleted {
                        closed_results.clear();
                        self.stored_queries.clear();
                        self.rollback_ids.clear();
                        self.report.add_count("confirmed_files_deleted", 1);
                    }
                }
                Entry::Sent { time_ms, request } => {
                    sent_time_ms = *time_ms;
                    removed_query =
                        request["query"].as_str().filter(|_| request["op"] == "unsubscribe");
                }
                Entry::Received { line, .. } => {
                    match (line["event"].as_str(), line["query"].as_str()) {
                        (Some("result"), Some(query)) => {
                            let previous =
                                self.results.remove(query).or(closed_results.remove(query));
                            self.check_result(query, line, index, previous);
                        }
                        (Some("connection"), _) => {
                            is_connected = line["connection"] == "connected";
                            if line["connection"] == "connecting" {
                                self.start_connection(earliest_time_ms);
                            }
                        }
                        (Some("replay"), _) => self.check_replay(line, index),
                        (None, _) => {
                            earliest_time_ms = sent_time_ms;
                            if let Some(query) = removed_query.take() {
                                closed_results.extend(self.results.remove_entry(query));
                                let peers = visibility::list_compared_peers(query);
                                self.separated_queries.extend(peers);
                                self.report.add_count("unsubscriptions", 1);
                            }
                            self.check_status(&line["status"], index);
                            self.check_screen(index, is_connected);
                        }
                        _ => {}
                    }
                }
            }
        }
    }

    fn start_connection(&mut self, time_ms: u64) {
        let acknowledgements = self.oracle.database.acknowledgements.iter();
        let earlier = acknowledgements
            .filter(|other| other.time_ms + self.oracle.clock_tolerance_ms < time_ms);
        let indexes = earlier.filter_map(|other| self.commit_indexes.get(&other.transaction));
        self.connection_commit_index = indexes.copied().max().unwrap_or(0);
        self.report.add_count("connection_attempts", 1);
    }

    /// The workload acknowledges no rejection, so the device must keep every report.
    fn check_status(&mut self, status: &Value, index: usize) {
        let error = status["last_error"].as_str().unwrap_or_default();
        let is_throttled = error.ends_with("mutations per second");
        self.report.add_count("statuses_throttled", usize::from(is_throttled));
        let Some(count) = status["rejection_count"].as_u64() else { return };
        if count < self.rejection_count {
            let text = format!("{count} rejection reports remain of {}", self.rejection_count);
            self.report.add_violation(Promise::Rejection, index, text);
        }
        self.rejection_count = count;
    }

    /// A replay means that the database has lost a write which it had confirmed to the device.
    fn check_replay(&mut self, line: &Value, index: usize) {
        let count = line["mutation_count"].as_u64().unwrap_or_default() as usize;
        self.report.add_count("writes_replayed", count);
        if self.oracle.database.restore.is_none() {
            self.report.add_violation(Promise::Durable, index, format!("{line} without a restore"));
        }
    }

    fn find_invisible_write(
        &self,
        query: &str,
        shown: &Shown,
        pending: &[Write],
    ) -> Option<String> {
        let keys: HashSet<_> = shown.rows.iter().map(get_row_key).collect();
        let has_key = |key: &str| match self.sets.get(query) {
            Some(set) => set.rows.contains_key(key),
            None => keys.contains(key),
        };
        visibility::find_invisible_write(query, &has_key, pending)
    }

    /// Checks the state at a reply, which no group of result lines straddles.
    fn check_screen(&mut self, index: usize, is_connected: bool) {
        let saved = self.writes.iter().position(|write| write.saved_index == index);
        for (query, shown) in &self.results {
            if shown.status == "current" && !is_connected {
                let text = format!("{query} is current without a connection");
                self.report.add_violation(Promise::Status, index, text);
            }
            if let Some(position) = saved.filter(|&position| position >= shown.watermark)
                && shown.is_confirmed
                && let Some(text) =
                    self.find_invisible_write(query, shown, &self.writes[position..=position])
            {
                self.report.add_violation(Promise::Visible, index, format!("{query}: {text}"));
            }
        }
    }

    fn check_result(
        &mut self,
        query: &'a str,
        line: &Value,
        index: usize,
        previous: Option<Shown>,
    ) {
        let status = line["status"].as_str().unwrap_or_default();
        let is_complete = line["is_complete"] == true;
        let is_stored = self.stored_queries.contains(query);
        let shown = Shown {
            index,
            status: status.to_owned(),
            is_complete,
            is_confirmed: status != "loading" && (status != "error" || is_stored || is_complete),
            watermark: line["watermark"].as_u64().unwrap_or_default() as usize,
            confirmed_at_ms: line["confirmed_at_ms"].as_u64(),
            rows: normalize_rows(&line["rows"]),
        };
        self.report.add_count("results", 1);
        self.report.add_count("results_with_error", usize::from(status == "error"));
        let mut findings = Vec::new();
        let removed_rows = self.read_rows(query, line, &shown, previous.as_ref(), &mut findings);
        if !shown.is_confirmed {
            if is_complete || is_stored || !shown.rows.is_empty() {
                let text = "it is loading, but has rows, is complete or was confirmed before";
                findings.push((Promise::Status, text.into()));
            }
        } else {
            if status == "stale" && shown.confirmed_at_ms.is_none() {
                findings.push((Promise::Status, "it is stale without confirmed_at_ms".into()));
            }
            self.stored_queries.insert(query);
            let sent =
                &self.writes[..self.writes.partition_point(|write| write.sent_index < index)];
            let [_, highest_id] = self.rollback_ids.entry(query).or_default();
            if status == "error" {
                *highest_id = sent.len();
            }
            let rollback_id = *highest_id;
            findings.extend(self.confirm_result(query, &shown, sent).err());
            let has_limit = self.get_timeline(query).limit.is_some();
            if let Some(previous) = previous.filter(|previous| previous.is_confirmed && !has_limit)
            {
                let text = visibility::find_vanished_row(
                    query,
                    &previous,
                    &shown,
                    &removed_rows,
                    sent,
                    rollback_id,
                );
                findings.extend(text.map(|text| (Promise::Visible, text)));
            }
            let has_pending_writes = sent.len() > shown.watermark;
            self.report.add_count("results_with_pending_writes", usize::from(has_pending_writes));
        }
        for (promise, text) in findings {
            let text = format!("{query}, {status} at watermark {}: {text}", shown.watermark);
            self.report.add_violation(promise, index, text);
        }
        self.results.insert(query, shown);
        if line["is_last"] == true
            && let Some(text) = visibility::find_disagreement(
                &self.results,
                &mut self.separated_queries,
                &mut self.report,
            )
        {
            self.report.add_violation(Promise::Agreement, index, text);
        }
    }

    /// Checks that the rows of `line` are distinct, and returns those that left the result.
    fn read_rows(
        &mut self,
        query: &str,
        line: &Value,
        shown: &Shown,
        previous: Option<&Shown>,
        findings: &mut Vec<Finding>,
    ) -> Vec<Row> {
        let mut add_finding = |text: &str| findings.push((Promise::Membership, text.to_owned()));
        if let Some(set) = self.sets.get_mut(query).filter(|_| shown.is_confirmed) {
            self.report.add_count("large_set_results", 1);
            let Ok(difference) = SetDifference::deserialize(&line["difference"]) else {
                add_finding("the large set is shown although it is not whole");
                return Vec::new();
            };
            if !difference.is_ordered {
                add_finding("the rows are repeated or not in key order");
            }
            let removed_rows = set.apply_difference(difference);
            if line["row_count"] != set.rows.len() {
                add_finding("row_count is not the number of rows");
            }
            return removed_rows;
        }
        let mut keys = HashSet::new();
        for key in shown.rows.iter().map(get_row_key) {
            if !keys.insert(key.clone()) && !key.is_empty() {
                add_finding(&format!("row {key} is shown twice"));
            }
        }
        let previous_rows = previous.into_iter().flat_map(|previous| &previous.rows);
        previous_rows.filter(|row| !keys.contains(&get_row_key(row))).cloned().collect()
    }

    /// Finds and remembers the lowest commit that explains `shown`.
    fn confirm_result(
        &mut self,
        query: &'a str,
        shown: &Shown,
        sent: &[Write],
    ) -> Result<(), Finding> {
        let Some(pending) = sent.get(shown.watermark..) else {
            let text = format!("the device has only {} writes", sent.len());
            return Err((Promise::Membership, text));
        };
        let [lowest_id, highest_id] = self.rollback_ids[query];
        let rejected_ids = pending.iter().filter(|write| write.is_rejected()).map(|write| write.id);
        let possible_ids = rejected_ids.filter(|&id| lowest_id < id && id <= highest_id);
        let mut outcomes = Vec::new();
        for rollback_id in [lowest_id].into_iter().chain(possible_ids) {
            let is_kept = |write: &&Write| !write.is_rejected() || write.id > rollback_id;
            let overlay: Vec<_> = pending.iter().filter(is_kept).cloned().collect();
            // A write whose reply is outstanding may be visible or not.
            let saved_count = overlay.partition_point(|write| write.saved_index < shown.index);
            for count in (saved_count..=overlay.len()).rev() {
                outcomes.push((rollback_id, self.explain_result(query, shown, &overlay[..count])));
            }
        }
        let Some(&commit_index) = outcomes.iter().flat_map(|(_, outcome)| outcome).min() else {
            return outcomes.swap_remove(0).1.map(drop);
        };
        let explained = outcomes.iter().find(|(_, outcome)| outcome.is_ok());
        self.rollback_ids.insert(query, [explained.map_or(lowest_id, |&(id, _)| id), highest_id]);
        self.confirmed.insert(query, commit_index);
        let restore = self.oracle.database.restore;
        let is_after_restore = restore.is_some_and(|restore| commit_index >= restore.commit_index);
        self.report.add_count("results_after_restore", usize::from(is_after_restore));
        Ok(())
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

    /// Returns the lowest commit index that `shown` can have, with `pending` as its overlay.
    fn explain_result(
        &self,
        query: &str,
        shown: &Shown,
        pending: &[Write],
    ) -> Result<usize, Finding> {
        if let Some(text) = self.find_invisible_write(query, shown, pending) {
            return Err((Promise::Visible, text));
        }
        let monotonic_start = self.confirmed.get(query).copied().unwrap_or(0);
        let fresh_start = match shown.status.as_str() {
            "current" => monotonic_start.max(self.connection_commit_index),
            _ => monotonic_start,
        };
        let (overlay, timeline) =
            (Overlay::new(query, pending, &self.committed), self.get_timeline(query));
        let ranges = self.list_commit_ranges(shown.watermark);
        let find_from = |start: usize| {
            let ranges = ranges.iter().map(|range| range.start.max(start)..range.end);
            ranges.filter(|range| !range.is_empty()).find_map(|range| match self.sets.get(query) {
                Some(set) => set.find_commit_index(&overlay, range, &self.committed),
                None => overlay.find_commit_index(shown, timeline, range, &self.committed),
            })
        };
        find_from(fresh_start).ok_or_else(|| {
            if find_from(monotonic_start).is_some() {
                let text = format!("it lacks commit {fresh_start}, made before the connection");
                (Promise::Status, text)
            } else if find_from(0).is_some() {
                let text = format!("it is older than commit {monotonic_start}, shown before");
                (Promise::Monotonic, text)
            } else {
                let text =
                    format!("no commit in {ranges:?} plus {} writes explains it", pending.len());
                (Promise::Membership, text)
            }
        })
    }

    /// The log ends at most 30 s after the load.
    fn check_convergence(&mut self, index: usize) {
        for (query, &query_index) in &self.device.query_indexes {
            let expected = &self.oracle.database.final_results[query_index];
            let is_equal = |shown: &Shown| match self.sets.get(query.as_str()) {
                Some(set) => {
                    set.rows.len() == expected.len()
                        && expected.iter().all(|row| set.rows.get(&get_row_key(row)) == Some(row))
                }
                None => shown.rows == *expected,
            };
            let shown = self.results.get(query.as_str());
            if !shown.is_some_and(|shown| shown.status == "current" && is_equal(shown)) {
                let text = format!("{query} is not current and equal to its SQL at the end");
                self.report.add_violation(Promise::Convergence, index, text);
            }
        }
    }
}
