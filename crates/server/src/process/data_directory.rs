//! The directory in which a node keeps what a restore of the database must not undo, and its caches.

use std::fs::{DirBuilder, File, TryLockError};
use std::path::{Path, PathBuf};

use crate::{Config, ConfigError, ServerError};

/// No other node can open the directory until this is dropped.
pub(crate) struct DataDirectory {
    path: PathBuf,
    _lock: File,
}

impl DataDirectory {
    /// Creates the directory if it is missing.
    pub fn open(config: &Config) -> Result<Self, ServerError> {
        let path = config.data_directory.clone().map_or_else(|| get_default_path(config), Ok)?;
        match lock_directory(&path) {
            Ok(lock) => Ok(Self { path, _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(ServerError::DataDirectoryInUse(path)),
            Err(TryLockError::Error(source)) => Err(ServerError::DataDirectory { path, source }),
        }
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }
}

/// The nodes of one machine have different addresses, and a restarted node has the same.
fn get_default_path(config: &Config) -> Result<PathBuf, ConfigError> {
    let refuse =
        || ConfigError::Invalid("the user has no home directory; set data_directory".into());
    let name = format!("node-{}", config.listen).replace([':', '[', ']'], "_");
    Ok(dirs::data_local_dir().ok_or_else(refuse)?.join("muster").join(name))
}

/// A full disk may have no room for a lock file.
fn lock_directory(path: &Path) -> Result<File, TryLockError> {
    let mut builder = DirBuilder::new();
    #[cfg(unix)]
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    let open_file = builder.recursive(true).create(path).and_then(|()| File::open(path));
    let file = open_file.map_err(TryLockError::Error)?;
    file.try_lock().map(|()| file)
}
