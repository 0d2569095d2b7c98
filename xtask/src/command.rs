//! Runs programs in the repository.

use std::env;
use std::ffi::OsStr;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, ensure};

pub fn get_repository_root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is inside the repository")
}

/// Returns a `cargo` command in the repository's root. `arguments` are separated by spaces.
pub fn create_cargo_command(arguments: &str) -> Command {
    create_command(env::var_os("CARGO").unwrap_or_else(|| "cargo".into()), arguments)
}

/// As [`create_cargo_command`], for another toolchain's `cargo`.
pub fn create_command(program: impl AsRef<OsStr>, arguments: &str) -> Command {
    let mut command = Command::new(program);
    // `cargo run` describes this package in these variables. Build scripts that watch them would
    // run again whenever builds alternate between `cargo xtask` and plain `cargo`.
    for (name, _) in env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            command.env_remove(name);
        }
    }
    command.args(arguments.split(' ')).current_dir(get_repository_root());
    command
}

/// Runs `command` with this process's output, and fails unless it succeeds.
pub fn run_command(command: &mut Command) -> anyhow::Result<()> {
    let words = std::iter::once(command.get_program()).chain(command.get_args());
    let text = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    let status = command.status().with_context(|| format!("cannot start `{text}`"))?;
    ensure!(status.success(), "`{text}` failed ({status})");
    Ok(())
}
