//! Results, statuses and errors as they cross the foreign function interface.

use std::collections::HashMap;
use std::sync::Arc;

use muster_client as client;

use crate::subscriptions::CoreExpiration;
use crate::values::CoreValue;

#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum CoreError {
    #[error("{code}: {reason}")]
    Failed { code: String, reason: String },
}

impl From<client::Error> for CoreError {
    fn from(error: client::Error) -> Self {
        Self::Failed { code: error.get_code().into(), reason: error.to_string() }
    }
}

#[derive(uniffi::Enum)]
pub enum QueryStatus {
    /// Never confirmed, which is not the same as empty.
    Loading,
    /// Has no rows, because the user has signed out or the token has other claims than the stored rows.
    Hidden,
    Stale {
        confirmed_at_ms: u64,
    },
    Current,
    Failed {
        reason: String,
    },
}

#[derive(uniffi::Record)]
pub struct CoreRow {
    key: Vec<u8>,
    is_pending: bool,
    has_unknown_rank: bool,
    predicted_columns: Vec<String>,
    values: Vec<CoreValue>,
}

#[derive(uniffi::Record)]
pub struct CoreResult {
    status: QueryStatus,
    is_complete: bool,
    has_more_rows: bool,
    is_awaiting_confirmation: bool,
    row_count: u64,
    revision: Option<u64>,
    columns: Vec<String>,
    type_families: Vec<String>,
    rows: Vec<CoreRow>,
    /// For `mark_shown`.
    notification_number: u64,
}

impl CoreResult {
    pub(crate) fn new(
        result: &client::QueryResult,
        rows: &[Arc<client::Row>],
        notification_number: u64,
    ) -> Self {
        let convert_row = |row: &Arc<client::Row>| CoreRow {
            key: row.get_key().to_vec(),
            is_pending: row.has_pending_writes(),
            has_unknown_rank: row.has_unknown_rank(),
            predicted_columns: result
                .iter_predicted_columns(row)
                .map(ToString::to_string)
                .collect(),
            values: (row.read_values().into_iter().zip(result.columns.iter()))
                .map(|(value, (_, value_type))| CoreValue::new(&value, value_type))
                .collect(),
        };
        Self {
            status: match result.status.clone() {
                client::QueryStatus::Loading => QueryStatus::Loading,
                client::QueryStatus::Hidden => QueryStatus::Hidden,
                client::QueryStatus::Stale { confirmed_at_ms } => {
                    QueryStatus::Stale { confirmed_at_ms }
                }
                client::QueryStatus::Current => QueryStatus::Current,
                client::QueryStatus::Error { message } => QueryStatus::Failed { reason: message },
            },
            is_complete: result.is_complete,
            has_more_rows: result.has_more_rows,
            is_awaiting_confirmation: result.is_awaiting_confirmation,
            row_count: result.row_count,
            revision: result.large_set.map(|set| set.revision),
            columns: result.columns.iter().map(|(name, _)| name.to_string()).collect(),
            type_families: result.columns.iter().map(|(_, item)| item.get_family_name()).collect(),
            rows: rows.iter().map(convert_row).collect(),
            notification_number,
        }
    }
}

/// The difference from the previous result of a subscription. Both lists of indexes are ascending.
#[derive(uniffi::Record)]
pub struct CoreChange {
    /// Its rows are only the inserted ones.
    result: CoreResult,
    /// Indexes into the previous rows.
    removed_indexes: Vec<i32>,
    /// Indexes into the new rows.
    inserted_indexes: Vec<i32>,
    /// Only a current result has one.
    expiration: Option<CoreExpiration>,
}

impl CoreChange {
    pub(crate) fn new(
        change: client::ResultChange,
        notification_number: u64,
        expiration: Option<CoreExpiration>,
    ) -> Self {
        let client::Diff { mut removed, mut added, changed } = change.compute_diff();
        removed.extend(changed.iter().map(|(previous_index, _)| previous_index));
        added.extend(changed.iter().map(|(_, index)| index));
        removed.sort_unstable();
        added.sort_unstable();
        let rows = Vec::from_iter(added.iter().map(|index| change.result.rows[*index].clone()));
        let convert = |indexes: Vec<usize>| indexes.into_iter().map(|index| index as i32).collect();
        Self {
            result: CoreResult::new(&change.result, &rows, notification_number),
            removed_indexes: convert(removed),
            inserted_indexes: convert(added),
            expiration,
        }
    }
}

#[derive(uniffi::Enum)]
pub enum ConnectionStatus {
    Offline,
    Connecting,
    Connected,
    TokenRequired,
    WrongDatabase,
    SignedOut,
}

#[derive(uniffi::Record)]
pub struct SyncStatus {
    connection: ConnectionStatus,
    last_error: Option<String>,
    pending_write_count: u64,
    pending_upload_count: u64,
    pending_upload_size: u64,
    blocked_write: Option<BlockedWrite>,
}

/// A write that the server neither applies nor rejects for now, and that the later ones wait for.
#[derive(uniffi::Record)]
pub struct BlockedWrite {
    mutation_id: u64,
    code: String,
    reason: String,
}

#[derive(uniffi::Record)]
pub struct PendingWrite {
    mutation_id: u64,
    mutation: String,
    arguments_json: String,
    is_replay: bool,
    is_discard_requested: bool,
}

impl From<client::PendingWrite> for PendingWrite {
    fn from(write: client::PendingWrite) -> Self {
        Self {
            mutation_id: write.mutation_id,
            mutation: write.name.to_string(),
            arguments_json: client::format_json(&write.arguments.into()),
            is_replay: write.is_replay,
            is_discard_requested: write.is_discard_requested,
        }
    }
}

impl From<client::SyncStatus> for SyncStatus {
    fn from(status: client::SyncStatus) -> Self {
        Self {
            connection: match status.connection {
                client::ConnectionStatus::Offline => ConnectionStatus::Offline,
                client::ConnectionStatus::Connecting => ConnectionStatus::Connecting,
                client::ConnectionStatus::Connected => ConnectionStatus::Connected,
                client::ConnectionStatus::TokenRequired => ConnectionStatus::TokenRequired,
                client::ConnectionStatus::WrongDatabase => ConnectionStatus::WrongDatabase,
                client::ConnectionStatus::SignedOut => ConnectionStatus::SignedOut,
            },
            last_error: status.last_error,
            pending_write_count: status.pending_write_count,
            pending_upload_count: status.pending_upload_count,
            pending_upload_size: status.pending_upload_size,
            blocked_write: status.blocked_write.map(
                |client::BlockedWrite { mutation_id, code, reason }| BlockedWrite {
                    mutation_id,
                    code,
                    reason,
                },
            ),
        }
    }
}

#[derive(uniffi::Record)]
pub struct Rejection {
    mutation_id: u64,
    mutation: String,
    arguments_json: String,
    code: String,
    reason: String,
}

impl From<client::RejectionReport> for Rejection {
    fn from(report: client::RejectionReport) -> Self {
        Self {
            mutation_id: report.mutation_id,
            mutation: report.name.to_string(),
            arguments_json: client::format_json(&report.arguments.into()),
            code: report.code,
            reason: report.reason,
        }
    }
}

/// One call of a transaction.
#[derive(uniffi::Record)]
pub struct CoreCall {
    pub(crate) name: String,
    pub(crate) arguments: HashMap<String, CoreValue>,
}

#[derive(uniffi::Enum)]
pub enum Verdict {
    Applied,
    /// It has its `code` and `reason` until it is acknowledged.
    Rejected {
        code: Option<String>,
        reason: Option<String>,
    },
    Undone,
}

impl From<client::Verdict> for Verdict {
    fn from(verdict: client::Verdict) -> Self {
        match verdict {
            client::Verdict::Applied => Self::Applied,
            client::Verdict::Rejected(report) => {
                let (code, reason) = report.map(|report| (report.code, report.reason)).unzip();
                Self::Rejected { code, reason }
            }
            client::Verdict::Undone => Self::Undone,
        }
    }
}

#[derive(Clone, uniffi::Record)]
pub struct Download {
    query: String,
    arguments_json: String,
    stored_row_count: u64,
    row_count: u64,
}

impl Download {
    pub(crate) fn new(
        query: &str,
        arguments: &client::JsonObject,
        progress: client::DownloadProgress,
    ) -> Self {
        Self {
            query: query.into(),
            arguments_json: serde_json::Value::Object(arguments.clone()).to_string(),
            stored_row_count: progress.stored_row_count,
            row_count: progress.row_count,
        }
    }

    /// Whether this is an unfinished download of another query than `other`.
    pub(crate) fn is_running_beside(&self, other: &Self) -> bool {
        self.stored_row_count < self.row_count
            && (&self.query, &self.arguments_json) != (&other.query, &other.arguments_json)
    }
}

#[derive(Clone, Default, uniffi::Record)]
pub struct Activity {
    pub(crate) event_count: u64,
    /// The unfinished downloads, and the one that progressed last.
    pub(crate) downloads: Vec<Download>,
}
