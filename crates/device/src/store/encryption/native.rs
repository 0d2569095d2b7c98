//! The encrypted stores that this process has open.

use std::collections::btree_map::{BTreeMap, Entry};
use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use rusqlite::{Connection, OpenFlags};

use super::{
    DATABASE_INDEXES, ENCRYPTED_SUFFIXES, EncryptionKey, KEY_SUFFIX, StoreFiles, check_subject,
    convert_store, find_store_key, vfs,
};
use crate::Error;
use crate::store::files::{ATTACHMENTS_SUFFIX, SALVAGE_SUFFIX, append_suffix};
use crate::store::raw_file::RawFile;

/// With `LOCK_RETRY_DELAY`, long enough for a process that was just killed to release its lock.
const LOCK_RETRY_COUNT: u32 = 10;
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(25);

static UNLOCKED_STORES: Mutex<Vec<Weak<UnlockedStore>>> = Mutex::new(Vec::new());

/// While it exists, the store's databases are opened with its key. Each open one keeps it.
pub struct UnlockedStore {
    absolute_path: PathBuf,
    pub(super) key: EncryptionKey,
}

/// Runs [`convert_store`] on the files at `store_path`. Keep the result until the device has opened.
pub fn unlock_store(
    store_path: &Path,
    key: Option<&EncryptionKey>,
    previous_key: Option<&EncryptionKey>,
) -> Result<Option<Arc<UnlockedStore>>, Error> {
    unlock_with(store_path, key.or(previous_key).is_some(), |files| {
        convert_store(files, key, previous_key).map(|()| key)
    })
}

/// Like [`unlock_store`], but fails before a conversion if the store does not accept `token`.
pub fn unlock_own_store(
    store_path: &Path,
    key: Option<&EncryptionKey>,
    previous_key: Option<&EncryptionKey>,
    token: Option<&str>,
) -> Result<Option<Arc<UnlockedStore>>, Error> {
    if let Some((key, token)) = key.zip(token) {
        let unlocked = unlock_unconverted_store(store_path, Some(key), previous_key)?;
        if unlocked.as_ref().map(|store| &store.key) != Some(key) {
            check_subject(store_path, token)?;
        }
    }
    unlock_store(store_path, key, previous_key)
}

/// Unlocks the store with the key that it has, if any.
pub(in crate::store) fn unlock_unconverted_store(
    store_path: &Path,
    key: Option<&EncryptionKey>,
    previous_key: Option<&EncryptionKey>,
) -> Result<Option<Arc<UnlockedStore>>, Error> {
    unlock_with(store_path, key.or(previous_key).is_some(), |files| {
        find_store_key(files, key, previous_key)
    })
}

/// `prepare_files` returns the key that the files have afterwards.
fn unlock_with<'a>(
    store_path: &Path,
    has_key: bool,
    prepare_files: impl FnOnce(&mut DiskFiles) -> Result<Option<&'a EncryptionKey>, Error>,
) -> Result<Option<Arc<UnlockedStore>>, Error> {
    if !has_key && !append_suffix(store_path, KEY_SUFFIX).exists() {
        return Ok(None);
    }
    // Closing any descriptor of a file releases its POSIX locks, so `files` keeps them to the end.
    let lock = lock_store(store_path)?;
    let mut files = DiskFiles { store_path, files: BTreeMap::new(), is_directory_synced: false };
    let key = prepare_files(&mut files)?;
    drop(files);
    drop(lock);
    let Some(key) = key.cloned() else { return Ok(None) };
    let absolute_path = std::path::absolute(store_path).map_err(convert_error)?;
    let store = Arc::new(UnlockedStore { absolute_path, key });
    let mut stores = UNLOCKED_STORES.lock().expect("no holder panics");
    stores.retain(|store| store.strong_count() > 0);
    stores.push(Arc::downgrade(&store));
    Ok(Some(store))
}

/// The connection has the lock that an open device has, and has read nothing.
fn lock_store(store_path: &Path) -> Result<Connection, Error> {
    let mut retry_count = 0;
    loop {
        let connection = crate::store::open_connection(store_path)?;
        match RawFile::new(&connection)?.lock_exclusively() {
            Err(Error::StoreInUse) if retry_count < LOCK_RETRY_COUNT => retry_count += 1,
            result => return result.map(|()| connection),
        }
        drop(connection);
        std::thread::sleep(LOCK_RETRY_DELAY);
    }
}

/// Uses the encrypting VFS if `path` is a database of an unlocked store.
pub(in crate::store) fn open_connection(
    path: &Path,
    flags: OpenFlags,
) -> Result<Connection, Error> {
    let stores = UNLOCKED_STORES.lock().expect("no holder panics").clone();
    // An empty path has no absolute form, and the caller refuses it.
    let stores = stores.iter().filter(|_| !path.as_os_str().is_empty());
    for store in stores.rev().filter_map(Weak::upgrade) {
        let absolute_path = std::path::absolute(path).map_err(convert_error)?;
        let is_file = |index: &usize| {
            let suffix = ENCRYPTED_SUFFIXES[*index];
            let has_suffix = |suffix| append_suffix(&store.absolute_path, suffix) == absolute_path;
            has_suffix(suffix) || (suffix == ATTACHMENTS_SUFFIX && has_suffix(SALVAGE_SUFFIX))
        };
        if let Some(file_index) = DATABASE_INDEXES.into_iter().find(is_file) {
            return Ok(vfs::open_connection(path, flags, Some((store, file_index)))?);
        }
    }
    // The web SDK's own VFS reports a failed read as such, and has the cipher.
    if cfg!(target_arch = "wasm32") {
        return Ok(Connection::open_with_flags(path, flags)?);
    }
    Ok(vfs::open_connection(path, flags, None)?)
}

fn convert_error(error: io::Error) -> Error {
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Error::StoreFull,
        _ => Error::Store(format!("cannot access its files for their encryption: {error}")),
    }
}

struct DiskFiles<'a> {
    store_path: &'a Path,
    files: BTreeMap<String, File>,
    is_directory_synced: bool,
}

impl DiskFiles<'_> {
    /// SQLite keeps the logs of a symbolic link beside its target.
    fn resolve_path(&self, suffix: &str) -> PathBuf {
        let database = suffix.trim_end_matches("-wal").trim_end_matches("-journal");
        let path = append_suffix(self.store_path, database);
        append_suffix(&path.canonicalize().unwrap_or(path), &suffix[database.len()..])
    }

    fn seek_file(&mut self, suffix: &str, offset: u64, creates: bool) -> io::Result<&mut File> {
        let path = self.resolve_path(suffix);
        let file = match self.files.entry(suffix.into()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let mut options = OpenOptions::new();
                #[cfg(unix)]
                std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
                entry.insert(options.read(true).write(true).create(creates).open(&path)?)
            }
        };
        file.seek(SeekFrom::Start(offset))?;
        Ok(file)
    }
}

impl StoreFiles for DiskFiles<'_> {
    fn read_at(&mut self, suffix: &str, mut bytes: &mut [u8], offset: u64) -> Result<usize, Error> {
        let file = match self.seek_file(suffix, offset, false) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
            result => result.map_err(convert_error)?,
        };
        let count = io::copy(&mut file.take(bytes.len() as u64), &mut bytes);
        Ok(count.map_err(convert_error)? as usize)
    }

    fn write_durably(&mut self, suffix: &str, bytes: &[u8], offset: u64) -> Result<(), Error> {
        let file = self.seek_file(suffix, offset, true).map_err(convert_error)?;
        file.write_all(bytes).and_then(|()| file.sync_data()).map_err(convert_error)?;
        // A power loss must not remove the key file, which this process or a killed one has created.
        if cfg!(unix) && !std::mem::replace(&mut self.is_directory_synced, true) {
            let path = self.resolve_path(KEY_SUFFIX).with_file_name(".");
            File::open(path).and_then(|item| item.sync_all()).map_err(convert_error)?;
        }
        Ok(())
    }

    fn truncate_file(&mut self, suffix: &str, size: u64) -> Result<(), Error> {
        self.seek_file(suffix, 0, false).and_then(|file| file.set_len(size)).map_err(convert_error)
    }
}
