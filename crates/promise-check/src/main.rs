//! Checks Muster's documented promises from outside. See `docs/promise-check.md`.

mod check;
mod device;
mod faults;
mod nodes;
mod oracle;
mod proxy;
mod queries;
mod record;
mod run;
mod workload;

use std::path::PathBuf;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::check::{Report, check_database, check_device};
use crate::record::{Entry, FORMAT_VERSION, Oracle};

/// Run Wicklow devices under load and faults, and check what they show against PostgreSQL.
#[derive(Parser)]
struct Arguments {
    /// The `muster` binary.
    #[arg(long)]
    muster: PathBuf,
    /// The Wicklow application.
    #[arg(long, default_value = "examples/wicklow")]
    app: PathBuf,
    /// Receives the record and the logs.
    #[arg(long, default_value = "target/promise-check")]
    output_directory: PathBuf,
    /// Seeds the load and the faults.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of device processes.
    #[arg(long, default_value_t = 24, value_parser = clap::value_parser!(u8).range(1..=100))]
    devices: u8,
    /// Use one database server, and no database faults.
    #[arg(long)]
    quick: bool,
    /// Check the record in the output directory instead of making a new one.
    #[arg(long)]
    check_only: bool,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if !arguments.check_only {
        run::record_run(&arguments)?;
    }
    let read_file = |name: &str| {
        let path = arguments.output_directory.join(name);
        fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
    };
    let oracle: Oracle = serde_json::from_str(&read_file("oracle.json")?)?;
    ensure!(oracle.version == FORMAT_VERSION, "unsupported record version {}", oracle.version);
    let check_log = |index: usize| -> Result<Report> {
        let log = read_file(&format!("device{index}.jsonl"))?;
        let entries = log.lines().map(serde_json::from_str).collect::<Result<Vec<Entry>, _>>()?;
        Ok(check_device(&oracle, index, &entries))
    };
    let mut report = check_database(&oracle);
    let indexes: Vec<_> = (0..oracle.devices.len()).collect();
    // Each thread holds a whole log in memory.
    for batch in indexes.chunks(6) {
        let reports = thread::scope(|scope| {
            let handles: Vec<_> =
                batch.iter().map(|&index| scope.spawn(move || check_log(index))).collect();
            handles.into_iter().map(run::join_thread).collect::<Result<Vec<_>>>()
        })?;
        reports.into_iter().for_each(|other| report.merge(other));
    }
    for violation in &report.violations {
        println!("violation of {:?}: {}", violation.promise, violation.description);
    }
    println!("{}", serde_json::to_string(&report.counts)?);
    ensure!(report.violations.is_empty(), "{} violations", report.violations.len());
    for name in ["writes_applied", "writes_rejected", "results_with_pending_writes"] {
        ensure!(report.counts.get(name).is_some_and(|&count| count > 0), "the run has no {name}");
    }
    println!("no violation");
    Ok(())
}
