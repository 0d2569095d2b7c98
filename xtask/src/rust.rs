//! Builds, lints and tests the Rust workspace.

use std::path::PathBuf;
use std::process::Command;

use anyhow::ensure;
use muster_cluster::{
    FailoverTools, POSTGRES_DIRECTORY_VARIABLE, install_pgbouncer, install_postgres,
};
use serde_json::Value as Json;

use crate::command::{create_cargo_command, run_command};
use crate::web::install_conda_packages;

// These suites mostly wait for other processes, so each is a step that runs beside the other suites.
pub const CLI_SUITE: &str = "cli";
pub const FLEET_SUITE: &str = "sim";
const NEWEST_POSTGRES_VERSION: u32 = 18;
/// Every step uses one build. Other packages or features would compile the dependencies again.
pub const TESTED_PACKAGES: &str = "--workspace --features muster-mobile/bindgen";

/// Builds the tests, and the programs and libraries in `target/debug` that any step runs.
pub fn build_tests() -> anyhow::Result<()> {
    let arguments = format!("build {TESTED_PACKAGES} --lib --bins --tests --examples");
    run_command(&mut create_cargo_command(&arguments))
}

pub fn check_format() -> anyhow::Result<()> {
    run_command(&mut create_cargo_command("fmt --all --check"))
}

pub fn run_clippy() -> anyhow::Result<()> {
    lint_targets("--all-targets")
}

/// With its own target directory, clippy does not wait for the build's lock.
fn lint_targets(targets: &str) -> anyhow::Result<()> {
    let arguments = format!("clippy --workspace {targets} --target-dir target/lint -- -D warnings");
    run_command(&mut create_cargo_command(&arguments))
}

/// Cargo gives every package of a build the union of their features, so no package may enable the
/// deliberate bugs outside its tests.
pub fn check_product_features() -> anyhow::Result<()> {
    let mut command = create_cargo_command("tree --workspace --edges no-dev --format {p}:{f}");
    let output = command.output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let tree = String::from_utf8(output.stdout)?;
    let line = tree.lines().find(|line| line.contains("test-faults"));
    ensure!(line.is_none(), "a workspace build has the feature test-faults: {line:?}");
    lint_targets("--lib --bins")
}

pub fn install_tools() -> anyhow::Result<()> {
    install_postgres()?;
    install_pgbouncer()?;
    muster_cluster::S3Server::install()?;
    FailoverTools::install_with_system_packages()?;
    Ok(())
}

/// Returns the directory of its programs.
pub fn install_newest_postgres() -> anyhow::Result<PathBuf> {
    let name = format!("postgresql-{NEWEST_POSTGRES_VERSION}");
    let packages = [format!("postgresql={NEWEST_POSTGRES_VERSION}")];
    Ok(install_conda_packages(&name, &packages)?.join("bin"))
}

fn create_test_command() -> anyhow::Result<Command> {
    let mut command = create_cargo_command(&format!("test {TESTED_PACKAGES} --no-fail-fast"));
    // Most tests run a database, a node and devices.
    let thread_count = std::thread::available_parallelism()?.get().div_ceil(2);
    command.env("RUST_TEST_THREADS", thread_count.to_string());
    Ok(command)
}

/// The names of the workspace's integration test targets.
fn list_suites() -> anyhow::Result<Vec<String>> {
    let output = create_cargo_command("metadata --format-version=1 --no-deps").output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let metadata: Json = serde_json::from_slice(&output.stdout)?;
    let packages = metadata["packages"].as_array().into_iter().flatten();
    let targets = packages.filter_map(|package| package["targets"].as_array()).flatten();
    let suites = targets.filter(|target| target["kind"][0] == "test");
    Ok(suites.filter_map(|target| target["name"].as_str()).map(str::to_owned).collect())
}

/// Runs all but [`CLI_SUITE`] and [`FLEET_SUITE`].
pub fn run_tests() -> anyhow::Result<()> {
    install_tools()?;
    let suites =
        list_suites()?.into_iter().filter(|suite| suite != CLI_SUITE && suite != FLEET_SUITE);
    let mut command = create_test_command()?;
    command.args(["--lib", "--bins"]).args(suites.map(|suite| format!("--test={suite}")));
    run_command(&mut command).and(run_command(create_test_command()?.arg("--doc")))
}

pub fn run_suite(name: &str) -> anyhow::Result<()> {
    install_tools()?;
    run_command(create_test_command()?.arg(format!("--test={name}")))
}

/// Repeats the suites that depend on PostgreSQL's behaviour.
pub fn run_newest_postgres_tests() -> anyhow::Result<()> {
    install_tools()?;
    let mut command = create_test_command()?;
    command.args(["catalog", "cli", "plan", "postgres"].map(|suite| format!("--test={suite}")));
    run_command(command.env(POSTGRES_DIRECTORY_VARIABLE, install_newest_postgres()?))
}
