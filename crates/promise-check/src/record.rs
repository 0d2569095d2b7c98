//! What a run records: each device's input and output, and what PostgreSQL committed.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

pub const FORMAT_VERSION: u32 = 1;

pub type Row = Map<String, Value>;

/// Milliseconds on the one monotonic clock of a run.
pub fn get_time_ms() -> u64 {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    START.elapsed().as_millis() as u64
}

/// One line of `deviceN.jsonl`. `Started` and `Sent` are logged before the action, and `Received`
/// after it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    Started { time_ms: u64 },
    Sent { time_ms: u64, request: Value },
    Received { time_ms: u64, line: Value },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Technician {
    pub id: i64,
    pub depot_id: i64,
    pub region_id: i64,
}

/// A committed row change, from the history trigger.
#[derive(Clone, Serialize, Deserialize)]
pub struct Change {
    /// The transaction's position in WAL order, from 1. Index 0 is the seeded database.
    #[serde(default)]
    pub commit_index: usize,
    pub xid: u64,
    pub table: String,
    pub is_dispatcher: bool,
    pub old: Option<Row>,
    pub new: Option<Row>,
}

/// A query's rows from `commit_index` until the next version, with spare rows beyond its LIMIT.
#[derive(Clone, Serialize, Deserialize)]
pub struct Version {
    pub commit_index: usize,
    pub rows: Vec<Row>,
}

/// Invariant: `versions` is in commit order and starts at index 0.
#[derive(Clone, Serialize, Deserialize)]
pub struct Timeline {
    pub limit: Option<usize>,
    pub versions: Vec<Version>,
    /// The query's result on the live primary at the end of the run.
    pub final_rows: Vec<Row>,
}

/// A dispatcher transaction that changed rows, and the time at which PostgreSQL acknowledged it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Acknowledgement {
    pub xid: u64,
    pub time_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub struct DeviceOracle {
    pub technician: Technician,
    /// The index in `Oracle::timelines` of each query, by name.
    pub timeline_indexes: BTreeMap<String, usize>,
}

/// The content of `oracle.json`. Invariant: `changes` is in commit order.
#[derive(Serialize, Deserialize)]
pub struct Oracle {
    pub version: u32,
    pub devices: Vec<DeviceOracle>,
    pub timelines: Vec<Timeline>,
    pub changes: Vec<Change>,
    pub acknowledgements: Vec<Acknowledgement>,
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

pub fn normalize_rows(rows: &Value) -> Vec<Row> {
    let objects = rows.as_array().into_iter().flatten().filter_map(Value::as_object);
    objects
        .map(|row| row.iter().map(|(name, value)| (name.clone(), normalize_value(value))).collect())
        .collect()
}

pub fn get_text<'a>(row: &'a Row, column: &str) -> &'a str {
    row.get(column).and_then(Value::as_str).unwrap_or_default()
}
