//! The device's attachments: its files, the writes that name them, and their transfers.
//!
//! Invariant: a file that a pending write or an unacknowledged rejection names is never deleted, and
//! one that an accepted write names is deleted only after a node has confirmed it.

mod api;
mod cache;
mod downloads;
mod drafts;
mod uploads;
mod uses;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

pub use api::*;
use bytes::Bytes;
pub(crate) use cache::ORPHAN_RETENTION;
use downloads::Downloads;
use drafts::Draft;
use muster_plan::AttachmentHash;
use muster_protocol::{
    ATTACHMENT_CHUNK_SIZE, AttachmentReply, AttachmentRequest, Outline, Preimage,
};
use uploads::Uploads;

use crate::store::{
    ATTACHMENTS_SUFFIX, AttachmentStore, FileRecord, FileState, RESERVE_SUFFIX, Reserve, UseState,
    append_suffix,
};
use crate::{Error, MutationId, StorageLimits, Time};

/// The longest delay between two attempts of a transfer that the node or its storage has failed.
const FAILURE_DELAY_MAX: Duration = Duration::from_secs(30);
/// A salvage reads the whole database, and can fail again, as on a full disk.
const SALVAGE_INTERVAL: Duration = Duration::from_secs(60);

/// Knows nothing of the link and the queries.
pub(crate) struct Attachments {
    /// The time of the input that is being handled.
    pub now: Time,
    store_path: PathBuf,
    reserved_size: u64,
    /// `None` until the first file or write needs it.
    store: Option<AttachmentStore>,
    cache_size_max: u64,
    drafts: BTreeMap<u64, Draft>,
    uploads: Uploads,
    downloads: Downloads,
    /// That of the connection's last checkpoint. Transfers start after the first, and so after the backlog.
    epoch: Option<u64>,
    /// The last verdict when the states of the writes were updated. `None` if they are outdated.
    updated_id: Option<MutationId>,
    /// The store has the uses of a write that may not be saved.
    pub has_unsaved_write: bool,
    /// Until when each file that was just requested or read is not evicted.
    leases: BTreeMap<AttachmentHash, Duration>,
    /// When to compare the cache with its limit.
    trim_at: Option<Duration>,
    /// False from a search that has found no file to evict until the cache changes.
    pub may_have_idle_files: bool,
    /// When rows last found the disk full, and the size of the files that gave way.
    last_shortage: Option<(Duration, u64)>,
    /// A deleted file still has chunks.
    pub has_garbage: bool,
    /// The earliest time of the next [`Self::salvage_store`].
    salvage_at: Duration,
    /// The files whose status may have changed, in order.
    changed_hashes: Vec<AttachmentHash>,
    /// A failure that the device's status reports.
    pub error: Option<String>,
}

/// The delay after `failure_count` consecutive failures.
fn get_retry_delay(failure_count: u32, delay_max: Duration) -> Duration {
    Duration::from_millis(500 << failure_count.min(12)).min(delay_max)
}

fn open_reserve(store_path: &Path, size: u64) -> Reserve {
    Reserve::new(append_suffix(store_path, RESERVE_SUFFIX), size)
}

/// Also returns the damage that the opening has met.
fn open_store(
    store_path: &Path,
    reserved_size: u64,
    checks_chunks: bool,
) -> Result<(Option<AttachmentStore>, Option<String>), Error> {
    let (store, damage) = match AttachmentStore::open_salvaged(store_path, checks_chunks) {
        Err(error @ Error::StoreCorrupt(_)) => (None, Some(error)),
        result => result?,
    };
    let store = store.map(|store| store.with_reserve(open_reserve(store_path, reserved_size)));
    Ok((store, damage.map(|error| format!("attachments: {error}"))))
}

impl Attachments {
    /// A damaged file fails only the operations that need it. `last_id` is the last saved write.
    pub fn open(
        store_path: &Path,
        limits: StorageLimits,
        last_id: MutationId,
    ) -> Result<Self, Error> {
        let (store, error) = open_store(store_path, limits.reserved_size, false)?;
        if let Some(store) = &store {
            // After a failure they stay until the next opening, and pin too much.
            let _ = store.delete_drafts().and_then(|()| store.delete_uses_after(last_id));
        }
        Ok(Self {
            now: Time::default(),
            has_garbage: store.is_some(),
            salvage_at: Duration::ZERO,
            may_have_idle_files: false,
            last_shortage: None,
            trim_at: store.as_ref().map(|_| Duration::ZERO),
            store_path: store_path.to_owned(),
            reserved_size: limits.reserved_size,
            store,
            cache_size_max: limits.attachment_cache_size,
            drafts: BTreeMap::new(),
            uploads: Uploads::default(),
            downloads: Downloads::default(),
            epoch: None,
            updated_id: None,
            has_unsaved_write: false,
            leases: BTreeMap::new(),
            changed_hashes: Vec::new(),
            error,
        })
    }

    /// Replaces the database if an operation has met damage.
    pub fn salvage_store(&mut self) -> Result<(), Error> {
        let is_due = self.salvage_at <= self.now.monotonic;
        let Some(store) = self.store.as_ref().filter(|store| is_due && store.is_damaged.get())
        else {
            return Ok(());
        };
        self.salvage_at = self.now.monotonic + SALVAGE_INTERVAL;
        // A failed read can look like damage.
        match store.check_tables(true) {
            Err(Error::StoreCorrupt(_)) => {}
            result => return result.map(|()| store.is_damaged.set(false)),
        }
        let states = [FileState::Local, FileState::Due, FileState::Downloaded];
        let hashes = states.map(|state| store.list_files(state, usize::MAX).unwrap_or_default());
        self.store = None;
        match open_store(&self.store_path, self.reserved_size, true) {
            Ok((store, damage)) => {
                (self.store, self.error, self.updated_id) = (store, damage, None);
                self.changed_hashes.extend(hashes.concat());
                self.has_garbage = true;
                self.drafts.clear();
                self.cancel_downloads();
            }
            // Without its store, the device would push writes without their proofs.
            Err(error) => return self.get_store().and(Err(error)),
        }
        Ok(())
    }

    fn get_store(&mut self) -> Result<&AttachmentStore, Error> {
        if self.store.is_none() {
            let store =
                AttachmentStore::create(&append_suffix(&self.store_path, ATTACHMENTS_SUFFIX))?;
            self.store =
                Some(store.with_reserve(open_reserve(&self.store_path, self.reserved_size)));
        }
        Ok(self.store.as_ref().expect("it was just created"))
    }

    fn find_file(&self, hash: AttachmentHash) -> Result<Option<FileRecord>, Error> {
        self.store.as_ref().map_or(Ok(None), |store| store.find_file(hash))
    }

    /// `None` unless the device has every chunk.
    fn find_whole_file(&self, hash: AttachmentHash) -> Result<Option<FileRecord>, Error> {
        Ok(self
            .find_file(hash)?
            .filter(|file| !matches!(file.state, FileState::Partial | FileState::Damaged)))
    }

    fn has_use(&self, hash: AttachmentHash, state: UseState) -> Result<bool, Error> {
        self.store.as_ref().map_or(Ok(false), |store| store.has_use(hash, state))
    }

    pub fn get_status(&self, hash: AttachmentHash) -> Result<AttachmentStatus, Error> {
        use AttachmentState::*;
        let file = self.find_file(hash)?;
        let size = file.map(|file| file.size);
        let (state, chunk_count) = match file.map(|file| file.state) {
            Some(FileState::Local) if self.has_use(hash, UseState::Pending)? => (Uploading, 0),
            Some(FileState::Local) => (Local, 0),
            Some(FileState::Due) => (Uploading, self.uploads.count_saved_chunks(hash)),
            Some(FileState::Uploaded | FileState::Downloaded | FileState::AddedAgain) => {
                (Stored, u32::MAX)
            }
            // Another device may have uploaded the file, so the node's answer decides.
            Some(FileState::Damaged) => match self.downloads.get_progress(hash) {
                (Downloading, _) if self.epoch.is_some() => (Downloading, 0),
                _ => (Damaged, 0),
            },
            _ => self.downloads.get_progress(hash),
        };
        let transferred_size =
            (u64::from(chunk_count) * ATTACHMENT_CHUNK_SIZE as u64).min(size.unwrap_or(0));
        Ok(AttachmentStatus { hash, state, size, transferred_size })
    }

    /// The status of each file that has changed since the last call.
    pub fn take_changes(&mut self) -> Vec<AttachmentStatus> {
        let mut hashes = std::mem::take(&mut self.changed_hashes);
        hashes.dedup();
        hashes.into_iter().filter_map(|hash| self.get_status(hash).ok()).collect()
    }

    /// The count and the size of the files that a write names, and that no node has confirmed.
    pub fn measure_unsent_files(&self) -> Result<(u64, u64), Error> {
        self.store.as_ref().map_or(Ok((0, 0)), AttachmentStore::measure_unsent_files)
    }

    pub fn read_bytes(&mut self, hash: AttachmentHash, offset: u64) -> Result<Bytes, Error> {
        self.get_status(hash)?.require_available()?;
        let file = self.find_whole_file(hash)?.ok_or(Error::AttachmentAbsent(hash))?;
        self.renew_lease(hash);
        if offset == 0 {
            self.record_access(file);
        }
        if offset >= file.size {
            return Ok(Bytes::new());
        }
        let chunk_size = ATTACHMENT_CHUNK_SIZE as u64;
        let chunk = self.load_chunk(file, (offset / chunk_size) as u32)?;
        Ok(chunk.slice(chunk.len().min((offset % chunk_size) as usize)..))
    }

    fn load_chunk(&mut self, file: FileRecord, index: u32) -> Result<Bytes, Error> {
        self.read_file(file, |store| store.load_chunk(file.id, index))
    }

    fn load_outline(&mut self, file: FileRecord) -> Result<(Outline, Preimage), Error> {
        self.read_file(file, |store| {
            Some(store.load_outline(file.id, file.size)?)
                .filter(|(outline, _)| outline.hash == file.hash)
                .ok_or_else(|| Error::from_corruption("an attachment has another hash"))
        })
    }

    /// If `read` shows that `file` is damaged, a copy of the server's is deleted. Damage to a table can
    /// hide intact chunks, so an only copy counts as damaged only in a database that has none.
    fn read_file<T>(
        &mut self,
        file: FileRecord,
        read: impl Fn(&AttachmentStore) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let is_corrupt = |result: &Result<T, Error>| matches!(result, Err(Error::StoreCorrupt(_)));
        let store = self.get_store()?;
        let (mut result, mut check) = (read(store), Ok(()));
        if is_corrupt(&result) && file.state != FileState::Partial {
            check = store.check_tables(true);
        }
        if let Err(Error::StoreCorrupt(_)) = check {
            store.is_damaged.set(true);
            self.salvage_store()?;
            result = read(self.get_store()?);
        }
        if !is_corrupt(&result) {
            return result;
        }
        if !matches!(file.state, FileState::Local | FileState::Due) {
            self.delete_file(file)?;
            return Err(Error::AttachmentAbsent(file.hash));
        }
        // A salvage has marked the file itself.
        if self.find_whole_file(file.hash)?.is_some() {
            check?;
            self.set_file_state(file, FileState::Damaged)?;
        }
        Err(Error::AttachmentDamaged(file.hash))
    }

    fn set_file_state(&mut self, file: FileRecord, state: FileState) -> Result<(), Error> {
        self.changed_hashes.push(file.hash);
        self.get_store()?.set_file_state(file.id, state)
    }

    fn delete_file(&mut self, file: FileRecord) -> Result<(), Error> {
        self.changed_hashes.push(file.hash);
        self.has_garbage = true;
        self.downloads.forget_file(file.hash);
        self.get_store()?.delete_file(file.id)
    }

    pub fn receive_checkpoint(&mut self, epoch: u64) {
        self.epoch = Some(epoch);
    }

    pub fn end_connection(&mut self) {
        if self.epoch.take().is_some() {
            self.uploads.end_connection();
            self.downloads.end_connection();
        }
    }

    /// The requests that may be sent now.
    pub fn create_requests(&mut self) -> Vec<AttachmentRequest> {
        let mut requests = Vec::new();
        if let Some(epoch) = self.epoch {
            self.downloads.create_requests(&mut requests);
            if let Err(error) = self.create_upload_requests(epoch, &mut requests) {
                self.postpone_uploads(error.to_string(), Duration::ZERO);
            }
        }
        requests
    }

    pub fn receive_reply(&mut self, reply: AttachmentReply) {
        let result = match reply {
            AttachmentReply::Chunk { hash, size, index, bytes } => {
                return self.receive_chunk(hash, size, index, &bytes);
            }
            AttachmentReply::DownloadFailed { hash, failure } => {
                return self.receive_download_failure(hash, failure);
            }
            AttachmentReply::Resume { hash, next_index } => {
                return self.receive_progress(hash, Some(next_index));
            }
            AttachmentReply::Saved { hash } => return self.receive_progress(hash, None),
            AttachmentReply::UploadFailed { hash, error } => {
                return self.receive_upload_failure(hash, error);
            }
            AttachmentReply::Stored { hash } => self.receive_confirmation(hash),
            AttachmentReply::Checked(result) => self.receive_check(result),
        };
        if let Err(error) = result {
            self.postpone_uploads(error.to_string(), Duration::ZERO);
        }
    }

    /// When [`Self::handle_timeout`] has work besides `has_garbage`.
    pub fn get_deadline(&self) -> Option<Duration> {
        [self.trim_at, self.uploads.retry_at, self.downloads.get_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn handle_timeout(&mut self) {
        let now = self.now.monotonic;
        self.uploads.retry_at.take_if(|time| *time <= now);
        self.downloads.handle_timeout(now);
        let mut result = Ok(());
        if self.trim_at.take_if(|time| *time <= now).is_some() {
            result = self.trim_cache();
        }
        if let Err(error) = result.and_then(|()| self.collect_garbage()) {
            self.error = Some(error.to_string());
        }
    }
}
