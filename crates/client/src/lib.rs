//! Muster's Rust SDK: a tokio driver around `muster_device`.

mod client;
mod connector;
mod options;

pub use client::*;
pub use connector::*;
pub use muster_device::{
    AppliedCheckpoint, ConnectionStatus, Error, Event, Faults, JsonObject, MutationId, QueryId,
    QueryResult, QueryStatus, RejectionReport, ResultChange, Row, SavedWrite, SyncStatus,
};
pub use muster_plan::{Catalog, Value};
pub use muster_protocol::{DeviceId, Position, StreamId};
pub use options::*;
