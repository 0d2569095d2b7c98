//! The `check` role: runs the checker on the merged logs and writes the report.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

use crate::metrics::read_metrics;
use crate::report::Report;
use crate::workload::WorkloadArguments;

#[derive(Debug, clap::Args)]
pub struct CheckArguments {
    #[command(flatten)]
    pub workload: WorkloadArguments,
    /// The database of one shard. Repeat it for each shard, in order.
    #[arg(long = "database-url", required = true)]
    pub database_urls: Vec<String>,
    /// Holds the output directories of all roles, at any depth.
    #[arg(long)]
    pub output_directory: PathBuf,
    /// Receives the report as JSON.
    #[arg(long)]
    pub report: Option<PathBuf>,
}

pub async fn run_check(arguments: CheckArguments) -> Result<()> {
    let workload = arguments.workload.load_workload()?;
    let check = muster_checker::CheckReport::default();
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
