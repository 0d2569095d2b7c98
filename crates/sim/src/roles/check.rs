//! The `check` role: runs the checker on the merged logs and writes the report.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures_util::TryFutureExt;
use futures_util::future::try_join_all;
use muster_checker::{CheckInput, CheckReport, ShardInput};
use muster_cluster::{ClusterOptions, TemporaryDirectory};

use super::{Database, DatabaseUrls};
use crate::metrics::read_metrics;
use crate::report::Report;
use crate::workload::{Workload, WorkloadArguments};

#[derive(Debug, clap::Args)]
pub struct CheckArguments {
    #[command(flatten)]
    pub workload: WorkloadArguments,
    #[command(flatten)]
    pub databases: DatabaseUrls,
    /// Holds the output directories of all roles, at any depth.
    #[arg(long)]
    pub output_directory: PathBuf,
    /// Holds the copies of the databases that the checker replays into.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    pub data_directory: PathBuf,
    /// Receives the report as JSON.
    #[arg(long)]
    pub report: Option<PathBuf>,
}

pub async fn run_check(arguments: CheckArguments) -> Result<()> {
    let workload = arguments.workload.load_workload()?;
    let check = check_promises(&arguments, &workload).await?;
    let mut metrics = Vec::new();
    read_metrics(&arguments.output_directory, &mut metrics)?;
    let report = Report::create(&workload, &metrics, check)?;
    if let Some(path) = &arguments.report {
        std::fs::write(path, serde_json::to_string_pretty(&report)? + "\n")
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    print!("{report}");
    ensure!(report.failures.is_empty(), "the run failed: {}", report.failures.join("; "));
    Ok(())
}

async fn check_promises(arguments: &CheckArguments, workload: &Workload) -> Result<CheckReport> {
    let app_directory = arguments.workload.find_app_directory(workload)?;
    let data_directory = TemporaryDirectory::create_in(&arguments.data_directory)?;
    let shards = (0..).zip(&arguments.databases.urls).map(async |(shard, url)| {
        let history_path = arguments.output_directory.join(format!("history-{shard}.jsonl"));
        let options = ClusterOptions {
            directory: Some(data_directory.get_path().join(format!("replay-{shard}"))),
            settings: vec![("fsync".to_owned(), "off".to_owned())],
            ..ClusterOptions::default()
        };
        let (replay, ()) = tokio::try_join!(
            Database::start_from_seed(workload, &app_directory, shard, options),
            muster_checker::save_history(url, &history_path).err_into(),
        )?;
        let replay_database_url = replay.url.clone();
        anyhow::Ok((
            ShardInput { database_url: url.clone(), replay_database_url, history_path },
            replay,
        ))
    });
    let (shards, _replay_databases): (_, Vec<_>) = try_join_all(shards).await?.into_iter().unzip();
    let log_directories = vec![arguments.output_directory.clone()];
    Ok(muster_checker::check(&CheckInput { app_directory, log_directories, shards }).await?)
}
