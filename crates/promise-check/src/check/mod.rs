//! Checks a record against the promises. It does no I/O.

mod membership;
#[cfg(test)]
mod tests;
mod visibility;
mod writes;

use std::collections::{BTreeMap, HashMap, HashSet};

use serde_json::Value;

use self::membership::{CommittedValues, Overlay, collect_values};
use self::writes::{Write, collect_writes, get_row_key, match_commits};
use crate::record::{DeviceOracle, Entry, Oracle, Row, Timeline, normalize_rows};

/// `docs/promise-check.md` defines each.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Promise {
    Durable,
    ExactlyOnce,
    Rejection,
    Membership,
    Monotonic,
    Visible,
    Agreement,
    Status,
    Convergence,
}

pub struct Violation {
    pub promise: Promise,
    pub description: String,
}

#[derive(Default)]
pub struct Report {
    source: String,
    pub counts: BTreeMap<&'static str, usize>,
    pub violations: Vec<Violation>,
}

impl Report {
    fn add_violation(&mut self, promise: Promise, log_index: usize, text: String) {
        let description = format!("{}:{}: {text}", self.source, log_index + 1);
        self.violations.push(Violation { promise, description });
    }

    fn add_count(&mut self, name: &'static str, count: usize) {
        *self.counts.entry(name).or_default() += count;
    }

    pub fn merge(&mut self, other: Report) {
        other.counts.into_iter().for_each(|(name, count)| self.add_count(name, count));
        self.violations.extend(other.violations);
    }
}

/// A result line, and its index in the log.
struct Shown {
    index: usize,
    status: String,
    is_complete: bool,
    watermark: usize,
    rows: Vec<Row>,
}

fn index_commits(oracle: &Oracle) -> HashMap<u64, usize> {
    oracle.changes.iter().map(|change| (change.xid, change.commit_index)).collect()
}

pub fn check_database(oracle: &Oracle) -> Report {
    let mut report = Report { source: "oracle.json".into(), ..Default::default() };
    let commit_indexes = index_commits(oracle);
    report.add_count("transactions", commit_indexes.len());
    report.add_count("dispatcher_transactions", oracle.acknowledgements.len());
    for lost in
        oracle.acknowledgements.iter().filter(|other| !commit_indexes.contains_key(&other.xid))
    {
        report.add_violation(Promise::Durable, 0, format!("acknowledged xid {} is lost", lost.xid));
    }
    let count_changes = |table: &str| {
        oracle
            .changes
            .iter()
            .filter(|change| change.table == table && !change.is_dispatcher)
            .count()
    };
    let (usage_count, decrement_count) =
        (count_changes("part_usage"), count_changes("depot_stock"));
    if usage_count != decrement_count {
        let text = format!("{usage_count} part usages have {decrement_count} stock decrements");
        report.add_violation(Promise::ExactlyOnce, 0, text);
    }
    report
}

pub fn check_device(oracle: &Oracle, device_index: usize, entries: &[Entry]) -> Report {
    let device = &oracle.devices[device_index];
    let mut report = Report { source: format!("device{device_index}.jsonl"), ..Default::default() };
    let mut writes = collect_writes(entries, device.technician.id, &mut report);
    match_commits(&mut writes, &oracle.changes, device.technician.id, &mut report);
    let timelines = device.timeline_indexes.values().map(|&index| &oracle.timelines[index]);
    let mut checker = DeviceChecker {
        oracle,
        device,
        writes: &writes,
        commit_indexes: index_commits(oracle),
        committed: collect_values(timelines),
        results: HashMap::new(),
        confirmed: HashMap::new(),
        connection_commit_index: 0,
        report,
    };
    checker.check_entries(entries);
    checker.check_convergence(entries.len().saturating_sub(1));
    checker.report
}

struct DeviceChecker<'a> {
    oracle: &'a Oracle,
    device: &'a DeviceOracle,
    writes: &'a [Write],
    commit_indexes: HashMap<u64, usize>,
    committed: CommittedValues<'a>,
    /// What the running process shows.
    results: HashMap<&'a str, Shown>,
    /// Per query, across restarts: the lowest commit index that its last confirmed result can have.
    confirmed: HashMap<&'a str, usize>,
    /// A commit that was acknowledged before the current connection began.
    connection_commit_index: usize,
    report: Report,
}

impl<'a> DeviceChecker<'a> {
    fn get_timeline(&self, query: &str) -> &'a Timeline {
        &self.oracle.timelines[self.device.timeline_indexes[query]]
    }

    fn check_entries(&mut self, entries: &'a [Entry]) {
        // Output is read late, so only a request that was answered gives a safe lower bound on the
        // time of the lines after its reply.
        let (mut sent_time_ms, mut earliest_time_ms) = (0, 0);
        let mut is_connected = false;
        let mut results_before_kill = HashMap::new();
        for (index, entry) in entries.iter().enumerate() {
            match entry {
                Entry::Started { time_ms } => {
                    (earliest_time_ms, is_connected) = (*time_ms, false);
                    results_before_kill.extend(self.results.drain());
                    self.report.add_count("device_kills", usize::from(index > 0));
                }
                Entry::Sent { time_ms, .. } => sent_time_ms = *time_ms,
                Entry::Received { line, .. } => {
                    match (line["event"].as_str(), line["query"].as_str()) {
                        (Some("result"), Some(query)) => {
                            let previous =
                                self.results.remove(query).or(results_before_kill.remove(query));
                            self.check_result(query, line, index, previous);
                        }
                        (Some("connection"), _) => {
                            is_connected = line["connection"] == "connected";
                            if line["connection"] == "connecting" {
                                self.start_connection(earliest_time_ms);
                            }
                        }
                        (None, _) => {
                            earliest_time_ms = sent_time_ms;
                            self.check_screen(index, is_connected);
                        }
                        _ => {}
                    }
                }
            }
        }
    }

    fn start_connection(&mut self, time_ms: u64) {
        let earlier = self.oracle.acknowledgements.iter().filter(|other| other.time_ms < time_ms);
        let indexes = earlier.filter_map(|other| self.commit_indexes.get(&other.xid).copied());
        self.connection_commit_index = indexes.max().unwrap_or(0);
        self.report.add_count("connection_attempts", 1);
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
                && let Some(text) = visibility::find_invisible_write(
                    query,
                    shown,
                    &self.writes[position..=position],
                )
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
        let shown = Shown {
            index,
            status: line["status"].as_str().unwrap_or_default().to_owned(),
            is_complete: line["is_complete"] == true,
            watermark: line["watermark"].as_u64().unwrap_or_default() as usize,
            rows: normalize_rows(&line["rows"]),
        };
        self.report.add_count("results", 1);
        let mut violations = Vec::new();
        let mut keys = HashSet::new();
        let mut row_keys = shown.rows.iter().map(get_row_key).filter(|key| !key.is_empty());
        if let Some(key) = row_keys.find(|key| !keys.insert(key.clone())) {
            violations.push((Promise::Membership, format!("row {key} is shown twice")));
        }
        if shown.status == "loading" {
            if shown.is_complete || self.confirmed.contains_key(query) {
                violations.push((
                    Promise::Status,
                    "it is loading, but complete or confirmed before".into(),
                ));
            }
        } else {
            if shown.status == "stale" && !line["confirmed_at_ms"].is_u64() {
                violations.push((Promise::Status, "it is stale without confirmed_at_ms".into()));
            }
            let sent =
                &self.writes[..self.writes.partition_point(|write| write.sent_index < index)];
            // A write whose reply is outstanding may be visible or not.
            let saved = &sent[..sent.partition_point(|write| write.saved_index < index)];
            let [without, with] =
                [saved, sent].map(|writes| self.explain_result(query, &shown, writes));
            match without.ok().into_iter().chain(with.as_ref().ok().copied()).min() {
                Some(commit_index) => drop(self.confirmed.insert(query, commit_index)),
                None => violations.extend(with.err()),
            }
            if let Some(previous) = previous.filter(|_| self.get_timeline(query).limit.is_none()) {
                let text = visibility::find_vanished_row(query, &previous, &shown, sent);
                violations.extend(text.map(|text| (Promise::Visible, text)));
            }
            self.report.add_count(
                "results_with_pending_writes",
                usize::from(sent.len() > shown.watermark),
            );
            self.report.add_count("results_with_error", usize::from(shown.status == "error"));
        }
        for (promise, text) in violations {
            let text =
                format!("{query}, {} at watermark {}: {text}", shown.status, shown.watermark);
            self.report.add_violation(promise, index, text);
        }
        self.results.insert(query, shown);
        if line["is_last"] == true
            && let Some(text) = visibility::find_disagreement(&self.results)
        {
            self.report.add_violation(Promise::Agreement, index, text);
        }
    }

    /// Returns the lowest commit index that `shown` can have, if the device has made `writes`.
    fn explain_result(
        &self,
        query: &str,
        shown: &Shown,
        writes: &[Write],
    ) -> Result<usize, (Promise, String)> {
        let Some((reflected, pending)) = writes.split_at_checked(shown.watermark) else {
            return Err((
                Promise::Membership,
                format!("the device has only {} writes", writes.len()),
            ));
        };
        let start = reflected.iter().rev().find_map(|write| write.commit_index).unwrap_or(0);
        let later_writes = &self.writes[shown.watermark..];
        let end = later_writes.iter().find_map(|write| write.commit_index).unwrap_or(usize::MAX);
        let monotonic_start = start.max(self.confirmed.get(query).copied().unwrap_or(0));
        let fresh_start = match shown.status.as_str() {
            "current" => monotonic_start.max(self.connection_commit_index),
            _ => monotonic_start,
        };
        if let Some(text) = visibility::find_invisible_write(query, shown, pending) {
            return Err((Promise::Visible, text));
        }
        let overlay = Overlay::new(query, pending);
        let timeline = self.get_timeline(query);
        let find_from =
            |start| overlay.find_commit_index(shown, timeline, start..end, &self.committed);
        find_from(fresh_start).ok_or_else(|| {
            if find_from(monotonic_start).is_some() {
                (
                    Promise::Status,
                    format!("it lacks commit {fresh_start}, made before the connection"),
                )
            } else if find_from(start).is_some() {
                (
                    Promise::Monotonic,
                    format!("it is older than commit {monotonic_start}, shown before"),
                )
            } else {
                let count = pending.len();
                (
                    Promise::Membership,
                    format!("no commit in {start}..{end} plus {count} writes explains it"),
                )
            }
        })
    }

    /// The log ends at most 30 s after the load.
    fn check_convergence(&mut self, index: usize) {
        for query in self.device.timeline_indexes.keys() {
            let expected = &self.get_timeline(query).final_rows;
            let shown = self.results.get(query.as_str());
            if !shown.is_some_and(|shown| shown.status == "current" && shown.rows == *expected) {
                let text = format!("{query} is not current and equal to its SQL at the end");
                self.report.add_violation(Promise::Convergence, index, text);
            }
        }
    }
}
