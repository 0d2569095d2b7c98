//! Checks a record against the promises. It does no I/O.

mod agreement;
mod conflict;
mod device;
mod explanation;
mod freshness;
mod large_set;
mod membership;
mod overlay;
#[cfg(test)]
mod tests;
mod visibility;
mod writes;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;

use serde_json::Value;

pub use self::device::check_device;
use crate::oracle::Oracle;
use crate::record::*;

/// `docs/contributing/promise-check.md` defines each.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Promise {
    Durable,
    ExactlyOnce,
    Rejection,
    Dependency,
    Rollback,
    Membership,
    Ghost,
    Monotonic,
    Visible,
    Agreement,
    Status,
    Freshness,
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
    /// The index after the lines that the same step of the device printed.
    end_index: usize,
    /// When it was unsubscribed, if a derived query may keep it advancing without results.
    hidden_index: Option<usize>,
    /// The lowest commit that explains it.
    first_index: usize,
    status: String,
    is_complete: bool,
    is_awaiting_confirmation: bool,
    has_more_rows: Option<bool>,
    /// Whether it has a membership from the server. A refused query may never have had one.
    is_confirmed: bool,
    watermark: usize,
    /// When a stale result was confirmed.
    confirmed_at_ms: Option<u64>,
    /// Empty for a large set, whose rows are in its `LargeSet`.
    rows: Vec<Row>,
    keys: HashSet<String>,
    /// The rows that it marks as pending.
    pending_keys: HashSet<String>,
    /// The key and the column of each value that it marks as predicted.
    predicted_values: HashSet<(String, String)>,
    /// The same for unknown values.
    unknown_values: HashSet<(String, String)>,
    /// The rows that the query's previous result lacked.
    new_keys: HashSet<String>,
    /// Those of them that are members, and that a full LIMIT may have hidden.
    former_spare_keys: HashSet<String>,
    /// A commit that it is known to be as new as.
    fresh_index: usize,
}

impl Shown {
    /// `is_stored` is true if the query has had a membership on this store.
    fn parse(line: &Value, indexes: Range<usize>, is_stored: bool) -> Self {
        let status = line["status"].as_str().unwrap_or_default();
        let is_complete = line["is_complete"] == true;
        let rows = normalize_rows(&line["rows"]);
        Self {
            index: indexes.start,
            end_index: indexes.end,
            hidden_index: None,
            first_index: 0,
            status: status.to_owned(),
            is_complete,
            is_awaiting_confirmation: line["is_awaiting_confirmation"] == true,
            has_more_rows: line["has_more_rows"].as_bool(),
            is_confirmed: status != "loading" && (status != "error" || is_stored || is_complete),
            watermark: get_number(&line["watermark"]),
            confirmed_at_ms: line["confirmed_at_ms"].as_u64(),
            keys: rows.iter().map(get_row_key).collect(),
            pending_keys: list_pending_keys(line, &rows),
            predicted_values: list_marked_values(line, &rows, "predicted_columns"),
            unknown_values: list_marked_values(line, &rows, "unknown_columns"),
            new_keys: HashSet::new(),
            former_spare_keys: HashSet::new(),
            fresh_index: 0,
            rows,
        }
    }
}

fn list_marked_values(line: &Value, rows: &[Row], kind: &str) -> HashSet<(String, String)> {
    let mut values = HashSet::new();
    for mark in line["pending_rows"].as_array().into_iter().flatten() {
        let row = rows.get(get_number(&mark["index"]));
        let columns = mark[kind].as_array().into_iter().flatten();
        values.extend(
            columns.filter_map(|column| Some((get_row_key(row?), column.as_str()?.into()))),
        );
    }
    values
}

fn index_commits(oracle: &Oracle) -> HashMap<TransactionId, usize> {
    let changes = oracle.database.changes.iter();
    changes.map(|change| (change.transaction, change.commit_index)).collect()
}

pub fn check_database(oracle: &Oracle) -> Report {
    let mut report = Report { source: DATABASE_FILE.into(), ..Default::default() };
    let commit_indexes = index_commits(oracle);
    let acknowledgements = &oracle.database.acknowledgements;
    report.add_count("transactions", commit_indexes.len());
    report.add_count("dispatcher_transactions", acknowledgements.len());
    // No mutation changes two notes.
    let note_changes = oracle.database.changes.iter().filter(|change| change.table == "notes");
    let mut transactions = std::collections::HashSet::new();
    let shared_changes = note_changes
        .filter(|change| !change.is_dispatcher && !transactions.insert(change.transaction));
    report.add_count("writes_in_shared_transactions", shared_changes.count());
    for transaction in acknowledgements.iter().map(|other| other.transaction) {
        if !commit_indexes.contains_key(&transaction) {
            let text = format!("acknowledged xid {} is lost", transaction.xid);
            report.add_violation(Promise::Durable, 0, text);
        }
    }
    let count_changes = |table: &str| {
        let changes = oracle.database.changes.iter();
        changes.filter(|change| change.table == table && !change.is_dispatcher).count()
    };
    let (usage_count, decrement_count) =
        (count_changes("part_usage"), count_changes("depot_stock"));
    if usage_count != decrement_count {
        let text = format!("{usage_count} part usages have {decrement_count} stock decrements");
        report.add_violation(Promise::ExactlyOnce, 0, text);
    }
    report
}
