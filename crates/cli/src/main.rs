//! The `muster` binary.

mod application;
mod commands;
mod data_directory;
mod database;
mod decisions;
mod output;
mod signals;

use std::io::IsTerminal;
use std::process::ExitCode;

use anyhow::Context;
use clap::{Parser, ValueEnum};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// An offline-first sync engine with live queries, on PostgreSQL.
#[derive(Parser)]
#[command(name = "muster", version)]
struct Arguments {
    #[command(subcommand)]
    command: commands::Command,
    /// The format of the log on standard error. MUSTER_LOG sets the level, for example `debug`.
    #[arg(long, global = true, env = "MUSTER_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

fn initialize_logging(format: LogFormat) -> anyhow::Result<()> {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
    let filter = filter.with_env_var("MUSTER_LOG").from_env().context("MUSTER_LOG is invalid")?;
    let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    // Reporting a failed write uses `eprintln!`, which panics if the log's disk is full.
    let builder = builder.log_internal_errors(false);
    // Below warnings, libraries log statements' parameters, the database's notices and whole frames.
    let targets =
        Targets::new().with_default(LevelFilter::WARN).with_target("muster", LevelFilter::TRACE);
    match format {
        LogFormat::Text => {
            builder.with_ansi(std::io::stderr().is_terminal()).finish().with(targets).init()
        }
        LogFormat::Json => builder.json().finish().with(targets).init(),
    }
    Ok(())
}

/// A node frees most memory on another thread than the one that allocated it; see journal/node-cpu.md.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    muster_server::allow_huge_pages(false);
    let arguments = Arguments::parse();
    match initialize_logging(arguments.log_format).and_then(|()| arguments.command.run()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
