//! Follows one subscription's results, and turns each into a log record.

use std::sync::Arc;

use muster_checker::log::{self, ResultDigest, RowDelta, ShownResult, Status, SubscriptionId};
use muster_client::{MutationId, Position, QueryId, QueryResult, QueryStatus, Row, Subscription};
use muster_plan::{JsonObject, Name, Type, Value};

use crate::metrics::hash_key;

/// Invariant: `row_hashes` describes the rows of `result`, the last one that was logged.
pub struct TrackedQuery {
    pub id: SubscriptionId,
    pub name: String,
    pub arguments: JsonObject,
    pub subscription: Subscription,
    /// The query whose checkpoints confirm this one: its parent if it is derived, or else itself.
    pub source_id: QueryId,
    /// How far the device's wall clock is ahead of the host's.
    pub clock_offset_ms: i64,
    pub is_large_set: bool,
    /// Its changes end the times of freshness.
    pub is_observed: bool,
    pub is_sampled: bool,
    /// The device stores the rows of large sets.
    pub is_full: bool,
    /// The watermark of the last checkpoint since the link returned.
    pub confirmed_watermark: Option<MutationId>,
    pub result: Option<Arc<QueryResult>>,
    pub row_hashes: Vec<u64>,
}

impl TrackedQuery {
    pub fn is_current(&self) -> bool {
        self.result.as_ref().is_some_and(|result| result.status == QueryStatus::Current)
    }

    /// `None` for a large set on a light device.
    pub fn get_digest(&self) -> Option<ResultDigest> {
        let partial = self.result.as_ref().filter(|result| !has_every_row(result));
        match partial.and_then(|result| Some((result.row_count, result.large_set?))) {
            None => Some(ResultDigest::from_row_hashes(self.row_hashes.iter().copied())),
            Some((row_count, set)) => self.is_full.then_some(ResultDigest {
                row_count,
                unordered: set.checksum,
                ordered: 0,
            }),
        }
    }

    /// Adds the keys of the rows that changed to `changed_keys`.
    pub fn record_result(
        &mut self,
        result: Arc<QueryResult>,
        changed_keys: &mut Vec<u64>,
    ) -> ShownResult {
        let last = self.result.replace(result.clone());
        let last_rows = last.as_ref().map_or_else(Vec::new, |last| list_logged_rows(last));
        let rows = list_logged_rows(&result);
        let mut delta = RowDelta::default();
        let mut changed_rows = Vec::new();
        let mut row_hashes = Vec::with_capacity(rows.len());
        let mut next_index = 0;
        let matches = match_rows(&last_rows, &rows);
        for ((index, row), last_index) in (0..).zip(rows).zip(matches) {
            if let Some(last_index) = last_index {
                delta.removed.extend(next_index as u32..last_index as u32);
                next_index = last_index + 1;
                row_hashes.push(self.row_hashes[last_index]);
                continue;
            }
            let logged = to_logged_row(&result, row);
            row_hashes.push(log::hash_row(&logged.values));
            changed_rows.push(row);
            if self.is_sampled {
                delta.added.push((index, logged));
            }
        }
        delta.removed.extend(next_index as u32..last_rows.len() as u32);
        self.row_hashes = row_hashes;

        changed_rows.extend(delta.removed.iter().map(|&index| last_rows[index as usize]));
        let was_confirmed = last.as_ref().is_some_and(|last| last.position.is_some());
        if was_confirmed && self.is_observed {
            let keys = changed_rows.iter().map(|row| hash_key(&get_json_value(&result, row, 0)));
            changed_keys.extend(keys);
        }
        ShownResult {
            subscription: self.id,
            status: match result.status {
                QueryStatus::Loading | QueryStatus::Hidden => Status::Loading,
                QueryStatus::Stale { .. } => Status::Stale,
                QueryStatus::Current => Status::Current,
                QueryStatus::Error { .. } => Status::Error,
            },
            confirmed_at_us: match result.status {
                QueryStatus::Stale { confirmed_at_ms } => {
                    Some(confirmed_at_ms.saturating_add_signed(-self.clock_offset_ms) * 1_000)
                }
                _ => None,
            },
            is_complete: result.is_complete || !has_every_row(&result),
            has_more_rows: Some(result.has_more_rows),
            is_awaiting_confirmation: result.is_awaiting_confirmation,
            position: result.position.map(to_logged_position),
            watermark: result.watermark,
            digest: self.get_digest(),
            delta: (self.is_sampled && has_every_row(&result)).then_some(delta),
        }
    }
}

/// False for a large set above `check.set_row_count_max`, whose rows stay in the store.
fn has_every_row(result: &QueryResult) -> bool {
    result.large_set.is_none()
        || (result.row_count > 0 && result.rows.len() as u64 == result.row_count)
}

fn list_logged_rows(result: &QueryResult) -> Vec<&Row> {
    let mut rows = Vec::new();
    if has_every_row(result) {
        rows.reserve(result.rows.len());
        result.rows.iter_rows().for_each(|row| rows.push(&**row));
    }
    rows
}

/// For each new row, the index of an equal old row. The indexes ascend.
fn match_rows(old_rows: &[&Row], new_rows: &[&Row]) -> Vec<Option<usize>> {
    let mut next_index = 0;
    let find_match = |&row: &&Row| {
        // Comparing the pointers first avoids a cache miss for each unchanged row.
        let is_same = |old: &Row| std::ptr::eq(old, row);
        let is_before = |old: &&&Row| !is_same(old) && old.get_sort_key() < row.get_sort_key();
        next_index += old_rows[next_index..].iter().take_while(is_before).count();
        let old = *old_rows.get(next_index)?;
        let is_equal = is_same(old)
            || old.get_key() == row.get_key()
                && old.has_pending_writes() == row.has_pending_writes()
                && old.get_predicted_columns().eq(row.get_predicted_columns())
                && old.read_values() == row.read_values();
        is_equal.then(|| {
            next_index += 1;
            next_index - 1
        })
    };
    new_rows.iter().map(find_match).collect()
}

pub fn get_json_value(result: &QueryResult, row: &Row, column: usize) -> serde_json::Value {
    row.read_values()[column].to_json(&result.columns[column].1)
}

/// The checker's hash of a row, which the SDK sums over a large set as it stores it.
pub fn hash_set_row(columns: &[(Name, Type)], values: &[Value]) -> u64 {
    let values = values.iter().zip(columns);
    log::hash_row(
        &values.map(|(value, (_, value_type))| value.to_json(value_type)).collect::<Vec<_>>(),
    )
}

fn to_logged_row(result: &QueryResult, row: &Row) -> log::Row {
    let values = row.read_values();
    let unknown = (0..values.len()).filter(|&column| values[column] == Value::Unknown);
    log::Row {
        values: values
            .iter()
            .zip(&*result.columns)
            .map(|(own, column)| own.to_json(&column.1))
            .collect(),
        unknown: unknown.map(|column| column as u32).collect(),
        predicted: row.get_predicted_columns().map(|column| column as u32).collect(),
        has_pending_writes: row.has_pending_writes(),
    }
}

pub fn to_logged_position(Position { epoch, lsn }: Position) -> log::Position {
    log::Position { epoch, lsn }
}
