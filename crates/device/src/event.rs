//! What a device reports to its application.

use std::sync::Arc;

use muster_plan::{Name, Type, Value};
use muster_protocol::{Position, StreamId};

pub type JsonObject = serde_json::Map<String, serde_json::Value>;

/// Orders a store's mutations across write streams. The first is 1, so 0 means "none".
pub type MutationId = u64;

/// Identifies a query with its arguments during one opening of the store.
pub type QueryId = u32;

#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    pub key: Arc<[u8]>,
    /// One value for each of [`QueryResult::columns`].
    pub values: Vec<Value>,
    pub has_pending_writes: bool,
}

#[derive(Clone, Debug)]
pub enum Event {
    /// All results that changed together.
    Notification(Vec<ResultChange>),
    /// A checkpoint is stored. It precedes the notification that it causes, if there is one.
    Checkpoint(AppliedCheckpoint),
    /// A write is durable. It precedes the notification that shows it.
    WriteSaved(SavedWrite),
    /// A write was rolled back. Each opening of the store repeats it until it is acknowledged.
    Rejection(RejectionReport),
    /// The database lost confirmed writes, which the device pushes again.
    Replay { first_mutation_id: MutationId, mutation_count: u64 },
    /// The state of the connection changed.
    Connection(ConnectionStatus),
}

/// What one query shows: a confirmed membership with the mutations after `watermark` applied.
#[derive(Clone, Debug)]
pub struct QueryResult {
    pub query_id: QueryId,
    pub name: Name,
    pub arguments: Arc<JsonObject>,
    pub status: QueryStatus,
    /// False while loading, and when pending writes have used up the spare rows of a limited query.
    pub is_complete: bool,
    pub columns: Arc<[(Name, Type)]>,
    pub rows: Arc<[Arc<Row>]>,
    /// The position of the membership; `None` while there is none.
    pub position: Option<Position>,
    /// The last mutation that the membership reflects.
    pub watermark: MutationId,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum QueryStatus {
    /// Never confirmed, which is not the same as empty.
    Loading,
    /// Confirmed earlier, at this time in Unix milliseconds.
    Stale {
        confirmed_at_ms: u64,
    },
    Current,
    /// The last membership is kept, and the device subscribes again later.
    Error {
        message: String,
    },
}

/// A result and the one that it replaces.
#[derive(Clone, Debug)]
pub struct ResultChange {
    pub result: Arc<QueryResult>,
    /// `None` for the first result of a subscription.
    pub previous: Option<Arc<QueryResult>>,
}

#[derive(Clone, Debug)]
pub struct AppliedCheckpoint {
    pub position: Position,
    /// Every mutation up to this one has its verdict.
    pub watermark: MutationId,
    /// The queries that are now at `position` and `watermark`.
    pub query_ids: Vec<QueryId>,
}

#[derive(Clone, Debug)]
pub struct SavedWrite {
    pub mutation_id: MutationId,
    pub stream_id: StreamId,
    pub sequence: u64,
    pub name: Name,
    pub arguments: JsonObject,
}

#[derive(Clone, Debug, PartialEq)]
pub struct RejectionReport {
    pub mutation_id: MutationId,
    pub stream_id: StreamId,
    pub sequence: u64,
    pub name: Name,
    pub arguments: JsonObject,
    /// A SQLSTATE, or one of Muster's own codes such as `no_row` and `claims_changed`.
    pub code: String,
    pub reason: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionStatus {
    /// The application has set the device offline.
    Offline,
    /// Dialling, or waiting for the next attempt.
    Connecting,
    Connected,
    /// The token is missing, invalid, expired or revoked. Nothing is dialled until it is replaced.
    TokenRequired,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncStatus {
    pub connection: ConnectionStatus,
    /// The node of the open connection or of the current attempt.
    pub url: Option<String>,
    /// Why the last connection ended, until another one succeeds.
    pub last_error: Option<String>,
    /// The writes that have no verdict yet.
    pub pending_write_count: u64,
    /// The rejections that the application has not acknowledged.
    pub rejection_count: u64,
    /// The last saved write.
    pub last_mutation_id: MutationId,
    /// Every mutation up to this one has its verdict.
    pub watermark: MutationId,
    /// The bytes of the frames sent since the store was opened.
    pub sent_byte_count: u64,
    pub received_byte_count: u64,
}
