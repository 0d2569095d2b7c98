//! Temporary directories, and copying and removal of directory trees.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown, symlink};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use crate::error::{IoContext, Result};
use crate::watchdog::Watchdog;

const COPY_THREAD_COUNT: usize = 8;

/// The second attempt follows the exit of the processes that were writing to the directory.
const REMOVE_SCRIPT: &str = r#"sleep 1; rm -rf "$1"; sleep 6; rm -rf "$1""#;
const REMOVE_TIMEOUT: Duration = Duration::from_secs(120);
const REMOVE_INTERVAL: Duration = Duration::from_millis(100);

/// A directory that is removed on drop, or when this process exits for any reason. Other users can
/// traverse it but not list it, so it can hold the directory of a database.
pub struct TemporaryDirectory {
    directory: tempfile::TempDir,
    _watchdog: Watchdog,
}

impl TemporaryDirectory {
    /// Creates the directory under the system's temporary directory.
    pub fn create() -> Result<Self> {
        Self::create_in(&std::env::temp_dir())
    }

    pub fn create_in(parent: &Path) -> Result<Self> {
        let directory = tempfile::Builder::new()
            .prefix("muster-")
            .permissions(Permissions::from_mode(0o711))
            .tempdir_in(parent)
            .with_action(|| format!("create a directory in {}", parent.display()))?;
        let watchdog = Watchdog::start(REMOVE_SCRIPT, &[directory.path().as_os_str()])?;
        Ok(Self { directory, _watchdog: watchdog })
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }
}

impl Drop for TemporaryDirectory {
    /// Processes that have just been told to end can still add files, which fails a removal.
    fn drop(&mut self) {
        let deadline = Instant::now() + REMOVE_TIMEOUT;
        while fs::remove_dir_all(self.get_path())
            .is_err_and(|error| error.kind() == ErrorKind::DirectoryNotEmpty)
            && Instant::now() < deadline
        {
            thread::sleep(REMOVE_INTERVAL);
        }
    }
}

/// Removes `path` and its contents, if it exists.
pub(crate) fn remove_directory(path: &Path) -> Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_action(|| format!("remove {}", path.display())),
    }
}

/// Replaces `destination` with a copy of `source`, with the same owners and modes. Files are copied
/// in parallel, and share their blocks on a file system that supports it.
pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    remove_directory(destination)?;
    copy_tree(source, destination)
        .with_action(|| format!("copy {} to {}", source.display(), destination.display()))
}

fn copy_tree(source: &Path, destination: &Path) -> io::Result<()> {
    let mut files = Vec::new();
    create_directories(source, destination, &mut files)?;
    let next_index = AtomicUsize::new(0);
    let copy_files = || {
        while let Some((from, to)) = files.get(next_index.fetch_add(1, Ordering::Relaxed)) {
            fs::copy(from, to)?;
            copy_owner(from, to)?;
        }
        Ok(())
    };
    thread::scope(|scope| {
        let workers: Vec<_> = (0..COPY_THREAD_COUNT).map(|_| scope.spawn(copy_files)).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a copy thread panicked"))
    })
}

/// Reproduces the directories and symbolic links of `source`, and lists the files to copy.
fn create_directories(
    source: &Path,
    destination: &Path,
    files: &mut Vec<(PathBuf, PathBuf)>,
) -> io::Result<()> {
    fs::create_dir_all(destination)?;
    fs::set_permissions(destination, fs::metadata(source)?.permissions())?;
    copy_owner(source, destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let (file_type, to) = (entry.file_type()?, destination.join(entry.file_name()));
        if file_type.is_dir() {
            create_directories(&entry.path(), &to, files)?;
        } else if file_type.is_symlink() {
            symlink(fs::read_link(entry.path())?, to)?;
        } else if file_type.is_file() {
            files.push((entry.path(), to));
        }
    }
    Ok(())
}

fn copy_owner(from: &Path, to: &Path) -> io::Result<()> {
    let metadata = fs::metadata(from)?;
    lchown(to, Some(metadata.uid()), Some(metadata.gid()))
}

/// The total length of the files under `path`; 0 if it does not exist.
pub(crate) fn get_tree_size(path: &Path) -> u64 {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    entries
        .filter_map(|entry| Some((entry.metadata().ok()?, entry.path())))
        .map(|(data, path)| if data.is_dir() { get_tree_size(&path) } else { data.len() })
        .sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_is_removed_while_files_are_still_being_added() {
        let directory = TemporaryDirectory::create().unwrap();
        let path = &directory.get_path().to_owned();
        let (sender, started) = std::sync::mpsc::channel();
        thread::scope(|scope| {
            for writer in 0..4 {
                let sender = sender.clone();
                scope.spawn(move || {
                    for index in 0..5000 {
                        let _ = fs::write(path.join(format!("{writer}-{index}")), "");
                        (index == 500).then(|| sender.send(()));
                    }
                });
            }
            started.recv().unwrap();
            drop(directory);
        });
        assert!(!path.exists());
    }
}
