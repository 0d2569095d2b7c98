//! The node: it connects devices to the view engine and to PostgreSQL.

mod admin;
mod admission;
mod audit;
mod auth;
mod config;
mod connection;
mod control;
mod definitions;
mod development;
mod engine_thread;
mod error;
mod jwks;
mod lifecycle;
mod listener;
mod metrics;
mod node;
mod operations;
mod pushes;
mod registry;
mod requests;
mod routing;
mod session;
mod sets;
mod shards;
mod tls;
mod transport;
mod warm_views;

pub use audit::{VerificationReport, ViewDifference};
pub use config::*;
pub use definitions::format_definition_id;
pub use development::*;
pub use error::ServerError;
pub use lifecycle::run;
pub use operations::*;
pub use registry::NodeStatus;
pub use requests::{SessionReport, SubscriptionReport};
