//! Deletes files: those beyond the cache's limit, those in the way of a write, and orphans.

use std::time::Duration;

use muster_plan::AttachmentHash;

use super::Attachments;
use crate::store::{FileRecord, FileState, UseState};
use crate::{Error, MutationId};

/// A reader asks for the next chunk within this time.
const LEASE_DURATION: Duration = Duration::from_secs(5);
/// A file that was added and that no write needs may belong to a form that is not saved yet.
pub(crate) const ORPHAN_RETENTION: Duration = Duration::from_secs(30 * 86_400);
/// A prefetch evicts no file that was used or prefetched within this time.
const PREFETCH_PROTECTION_MS: u64 = 3_600_000;
/// What a write that has found the disk full waits for: 4 MB.
const FREEING_STEP_COUNT: usize = 8;
/// What gives way to rows at first. It doubles with each shortage that follows within the interval.
const SHORTAGE_SIZE_MIN: u64 = 4 << 20;
const SHORTAGE_INTERVAL: Duration = Duration::from_secs(60);

impl Attachments {
    pub(super) fn renew_lease(&mut self, hash: AttachmentHash) {
        let end = self.now.monotonic + LEASE_DURATION;
        self.leases.insert(hash, end);
        self.trim_at.get_or_insert(end);
    }

    pub(super) fn record_access(&mut self, file: FileRecord) {
        // A full disk must not keep a file from being read.
        let _ = self.store.as_ref().map(|store| store.record_access(file.id, self.now.unix_ms));
    }

    pub(super) fn has_room_to_prefetch(&self, size: u64) -> Result<bool, Error> {
        let start_ms = self.now.unix_ms.saturating_sub(PREFETCH_PROTECTION_MS);
        let recent_size =
            self.store.as_ref().map_or(Ok(0), |store| store.measure_cache(start_ms))?;
        Ok(recent_size + size <= self.cache_size_max)
    }

    /// The evictable files that nobody is reading or waiting for, least recently used first.
    fn list_idle_files(&mut self) -> Result<Vec<AttachmentHash>, Error> {
        self.leases.retain(|_, end| *end > self.now.monotonic);
        let mut hashes =
            self.store.as_ref().map_or(Ok(Vec::new()), |store| store.list_evictable_files())?;
        hashes.retain(|hash| !self.leases.contains_key(hash) && !self.downloads.is_active(*hash));
        Ok(hashes)
    }

    /// Returns the size of the file.
    fn evict_file(&mut self, hash: AttachmentHash) -> Result<u64, Error> {
        let Some(file) = self.find_file(hash)? else { return Ok(0) };
        self.delete_file(file).map(|()| file.size)
    }

    pub(super) fn trim_cache(&mut self) -> Result<(), Error> {
        self.leases.retain(|_, end| *end > self.now.monotonic);
        self.trim_at = self.leases.values().copied().max();
        let Some(store) = &self.store else { return Ok(()) };
        for hash in store.list_deferred_erasures()? {
            self.evict_file(hash)?;
        }
        let size = self.get_store()?.measure_cache(0)?;
        self.may_have_idle_files = size > 0;
        self.evict_idle_files(size.saturating_sub(self.cache_size_max))
    }

    /// Evicts files of at least `size` bytes, as far as there are any.
    fn evict_idle_files(&mut self, mut size: u64) -> Result<(), Error> {
        let mut hashes = if size > 0 { self.list_idle_files()? } else { Vec::new() }.into_iter();
        while let Some(hash) = hashes.next().filter(|_| size > 0) {
            size = size.saturating_sub(self.evict_file(hash)?);
        }
        Ok(())
    }

    /// One short step.
    pub(super) fn collect_garbage(&mut self) -> Result<(), Error> {
        if let (true, Some(store)) = (std::mem::take(&mut self.has_garbage), &self.store) {
            self.has_garbage = store.delete_chunks()?;
            if !self.has_garbage {
                store.truncate_log()?;
            }
        }
        Ok(())
    }

    /// Something has found the disk full. Frees some space, and returns whether it did.
    pub fn free_space(&mut self) -> bool {
        let mut delete_chunks = || -> Result<bool, Error> {
            let Some(store) = &self.store else { return Ok(false) };
            if !store.delete_chunks()? {
                let Some(&hash) = self.list_idle_files()?.first() else { return Ok(false) };
                self.evict_file(hash)?;
            }
            self.has_garbage = true;
            // The next step needs the WAL's space.
            self.get_store()?.truncate_log().map(|_| true)
        };
        let step_count =
            (0..FREEING_STEP_COUNT).take_while(|_| delete_chunks() == Ok(true)).count();
        self.may_have_idle_files = step_count == FREEING_STEP_COUNT;
        step_count > 0
    }

    /// Nobody knows how much a list or a large set needs, and each attempt makes the node send it again.
    pub fn free_space_for_rows(&mut self) {
        let now = self.now.monotonic;
        let recent = self.last_shortage.filter(|(time, _)| now < *time + SHORTAGE_INTERVAL);
        let size = recent.map_or(SHORTAGE_SIZE_MIN, |(_, size)| size.saturating_mul(2));
        // The files of the last shortage have not freed their space yet.
        if !self.has_garbage {
            self.last_shortage = Some((now, size));
            self.error = self
                .evict_idle_files(size)
                .err()
                .map(|error| error.to_string())
                .or(self.error.take());
        }
        self.free_space();
    }

    pub fn remove_file(&mut self, hash: AttachmentHash) -> Result<(), Error> {
        self.downloads.cancel_download(hash);
        self.changed_hashes.push(hash);
        let Some(file) = self.find_file(hash)? else { return Ok(()) };
        if file.state == FileState::Due
            || self.has_use(hash, UseState::Pending)?
            || self.has_use(hash, UseState::Reported)?
        {
            return Err(Error::AttachmentInUse(hash));
        }
        self.delete_file(file)
    }

    pub fn cancel_downloads(&mut self) {
        self.changed_hashes.extend(self.downloads.cancel_all());
    }

    /// Erases every file that the server has, because the user may have lost the right to it. The
    /// writes up to `expired_id` have left the store. Downloads start again, so a node decides on them.
    pub fn erase_cache(&mut self, expired_id: MutationId) -> Result<(), Error> {
        let result = self.erase_files(expired_id);
        let (Err(Error::StoreCorrupt(cause)), Some(store)) = (&result, &mut self.store) else {
            return result;
        };
        if store.reset_cache().is_err() {
            return self.salvage_store().and_then(|()| self.erase_files(expired_id));
        }
        self.error = Some(format!("the cached attachments were deleted after damage: {cause}"));
        self.drafts.clear();
        self.cancel_downloads();
        Ok(())
    }

    fn erase_files(&mut self, expired_id: MutationId) -> Result<(), Error> {
        let Some(store) = &self.store else { return Ok(()) };
        store.expire_uses(expired_id)?;
        store.defer_erasures()?;
        for hash in store.list_erasable_files()? {
            self.evict_file(hash)?;
        }
        while self.has_garbage {
            self.collect_garbage()?;
        }
        Ok(())
    }

    /// See [`crate::store::AttachmentStore::delete_orphans`].
    pub fn expire_files(
        &mut self,
        expired_id: MutationId,
        start_ms: u64,
        before_ms: u64,
    ) -> Result<(), Error> {
        self.discard_idle_drafts();
        let Some(store) = &self.store else { return Ok(()) };
        self.has_garbage = true;
        store.expire_uses(expired_id)?;
        store.delete_orphans(start_ms, before_ms)
    }
}
