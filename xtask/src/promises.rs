use muster_cluster::{FailoverTools, install_postgres};

use crate::command::{create_command, get_repository_root, run_command};

/// Check the documented promises from outside, under load and faults (docs/contributing/promise-check.md).
#[derive(clap::Args)]
pub struct Arguments {
    /// Options of the check, such as `--seed 2`.
    #[arg(allow_hyphen_values = true)]
    options: Vec<String>,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    install_postgres()?;
    FailoverTools::install_with_system_packages()?;
    crate::rust::build_tests()?;
    let program = get_repository_root().join("target/debug/muster-promise-check");
    run_command(create_command(program, "--muster target/debug/muster").args(&arguments.options))
}

pub fn run_quick_check() -> anyhow::Result<()> {
    run(&Arguments { options: vec!["--quick".into(), "--devices=6".into()] })?;
    run(&Arguments { options: vec!["scenarios".into()] })
}
