//! Lints and runs the scripts that show a bug on the real programs.

use std::env;
use std::path::PathBuf;

use muster_cluster::{POSTGRES_DIRECTORY_VARIABLE, install_postgres};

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

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let postgres = install_postgres()?;
    let kotlin = mobile::Kotlin::install()?;
    let geckodriver = web::install_browsers()?;
    web::build_sdk()?;
    rust::build_tests()?;
    let releases = upgrade::install_releases()?;
    let root = get_repository_root();
    let path = env::var_os("PATH").unwrap_or_default();
    let directories = [root.join("target/debug"), postgres.get_directory().to_owned()];
    let job_count = std::thread::available_parallelism()?.get().div_ceil(2);
    let mut command = create_command("python3", &format!("{DIRECTORY}/run_all.py"));
    command
        .arg(format!("--jobs={job_count}"))
        .args(&arguments.options)
        .env("PATH", env::join_paths(directories.into_iter().chain(env::split_paths(&path)))?)
        .env("PYTHONDONTWRITEBYTECODE", "1")
        .env(POSTGRES_DIRECTORY_VARIABLE, postgres.get_directory())
        .env("MUSTER_NEWEST_POSTGRES_BIN", rust::install_newest_postgres()?)
        .env("MUSTER_RELEASE", &releases[1])
        .env("MUSTER_LAST_RELEASE", &releases[2])
        .env("MUSTER_RELEASE_0_4", &releases[3])
        .env("MUSTER_CHECKOUT", root)
        .env("MUSTER_GECKODRIVER", geckodriver)
        .env("MUSTER_KOTLIN_PREFIX", kotlin.prefix);
    run_command(&mut command)
}

pub fn run_tests() -> anyhow::Result<()> {
    run(&Arguments::default())
}
