//! Checks each result in one device's log.

use std::collections::{BTreeSet, HashMap, HashSet};

use serde::Deserialize;
use serde_json::Value;

use super::conflict::check_conflicts;
use super::explanation::{Explainer, Finding};
use super::freshness::Acknowledged;
use super::large_set::LargeSet;
use super::membership::{collect_values, get_members, list_versions};
use super::overlay::Unreflected;
use super::writes::{
    Write, bound_rejections, collect_writes, find_later_commit, match_commits, match_lost_commits,
};
use super::{Promise, Report, Shown, agreement, visibility};
use crate::oracle::Oracle;
use crate::queries::PARENT_NAMES;
use crate::record::{Entry, Row, SetDifference, get_number, get_row_key};

pub fn check_device(oracle: &Oracle, device_index: usize, entries: &[Entry]) -> Report {
    let device = &oracle.devices[device_index];
    let mut report = Report { source: format!("device{device_index}.jsonl"), ..Default::default() };
    let mut writes = collect_writes(entries, device.technician.id, &mut report);
    match_commits(&mut writes, &oracle.database, device.technician.id, &mut report);
    match_lost_commits(&mut writes, &oracle.database, device.technician.id, &mut report);
    bound_rejections(&mut writes, oracle);
    let timelines = || {
        (device.query_indexes.iter())
            .map(|(name, &index)| (name.as_str(), &oracle.timelines[index]))
    };
    let explainer = Explainer {
        oracle,
        device,
        writes: &writes,
        committed: collect_values(timelines().map(|(_, timeline)| timeline)),
        sets: (timelines().filter(|(_, timeline)| timeline.versions.is_empty()))
            .map(|(name, timeline)| (name, LargeSet::new(&timeline.edits)))
            .collect(),
    };
    let mut checker = DeviceChecker {
        explainer,
        entries,
        acknowledged: Acknowledged::new(oracle),
        results: HashMap::new(),
        stored_queries: HashSet::new(),
        confirmed: HashMap::new(),
        confirmed_id: 0,
        status_watermark: 0,
        new_rejection_id: 0,
        restored_index: None,
        older_queries: HashSet::new(),
        closed_queries: Vec::new(),
        separated_queries: HashSet::new(),
        connection_commit_index: 0,
        rejection_count: 0,
        report,
    };
    checker.check_entries();
    check_conflicts(
        &writes,
        oracle,
        device.technician.id,
        checker.restored_index,
        entries,
        &mut checker.report,
    );
    checker.check_convergence(entries.len().saturating_sub(1));
    checker.report
}

/// The number of closed results that can date a write, as docs/restores.md states.
const CLOSED_QUERY_COUNT_MAX: usize = 4;

struct DeviceChecker<'a> {
    explainer: Explainer<'a>,
    entries: &'a [Entry],
    acknowledged: Acknowledged,
    /// What the running process shows.
    results: HashMap<&'a str, Shown>,
    /// The queries whose confirmed rows the store must have.
    stored_queries: HashSet<&'a str>,
    /// Per query, across restarts: the lowest commit index that its last confirmed result can have.
    confirmed: HashMap<&'a str, usize>,
    /// The highest watermark of any result so far.
    confirmed_id: usize,
    /// The highest watermark of any status so far.
    status_watermark: usize,
    /// The last rejection that was reported since the last reply, or 0.
    new_rejection_id: usize,
    /// The log index from which only the restored database explains the last result of each query.
    restored_index: Option<usize>,
    /// The open queries and `closed_queries` whose last result may be from before the restore.
    older_queries: HashSet<&'a str>,
    /// The queries that this process has closed last, newest first.
    closed_queries: Vec<&'a str>,
    separated_queries: HashSet<&'static str>,
    /// A commit that was acknowledged before the current connection began.
    connection_commit_index: usize,
    rejection_count: u64,
    report: Report,
}

impl<'a> DeviceChecker<'a> {
    fn check_entries(&mut self) {
        // Output is read late, so only a request that was answered gives a safe lower bound on the
        // time of the lines after its reply.
        let (mut sent_time_ms, mut earliest_time_ms) = (0, 0);
        let mut is_connected = false;
        // The last result of each query from before a kill, or before it was unsubscribed.
        let mut closed_results = HashMap::new();
        let mut removed_query = None;
        for (index, entry) in self.entries.iter().enumerate() {
            match entry {
                Entry::Started { time_ms, is_confirmed_file_deleted } => {
                    (earliest_time_ms, is_connected, removed_query) = (*time_ms, false, None);
                    closed_results.extend(self.results.drain());
                    self.older_queries.clear();
                    self.closed_queries.clear();
                    self.report.add_count("device_kills", usize::from(index > 0));
                    if *is_confirmed_file_deleted {
                        closed_results.clear();
                        self.stored_queries.clear();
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
                        (Some("rejection"), _) => {
                            self.new_rejection_id = get_number(&line["mutation_id"]);
                        }
                        (Some("replay"), _) => self.check_replay(line, index),
                        (None, _) => {
                            earliest_time_ms = sent_time_ms;
                            if let Some(query) = removed_query.take() {
                                closed_results.extend(self.close_result(query, index));
                                let peers = agreement::list_compared_peers(query);
                                self.separated_queries.extend(peers);
                                self.report.add_count("unsubscriptions", 1);
                            }
                            self.check_status(&line["status"], index);
                            self.check_screen(index, is_connected);
                            self.check_ages(index, sent_time_ms);
                        }
                        _ => {}
                    }
                }
            }
        }
    }

    fn close_result(&mut self, query: &str, index: usize) -> Option<(&'a str, Shown)> {
        let (query, shown) = self.results.remove_entry(query)?;
        self.closed_queries.retain(|&closed| closed != query);
        self.closed_queries.insert(0, query);
        self.closed_queries.truncate(CLOSED_QUERY_COUNT_MAX);
        self.older_queries.retain(|older| {
            self.results.contains_key(older) || self.closed_queries.contains(older)
        });
        let is_parent = PARENT_NAMES
            .iter()
            .any(|&(derived, parent)| parent == query && self.results.contains_key(derived));
        Some((query, Shown { hidden_index: is_parent.then_some(index), ..shown }))
    }

    fn start_connection(&mut self, time_ms: u64) {
        self.connection_commit_index = self.acknowledged.get_index_before(time_ms);
        self.report.add_count("connection_attempts", 1);
    }

    /// The workload acknowledges no rejection, so the device must keep every report.
    fn check_status(&mut self, status: &Value, index: usize) {
        // A kill can follow the commit of verdicts, and precede that of the results.
        self.status_watermark = self.status_watermark.max(get_number(&status["watermark"]));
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
        if self.explainer.oracle.database.restore.is_none() {
            self.report.add_violation(Promise::Durable, index, format!("{line} without a restore"));
        }
    }

    /// The writes after the watermark of `shown` that were sent before the log index `index`.
    fn list_unreflected(&self, shown: &Shown, index: usize) -> Unreflected<'a> {
        let writes = self.explainer.writes;
        let sent = &writes[..writes.partition_point(|write| write.sent_index < index)];
        let (reflected, writes) = sent.split_at(shown.watermark.min(sent.len()));
        // Verdicts are stored in order, also while no query is open.
        let end_index = index.max(shown.end_index);
        let rejected =
            sent.iter().rfind(|write| write.rejection_index.is_some_and(|index| index < end_index));
        let confirmed_id = self.confirmed_id;
        let decided_id =
            confirmed_id.max(self.status_watermark).max(rejected.map_or(0, |write| write.id));
        Unreflected { writes, reflected, decided_id, confirmed_id, end_index: index }
    }

    /// Checks the state at a reply, which no group of result lines straddles.
    fn check_screen(&mut self, index: usize, is_connected: bool) {
        let rejection_id = std::mem::take(&mut self.new_rejection_id);
        for (query, shown) in self.results.iter().filter(|(_, shown)| shown.is_confirmed) {
            if shown.status == "current" && !is_connected {
                let text = format!("{query} is current without a connection");
                self.report.add_violation(Promise::Status, index, text);
            }
            let unreflected = self.list_unreflected(shown, index);
            let saved = unreflected.writes.iter().find(|write| write.saved_index == index);
            let writes = saved.map_or(&[][..], std::slice::from_ref);
            if let Some(text) = self.explainer.find_invisible_write(
                query,
                shown,
                Unreflected { writes, ..unreflected },
            ) {
                self.report.add_violation(Promise::Visible, index, format!("{query}: {text}"));
            }
            // A result that a rejection left unchanged must not have shown that write.
            let rejection_index = unreflected.writes.iter().find(|write| write.id == rejection_id);
            if rejection_index.is_some_and(|write| write.rejection_index > Some(shown.end_index))
                && let writes = self.list_unreflected(shown, shown.index).writes
                && let Err((Promise::Rollback, text)) = (self.explainer).explain_result(
                    query,
                    shown,
                    Unreflected { writes, ..unreflected },
                    [0, 0],
                )
            {
                self.report.add_violation(Promise::Rollback, index, format!("{query}: {text}"));
            }
        }
    }

    /// The reply at `index` was written after `time_ms`, and so was the screen before it.
    fn check_ages(&mut self, index: usize, time_ms: u64) {
        let commit_index = self.acknowledged.get_current_index(time_ms);
        let is_due = |shown: &Shown| shown.status == "current" && shown.fresh_index < commit_index;
        let queries = self.results.iter().filter(|(_, shown)| is_due(shown));
        for query in Vec::from_iter(queries.map(|(&query, _)| query)) {
            let shown = &self.results[query];
            let unreflected = self.list_unreflected(shown, index);
            let is_fresh = self.explainer.is_as_new_as(query, shown, unreflected, commit_index);
            if !is_fresh {
                let text = format!("{query} is current, but lacks commit {commit_index} after 5 s");
                self.report.add_violation(Promise::Freshness, index, text);
            }
            self.report.add_count("ages_checked", 1);
            // One result is reported once.
            let fresh_index = if is_fresh { commit_index } else { usize::MAX };
            self.results.entry(query).and_modify(|shown| shown.fresh_index = fresh_index);
        }
    }

    /// Reads ahead to the end of the step that printed the result at `index`: the rest of its group,
    /// and then the rejections that it stored. Returns the index after them.
    fn read_step(&mut self, index: usize) -> usize {
        let mut is_in_group = true;
        let lines = self.entries[index..].iter().take_while(|entry| match entry {
            Entry::Received { line, .. } if line["event"] == "result" && is_in_group => {
                self.confirmed_id = self.confirmed_id.max(get_number(&line["watermark"]));
                is_in_group = line["is_last"] != true;
                true
            }
            Entry::Received { line, .. } => line["event"] == "rejection",
            Entry::Sent { .. } => true,
            Entry::Started { .. } => false,
        });
        index + lines.count()
    }

    fn check_result(
        &mut self,
        query: &'a str,
        line: &Value,
        index: usize,
        previous: Option<Shown>,
    ) {
        let is_stored = self.stored_queries.contains(query);
        let mut shown = Shown::parse(line, index..self.read_step(index), is_stored);
        self.report.add_count("results", 1);
        self.report.add_count("results_with_error", usize::from(shown.status == "error"));
        let mut findings = Vec::new();
        let removed_rows =
            self.read_rows(query, line, &mut shown, previous.as_ref(), &mut findings);
        if !shown.is_confirmed {
            if shown.is_complete || is_stored || !shown.rows.is_empty() {
                let text = "it is loading, but has rows, is complete or was confirmed before";
                findings.push((Promise::Status, text.into()));
            }
        } else {
            self.stored_queries.insert(query);
            match self.confirm_result(query, &shown) {
                Ok(index) => (shown.first_index, shown.fresh_index) = (index, index),
                Err(finding) => findings.push(finding),
            }
            let unreflected = self.list_unreflected(&shown, index);
            let unreflected =
                Unreflected { end_index: self.find_last_report(&shown), ..unreflected };
            findings.extend(self.find_status_problem(query, &shown, unreflected));
            if let Some(previous) = previous.filter(|previous| previous.is_confirmed) {
                let timeline = self.explainer.get_timeline(query);
                let limit = timeline.limit;
                if limit.is_some_and(|limit| previous.rows.len() >= limit) {
                    let keys = get_members(timeline, shown.fresh_index).iter().map(get_row_key);
                    shown.former_spare_keys =
                        keys.filter(|key| shown.new_keys.contains(key)).collect();
                }
                let may_have_left = &|key: &str, write: &Write| {
                    self.lacks_row(query, key, previous.first_index, write.saved_index)
                };
                let step = visibility::Step {
                    query,
                    limit,
                    previous: &previous,
                    shown: &shown,
                    may_have_left,
                    has_left_since: &|key, write| {
                        let commit_index = write.original_commit_index.or(write.commit_index);
                        commit_index.is_some_and(|start| self.lacks_row(query, key, start, index))
                    },
                };
                let text =
                    step.find_vanished_row(&removed_rows, self.explainer.writes, unreflected);
                findings.extend(text.map(|text| (Promise::Visible, text)));
            }
            let has_pending_writes = !unreflected.writes.is_empty();
            self.report.add_count("results_with_pending_writes", usize::from(has_pending_writes));
            let has_rollback = unreflected.list_pending().count() < unreflected.writes.len();
            self.report.add_count("results_behind_a_rejection", usize::from(has_rollback));
        }
        for (promise, text) in findings {
            let text =
                format!("{query}, {} at watermark {}: {text}", shown.status, shown.watermark);
            self.report.add_violation(promise, index, text);
        }
        self.results.insert(query, shown);
        if line["is_last"] == true {
            let (results, report) = (&self.results, &mut self.report);
            if let Some(text) =
                agreement::find_disagreement(results, &mut self.separated_queries, report)
            {
                report.add_violation(Promise::Agreement, index, text);
            }
            if let Some(text) = agreement::find_ghost(results, index) {
                report.add_violation(Promise::Ghost, index, text);
            }
        }
    }

    /// Whether `query` lacks the row `key` at a commit from `start` until the entry at `log_index` was received.
    fn lacks_row(&self, query: &str, key: &str, start: usize, log_index: usize) -> bool {
        let end_time_ms = match self.entries.get(log_index) {
            Some(Entry::Received { time_ms, .. }) => Some(*time_ms),
            _ => None,
        };
        let end = end_time_ms
            .and_then(|end_time_ms| find_later_commit(self.explainer.oracle, end_time_ms));
        let indexes = start..end.unwrap_or(usize::MAX).max(start + 1);
        let timeline = self.explainer.get_timeline(query);
        // The record has a large set only as edits.
        timeline.versions.is_empty()
            || list_versions(timeline, indexes).any(|(_, version, _)| {
                let mut rows = version.rows.iter().take(timeline.limit.unwrap_or(usize::MAX));
                rows.all(|row| get_row_key(row) != key)
            })
    }

    fn find_status_problem(
        &self,
        query: &str,
        shown: &Shown,
        unreflected: Unreflected,
    ) -> Option<Finding> {
        if shown.is_awaiting_confirmation && unreflected.writes.is_empty() {
            return Some((Promise::Status, "it awaits confirmation without a write".into()));
        }
        let has_rollback = unreflected.list_pending().count() < unreflected.writes.len();
        let has_limit = self.explainer.get_timeline(query).limit.is_some();
        if !(shown.is_complete || has_rollback || (has_limit && !unreflected.writes.is_empty())) {
            return Some((Promise::Status, "it is incomplete without a cause".into()));
        }
        match (shown.status == "stale", shown.confirmed_at_ms) {
            (false, _) => None,
            (true, None) => Some((Promise::Status, "it is stale without confirmed_at_ms".into())),
            (true, Some(time_ms)) => {
                let commit_index = self.acknowledged.get_stale_index(time_ms);
                let is_fresh = shown.fresh_index >= commit_index
                    || self.explainer.is_as_new_as(query, shown, unreflected, commit_index);
                let text = format!("it lacks commit {commit_index}, made before confirmed_at_ms");
                (!is_fresh).then_some((Promise::Freshness, text))
            }
        }
    }

    /// The index after the last rejection that the step of `shown` may have stored. If a kill ended
    /// the step, the next process reports those before its first result.
    fn find_last_report(&self, shown: &Shown) -> usize {
        let later = &self.entries[shown.end_index..];
        let is_result = |entry: &Entry| matches!(entry, Entry::Received { line, .. } if line["event"] == "result");
        match later.first() {
            Some(Entry::Started { .. }) => {
                shown.end_index + later.iter().take_while(|entry| !is_result(entry)).count()
            }
            _ => shown.end_index,
        }
    }

    /// Checks that the rows of `line` are distinct, and returns those that left the result.
    fn read_rows(
        &mut self,
        query: &str,
        line: &Value,
        shown: &mut Shown,
        previous: Option<&Shown>,
        findings: &mut Vec<Finding>,
    ) -> Vec<Row> {
        let mut add_finding = |text: &str| findings.push((Promise::Membership, text.to_owned()));
        if let Some(set) = self.explainer.sets.get_mut(query).filter(|_| shown.is_confirmed) {
            self.report.add_count("large_set_results", 1);
            let Ok(difference) = SetDifference::deserialize(&line["difference"]) else {
                add_finding("the large set is shown although it is not whole");
                return Vec::new();
            };
            if !difference.is_ordered {
                add_finding("the rows are repeated or not in key order");
            }
            shown.pending_keys = difference.pending_keys.clone();
            let changed_keys = difference.changed_rows.iter().map(get_row_key);
            shown.new_keys = changed_keys.filter(|key| !set.rows.contains_key(key)).collect();
            let removed_rows = set.apply_difference(difference);
            if line["row_count"] != set.rows.len() {
                add_finding("row_count is not the number of rows");
            }
            return removed_rows;
        }
        if shown.keys.len() < shown.rows.len() && !shown.keys.contains("") {
            add_finding("a row is shown twice");
        }
        shown.new_keys = previous.map_or_else(|| shown.keys.clone(), |p| &shown.keys - &p.keys);
        let previous_rows = previous.into_iter().flat_map(|previous| &previous.rows);
        previous_rows.filter(|row| !shown.keys.contains(&get_row_key(row))).cloned().collect()
    }

    /// Finds and remembers the lowest commit that explains `shown`.
    fn confirm_result(&mut self, query: &'a str, shown: &Shown) -> Result<usize, Finding> {
        let sent_count = self.explainer.writes.partition_point(|w| w.sent_index < shown.index);
        if sent_count < shown.watermark {
            return Err((Promise::Membership, format!("the device has only {sent_count} writes")));
        }
        let monotonic_start = self.confirmed.get(query).copied().unwrap_or(0);
        let fresh_start = if shown.status == "current" { self.connection_commit_index } else { 0 };
        let sent @ Unreflected { writes, .. } = self.list_unreflected(shown, shown.index);
        // A write whose reply is outstanding may be visible or not.
        let saved_count = writes.partition_point(|write| write.saved_index < shown.index);
        let mut outcomes = Vec::new();
        for end_index in BTreeSet::from([shown.end_index, self.find_last_report(shown)]) {
            for count in (saved_count..=writes.len()).rev() {
                let unreflected = Unreflected { writes: &writes[..count], end_index, ..sent };
                let starts = [monotonic_start, fresh_start];
                outcomes.push(self.explainer.explain_result(query, shown, unreflected, starts));
            }
        }
        let Some(&commit_index) = outcomes.iter().flatten().min() else {
            return outcomes.swap_remove(0);
        };
        self.confirmed.insert(query, commit_index);
        let restore = self.explainer.oracle.database.restore;
        let is_after_restore = restore.is_some_and(|restore| commit_index >= restore.commit_index);
        self.report.add_count("results_after_restore", usize::from(is_after_restore));
        if !is_after_restore {
            self.older_queries.insert(query);
            self.restored_index = None;
        } else {
            self.older_queries.remove(query);
            if self.older_queries.is_empty() {
                self.restored_index.get_or_insert(shown.index);
            }
        }
        Ok(commit_index)
    }

    /// The log ends at most 30 s after the load.
    fn check_convergence(&mut self, index: usize) {
        for (query, &query_index) in &self.explainer.device.query_indexes {
            let expected = &self.explainer.oracle.database.final_results[query_index];
            let is_equal = |shown: &Shown| match self.explainer.sets.get(query.as_str()) {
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
