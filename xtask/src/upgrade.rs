//! Tests the upgrade from each release, with that release's own binary.

use std::path::PathBuf;

use muster_cluster::{RELEASE_COMMITS, install_postgres, install_release};

use crate::command::{create_cargo_command, get_repository_root, run_command};
use crate::rust::TESTED_PACKAGES;

/// Returns the binaries, oldest first.
pub fn install_releases() -> anyhow::Result<Vec<PathBuf>> {
    let install = |commit| Ok(install_release(get_repository_root(), commit)?);
    RELEASE_COMMITS.into_iter().map(install).collect()
}

pub fn run() -> anyhow::Result<()> {
    install_postgres()?;
    install_releases()?;
    let test = format!("test {TESTED_PACKAGES} --test cli -- release_upgrade:: rolling_upgrade::");
    run_command(&mut create_cargo_command(&test))
}
