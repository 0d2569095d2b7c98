//! Muster's Rust SDK: a tokio driver around `muster_device`. Start with [`Client::open`].

mod client;
mod connector;
mod dispatch;
mod driver;
mod options;
mod transport;

pub use client::*;
pub use connector::*;
pub use driver::{Driver, Input};
pub use muster_device::{
    AppliedCheckpoint, ConnectionStatus, Diff, Error, Event, Faults, JsonObject, MutationId,
    QueryId, QueryResult, QueryStatus, RejectionReport, ResultChange, Row, Rows, SavedWrite,
    StorageLimits, SyncStatus,
};
pub use muster_plan::{Catalog, Value};
pub use muster_protocol::{DeviceId, Position, StreamId};
pub use options::*;
