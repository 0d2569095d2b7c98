//! `muster-sim`: runs a fleet of real devices against a real cluster, and checks the promises.

mod child;
mod device;
mod fleet;
mod link;
mod matrix;
mod metrics;
mod plot;
mod process_faults;
mod random;
mod report;
mod reservations;
mod roles;
mod run;
mod schedule;
mod script;
mod sql;
mod thread_faults;
mod workload;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::Parser;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

/// How long an interrupted command waits for its blocking calls before it exits.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// Simulates a fleet of devices against a real Muster cluster, and checks the promises.
#[derive(Debug, Parser)]
#[command(version)]
enum Command {
    /// Starts everything on this machine, runs a workload, checks it and stops everything.
    Run(run::RunArguments),
    /// Runs this machine's part of a workload on several machines, through to the report.
    Machine(run::MachineArguments),
    /// Runs several workloads, and prints one line of results for each.
    RunAll(matrix::MatrixArguments),
    /// Draws the distributions of one or more reports as an SVG image.
    Plot(plot::PlotArguments),
    /// Builds the seeded database of one shard in the cache, and prints its directory.
    Seed(run::SeedArguments),
    #[command(hide = true)]
    Node(roles::NodeArguments),
    #[command(hide = true)]
    Devices(roles::DeviceHostArguments),
    #[command(hide = true)]
    Dispatcher(roles::DispatcherArguments),
    #[command(hide = true)]
    Mover(roles::MoverArguments),
    #[command(hide = true)]
    DeviceProcess { config: PathBuf },
}

/// The allocator of the `muster` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs the command that the arguments of the process name.
pub fn run_program() -> ExitCode {
    muster_server::allow_huge_pages(false);
    match run_command(Command::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run_command(command: Command) -> Result<()> {
    let (_, file_count_max) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, file_count_max, file_count_max)?;
    let level = if matches!(command, Command::Node(_)) { "info" } else { "error" };
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new(level));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
    if let Command::DeviceProcess { config } = &command {
        return roles::run_device_process(config);
    }

    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        let termination = async move {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        };
        match command {
            Command::Node(arguments) => roles::run_node(arguments, termination).await,
            // Dropping the command stops its processes and removes its directories.
            command => tokio::select! {
                result = run_to_completion(command) => result,
                () = termination => bail!("interrupted"),
            },
        }
    });
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}

async fn run_to_completion(command: Command) -> Result<()> {
    match command {
        Command::Run(arguments) => run::run_workload(arguments).await,
        Command::RunAll(arguments) => matrix::run_matrix(arguments).await,
        Command::Plot(arguments) => plot::run_plot(&arguments),
        Command::Machine(arguments) => run::run_machine(arguments).await,
        Command::Seed(arguments) => run::run_seed(arguments).await,
        Command::Devices(arguments) => roles::run_device_host(arguments).await,
        Command::Dispatcher(arguments) => roles::run_dispatcher(arguments).await,
        Command::Mover(arguments) => roles::run_mover(arguments).await,
        Command::Node(_) | Command::DeviceProcess { .. } => {
            unreachable!("run_command handles {command:?}")
        }
    }
}
