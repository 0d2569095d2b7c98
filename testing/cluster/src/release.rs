//! Builds the `muster` binary of a released commit, for the tests of upgrades.

use std::path::{Path, PathBuf};
use std::process::Command;

use crate::cache::{get_cache_directory, lock_file};
use crate::command::run_command;
use crate::directory::TemporaryDirectory;
use crate::error::Result;
use crate::tools::install_once;

/// The commits of 0.1.0 to 0.4.0.
pub const RELEASE_COMMITS: [&str; 4] = ["4f7e059", "5416902", "677f648b", "c9691df8"];

/// Returns the path of the binary in the cache. The first call builds it from the history of the git
/// repository at `repository_directory`.
pub fn install_release(repository_directory: &Path, commit: &str) -> Result<PathBuf> {
    let directory = get_cache_directory("tools")?.join(format!("muster-{commit}"));
    let _lock = lock_file(&directory.with_extension("lock"))?;
    install_once(&directory, || {
        let temporary_directory = TemporaryDirectory::create()?;
        let source_directory = temporary_directory.get_path();
        let archive_path = source_directory.join("source.tar");
        let mut archive = Command::new("git");
        archive.args(["archive", commit, "--output"]).arg(&archive_path);
        run_command(archive.current_dir(repository_directory), "")?;
        run_command(
            Command::new("tar").arg("xf").arg(archive_path).current_dir(source_directory),
            "",
        )?;
        let mut install = Command::new("cargo");
        install.args([
            "install",
            "--locked",
            "--debug",
            "--path=crates/cli",
            "--target-dir=target",
        ]);
        run_command(install.arg("--root").arg(&directory).current_dir(source_directory), "")
            .map(drop)
    })?;
    Ok(directory.join("bin/muster"))
}
