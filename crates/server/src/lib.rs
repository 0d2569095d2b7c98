//! The node: it connects devices to the view engine and to PostgreSQL.

mod admin;
mod admission;
mod attachments;
mod audit;
mod auth;
mod catalog_delivery;
mod changed_claims;
mod claim_history;
mod claims;
mod config;
mod connection;
mod control;
mod data_directory;
mod dedicated_runtime;
mod definitions;
mod development;
mod device_history;
mod device_records;
mod earlier_rejections;
mod effects;
mod error;
mod file_limits;
mod frame_store;
mod huge_pages;
mod jwks;
mod lifecycle;
mod listener;
mod metrics;
mod node;
mod object_stores;
mod operations;
mod outgoing;
mod partitions;
mod placement;
mod push_binding;
mod pushes;
mod receipts;
mod registry;
mod released_history;
mod requests;
mod session;
mod sets;
mod shards;
mod tls;
mod transfers;
mod transport;
mod waits;
mod warm_views;
mod watchdog;

pub use audit::{VerificationReport, ViewDifference};
pub use config::*;
pub use definitions::format_definition_id;
pub use development::*;
pub use error::ServerError;
pub use huge_pages::allow_huge_pages;
pub use lifecycle::run;
pub use operations::*;
pub use registry::NodeStatus;
pub use requests::{SessionReport, SubscriptionReport};
pub use shards::{
    LAYOUT_FILE, MoveOptions, ShardKey, assign_shard_key, cancel_key_move, create_layout_sql,
    fence_shard_key, list_shard_keys, move_shard_key, purge_shard_key,
};
pub use watchdog::{NodeThread, StepHook};
