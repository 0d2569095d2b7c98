use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use muster_cluster::install_postgres;
use serde_json::Value;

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
    let _ = fs::remove_file(&report_path);
    let mut command = create_cargo_command("run --release --package muster-sim -- run");
    let result = run_command(command.arg(workload).arg("--report").arg(&report_path));
    // A run with violations fails, but has a report.
    if result.is_ok() || report_path.exists() {
        let describe = || format!("cannot read {}", report_path.display());
        let report = serde_json::from_slice(&fs::read(&report_path).with_context(describe)?);
        println!("\n{}", format_summary(&report.with_context(describe)?));
        println!("Full report: {}", report_path.display());
    }
    result
}

fn format_summary(report: &Value) -> String {
    let format_number = |pointer: &str| match report.pointer(pointer).and_then(Value::as_f64) {
        Some(number) => format!("{number:.0}"),
        None => "-".to_owned(),
    };
    let mut lines = vec![
        format!(
            "{} of {} devices reconnected, with {} live queries each; {} did not settle.",
            format_number("/reconnected_devices"),
            format_number("/devices"),
            format_number("/queries_per_device"),
            format_number("/unsettled_devices"),
        ),
        format!(
            "They pushed {} writes: {} applied, {} rejected and reported.",
            format_number("/mutations/pushed"),
            format_number("/mutations/applied"),
            format_number("/mutations/rejected"),
        ),
        format!("\n{:<34}{:>8}{:>8}{:>8}", "Milliseconds", "p50", "p99", "max"),
    ];
    for (label, key) in [
        ("Reconnect to confirmed lists", "lists_settle_ms"),
        ("Reconnect to all queries", "all_settle_ms"),
        ("Dispatcher's commit to screen", "freshness_ms"),
    ] {
        let [p50, p99, max] =
            ["p50", "p99", "max"].map(|name| format_number(&format!("/{key}/{name}")));
        lines.push(format!("{label:<34}{p50:>8}{p99:>8}{max:>8}"));
    }
    lines.push(format!(
        "\n{} of {} shown results were checked against PostgreSQL: {} violations.",
        format_number("/results_checked"),
        format_number("/results_shown"),
        format_number("/violations/total"),
    ));
    lines.join("\n")
}
