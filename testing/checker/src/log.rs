//! The device log: what one device wrote and showed, as its application saw it.
//!
//! A log is a file of JSON lines named `device-N.jsonl`. Each device has its own, so the logs of
//! many hosts merge by being listed together. Every process that runs the device appends to it,
//! beginning with [`Event::Start`]. SIGKILL can lose only the last events of a process: those that
//! the SDK had produced but the application had not yet logged.
//!
//! Values have the SDK's JSON forms: integers and floats are numbers; numeric is a string with its
//! scale; uuid, enum, date, time and interval are strings; timestamps are RFC 3339 in UTC; json is
//! embedded; arrays are arrays.

use std::fs::{File, OpenOptions};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

pub const FORMAT_VERSION: u32 = 3;

pub type JsonObject = serde_json::Map<String, Value>;

/// Numbers a store's mutations from 1, in order, across streams. As a watermark, it is the last
/// mutation that a membership reflects, and 0 means none.
pub type LocalId = u64;

/// Names one subscription among those since the last [`Event::Start`].
pub type SubscriptionId = u32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// The host's clock in microseconds since the Unix epoch, never the device's simulated clock.
    pub time_us: u64,
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// A process opened the store. Earlier subscriptions have ended.
    Start(Start),
    Subscribe {
        subscription: SubscriptionId,
        query: String,
        arguments: JsonObject,
        /// The names of the values of each [`Row`].
        columns: Vec<String>,
    },
    Unsubscribe {
        subscription: SubscriptionId,
    },
    /// Logged before `mutate` is called. A device has at most one attempt without an outcome. If
    /// [`Event::Start`] follows instead of one, the store may or may not have the write.
    WriteAttempt {
        mutation: String,
        arguments: JsonObject,
        claims: JsonObject,
    },
    /// The store has the last attempt. The notification that shows it comes after this event.
    WriteSaved {
        local_id: LocalId,
        /// A UUID.
        stream_id: String,
        sequence: u64,
    },
    /// `mutate` returned an error for the last attempt.
    WriteFailed {
        error: String,
    },
    /// The store applied a checkpoint to these subscriptions.
    Checkpoint {
        position: Position,
        watermark: LocalId,
        subscriptions: Vec<SubscriptionId>,
        /// The node named these too, and the device keeps them at their earlier positions.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        held: Vec<SubscriptionId>,
    },
    /// The results that changed together.
    Notification(Vec<ShownResult>),
    /// The SDK reported a rejection. It may report it again after a restart.
    Rejection {
        local_id: LocalId,
        code: String,
        reason: String,
    },
    Link(LinkEvent),
    /// The process is running and has logged every event of the SDK, so the last results are what
    /// its screen shows. A sampled device logs it once a second.
    Probe {
        /// On a light device: the subscriptions whose last notification is `current`, and whose
        /// `get_result` is not. Its driver sends no notification during a step.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        expired: Vec<SubscriptionId>,
    },
    /// The result of every subscription once the writers had stopped and the device had converged
    /// or run out of time. A delta is relative to the subscription's last result.
    Final(Vec<ShownResult>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Start {
    pub format_version: u32,
    pub device: u32,
    pub shard: u32,
    pub subject: String,
    /// The token's claims, without the `auth_` prefix.
    pub claims: JsonObject,
    pub store: StoreOrigin,
}

/// Where the store that a process opened came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreOrigin {
    /// The store is new: the first start, or a wipe. Local ids start again, and the undecided
    /// writes of an earlier store may be lost.
    Empty,
    /// The store is as the last process left it.
    Kept,
    /// The store is a copy made when the last saved write was `last_local_id`. Later local ids are
    /// used again, and the undecided writes that had them may be lost.
    Restored { last_local_id: LocalId },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkEvent {
    /// The outage began: no byte passes until `Up`.
    Down,
    Up,
    /// The device opened a connection.
    Connected,
    /// The simulator reset the connection.
    Cut,
    /// The simulator discarded a reply and reset the connection.
    ReplyLost,
    /// The connection discards every byte from now on, and is not closed.
    HalfOpen,
}

/// Every transaction whose commit record ends at or before `lsn` in the history of `epoch`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Position {
    pub epoch: u64,
    pub lsn: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Loading,
    Stale,
    Current,
    Error,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShownResult {
    pub subscription: SubscriptionId,
    pub status: Status,
    /// For [`Status::Stale`]: when the result was confirmed, by the host's clock.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub confirmed_at_us: Option<u64>,
    pub is_complete: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub has_more_rows: Option<bool>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_awaiting_confirmation: bool,
    /// The position of the confirmed membership; `None` if the query was never confirmed.
    pub position: Option<Position>,
    pub watermark: LocalId,
    /// `None` if the device does not store the rows: a large set on a light device.
    pub digest: Option<ResultDigest>,
    /// The change from the subscription's last result, or from no rows for its first. A
    /// subscription that is sampled has it in every result, and any other in none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delta: Option<RowDelta>,
}

/// A row that changed or moved is removed and added. Both lists are in ascending index order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowDelta {
    /// Indexes into the last result.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removed: Vec<u32>,
    /// Rows with their indexes in the new result.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub added: Vec<(u32, Row)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Row {
    pub values: Vec<Value>,
    /// The indexes of the values that the device does not know. They are `null` in `values`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unknown: Vec<u32>,
    /// The indexes of the values that the device predicts from its own clock.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub predicted: Vec<u32>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_pending_writes: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ResultDigest {
    pub row_count: u64,
    /// Depends on the rows, and not on their order.
    pub unordered: u64,
    /// Depends on the rows and on their order. 0 for a large set, whose order is not checked.
    pub ordered: u64,
}

#[derive(Debug, thiserror::Error)]
pub enum LogError {
    #[error("cannot read {path}: {source}")]
    Read { path: PathBuf, source: io::Error },
    #[error("{path}:{line_number}: invalid record: {source}")]
    Record { path: PathBuf, line_number: usize, source: serde_json::Error },
    #[error("{path} has format version {version}; expected {FORMAT_VERSION}")]
    Version { path: PathBuf, version: u32 },
}

/// Hashes the compact JSON text of a row's values.
pub fn hash_row(values: &[Value]) -> u64 {
    xxh3_64(&serde_json::to_vec(values).expect("JSON values serialize"))
}

impl Row {
    /// Whether the value at `index` is neither unknown nor predicted.
    pub fn is_known(&self, index: u32) -> bool {
        !self.unknown.contains(&index) && !self.predicted.contains(&index)
    }

    pub fn is_all_known(&self) -> bool {
        self.unknown.is_empty() && self.predicted.is_empty()
    }
}

impl ResultDigest {
    /// `row_hashes` has the [`hash_row`] of each row, in result order.
    pub fn from_row_hashes(row_hashes: &[u64]) -> Self {
        let bytes = Vec::from_iter(row_hashes.iter().map(|hash| hash.to_le_bytes()));
        Self {
            row_count: row_hashes.len() as u64,
            unordered: row_hashes.iter().fold(0, |sum, &hash| hash.wrapping_add(sum)),
            ordered: xxh3_64(bytes.as_flattened()),
        }
    }
}

impl RowDelta {
    /// Returns the new result, given the last one. `convert` turns an added row into an element.
    pub fn apply<T>(
        self,
        last_rows: impl IntoIterator<Item = T>,
        convert: impl Fn(Row) -> T,
    ) -> Vec<T> {
        let mut removed = self.removed.into_iter().peekable();
        let mut kept = (0..)
            .zip(last_rows)
            .filter_map(|(index, row)| removed.next_if_eq(&index).is_none().then_some(row));
        let mut rows = Vec::new();
        for (index, row) in self.added {
            rows.extend(kept.by_ref().take((index as usize).saturating_sub(rows.len())));
            rows.push(convert(row));
        }
        rows.extend(kept);
        rows
    }
}

/// The host's clock in microseconds since the Unix epoch.
pub fn get_time_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

pub fn get_log_path(directory: &Path, device: u32) -> PathBuf {
    directory.join(format!("device-{device}.jsonl"))
}

/// Lists the device logs in `directory` and below it.
pub fn find_logs(directory: &Path) -> Result<Vec<PathBuf>, LogError> {
    let create_error = |source| LogError::Read { path: directory.to_owned(), source };
    let mut paths = Vec::new();
    for entry in directory.read_dir().map_err(create_error)? {
        let path = entry.map_err(create_error)?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if path.is_dir() {
            paths.extend(find_logs(&path)?);
        } else if name.starts_with("device-") && name.ends_with(".jsonl") {
            paths.push(path);
        }
    }
    paths.sort();
    Ok(paths)
}

/// Appends each record with one `write` call, so a record that was logged survives SIGKILL.
pub struct LogWriter {
    file: File,
}

impl LogWriter {
    pub fn open(directory: &Path, start: Start) -> io::Result<Self> {
        let path = get_log_path(directory, start.device);
        let mut file = OpenOptions::new().create(true).append(true).open(path)?;
        // Ends the partial line that a killed process may have left.
        file.write_all(b"\n")?;
        let writer = Self { file };
        writer.append(Event::Start(start))?;
        Ok(writer)
    }

    pub fn append(&self, event: Event) -> io::Result<()> {
        let mut line = serde_json::to_vec(&Record { time_us: get_time_us(), event })?;
        line.push(b'\n');
        (&self.file).write_all(&line)
    }
}

/// Reads a log's records in order. A line that SIGKILL cut short is skipped.
pub fn read_log(path: &Path) -> Result<impl Iterator<Item = Result<Record, LogError>>, LogError> {
    let create_error = |source| LogError::Read { path: path.to_owned(), source };
    let lines = BufReader::new(File::open(path).map_err(create_error)?).split(b'\n');
    Ok((1..).zip(lines).filter_map(move |(line_number, line)| {
        let line = match line {
            Ok(line) => line,
            Err(source) => return Some(Err(create_error(source))),
        };
        match serde_json::from_slice(&line) {
            Ok(Record { event: Event::Start(Start { format_version: version, .. }), .. })
                if version != FORMAT_VERSION =>
            {
                Some(Err(LogError::Version { path: path.to_owned(), version }))
            }
            Ok(record) => Some(Ok(record)),
            Err(source) if source.is_eof() => None,
            Err(source) => {
                Some(Err(LogError::Record { path: path.to_owned(), line_number, source }))
            }
        }
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_rows(values: &[i64]) -> Vec<Row> {
        values.iter().map(|&value| Row { values: vec![value.into()], ..Row::default() }).collect()
    }

    #[test]
    fn delta_removes_and_adds_by_index() {
        let added = [0, 3].into_iter().zip(create_rows(&[7, 1])).collect();
        let delta = RowDelta { removed: vec![0, 2], added };
        let rows = delta.apply(create_rows(&[1, 2, 3, 4, 5]), |row| row);
        assert_eq!(rows, create_rows(&[7, 2, 4, 1, 5]));
    }

    #[test]
    fn partial_line_of_a_killed_process_is_skipped() {
        let directory = tempfile::tempdir().unwrap();
        let start = Start {
            format_version: FORMAT_VERSION,
            device: 3,
            shard: 0,
            subject: "3".into(),
            claims: JsonObject::new(),
            store: StoreOrigin::Kept,
        };
        let mut writer = LogWriter::open(directory.path(), start.clone()).unwrap();
        writer.file.write_all(br#"{"time_us":5,"event":{"li"#).unwrap();
        let writer = LogWriter::open(directory.path(), start.clone()).unwrap();
        writer.append(Event::Link(LinkEvent::Up)).unwrap();

        let paths = find_logs(directory.path()).unwrap();
        let events: Vec<_> = read_log(&paths[0]).unwrap().map(|r| r.unwrap().event).collect();
        let start = Event::Start(start);
        assert_eq!(events, [start.clone(), start, Event::Link(LinkEvent::Up)]);
    }
}
