//! Checks Muster's documented promises from outside. See `docs/contributing/promise-check.md`.

mod check;
mod cost;
mod device;
mod dispatcher;
mod faults;
mod fleet;
mod history;
mod nodes;
mod oracle;
mod queries;
mod record;
mod report;
mod roles;
mod run;
mod scenarios;
mod workload;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Parser;

/// Run Wicklow devices under load and faults, and check what they show against PostgreSQL.
///
/// Without a command, one run on this machine is recorded and checked.
#[derive(Parser)]
struct Arguments {
    /// The `muster` binary.
    #[arg(long, global = true, default_value = "target/debug/muster")]
    muster: PathBuf,
    /// The Wicklow application.
    #[arg(long, global = true, default_value = "examples/wicklow")]
    app: PathBuf,
    /// Receives the record and the logs.
    #[arg(long, global = true, default_value = "target/promise-check")]
    output_directory: PathBuf,
    /// Seeds the load and the faults.
    #[arg(long, global = true, default_value_t = 1)]
    seed: u64,
    /// The number of device processes.
    #[arg(long, global = true, default_value_t = 24, value_parser = clap::value_parser!(u8).range(1..=100))]
    devices: u8,
    /// Use one database server, which does not fail over, and run no scenarios.
    #[arg(long)]
    quick: bool,
    /// Give each node a replication slot of its own.
    #[arg(long)]
    no_relay: bool,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write the database, the keys and `fleet.json` for a run on separate machines.
    Prepare,
    /// Run and record some of the fleet's devices. A second start continues their stores and logs.
    Devices(roles::DeviceArguments),
    /// Run the dispatcher, and record what the database commits in `database.json`.
    Dispatcher(roles::DispatcherArguments),
    /// Run only the scripted scenarios, which have an application of their own.
    Scenarios {
        /// Run those whose names contain this text.
        #[arg(default_value = "")]
        filter: String,
    },
    /// Check the record in the output directory.
    Check {
        /// The largest difference between the clocks of the machines.
        #[arg(long, default_value_t = 0)]
        clock_tolerance_ms: u64,
    },
}

/// The cause of a failure is printed last, without a backtrace.
fn main() -> ExitCode {
    let Err(error) = run_command(Arguments::parse()) else { return ExitCode::SUCCESS };
    eprintln!("the promise check failed: {error:#}");
    ExitCode::FAILURE
}

fn run_command(arguments: Arguments) -> Result<()> {
    match &arguments.command {
        Some(Command::Prepare) => return roles::prepare_run(&arguments),
        Some(Command::Devices(role)) => return roles::run_devices(&arguments, role),
        Some(Command::Dispatcher(role)) => return roles::run_dispatchers(&arguments, role),
        Some(Command::Check { clock_tolerance_ms }) => {
            report::check_record(&arguments, *clock_tolerance_ms)?;
        }
        Some(Command::Scenarios { filter }) => scenarios::run_scenarios(&arguments, filter)?,
        None => {
            let exits = run::record_run(&arguments)?;
            exits.iter().for_each(|exit| println!("violation: {exit}"));
            let report = report::check_record(&arguments, 0)?;
            ensure!(exits.is_empty(), "{}", exits.join("\n"));
            report::require_counts(&report, &["results_after_restore", "writes_lost_in_restore"])?;
            if !arguments.quick {
                report::require_counts(
                    &report,
                    &["writes_in_shared_transactions", "rejections_checked"],
                )?;
                scenarios::run_scenarios(&arguments, "")?;
            }
        }
    }
    println!("no violation");
    Ok(())
}
