//! Follows one subscription's results, and turns each into a log record.

use std::sync::Arc;

use muster_checker::log::{self, ResultDigest, RowDelta, ShownResult, Status, SubscriptionId};
use muster_client::{
    MutationId, Position, QueryId, QueryResult, QueryStatus, Row, Rows, Subscription,
};
use muster_plan::{JsonObject, Name, Type, Value};

use super::shared_rows::get_logged_hash;
use crate::metrics::hash_key;

/// Invariant: `row_hashes` and `row_digest` describe the rows of `result`, the last one that was logged.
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
    /// The device was connected at the subscription, so its first checkpoint has changes of any age.
    pub is_opened_online: bool,
    /// The positions of the subscription's last checkpoint and of the one before.
    pub confirmed_lsn: Option<u64>,
    pub previous_lsn: Option<u64>,
    pub result: Option<Arc<QueryResult>>,
    pub row_hashes: Vec<u64>,
    pub row_digest: ResultDigest,
}

impl TrackedQuery {
    pub fn is_current(&self) -> bool {
        self.result.as_ref().is_some_and(|result| result.status == QueryStatus::Current)
    }

    /// `None` for a large set on a light device.
    pub fn get_digest(&self) -> Option<ResultDigest> {
        let partial = self.result.as_ref().filter(|result| !has_every_row(result));
        match partial.and_then(|result| Some((result.row_count, result.large_set?))) {
            None => Some(self.row_digest),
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
        let last_rows = last.as_deref().map(get_logged_rows).unwrap_or_default();
        let (rows, mut delta) = (get_logged_rows(&result), RowDelta::default());
        let is_observed = self.is_observed
            && (self.previous_lsn.is_some() || !self.is_opened_online)
            && last.as_ref().is_some_and(|last| last.position.is_some());
        let differences = rows.list_differences(&last_rows);
        let mut added_hashes = Vec::with_capacity(differences.len());
        for difference in differences {
            let hash_row = |row: &Arc<Row>| {
                get_logged_hash(row, || hash_values(&result.columns, &row.read_values()))
            };
            let (old, new) =
                (difference.old, difference.new.map(|(i, row)| (i, row, hash_row(row))));
            if let (Some((old_index, old)), Some((_, new, hash))) = (old, new)
                && self.row_hashes[old_index] == hash
                && are_logged_alike(old, new)
            {
                continue;
            }
            delta.removed.extend(old.map(|(index, _)| index as u32));
            if let Some((index, row, hash)) = new {
                added_hashes.push((index, hash));
                delta
                    .added
                    .extend(self.is_sampled.then(|| (index as u32, to_logged_row(&result, row))));
            }
            if is_observed {
                let rows = old.map(|(_, row)| row).into_iter().chain(new.map(|(_, row, _)| row));
                changed_keys.extend(rows.map(|row| hash_key(&get_json_value(&result, row, 0))));
            }
        }
        if !delta.removed.is_empty() || !added_hashes.is_empty() {
            self.row_hashes = replace_elements(&self.row_hashes, &delta.removed, &added_hashes);
            self.row_digest = ResultDigest::from_row_hashes(&self.row_hashes);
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

fn get_logged_rows(result: &QueryResult) -> Rows {
    if has_every_row(result) { result.rows.clone() } else { Rows::default() }
}

fn are_logged_alike(old: &Row, new: &Row) -> bool {
    old.get_key() == new.get_key()
        && old.has_pending_writes() == new.has_pending_writes()
        && old.get_predicted_columns().eq(new.get_predicted_columns())
        && old.read_values() == new.read_values()
}

/// `removed` has ascending indexes into `elements`, and `added` into the result.
fn replace_elements(elements: &[u64], removed: &[u32], added: &[(usize, u64)]) -> Vec<u64> {
    let (mut kept, mut start) = (Vec::with_capacity(elements.len()), 0);
    for end in removed.iter().map(|&index| index as usize).chain([elements.len()]) {
        kept.extend_from_slice(&elements[start..end]);
        start = end + 1;
    }
    let (mut result, mut kept) = (Vec::with_capacity(kept.len() + added.len()), &kept[..]);
    for &(index, element) in added {
        let (before, after) = kept.split_at(index - result.len());
        result.extend_from_slice(before);
        result.push(element);
        kept = after;
    }
    result.extend_from_slice(kept);
    result
}

pub fn get_json_value(result: &QueryResult, row: &Row, column: usize) -> serde_json::Value {
    row.read_values()[column].to_json(&result.columns[column].1)
}

/// The checker's hash of a row, which the SDK sums over a large set as it stores it.
pub fn hash_values(columns: &[(Name, Type)], values: &[Value]) -> u64 {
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
            .map(|(item, column)| item.to_json(&column.1))
            .collect(),
        unknown: unknown.map(|column| column as u32).collect(),
        predicted: row.get_predicted_columns().map(|column| column as u32).collect(),
        has_pending_writes: row.has_pending_writes(),
    }
}

pub fn to_logged_position(Position { epoch, lsn }: Position) -> log::Position {
    log::Position { epoch, lsn }
}
