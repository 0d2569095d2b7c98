//! Lints and runs the scripts that show a bug on the real programs.

use std::env;
use std::path::PathBuf;
use std::process::Command;

use muster_cluster::{POSTGRES_DIRECTORY_VARIABLE, TemporaryDirectory, install_postgres};

use crate::command::{create_command, get_repository_root, run_command};
use crate::{mobile, rust, upgrade, web};

const DIRECTORY: &str = "testing/reproducers";
const OUTSIDE_CHECK_DIRECTORY: &str = "testing/outside-check";
const RUFF_VERSION: &str = "0.16.9";

/// Run the scripts of fixed and open bugs (docs/contributing/reproducers.md).
#[derive(clap::Args, Default)]
pub struct Arguments {
    /// Names of scripts, and options such as `--controls`.
    #[arg(allow_hyphen_values = true)]
    options: Vec<String>,
}

pub fn run_lints() -> anyhow::Result<()> {
    let directories = [DIRECTORY, OUTSIDE_CHECK_DIRECTORY];
    run_command(create_command(install_ruff()?, "check --no-cache").args(directories))
}

fn install_ruff() -> anyhow::Result<PathBuf> {
    let packages = [format!("ruff={RUFF_VERSION}")];
    Ok(web::install_conda_packages(&format!("ruff-{RUFF_VERSION}"), &packages)?.join("bin/ruff"))
}

/// Returns the command of `script`, with the programs that the harness needs.
fn create_script_command(script: &str) -> anyhow::Result<Command> {
    let postgres = install_postgres()?;
    rust::build_tests()?;
    let releases = upgrade::install_releases()?;
    let root = get_repository_root();
    let path = env::var_os("PATH").unwrap_or_default();
    let directories = [root.join("target/debug"), postgres.get_directory().to_owned()];
    let mut command = create_command("python3", script);
    command
        .env("PATH", env::join_paths(directories.into_iter().chain(env::split_paths(&path)))?)
        .env("PYTHONDONTWRITEBYTECODE", "1")
        .env("PYTHONPATH", root.join(DIRECTORY))
        .env(POSTGRES_DIRECTORY_VARIABLE, postgres.get_directory())
        .env("MUSTER_RELEASE", &releases[1])
        .env("MUSTER_LAST_RELEASE", &releases[2])
        .env("MUSTER_RELEASE_0_4", &releases[3])
        .env("MUSTER_CHECKOUT", root);
    Ok(command)
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let kotlin = mobile::Kotlin::install()?;
    let geckodriver = web::install_browsers()?;
    web::build_sdk()?;
    let job_count = std::thread::available_parallelism()?.get().div_ceil(2);
    let mut command = create_script_command(&format!("{DIRECTORY}/run_all.py"))?;
    command
        .arg(format!("--jobs={job_count}"))
        .args(&arguments.options)
        .env("MUSTER_NEWEST_POSTGRES_BIN", rust::install_newest_postgres()?)
        .env("MUSTER_GECKODRIVER", geckodriver)
        .env("MUSTER_SEAWEEDFS", muster_cluster::S3Server::install()?)
        .env("MUSTER_KOTLIN_PREFIX", kotlin.prefix);
    run_command(&mut command)
}

/// Records and checks a short load of docs/contributing/outside-check.md, in which nodes and devices fail.
pub fn run_outside_check() -> anyhow::Result<()> {
    let directory = TemporaryDirectory::create()?;
    let record = "record.py --seed=1 --duration-s=30 --database-fault-interval-s=0 \
        --move-interval-s=0 --bulk-interval-s=0";
    for script in [record, "check.py"] {
        let mut command = create_script_command(&format!("{OUTSIDE_CHECK_DIRECTORY}/{script}"))?;
        run_command(command.arg(directory.get_path().join("record")))?;
    }
    Ok(())
}

pub fn run_tests() -> anyhow::Result<()> {
    run(&Arguments::default())
}
