use std::fs;
use std::path::PathBuf;

use muster_cluster::install_postgres;

use crate::command::{create_cargo_command, get_repository_root, run_command};

/// Run a reconnect storm on this machine and summarize it.
#[derive(clap::Args)]
pub struct Arguments {
    /// The workload; workloads/smoke.toml by default.
    workload: Option<PathBuf>,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    install_postgres()?;
    let root = get_repository_root();
    let workload = match &arguments.workload {
        Some(path) => std::path::absolute(path)?,
        None => root.join("workloads/smoke.toml"),
    };
    let report_path = root.join("target/demo-report.json");
    fs::create_dir_all(root.join("target"))?;
    let mut command = create_cargo_command("run --release --package muster-sim -- run");
    run_command(command.arg(workload).arg("--report").arg(&report_path))?;
    println!("\nFull report: {}", report_path.display());
    Ok(())
}
