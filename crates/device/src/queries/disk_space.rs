//! Shares a full disk: writes and lists get the space, and large sets give it up.

use std::time::Duration;

use super::{Effect, Queries};
use crate::query::Query;
use crate::store::{EvictionScope, ReserveShare};
use crate::write_log::WriteLog;
use crate::{Error, QueryId};

/// Each attempt makes the node send a set's manifest again.
const DOWNLOAD_BACKOFF_MAX: Duration = Duration::from_secs(60);
/// A list must settle within 30 s once the disk has space.
const LIST_BACKOFF_MAX: Duration = Duration::from_secs(20);
/// A list gets two parts of the reserve and then the lists' share, each in one attempt.
const RESERVE_ATTEMPT_COUNT: u32 = 3;
const FULL_DISK_MESSAGE: &str = "the disk of the device is full";

enum SpaceSource {
    /// Of the half that a new write may take.
    ReservePart,
    /// Parity, closed sets and unfinished downloads.
    UnshownData,
    /// Both WALs.
    Logs,
    /// Also the shown sets and the closed lists.
    CachedData,
}

impl Queries {
    /// One step of filling the reserve. A large set is not written until the reserve is full.
    pub(super) fn advance_reserve(&mut self) -> Result<bool, Error> {
        let is_following_set = || self.by_id.values().any(Query::is_following_set);
        if self.reserve.is_full() || !(self.is_reserve_due || is_following_set()) {
            return Ok(false);
        }
        self.is_reserve_due = self.reserve.add_block()?;
        if self.reserve.is_full() {
            self.is_reserved_space_exceeded = false;
            self.store.adapt_wal_size(self.reserve.get_size_max())?;
        }
        Ok(true)
    }

    /// Returns whether a part was left.
    fn release_reserve_part(&mut self) -> Result<bool, Error> {
        self.store.adapt_wal_size(0)?;
        self.reserve.release_part()
    }

    /// A new write did not fit. Frees some space, and returns whether it did. No shown row gives way
    /// while a WAL has space to free.
    pub fn free_write_space(&mut self, log: &mut WriteLog) -> bool {
        use SpaceSource::*;
        self.free_space(log, &[ReservePart, UnshownData, Logs, CachedData])
    }

    /// The same for a driver that measures the gain by the size of the confirmed data.
    pub fn free_disk_space(&mut self, log: &mut WriteLog) -> bool {
        use SpaceSource::*;
        self.free_space(log, &[ReservePart, CachedData, Logs])
    }

    /// Stops at the first of `sources` that frees space. The others refill the reserve, so
    /// `ReservePart` must be first, or it would free the same space for ever.
    fn free_space(&mut self, log: &mut WriteLog, sources: &[SpaceSource]) -> bool {
        // A query that is not open yet may be the next one that the application shows.
        let (unshown_scope, cached_scope) = match self.is_starting {
            true => (EvictionScope::FreePages, EvictionScope::UnusedLists),
            false => (EvictionScope::UnfinishedDownloads, EvictionScope::AllButOpenLists),
        };
        let mut results = sources.iter().map(|source| match source {
            SpaceSource::ReservePart => self.release_reserve_part(),
            SpaceSource::Logs => self.shrink_logs(log),
            _ if self.is_eviction_deferred => Ok(false),
            SpaceSource::CachedData if self.has_cached_files => Ok(false),
            SpaceSource::UnshownData => self.evict_cached_data(log, unshown_scope),
            SpaceSource::CachedData => self.evict_cached_data(log, cached_scope),
        });
        let result = results.find(|result| *result != Ok(false)).unwrap_or(Ok(false));
        result.unwrap_or_else(|error| {
            self.effects.push_back(Effect::Error(error.to_string()));
            false
        })
    }

    /// Frees space for what keeps the device in sync, which must fit even after writes have been refused.
    pub fn free_reserved_space(&mut self, log: &mut WriteLog, share: ReserveShare) -> bool {
        self.free_list_share(log) || self.evict_for_share(log, share)
    }

    /// The steps that precede the eviction of a shown set, which itself needs the rest of the reserve.
    fn free_list_share(&mut self, log: &mut WriteLog) -> bool {
        self.has_storage_shortage = true;
        !self.reserve.is_released(ReserveShare::Lists)
            && (self.free_space(log, &[SpaceSource::ReservePart, SpaceSource::UnshownData])
                || self.lend_reserve(ReserveShare::Lists))
    }

    fn evict_for_share(&mut self, log: &mut WriteLog, share: ReserveShare) -> bool {
        self.has_storage_shortage = true;
        // Freeing space refills the reserve, so lending the same share again is no progress.
        let was_released = self.reserve.is_released(share);
        self.free_disk_space(log) || self.lend_reserve(share) && !was_released
    }

    /// Returns whether any of `share` was left.
    pub(super) fn lend_reserve(&mut self, share: ReserveShare) -> bool {
        self.is_reserved_space_exceeded = true;
        self.reserve.release_share(share).unwrap_or(false)
    }

    /// Repeats `store`, which must change nothing if it fails, while the verdicts' share has space.
    pub(super) fn run_with_reserved_space<T>(
        &mut self,
        log: &mut WriteLog,
        mut store: impl FnMut(&mut Self, &mut WriteLog) -> Result<T, Error>,
    ) -> Result<T, Error> {
        loop {
            match store(self, log) {
                Err(Error::StoreFull) if self.free_reserved_space(log, ReserveShare::Verdicts) => {}
                result => return result,
            }
        }
    }

    /// Call it before a new write, which must not get the space of [`Self::free_reserved_space`].
    pub fn restore_reserve(&mut self, log: &mut WriteLog) {
        if std::mem::take(&mut self.is_reserved_space_exceeded) {
            // The write reports a full disk itself.
            let _ = self.shrink_logs(log);
        }
    }

    /// A WAL has many versions of each page, but copying it can need space, which the reserve lends.
    /// Returns whether one had a committed page.
    fn shrink_logs(&mut self, log: &mut WriteLog) -> Result<bool, Error> {
        self.reserve.release_all()?;
        let results = [log.queue.truncate_log(), self.store.shrink_log()];
        self.refill_reserve();
        Ok(results.contains(&Ok(true)))
    }

    /// What does not fit is missed only when the reserve is next needed.
    fn refill_reserve(&mut self) {
        while self.reserve.add_block().is_ok_and(|is_added| is_added) {}
    }

    /// A checkpoint of `query_ids` did not fit. Its largest change is that of `largest_id`, which
    /// waits if nothing can give way, so that the other lists continue.
    pub(super) fn recover_full_checkpoint(
        &mut self,
        log: &mut WriteLog,
        query_ids: Vec<QueryId>,
        largest_id: Option<QueryId>,
    ) {
        let file_size = self.store.get_file_size().ok();
        // The reserve can be refilled between two attempts, so releasing it may never be enough.
        let largest = largest_id.and_then(|id| self.by_id.get(&id));
        let has_freed_space = largest
            .is_none_or(|largest| largest.failure_count < RESERVE_ATTEMPT_COUNT)
            && self.free_list_share(log)
            || self.evict_for_share(log, ReserveShare::Lists);
        let Some(id) = largest_id.filter(|id| self.by_id.contains_key(id)) else {
            return self.fail_link(Error::StoreFull.to_string(), Duration::ZERO);
        };
        // The node assumes that the device has stored the changes of all of them.
        for id in query_ids {
            if self.by_id.contains_key(&id) {
                self.end_subscription(id);
            }
        }
        self.effects.push_back(Effect::Error(Error::StoreFull.to_string()));
        // Only an eviction is certain progress: the reserve and the WALs free the same space repeatedly.
        if self.store.get_file_size().ok() < file_size {
            return;
        }
        self.schedule_retry(id, Duration::ZERO, LIST_BACKOFF_MAX);
        if !has_freed_space && !self.is_eviction_deferred && !self.has_cached_files {
            self.get_query(id).error = Some(FULL_DISK_MESSAGE.into());
        }
    }

    /// A task on a large set did not fit. The sets wait for space, and the lists continue.
    pub(super) fn pause_sets(&mut self, log: &mut WriteLog) {
        let followed = self.by_id.iter().filter(|(_, query)| query.is_following_set());
        let ids: Vec<_> = followed.map(|(&id, _)| id).collect();
        if self.has_cached_files {
            self.needs_file_space = true;
            for id in ids {
                self.end_subscription(id);
                self.schedule_retry(id, Duration::ZERO, LIST_BACKOFF_MAX);
            }
            return self.reload_sets(log);
        }
        // A download that gave way to its own next page would never end.
        let scope = match self.reserve.is_full() {
            // Only the reserve or an index lacks space, and a closed set may be the next one shown.
            _ if ids.is_empty() => EvictionScope::FreePages,
            true => EvictionScope::ClosedSets,
            false => EvictionScope::UnfinishedDownloads,
        };
        let is_evicted = self.evict_cached_data(log, scope).is_ok_and(|is_evicted| is_evicted);
        if !is_evicted {
            // A reserve that is not full also stops the building of indexes.
            let _ = self.release_reserve_part().and_then(|_| self.store.truncate_log());
            (self.is_reserve_due, self.has_set_work) = (false, self.connection.is_some());
            self.store.stop_reclaiming();
            self.effects.push_back(Effect::Error(Error::StoreFull.to_string()));
        }
        for id in ids {
            self.end_subscription(id);
            if !is_evicted {
                self.get_query(id).error = Some(FULL_DISK_MESSAGE.into());
                self.schedule_retry(id, Duration::from_secs(1), DOWNLOAD_BACKOFF_MAX);
            }
        }
        self.reload_sets(log);
    }

    /// Deleting needs space for SQLite's log, which the reserve lends. Returns whether the store has shrunk.
    fn evict_cached_data(
        &mut self,
        log: &mut WriteLog,
        scope: EvictionScope,
    ) -> Result<bool, Error> {
        let open_keys: Vec<_> = self.ids_by_key.keys().map(String::as_str).collect();
        let victims = self.store.list_victims(&open_keys, scope)?;
        if victims.is_empty() && !self.store.has_free_pages()? {
            return Ok(false);
        }
        self.store.adapt_wal_size(0)?;
        self.reserve.release_all()?;
        let result = self.store.evict(victims, self.reserve.get_size_max());
        self.store.abort_batch()?;
        self.refill_reserve();
        if scope >= EvictionScope::UnfinishedDownloads {
            let sets = self.by_id.iter().filter(|(_, query)| query.working_set.is_some());
            for id in sets.map(|(&id, _)| id).collect::<Vec<_>>() {
                self.end_subscription(id);
            }
            self.reload_sets(log);
        }
        self.has_set_work = true;
        result
    }
}
