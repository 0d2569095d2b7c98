//! The messages of one connection. Rows, keys and arguments are `muster_plan` encoded rows.

use bytes::Bytes;
use muster_plan::DefinitionId;
use serde::{Deserialize, Serialize};

use crate::{
    Commit, DatabaseId, Dependency, DeviceId, Digest, PartialTransfer, Piece, PieceAcknowledgement,
    Position, Receipt, RecordedClaims, Replay, SeenCommits, SetRequest, StreamId, SubscriptionId,
    Wait,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientMessage {
    /// The first message. Pushes follow it without waiting for a reply.
    Hello(Hello),
    Subscribe(#[serde(deserialize_with = "crate::frame::deserialize_items")] Vec<Subscription>),
    Unsubscribe(Vec<SubscriptionId>),
    Push(Push),
    /// Answers [`ServerMessage::RequestSummary`] with the short hash of each stored entry.
    Summary {
        id: SubscriptionId,
        short_hashes: Vec<u32>,
    },
    /// One checkpoint was received. A node bounds the checkpoints that are not acknowledged.
    AcknowledgeCheckpoint,
    /// Replaces the token with one that has the same subject and claims.
    RefreshToken(String),
    /// The device's monotonic clock, which was 0 when the connection opened. The node answers with
    /// [`ServerMessage::ClockReading`].
    Heartbeat {
        time_ms: u64,
    },
    Set(SetRequest),
    /// At most one per frame.
    Piece(Piece),
    AcknowledgePieces(PieceAcknowledgement),
    /// Precedes each push that has such mutations. It is new in version 3.
    RecordedClaims(RecordedClaims),
    /// In the frame of `Hello`. It is new in version 4, and tells the node that the device has that version.
    SeenCommits(SeenCommits),
    /// Since version 4.
    Attachment(crate::AttachmentRequest),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    pub token: String,
    pub device_id: DeviceId,
    pub catalog: CatalogRequest,
    /// The streams whose sequence the checkpoints report, oldest first, the open one last.
    #[serde(deserialize_with = "crate::frame::deserialize_items")]
    pub streams: Vec<StreamState>,
    #[serde(deserialize_with = "crate::frame::deserialize_items")]
    pub subscriptions: Vec<Subscription>,
    /// The epoch of the last checkpoint that the device stored. In any other epoch a restore may
    /// have changed verdicts, so the node sends every rejection of the device again.
    pub known_epoch: Option<u64>,
    /// The database of the store's first `Welcome`. A node of an unrelated one refuses the device.
    pub database_id: Option<DatabaseId>,
    pub attempt: Attempt,
    /// What the device has of the transfers that earlier connections left unfinished.
    #[serde(deserialize_with = "crate::frame::deserialize_items")]
    pub partial_transfers: Vec<PartialTransfer>,
    /// Stands for the stored lists of the device's previous connection to this node, which
    /// `subscriptions` omits. They get the lowest ids that it lacks.
    pub repeated_lists: Option<Digest>,
}

/// Why the device has dialled this node. With it, a database failover moves no device away from the
/// node that has its views.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Attempt {
    #[default]
    Ordinary,
    /// Every node has failed. If this one lacks the change stream, it waits instead of refusing.
    Waiting,
    /// A better node lacks the change stream. If this one has only just regained it, it refuses.
    Fallback,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CatalogRequest {
    /// The application bundles catalog `id`. Send what that has become through changes of the schema,
    /// unless it has `known_id`.
    Bundled { id: DefinitionId, known_id: DefinitionId },
    /// Send the newest catalog unless it has this id.
    Newest(Option<DefinitionId>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamState {
    pub stream_id: StreamId,
    /// The device has stored the verdicts up to this sequence.
    pub decided_sequence: u64,
    /// The last mutation that the device has. The first checkpoint waits briefly for it.
    pub last_sequence: u64,
}

impl StreamState {
    pub fn has_backlog(&self) -> bool {
        self.last_sequence > self.decided_sequence
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Subscription {
    pub id: SubscriptionId,
    pub definition: DefinitionId,
    /// The values of the parameters that are not claims, in plan order.
    pub arguments: Bytes,
    /// The digest of the membership that the device has, if any.
    pub digest: Option<Digest>,
    /// The device stores the membership as a large set, so it is served as one whatever its size.
    /// Otherwise the node decides by size, and a set message tells the device that it is large.
    pub is_large_set: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamCursor {
    pub stream_id: StreamId,
    pub sequence: u64,
}

/// Consecutive mutations of one stream. Sequences start at 1.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Push {
    /// The push runs only in this epoch. In a later one, a restore may have lost a rejection that
    /// the device reported after it sent the push.
    pub epoch: u64,
    pub stream_id: StreamId,
    /// The mutation before this stream's first one. The server must have reached it.
    pub previous: Option<StreamCursor>,
    pub first_sequence: u64,
    #[serde(serialize_with = "crate::columns::serialize_mutations")]
    #[serde(deserialize_with = "crate::columns::deserialize_mutations")]
    pub mutations: Vec<PushedMutation>,
    pub dependencies: Vec<Dependency>,
    /// Set if every mutation has had a verdict, which this database does not have.
    pub replay: Option<Replay>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PushedMutation {
    /// `parameters` has every parameter in plan order, with the claims as they were when the
    /// mutation was made. It must have the same effect under the token's claims.
    Run { definition: DefinitionId, parameters: Bytes },
    /// In a replay, an accepted mutation that the device no longer has. It is rejected as `lost`.
    Tombstone,
    /// Rejects the mutation as `discarded`, unless it is already decided.
    Discard,
    /// A discard whose rejection records the call, so that only the writes that rest on it are
    /// rejected too. A large argument is NULL. Since version 3.
    DiscardCall { definition: DefinitionId, parameters: Bytes },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServerMessage {
    /// The token is valid. `urls` are the nodes for this device's next connections, best first.
    Welcome {
        urls: Vec<String>,
        database_id: DatabaseId,
        /// What the node has of the device's unfinished transfers.
        partial_transfers: Vec<PartialTransfer>,
    },
    /// The catalog that [`Hello::catalog`] asks for, as JSON. Another can follow at any time.
    Catalog(Bytes),
    Checkpoint(Checkpoint),
    /// The node does not know the membership that the subscription's digest names.
    RequestSummary(Vec<SubscriptionId>),
    /// The subscription has ended. The device keeps its membership and subscribes again later.
    SubscriptionError {
        id: SubscriptionId,
        error: WireError,
    },
    /// Flow control only: one reply per push. It retires nothing.
    PushReply(PushReply),
    /// The connection is alive. It says nothing about any result.
    Heartbeat,
    /// The node closes the connection. `urls` are other nodes to try.
    Close {
        error: WireError,
        urls: Vec<String>,
    },
    /// One or more whole [`crate::SetMessage`]s.
    SetData(Bytes),
    /// The token has expired. Until it is refreshed, the node sends only this, as its heartbeat.
    Paused,
    /// The token is refreshed, and the messages that waited meanwhile have been sent.
    Resumed,
    /// The heartbeat before `Welcome`: while `Hello` arrives, and for [`Attempt::Waiting`].
    Waiting,
    Confirmation(Confirmation),
    Piece(Piece),
    AcknowledgePieces(PieceAcknowledgement),
    /// Only in a transfer. The next checkpoint that names the subscription applies it first.
    Update(MembershipUpdate),
    /// The schema or the catalogs have changed, so a failed query need not wait for its retry.
    RetryQueries,
    /// Replaces the `urls` of `Welcome`.
    Nodes(Vec<String>),
    /// The node has not restored [`Hello::repeated_lists`], so the device subscribes to each list that
    /// its `Hello` has omitted.
    RequestLists,
    /// The heartbeat with `device_time_ms` has arrived at `time_ms` on the node's monotonic clock,
    /// which was 0 when `Hello` arrived.
    ClockReading {
        device_time_ms: u64,
        time_ms: u64,
    },
    /// Precedes the checkpoints and the set data whose positions it covers. Since version 4.
    Commit(Commit),
    /// Those that have changed since the last such message. It precedes the first checkpoint to
    /// which they apply. Since version 4.
    LinkPositions(Vec<LinkPosition>),
    /// Since version 4.
    Attachment(crate::AttachmentReply),
    /// The re-executed results that the next checkpoint names, and that are older than its time. Since version 4.
    ResultTimes(Vec<ResultTime>),
}

/// The result has every write that the checkpoint decides, and every commit before `time_ms` on the node's clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResultTime {
    pub id: SubscriptionId,
    pub time_ms: u64,
}

/// Since `position`, no row has changed a column by which the list's query links two tables.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkPosition {
    pub id: SubscriptionId,
    pub position: Position,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PushReply {
    Committed(StreamCursor),
    /// The push left a gap: the server has this stream only up to this sequence.
    Behind(StreamCursor),
    /// Nothing was decided. The device pushes again after `retry_after_ms`.
    Retry(WireError),
    /// The database is in this epoch and not in the push's. The device pushes again with it.
    OtherEpoch(u64),
    /// Every earlier mutation is decided, and this one cannot run until the database changes.
    Waiting(Wait),
}

/// One atomic step. The first checkpoint of a connection includes every commit made before its
/// `Hello`, so positions never move backwards between connections or nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub position: Position,
    /// `position` includes every commit before this time on the node's clock.
    pub time_ms: u64,
    /// The sequence at `position` of each of [`Hello::streams`], in that order; 0 if it has none.
    pub sequences: Vec<u64>,
    /// The rejections up to those sequences that the device does not have yet.
    pub rejections: Vec<Rejection>,
    /// `rejections` also has those that the device had before, so any other mutation was applied.
    pub has_every_rejection: bool,
    /// Cover the mutations that were decided since the previous checkpoint.
    pub receipts: Vec<Receipt>,
    #[serde(with = "crate::updates")]
    pub updates: Vec<MembershipUpdate>,
    /// Ready subscriptions that advance to `position` with the membership that they have.
    pub unchanged: Vec<SubscriptionId>,
}

/// Renews the time of the memberships that have not changed. They keep the position of their checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Confirmation {
    /// Every list that a checkpoint has named, except those in `behind` or `sets`, includes every
    /// commit before this time on the node's clock.
    pub time_ms: u64,
    pub behind: Vec<SubscriptionId>,
    pub sets: Vec<SetConfirmation>,
}

impl Confirmation {
    /// No subscription has this id, so an earlier SDK ignores the element of `sets` that has it.
    const POSITION_ID: SubscriptionId = SubscriptionId::MAX;

    /// Says that the lists which have `time_ms` also include every commit up to `position`.
    pub fn add_position(&mut self, Position { epoch, lsn }: Position) {
        let short_digest = (epoch as u32).to_le_bytes();
        self.sets.push(SetConfirmation { id: Self::POSITION_ID, short_digest, time_ms: lsn });
    }

    /// The argument of [`Self::add_position`], if it is in `epoch`.
    pub fn find_position(&self, epoch: u64) -> Option<Position> {
        let key = (Self::POSITION_ID, (epoch as u32).to_le_bytes());
        let element = self.sets.iter().find(|set| (set.id, set.short_digest) == key)?;
        Some(Position { epoch, lsn: element.time_ms })
    }
}

/// It overtakes set data, so it names the membership that it confirms. A re-executed result can have one too.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SetConfirmation {
    pub id: SubscriptionId,
    pub short_digest: [u8; 4],
    pub time_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rejection {
    pub stream_id: StreamId,
    pub sequence: u64,
    /// A SQLSTATE, or one of Muster's own codes such as `no_row` and `claims_changed`.
    pub code: String,
    pub reason: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MembershipUpdate {
    pub id: SubscriptionId,
    pub change: MembershipChange,
    /// No row matches beyond the last entry. Otherwise the last entry is the window's boundary.
    pub is_exhaustive: bool,
    /// The digest after the change.
    pub digest: Digest,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MembershipChange {
    /// The whole membership. With no entries, the view is ready and empty.
    Replace(Vec<Bytes>),
    /// It has no base, because the digest after it also proves that the base was right.
    Delta { changes: Vec<EntryChange> },
    /// Relative to the device's summary: the indexes to remove from it, and the entries to add.
    Reconcile { removed_indexes: Vec<u32>, entries: Vec<Bytes> },
}

/// A change to one entry. A key is the encoded row of the entry's key fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum EntryChange {
    Put(Bytes),
    /// Only the values that changed; see `create_patch`.
    Patch {
        key: Bytes,
        patch: Bytes,
    },
    Delete(Bytes),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct WireError {
    pub code: ErrorCode,
    pub message: String,
    pub retry_after_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ErrorCode {
    UnsupportedVersion,
    MalformedMessage,
    InvalidToken,
    TokenExpired,
    /// The device wipes its confirmed data.
    Revoked,
    UnknownDefinition,
    InvalidArguments,
    LimitExceeded,
    Overloaded,
    /// The node is draining, or lacks something that it needs for this device.
    Unavailable,
    /// Another node or shard serves this device.
    Redirect,
    QueryFailed,
    /// The store has synchronized with an unrelated database.
    WrongDatabase,
    /// The node is not following the change stream. In a database failover, no node is.
    StreamLost,
}
