//! The node: it connects devices to the view engine and to PostgreSQL.

mod attachments;
mod audit;
mod auth;
mod changed_claims;
mod claim_history;
mod claims;
mod config;
mod connections;
mod control;
mod definitions;
mod development;
mod device_history;
mod device_records;
mod earlier_rejections;
mod effects;
mod error;
mod jwks;
mod metrics;
mod node;
mod object_stores;
mod operations;
mod partitions;
mod placement;
mod process;
mod push_binding;
mod pushes;
mod receipts;
mod registry;
mod released_history;
mod sets;
mod shards;
mod transactions;

pub use audit::{VerificationReport, ViewDifference};
pub use config::*;
pub use definitions::format_definition_id;
pub use development::*;
pub use error::ServerError;
pub use operations::requests::{SessionReport, SubscriptionReport};
pub use operations::*;
pub use process::dedicated_runtime::shut_down_runtime;
pub use process::huge_pages::allow_huge_pages;
pub use process::lifecycle::run;
pub use process::watchdog::{NodeThread, StepHook};
pub use registry::NodeStatus;
pub use shards::{
    LAYOUT_FILE, MoveOptions, ShardKey, assign_shard_key, cancel_key_move, create_layout_sql,
    fence_shard_key, list_shard_keys, move_shard_key, purge_shard_key,
};
