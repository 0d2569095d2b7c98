//! The operating system user that runs database servers. PostgreSQL refuses to run as root.

use std::fs;
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;

use nix::unistd::{Uid, User};

use crate::error::{IoContext, Result};

/// The user and group ids of `nobody` on Linux.
const NOBODY_IDS: (u32, u32) = (65_534, 65_534);

/// The user and group ids to switch to, or `None` if this process is already unprivileged.
static DATABASE_IDS: LazyLock<Option<(u32, u32)>> = LazyLock::new(|| {
    Uid::effective().is_root().then(|| match User::from_name("postgres") {
        Ok(Some(user)) => (user.uid.as_raw(), user.gid.as_raw()),
        _ => NOBODY_IDS,
    })
});

/// Makes `command` run as the database user, in a working directory that this user can enter.
pub(crate) fn use_database_user(command: &mut Command) -> &mut Command {
    if let Some((user_id, group_id)) = *DATABASE_IDS {
        command.uid(user_id).gid(group_id).env("HOME", "/nonexistent");
    }
    command.current_dir("/")
}

/// Makes `path` private to the database user.
fn give_to_database_user(path: &Path, mode: u32) -> Result<()> {
    fs::set_permissions(path, fs::Permissions::from_mode(mode))
        .and_then(|()| chown(path, DATABASE_IDS.map(|ids| ids.0), DATABASE_IDS.map(|ids| ids.1)))
        .with_action(|| format!("set the owner and mode of {}", path.display()))
}

/// Creates `path` if necessary, private to the database user.
pub(crate) fn create_private_directory(path: &Path) -> Result<()> {
    fs::create_dir_all(path).with_action(|| format!("create {}", path.display()))?;
    give_to_database_user(path, 0o700)
}

/// Writes a file for the database user, in a directory that is private to this user.
pub(crate) fn write_private_file(path: &Path, contents: &str) -> Result<()> {
    fs::write(path, contents).with_action(|| format!("write {}", path.display()))?;
    give_to_database_user(path, 0o600)
}
