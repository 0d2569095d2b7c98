//! Muster's Rust SDK: a tokio driver around `muster_device`. Start with [`Client::open`].

mod address_race;
mod attachments;
mod client;
mod connector;
mod deliveries;
mod dispatch;
mod driver;
mod events;
mod expiry;
mod options;
mod preload;
mod system_network;
mod timing;
mod transaction;
mod transport;
pub mod typed;

pub use attachments::AttachmentDraft;
pub use client::*;
pub use connector::*;
pub use deliveries::DeliveryLog;
pub use driver::{Driver, Input};
pub use events::Events;
pub use expiry::ExpiringResult;
#[cfg(feature = "simulator")]
pub use muster_device::DigestOnlySets;
pub use muster_device::encryption::EncryptionKey;
pub use muster_device::{
    ATTACHMENT_SIZE_MAX, AppliedCheckpoint, AttachmentHash, AttachmentState, AttachmentStatus,
    BlockedWrite, ConnectionStatus, Diff, DownloadProgress, Error, Event, Faults, JsonObject,
    LargeSet, MutationId, PendingWrite, QueryId, QueryResult, QueryStatus, RejectionReport,
    ResultChange, Row, RowPage, Rows, SavedWrite, StorageLimits, SyncStatus, Verdict, WriteBasis,
    check_attachment_size, delete_encrypted_store, delete_store,
};
pub use muster_plan::{
    ArrayElements, Catalog, TRANSACTION_NAME, TransactionCall, Value, create_raw_json, format_json,
    get_raw_json, parse_json,
};
pub use muster_protocol::{DeviceId, Position, StreamId};
pub use muster_transport::ByteStream;
pub use options::*;
pub use preload::Preload;
pub use system_network::TcpConnector;
pub use timing::ConnectionTiming;
pub use transaction::Transaction;
