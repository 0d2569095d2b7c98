//! Protocol 1, which devices of release 0.1.0 speak. A fleet takes days to upgrade, so a node
//! translates it.
//!
//! The types that are shared with today's messages have not changed since that release, which
//! `crates/cli/tests/cli/stored_formats.rs` checks with its recorded frames.

use bytes::Bytes;
use muster_plan::DefinitionId;
use serde::{Deserialize, Serialize};

use crate::frame::{deserialize_items, encode_frame};
use crate::{
    Attempt, DatabaseId, DeviceId, MembershipUpdate, Position, PushReply, PushedMutation,
    Rejection, SetDataDecoder, SetMessage, SetRequest, StreamCursor, StreamId, StreamState,
    Subscription, SubscriptionId, WireError, append_item,
};

pub const VERSION: u16 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClientMessage {
    Hello {
        token: String,
        device_id: DeviceId,
        catalog: CatalogRequest,
        #[serde(deserialize_with = "deserialize_items")]
        streams: Vec<StreamState>,
        #[serde(deserialize_with = "deserialize_items")]
        subscriptions: Vec<Subscription>,
        known_epoch: Option<u64>,
        database_id: Option<DatabaseId>,
        attempt: Attempt,
    },
    Subscribe(#[serde(deserialize_with = "deserialize_items")] Vec<Subscription>),
    Unsubscribe(Vec<SubscriptionId>),
    Push {
        epoch: u64,
        stream_id: StreamId,
        previous: Option<StreamCursor>,
        first_sequence: u64,
        #[serde(deserialize_with = "deserialize_items")]
        mutations: Vec<PushedMutation>,
    },
    Summary {
        id: SubscriptionId,
        short_hashes: Vec<u32>,
    },
    AcknowledgeCheckpoint,
    RefreshToken(String),
    Heartbeat,
    Set(SetRequest),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum CatalogRequest {
    Bundled,
    Newest(Option<DefinitionId>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ServerMessage {
    Welcome {
        urls: Vec<String>,
        database_id: DatabaseId,
    },
    Catalog(Bytes),
    Checkpoint {
        position: Position,
        sequences: Vec<u64>,
        rejections: Vec<Rejection>,
        updates: Vec<MembershipUpdate>,
        unchanged: Vec<SubscriptionId>,
    },
    RequestSummary(Vec<SubscriptionId>),
    SubscriptionError {
        id: SubscriptionId,
        error: WireError,
    },
    PushReply(PushReply),
    /// Every list is still current.
    Heartbeat,
    Close {
        error: WireError,
        urls: Vec<String>,
    },
    SetData(Bytes),
    Paused,
    Resumed,
    /// Only keeps the connection open.
    Waiting,
}

pub fn is_frame(frame: &[u8]) -> bool {
    frame.starts_with(&VERSION.to_le_bytes())
}

impl From<ClientMessage> for crate::ClientMessage {
    fn from(message: ClientMessage) -> Self {
        match message {
            ClientMessage::Hello {
                token,
                device_id,
                catalog,
                streams,
                subscriptions,
                known_epoch,
                database_id,
                attempt,
            } => Self::Hello(crate::Hello {
                token,
                device_id,
                catalog: catalog.into(),
                streams,
                subscriptions,
                known_epoch,
                database_id,
                attempt,
                partial_transfers: Vec::new(),
                repeated_lists: None,
                is_version_1: true,
            }),
            ClientMessage::Subscribe(subscriptions) => Self::Subscribe(subscriptions),
            ClientMessage::Unsubscribe(ids) => Self::Unsubscribe(ids),
            ClientMessage::Push { epoch, stream_id, previous, first_sequence, mutations } => {
                Self::Push(crate::Push {
                    epoch,
                    stream_id,
                    previous,
                    first_sequence,
                    mutations,
                    dependencies: Vec::new(),
                    replay: None,
                })
            }
            ClientMessage::Summary { id, short_hashes } => Self::Summary { id, short_hashes },
            ClientMessage::AcknowledgeCheckpoint => Self::AcknowledgeCheckpoint,
            ClientMessage::RefreshToken(token) => Self::RefreshToken(token),
            ClientMessage::Heartbeat => Self::Heartbeat { time_ms: 0 },
            ClientMessage::Set(request) => Self::Set(request),
        }
    }
}

/// The device would misread a newer plan, so it keeps the catalog that it has.
impl From<CatalogRequest> for crate::CatalogRequest {
    fn from(request: CatalogRequest) -> Self {
        let unused_id = DefinitionId([0; 8]);
        match request {
            CatalogRequest::Newest(None) => Self::Newest(None),
            _ => Self::Bundled { id: unused_id, known_id: unused_id },
        }
    }
}

pub fn encode_server_frame(messages: impl IntoIterator<Item = crate::ServerMessage>) -> Vec<u8> {
    encode_frame(VERSION, &Vec::from_iter(messages.into_iter().map(ServerMessage::from)), true)
}

/// The device's side, for tests.
pub fn encode_client_frame(messages: &[ClientMessage]) -> Vec<u8> {
    encode_frame(VERSION, messages, true)
}

/// The device's side, for tests.
pub fn decode_server_frame(frame: &[u8]) -> Result<Vec<ServerMessage>, crate::FrameError> {
    crate::frame::decode_frame::<ServerMessage, _>(frame, usize::MAX, |_| 0)
}

impl From<crate::ServerMessage> for ServerMessage {
    fn from(message: crate::ServerMessage) -> Self {
        use crate::ServerMessage as Current;
        match message {
            Current::Welcome { urls, database_id, .. } => Self::Welcome { urls, database_id },
            Current::Checkpoint(crate::Checkpoint {
                position,
                sequences,
                rejections,
                updates,
                unchanged,
                ..
            }) => Self::Checkpoint { position, sequences, rejections, updates, unchanged },
            Current::RequestSummary(ids) => Self::RequestSummary(ids),
            Current::SubscriptionError { id, error } => Self::SubscriptionError { id, error },
            Current::PushReply(PushReply::Waiting(wait)) => {
                let code = crate::ErrorCode::Unavailable;
                let error = WireError { code, message: wait.reason, retry_after_ms: 2000 };
                Self::PushReply(PushReply::Retry(error))
            }
            Current::PushReply(reply) => Self::PushReply(reply),
            Current::Confirmation(confirmation) if confirmation.behind.is_empty() => {
                Self::Heartbeat
            }
            Current::Close { error, urls } => Self::Close { error, urls },
            Current::SetData(data) => Self::SetData(convert_set_data(&data).into()),
            Current::Paused => Self::Paused,
            Current::Resumed => Self::Resumed,
            _ => Self::Waiting,
        }
    }
}

/// Removes the time from each `Confirm`, and turns the columns of each `Delta` into rows.
fn convert_set_data(data: &[u8]) -> Vec<u8> {
    const CONFIRM_VARIANT_INDEX: u32 = 3;
    let (mut decoder, mut output) = (SetDataDecoder::default(), Vec::new());
    decoder.push(data);
    while let Some(message) = decoder.poll_message().expect("the node has encoded it") {
        let mut bytes = Vec::new();
        match message {
            SetMessage::Confirm { id, digest, position, sequences, .. } => {
                append_item(&(CONFIRM_VARIANT_INDEX, id, digest, position, sequences), &mut bytes)
            }
            SetMessage::Delta { id, base, digest, changes } => {
                let mut items = Vec::new();
                let changes = crate::decode_changes(&changes).expect("the node has encoded them");
                changes.iter().for_each(|change| append_item(change, &mut items));
                let changes = crate::compress_items(&items);
                append_item(&SetMessage::Delta { id, base, digest, changes }, &mut bytes)
            }
            message => append_item(&message, &mut bytes),
        }
        output.extend((bytes.len() as u32).to_le_bytes());
        output.extend(bytes);
    }
    output
}
