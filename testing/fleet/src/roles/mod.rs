//! The child processes of a run. Each is a hidden subcommand, and writes logs that merge with those
//! of the others.

mod device_host;
mod device_process;
mod dispatcher;
mod mover;
mod node;

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
pub use device_host::*;
pub use device_process::*;
pub use dispatcher::*;
pub use mover::*;
use muster_plan::Catalog;
pub use node::*;
use serde::{Deserialize, Serialize};

use crate::workload::WorkloadArguments;

#[derive(Debug, clap::Args)]
pub struct RoleArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// Receives the logs and the metrics.
    #[arg(long)]
    output_directory: PathBuf,
}

/// Keeps the passwords off the command line, which other users can read.
const DATABASE_URLS_VARIABLE: &str = "MUSTER_SIM_DATABASE_URLS";

#[derive(Debug, clap::Args)]
pub struct DatabaseUrls {
    /// The database of one shard. Repeat it for each shard, in order, or separate them by spaces.
    #[arg(long = "database-url", required = true, value_name = "URL", value_delimiter = ' ')]
    #[arg(env = DATABASE_URLS_VARIABLE, hide_env_values = true)]
    pub urls: Vec<String>,
}

impl DatabaseUrls {
    /// The environment variable that gives `urls` to a child process.
    pub fn to_variable(urls: &[String]) -> (OsString, OsString) {
        (DATABASE_URLS_VARIABLE.into(), urls.join(" ").into())
    }
}

/// A deliberate bug, which the checker must catch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
pub enum TestFault {
    RetireOnAck,
    UnreadyViewAsEmpty,
    SkipDeduplication,
    SkipHold,
    SkipAdmission,
}

impl TestFault {
    /// The parser of `--test-fault`.
    pub fn parse_argument(name: &str) -> Result<Self, String> {
        match cfg!(feature = "test-faults") {
            true => clap::ValueEnum::from_str(name, false),
            false => Err("build muster-sim with `--features test-faults`".into()),
        }
    }

    pub fn to_argument(self) -> String {
        let value = clap::ValueEnum::to_possible_value(&self).expect("no variant is skipped");
        format!("--test-fault={}", value.get_name())
    }
}

pub async fn load_catalog(database_url: &str) -> Result<Arc<Catalog>> {
    let client = muster_postgres::connect(database_url).await?;
    muster_postgres::load_catalogs(&client).await?.pop().context("no catalog is deployed")
}
