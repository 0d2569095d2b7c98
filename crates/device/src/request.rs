//! What an application asks of a device, and the answers.

use std::sync::Arc;

use muster_plan::{TRANSACTION_NAME, TransactionCall};

use crate::{
    Error, Event, JsonObject, MutationId, PendingWrite, QueryResult, RejectionReport, RowPage,
    SyncStatus, WriteBasis,
};

#[derive(Clone, Debug)]
pub enum Request {
    /// Subscriptions with equal names and arguments share one query, and are counted.
    Subscribe {
        name: String,
        arguments: JsonObject,
    },
    Unsubscribe {
        name: String,
        arguments: JsonObject,
    },
    /// Keeps a query up to date and in the store, without notifications. Preloads are counted too.
    Preload {
        name: String,
        arguments: JsonObject,
    },
    EndPreload {
        name: String,
        arguments: JsonObject,
    },
    /// A transaction is such a request too: see [`Self::from_transaction`].
    Mutate {
        name: String,
        arguments: JsonObject,
    },
    /// A `Mutate` that the application has made at `basis`: see [`Self::with_basis`].
    MutateAt {
        name: String,
        arguments: JsonObject,
        basis: WriteBasis,
    },
    /// Up to `limit` rows of a subscribed query, from row `offset` on.
    GetPage {
        name: String,
        arguments: JsonObject,
        offset: u64,
        limit: u64,
    },
    /// The row of a subscribed query whose primary key has these values, if there is one.
    GetRow {
        name: String,
        arguments: JsonObject,
        key: Vec<serde_json::Value>,
    },
    SetOnline(bool),
    SetToken(String),
    /// Forgets the token and deletes everything but the undecided writes and the unacknowledged
    /// rejections. They wait for the next token, which must have the same subject.
    SignOut,
    AcknowledgeRejection(MutationId),
    GetRejections,
    GetPendingWrites,
    /// Asks the server to reject a pending write. The write stays pending and shown until its
    /// verdict, which is that it was applied if an earlier push has reached the database.
    DiscardWrite(MutationId),
    /// Takes back the last write at once, if this opening of the store has made it and has not sent it.
    UndoWrite(MutationId),
    /// If the write is pending, an [`Event::Verdict`] follows later.
    GetVerdict(MutationId),
    GetStatus,
    Attachment(crate::AttachmentCommand),
}

impl Request {
    /// Saves `calls` as one write, which is shown, applied and rejected as a whole.
    pub fn from_transaction(calls: &[TransactionCall]) -> Self {
        Self::Mutate {
            name: TRANSACTION_NAME.into(),
            arguments: TransactionCall::format_arguments(calls),
        }
    }

    /// Says that the application had been shown nothing newer than `basis` when it made this request.
    pub fn with_basis(self, basis: WriteBasis) -> Self {
        match self {
            Self::Mutate { name, arguments } => Self::MutateAt { name, arguments, basis },
            Self::MutateAt { name, arguments, basis: own } => {
                Self::MutateAt { name, arguments, basis: own.merge_with(basis) }
            }
            request => request,
        }
    }
}

#[derive(Clone, Debug)]
pub enum Response {
    Done,
    /// Unless the query was already subscribed, a notification with the same result follows.
    Subscribed {
        result: Arc<QueryResult>,
        is_shared: bool,
    },
    /// The write is durable, and the notification that shows it came before this response.
    Saved(MutationId),
    Rejections(Vec<RejectionReport>),
    PendingWrites(Vec<PendingWrite>),
    /// `None` while the write is pending.
    Verdict(Option<crate::Verdict>),
    Rows(RowPage),
    Status(SyncStatus),
    Attachment(crate::AttachmentStatus),
    /// A part of an attachment.
    Bytes(bytes::Bytes),
}

#[derive(Clone, Debug)]
pub enum Output {
    /// Each request gets one response, in the order of the requests.
    Response(Result<Response, Error>),
    Event(Event),
}
