//! What a device reports to its application.

use std::sync::Arc;

use muster_plan::{Name, Type};
use muster_protocol::{Position, StreamId};

use crate::{JsonObject, MutationId, QueryId, Row};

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
    /// A write that was reported as rejected is applied after all, because the database was restored
    /// to a backup that has it. The report is deleted.
    RejectionWithdrawn { mutation_id: MutationId },
    /// A write for which [`crate::Request::GetVerdict`] has returned `None` has its verdict. The results reflect it.
    Verdict { mutation_id: MutationId, verdict: Verdict },
    /// [`SyncStatus::blocked_write`] changed.
    Blocked(Option<BlockedWrite>),
    /// The database lacks confirmed writes. The device pushes them again, and they are applied once
    /// an operator has declared a restore.
    Replay { first_mutation_id: MutationId, mutation_count: u64 },
    /// A large set is being downloaded, or compared with the node's. Sent once per percent.
    Download {
        query_id: QueryId,
        name: Name,
        arguments: Arc<JsonObject>,
        progress: DownloadProgress,
    },
    /// The state of the connection changed.
    Connection(ConnectionStatus),
    /// The state or the progress of an attachment changed.
    Attachment(crate::AttachmentStatus),
}

/// What one query shows: a confirmed membership with the mutations after `watermark` applied.
#[derive(Clone, Debug)]
pub struct QueryResult {
    pub query_id: QueryId,
    pub name: Name,
    pub arguments: Arc<JsonObject>,
    pub status: QueryStatus,
    /// False if rows may be missing from `rows`: while loading, when pending writes have used up the
    /// spare rows of a limited query, when the row of a rejected write is omitted, and when
    /// `row_count` is higher.
    pub is_complete: bool,
    /// More rows match than the query's LIMIT allows.
    pub has_more_rows: bool,
    /// The device cannot decide what one of its writes does to this result. The next confirmation
    /// that reflects the write may add or remove rows.
    pub is_awaiting_confirmation: bool,
    pub columns: Arc<[(Name, Type)]>,
    pub rows: Rows,
    /// Above the length of `rows` only for a large set, whose other rows are read in pages.
    pub row_count: u64,
    pub large_set: Option<LargeSet>,
    /// The position of the membership; `None` while there is none.
    pub position: Option<Position>,
    /// The last mutation that the membership reflects.
    pub watermark: MutationId,
    /// For a driver: the expiration of these rows when the result was created.
    #[doc(hidden)]
    pub expiration: Option<Expiration>,
}

/// Describes a result whose rows stay in the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LargeSet {
    /// Changes whenever any row may have changed, so pages with equal revisions fit together.
    pub revision: u64,
    /// For a simulator: the wrapping sum of `Faults::hash_set_row` over all rows. Otherwise 0.
    pub checksum: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DownloadProgress {
    pub stored_row_count: u64,
    pub row_count: u64,
}

/// Some rows of a query.
#[derive(Clone, Debug)]
pub struct RowPage {
    /// The result that the rows belong to, with their columns, status and total count.
    pub result: Arc<QueryResult>,
    pub rows: Vec<Arc<Row>>,
}

impl QueryResult {
    /// Whether both have the same status and columns, and share their rows.
    pub fn is_same(&self, other: &QueryResult) -> bool {
        self.status == other.status
            && self.rows.is_same(&other.rows)
            && self.columns == other.columns
    }

    /// The names of the columns of `row` whose values are predicted: those of `now()` and of defaults, for example.
    pub fn iter_predicted_columns(&self, row: &Row) -> impl Iterator<Item = &Name> {
        row.iter_provisional_columns().map(|index| &self.columns[index].0)
    }

    /// The row as an object with one member per column. An unknown value is `null`.
    pub fn format_row(&self, row: &Row) -> JsonObject {
        let values = self.columns.iter().zip(row.read_values());
        values
            .map(|((name, value_type), value)| (name.to_string(), value.to_json(value_type)))
            .collect()
    }
}

/// A shared slice of rows. A row that did not change keeps its `Arc` from one result to the next.
#[derive(Clone, Debug, Default)]
pub struct Rows(pub(crate) Option<Arc<muster_overlay::QueryResult>>);

impl Rows {
    pub fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |result| result.rows.len())
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Iterates in result order. Unlike the slice of a long result, it clones no `Arc`.
    pub fn iter_rows(&self) -> impl Iterator<Item = &Arc<Row>> {
        self.0.iter().flat_map(|result| result.rows.iter())
    }

    /// For a simulator: the rows that are not the same allocation in `previous`, in order.
    #[cfg(feature = "simulator")]
    pub fn list_differences<'a>(
        &'a self,
        previous: &'a Rows,
    ) -> Vec<muster_overlay::RowDifference<'a>> {
        static NO_ROWS: std::sync::LazyLock<muster_overlay::RowList> =
            std::sync::LazyLock::new(Default::default);
        let [old, new] =
            [previous, self].map(|rows| rows.0.as_ref().map_or(&*NO_ROWS, |result| &result.rows));
        muster_overlay::RowList::iter_differences(old, new).collect()
    }

    /// Whether both are the same allocation, which implies equal rows.
    pub fn is_same(&self, other: &Rows) -> bool {
        self.0.as_ref().map(Arc::as_ptr) == other.0.as_ref().map(Arc::as_ptr)
    }
}

impl std::ops::Deref for Rows {
    type Target = [Arc<Row>];

    fn deref(&self) -> &[Arc<Row>] {
        self.0.as_ref().map_or(&[], |result| &result.rows)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum QueryStatus {
    /// Never confirmed, which is not the same as empty.
    Loading,
    /// Has no rows, because the user has signed out, or because the stored rows were confirmed
    /// for other claims than the token's. Those are deleted when a node accepts the token.
    Hidden,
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

/// When a result stops being current, unless a node confirms it first.
#[derive(Clone, Copy, Debug)]
pub struct Expiration {
    /// A monotonic time.
    pub deadline: std::time::Duration,
    pub confirmed_at_ms: u64,
    /// With `watermark`, later than the last result's if a checkpoint has changed none of its rows.
    pub position: Position,
    pub watermark: MutationId,
}

impl Expiration {
    pub fn get_status(&self, now: std::time::Duration) -> QueryStatus {
        match now < self.deadline {
            true => QueryStatus::Current,
            false => QueryStatus::Stale { confirmed_at_ms: self.confirmed_at_ms },
        }
    }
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
    /// For a checker: the queries that the node has named, and that the device holds.
    #[doc(hidden)]
    pub held_query_ids: Vec<QueryId>,
}

#[derive(Clone, Debug)]
pub struct SavedWrite {
    pub mutation_id: MutationId,
    pub stream_id: StreamId,
    pub sequence: u64,
    pub name: Name,
    pub arguments: JsonObject,
}

/// A write that has no verdict yet.
#[derive(Clone, Debug, PartialEq)]
pub struct PendingWrite {
    pub mutation_id: MutationId,
    pub name: Name,
    pub arguments: JsonObject,
    /// It was confirmed before, by a database that has since been restored or replaced by a copy.
    pub is_replay: bool,
    pub is_discard_requested: bool,
}

/// What has become of a write. Only a restore of the database changes it.
#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    Applied,
    /// With its report, unless that is acknowledged.
    Rejected(Option<RejectionReport>),
    Undone,
}

/// A write that the server neither applies nor rejects for now, and that the later ones wait for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockedWrite {
    pub mutation_id: MutationId,
    /// A SQLSTATE, `unknown_definition` or `restore_not_declared`.
    pub code: String,
    pub reason: String,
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
    /// The token is missing, invalid, expired or revoked. The application should replace it.
    TokenRequired,
    /// The URLs lead to another database than the one that the store has synchronized with.
    WrongDatabase,
    /// The store shows and saves nothing until it gets a token of its subject.
    SignedOut,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncStatus {
    pub connection: ConnectionStatus,
    /// The node of the open connection or of the current attempt.
    pub url: Option<String>,
    /// The last failure of a connection or a push, until the next success.
    pub last_error: Option<String>,
    /// The writes that have no verdict yet.
    pub pending_write_count: u64,
    /// Why the first of them waits, if a node has said so during this opening. Otherwise it waits
    /// only for the connection, or is on its way.
    pub blocked_write: Option<BlockedWrite>,
    /// The rejections that the application has not acknowledged.
    pub rejection_count: u64,
    /// The attachments that a write names and that only this device has, and their bytes.
    pub pending_upload_count: u64,
    pub pending_upload_size: u64,
    /// The device is connected, and has nothing left to send, to download or to confirm for a subscribed query.
    pub is_synced: bool,
    /// The last saved write.
    pub last_mutation_id: MutationId,
    /// Every mutation up to this one has its verdict.
    pub watermark: MutationId,
    /// Every result that is `current` has all commits made before this time, in Unix milliseconds on
    /// the device's clock. It is `None` if no result is `current`.
    pub confirmed_at_ms: Option<u64>,
    /// A large set is being stored, indexed or searched, or its space is being freed.
    pub has_background_work: bool,
    /// The bytes of the frames sent since the store was opened.
    pub sent_byte_count: u64,
    pub received_byte_count: u64,
}
