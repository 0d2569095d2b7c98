//! The PostgreSQL side of a Muster node: migrations, the change stream, fetches and pushes.

mod adaptation;
mod audit;
mod connection;
mod database;
mod error;
mod fetch;
mod lock_waits;
mod options;
mod pool;
mod procedures;
mod push;
mod reexecution;
mod scheduler;
mod schema;
mod semaphore_map;
mod sets;
mod settings;
mod sql;
mod stream;
mod uninstall;

pub use adaptation::Adaptations;
pub use audit::{RowExplanation, explain_row, run_query_plan};
pub use connection::connect;
pub use database::{Database, PooledStatement, Statistics};
pub use error::Error;
pub use fetch::attachments::AttachmentSearch;
pub use lock_waits::{LOCK_TIMEOUT_SQL, repeat_after_lock_timeouts};
pub use options::*;
pub use procedures::{SolitaryMutation, list_solitary_mutations};
pub use push::{
    Conditions, DecisionTime, EffectCheck, KnownState, Mutation, PushOutcome, PushRequest,
    list_target_keys,
};
pub use scheduler::{Lease, ShardSize};
pub use schema::{
    BrokenDefinition, Decision, DefinitionStates, OutdatedDefinition, check_subscribers,
    create_deployment_sql, create_grant_sql, create_subscriber_sql, deploy_catalog,
    deploy_with_decisions, load_catalogs, migrate, migrate_with_subscribers, pin_catalogs,
    try_deployment, try_migration,
};
pub use semaphore_map::SemaphoreMap;
pub use sets::{Claims, RowSelection, SetDatabase, SetScan, SnapshotRecord, SnapshotUpdate};
pub use stream::ReleasedHistory;
pub use tokio_postgres::Client;
pub use uninstall::uninstall;
