//! What a run records: each device's input and output, and what PostgreSQL committed.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::queries::LARGE_SET_NAMES;

pub const FORMAT_VERSION: u32 = 3;
pub const DATABASE_FILE: &str = "database.json";
pub const FAULT_FILE: &str = "faults.json";

pub type Row = Map<String, Value>;

/// Milliseconds since the Unix epoch. It is monotonic within one process.
pub fn get_time_ms() -> u64 {
    static START: LazyLock<(Duration, Instant)> =
        LazyLock::new(|| (UNIX_EPOCH.elapsed().unwrap_or_default(), Instant::now()));
    (START.0 + START.1.elapsed()).as_millis() as u64
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read_file = || -> Result<T> { Ok(serde_json::from_slice(&fs::read(path)?)?) };
    read_file().with_context(|| format!("cannot read {}", path.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    fs::write(path, serde_json::to_vec(value)?)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// One line of `deviceN.jsonl`. `Started` and `Sent` are logged before the action, and `Received`
/// after it.
///
/// A result of a large set has a [`SetDifference`] as `difference`, instead of `rows`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    Started { time_ms: u64, is_confirmed_file_deleted: bool },
    Sent { time_ms: u64, request: Value },
    Received { time_ms: u64, line: Value },
}

/// The rows of a large set, relative to its previous result in the log.
#[derive(Default, Serialize, Deserialize)]
pub struct SetDifference {
    /// Whether it is relative to the empty set instead.
    pub is_first: bool,
    /// Whether the ids were strictly ascending.
    pub is_ordered: bool,
    pub changed_rows: Vec<Row>,
    pub removed_keys: Vec<String>,
    pub pending_keys: HashSet<String>,
}

#[derive(Default)]
pub struct SetEncoder {
    /// The rows that each large set last had in the log, by key.
    set_rows: HashMap<String, HashMap<String, Row>>,
}

impl SetEncoder {
    /// Returns `line` as the log has it.
    pub fn encode_line(&mut self, line: &Value) -> Value {
        let query = line["query"].as_str().unwrap_or_default();
        let is_whole = line["is_complete"] == true || line["is_awaiting_confirmation"] == true;
        if !LARGE_SET_NAMES.contains(&query) || !is_whole {
            return line.clone();
        }
        let rows = normalize_rows(&line["rows"]);
        let is_ordered = rows.is_sorted_by(|left, right| {
            let [left, right] = [left, right].map(|row| (row["id"].as_f64(), row["id"].as_str()));
            left < right
        });
        let pending_keys = list_pending_keys(line, &rows);
        let previous = self.set_rows.remove(query);
        let is_first = previous.is_none();
        let mut previous = previous.unwrap_or_default();
        let is_changed = |row: &&Row| previous.remove(&get_row_key(row)).as_ref() != Some(row);
        let changed_rows = rows.iter().filter(is_changed).cloned().collect();
        let removed_keys = previous.into_keys().collect();
        let rows = rows.into_iter().map(|row| (get_row_key(&row), row)).collect();
        self.set_rows.insert(query.to_owned(), rows);
        let members = line.as_object().into_iter().flatten().filter(|(name, _)| *name != "rows");
        let mut line: Value = members.map(|(name, value)| (name, value.clone())).collect();
        let difference =
            SetDifference { is_first, is_ordered, changed_rows, removed_keys, pending_keys };
        line["difference"] = json!(difference);
        line
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Technician {
    pub id: i64,
    pub depot_id: i64,
    pub region_id: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    pub xid: u64,
    pub started_at_us: i64,
}

/// A committed row change, from the history trigger.
#[derive(Clone, Serialize, Deserialize)]
pub struct Change {
    /// The transaction's position in WAL order, from 1. Index 0 is the seeded database.
    #[serde(default)]
    pub commit_index: usize,
    /// Whether the restore undid it.
    #[serde(default)]
    pub is_lost: bool,
    #[serde(flatten)]
    pub transaction: TransactionId,
    pub table: String,
    pub is_dispatcher: bool,
    pub old: Option<Row>,
    pub new: Option<Row>,
}

/// A dispatcher transaction that changed rows, and the time at which PostgreSQL acknowledged it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Acknowledgement {
    pub transaction: TransactionId,
    pub time_ms: u64,
}

/// A restore from a backup. It counts as one commit, which undoes the lost changes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Restore {
    pub commit_index: usize,
    /// When the database was stopped.
    pub time_ms: u64,
}

/// The content of [`DATABASE_FILE`]. Invariant: `changes` is in commit order.
#[derive(Serialize, Deserialize)]
pub struct DatabaseRecord {
    pub changes: Vec<Change>,
    pub restore: Option<Restore>,
    pub acknowledgements: Vec<Acknowledgement>,
    /// The result of each of the fleet's queries on the live primary, at the end of the run.
    pub final_results: Vec<Vec<Row>>,
}

/// An element of the array in [`FAULT_FILE`].
#[derive(Serialize, Deserialize)]
pub struct Fault {
    pub name: String,
    pub start_time_ms: u64,
    pub end_time_ms: u64,
}

/// Maps PostgreSQL's and the device's JSON forms of a number or a timestamp to one form.
pub fn normalize_value(value: &Value) -> Value {
    match value {
        Value::Number(number) => json!(number.as_f64()),
        Value::String(text) => match (text.strip_suffix("+00:00"), text.parse::<f64>()) {
            (Some(timestamp), _) => json!(format!("{timestamp}Z")),
            (_, Ok(number)) if number.is_finite() => json!(number),
            _ => value.clone(),
        },
        _ => value.clone(),
    }
}

/// The keys of the `rows` of a result `line` that it marks as pending.
pub fn list_pending_keys(line: &Value, rows: &[Row]) -> HashSet<String> {
    let marks = line["pending_rows"].as_array().into_iter().flatten();
    marks.filter_map(|mark| rows.get(get_number(&mark["index"]))).map(get_row_key).collect()
}

pub fn normalize_rows(rows: &Value) -> Vec<Row> {
    let objects = rows.as_array().into_iter().flatten().filter_map(Value::as_object);
    objects
        .map(|row| row.iter().map(|(name, value)| (name.clone(), normalize_value(value))).collect())
        .collect()
}

/// Returns 0 for anything but a count or an id.
pub fn get_number(value: &Value) -> usize {
    value.as_u64().unwrap_or_default() as usize
}

pub fn get_text<'a>(row: &'a Row, column: &str) -> &'a str {
    row.get(column).and_then(Value::as_str).unwrap_or_default()
}

/// Returns the row's primary key, or the empty string for a count.
pub fn get_row_key(row: &Row) -> String {
    match (row.get("id"), row.get("part_id").and_then(Value::as_f64)) {
        (Some(Value::String(id)), _) => id.clone(),
        (Some(id), _) => id.as_f64().unwrap_or_default().to_string(),
        (None, Some(part_id)) => format!("stock of part {part_id}"),
        (None, None) => String::new(),
    }
}
