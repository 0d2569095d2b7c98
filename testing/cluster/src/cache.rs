//! The per-user cache of seeded databases and installed tools, shared by all checkouts.

use std::env;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use nix::unistd::Uid;

use crate::directory::{get_tree_size, remove_directory};
use crate::error::{Error, IoContext, Result};

/// The environment variable that overrides the cache directory.
pub const CACHE_DIRECTORY_VARIABLE: &str = "MUSTER_CACHE_DIRECTORY";

/// Returns the subdirectory `name` of the cache, creating it if necessary. Root's cache is not under
/// its home, because the database user must be able to run the tools in it.
pub fn get_cache_directory(name: &str) -> Result<PathBuf> {
    let root = match env::var_os(CACHE_DIRECTORY_VARIABLE) {
        Some(path) => PathBuf::from(path),
        None if Uid::effective().is_root() => PathBuf::from("/var/cache/muster"),
        None => env::home_dir().map(|home| home.join(".cache/muster")).ok_or_else(|| {
            Error::InvalidRequest(format!("no home directory: set {CACHE_DIRECTORY_VARIABLE}"))
        })?,
    };
    let path = root.join(name);
    fs::create_dir_all(&path)
        .and_then(|()| path.canonicalize())
        .with_action(|| format!("create {}", path.display()))
}

fn open_lock_file(path: &Path) -> Result<File> {
    File::options()
        .create(true)
        .append(true)
        .open(path)
        .with_action(|| format!("open {}", path.display()))
}

/// Waits for an exclusive lock on `path`, which lasts until the returned file is dropped.
pub fn lock_file(path: &Path) -> Result<File> {
    let file = open_lock_file(path)?;
    file.lock().with_action(|| format!("lock {}", path.display()))?;
    Ok(file)
}

/// Takes an exclusive lock on `path`, or returns `None` if another holder has a lock on it.
pub fn try_lock_file(path: &Path) -> Result<Option<File>> {
    let file = open_lock_file(path)?;
    Ok(file.try_lock().is_ok().then_some(file))
}

/// A locked file that is unlocked on drop.
#[derive(Debug)]
pub(crate) struct FileLock(pub(crate) File);

impl Drop for FileLock {
    /// Closing the file is not enough: a child that another thread forks shares the lock until its exec.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

/// A directory in a cache.
///
/// Invariant: the directory is complete, because it gets its name by a rename, and it is not
/// evicted while this value holds the shared lock. The lock file's time is that of its last use.
#[derive(Debug)]
pub(crate) struct CacheEntry {
    pub(crate) path: PathBuf,
    _usage_lock: FileLock,
}

impl CacheEntry {
    /// Opens the entry `key`. If it is missing, one of the concurrent callers runs `build` with the
    /// path to create, and the others wait for it.
    pub(crate) fn open(
        cache_directory: &Path,
        key: &str,
        build: impl FnOnce(&Path) -> Result<()>,
    ) -> Result<Self> {
        let path = cache_directory.join(key);
        let usage_lock = open_lock_file(&path.with_extension("lock"))?;
        (usage_lock.lock_shared())
            .and_then(|()| usage_lock.set_modified(SystemTime::now()))
            .with_action(|| format!("lock {}", path.display()))?;
        let _build_lock = lock_file(&path.with_extension("build"))?;
        if !path.exists() {
            let partial_path = path.with_extension("partial");
            remove_directory(&partial_path)?;
            build(&partial_path).inspect_err(|_| drop(remove_directory(&partial_path)))?;
            fs::rename(&partial_path, &path)
                .with_action(|| format!("create {}", path.display()))?;
        }
        Ok(Self { path, _usage_lock: FileLock(usage_lock) })
    }

    /// Removes the entry, unless another value holds its lock.
    pub(crate) fn evict(self) -> Result<()> {
        let (path, partial_path) = (self.path.clone(), self.path.with_extension("partial"));
        drop(self);
        match try_lock_file(&path.with_extension("lock"))? {
            Some(_lock) if fs::rename(&path, &partial_path).is_ok() => {
                remove_directory(&partial_path)
            }
            _ => Ok(()),
        }
    }
}

/// Removes abandoned builds, and the least recently used entries beyond `size_max` bytes in total.
/// Entries in use stay.
pub(crate) fn evict_entries(cache_directory: &Path, size_max: u64) -> Result<()> {
    let mut lock_paths: Vec<PathBuf> = fs::read_dir(cache_directory)
        .with_action(|| format!("list {}", cache_directory.display()))?
        .filter_map(|entry| Some(entry.ok()?.path()))
        .filter(|path| path.extension().is_some_and(|extension| extension == "lock"))
        .collect();
    lock_paths.sort_by_cached_key(|path| path.metadata().and_then(|data| data.modified()).ok());
    let mut kept_size = 0;
    for lock_path in lock_paths.iter().rev() {
        let (path, partial_path) =
            (lock_path.with_extension(""), lock_path.with_extension("partial"));
        let size = get_tree_size(&path);
        let Some(_lock) = try_lock_file(lock_path)? else {
            kept_size += size;
            continue;
        };
        remove_directory(&partial_path)?;
        if kept_size + size <= size_max {
            kept_size += size;
        } else if fs::rename(&path, &partial_path).is_ok() {
            remove_directory(&partial_path)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    fn build_entry(path: &Path) -> Result<()> {
        fs::create_dir(path).unwrap();
        fs::write(path.join("contents"), [0; 100]).unwrap();
        Ok(())
    }

    #[test]
    fn concurrent_callers_build_once() {
        let cache = tempfile::tempdir().unwrap();
        let build_count = AtomicUsize::new(0);
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| {
                    let build = |path: &Path| {
                        build_count.fetch_add(1, Ordering::Relaxed);
                        build_entry(path)
                    };
                    let entry = CacheEntry::open(cache.path(), "key", build).unwrap();
                    assert!(entry.path.join("contents").exists());
                });
            }
        });
        assert_eq!(build_count.into_inner(), 1);
    }

    #[test]
    fn eviction_keeps_entries_in_use_and_the_most_recent() {
        let cache = tempfile::tempdir().unwrap();
        let _in_use = CacheEntry::open(cache.path(), "in_use", build_entry).unwrap();
        // The duplicates stand for those of a forked child.
        let _duplicates = ["reused", "old", "reused"].map(|key| {
            let entry = CacheEntry::open(cache.path(), key, build_entry).unwrap();
            entry._usage_lock.0.try_clone().unwrap()
        });
        evict_entries(cache.path(), 150).unwrap();
        let exists = ["in_use", "reused", "old"].map(|key| cache.path().join(key).exists());
        assert_eq!(exists, [true, true, false]);
    }
}
