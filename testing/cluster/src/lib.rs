//! Starts and controls PostgreSQL servers and node processes on this machine, for tests, the
//! simulator and `muster dev`.
//!
//! Every call blocks; from an async task, use `spawn_blocking`. No process that this crate starts
//! outlives its parent, even if the parent is killed with SIGKILL. The crate depends on no other
//! Muster crate, so that all of them can use it in their tests.

mod account;
mod cache;
mod cluster;
mod command;
mod directory;
mod error;
mod installation;
mod port;
mod process;
mod process_tree;
mod psql;
mod release;
mod s3_server;
mod seed;
mod server;
mod shared_memory;
mod test_database;
mod tools;
mod watchdog;

pub use cache::{CACHE_DIRECTORY_VARIABLE, get_cache_directory, lock_file, try_lock_file};
pub use cluster::{
    ClusterOptions, DatabaseCluster, Failover, Member, MemberOptions, get_memory_size,
};
pub use command::wait_until;
pub use directory::{TemporaryDirectory, copy_directory};
pub use error::{Error, Result};
pub use installation::{Installation, POSTGRES_DIRECTORY_VARIABLE};
pub use port::PortReservation;
pub use process::{ProcessOptions, SupervisedProcess};
pub use psql::Psql;
pub use release::{RELEASE_COMMITS, install_release};
pub use s3_server::S3Server;
pub use seed::{SeedOptions, SeededDatabase, seed_database};
pub use test_database::TestDatabase;
pub use tools::{
    FailoverTools, find_program, install_once, install_packages, install_pgbouncer,
    install_postgres,
};
