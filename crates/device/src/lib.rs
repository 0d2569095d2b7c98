//! The sync state machine of one device and its SQLite store. No network, clock or randomness of
//! its own; builds for wasm. [`Device`] gives the call order for a driver.

mod attachments;
mod basis;
mod binding;
mod config;
mod definition;
mod derived;
mod device;
mod diff;
mod error;
mod event;
mod faults;
pub mod json;
mod link;
mod queries;
mod query;
mod random;
mod request;
mod sets;
mod staged_change;
mod store;
mod token;
mod write_log;

pub use attachments::{
    AttachmentCommand, AttachmentState, AttachmentStatus, check_attachment_size,
};
pub use basis::WriteBasis;
pub use config::*;
pub use device::*;
pub use diff::*;
pub use error::*;
pub use event::*;
pub use faults::*;
pub use link::{Action, ConnectionId};
pub use muster_overlay::{MutationId, QueryId, Row};
pub use muster_plan::{AttachmentHash, JsonObject};
pub use muster_protocol::{
    ATTACHMENT_CHUNK_SIZE, ATTACHMENT_SIZE_MAX, MUTATION_SIZE_MAX, QUERY_ARGUMENTS_SIZE_MAX,
    QUERY_COUNT_MAX,
};
pub use request::*;
#[cfg(feature = "simulator")]
pub use sets::DigestOnlySets;
#[doc(hidden)]
pub use store::{Directory, set_directory};
pub use store::{delete_encrypted_store, delete_store, encryption, get_ticket_path};
