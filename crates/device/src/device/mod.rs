//! The state machine, which coordinates the link, the write log and the queries.

mod access;
mod attachments;
mod connection;
mod requests;
mod writes;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use muster_plan::Catalog;
use muster_protocol::{DatabaseId, DeviceId};
use requests::CatalogState;

use crate::attachments::Attachments;
use crate::link::{Dialer, Link};
use crate::queries::{Effect, Queries};
use crate::random::Random;
use crate::store::{
    Access, Queue, RESERVE_SUFFIX, Reserve, ReserveShare, append_suffix,
    open_readable_confirmed_store,
};
use crate::write_log::WriteLog;
use crate::{
    Config, ConnectionStatus, Error, Event, MutationId, Output, RejectionReport, Request,
    StorageLimits, Time,
};

/// The application has subscribed its queries by the first run, so the others are unused.
const FIRST_MAINTENANCE_DELAY: Duration = Duration::from_secs(60);
const SLEEP_DURATION_MIN: Duration = Duration::from_secs(1);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(600);

/// One open store and its connection to a node.
///
/// A driver repeats these steps:
///
/// 1. Call [`Self::poll_action`] until it returns `None`, and perform each action.
/// 2. Call [`Self::poll_output`] until it returns `None`, and give each output to the application.
/// 3. Wait for an input and pass it to its `handle_*` method, or call [`Self::handle_timeout`] at
///    [`Self::get_deadline`].
///
/// The `handle_*` methods block on the store's disk.
pub struct Device {
    device_id: DeviceId,
    /// `None` until a node has welcomed the store.
    database_id: Option<DatabaseId>,
    /// That of the last `Welcome`. Each shard has another one.
    connected_database_id: DatabaseId,
    now: Time,
    storage_limits: StorageLimits,
    maintenance_at: Duration,
    /// When the store's retention clock was last advanced.
    clock_advanced_at: Duration,

    link: Link,
    writes: WriteLog,
    queries: Queries,
    attachments: Attachments,

    access: Access,
    /// The store has an earlier `access`, because the disk had no room.
    has_unsaved_access: bool,
    /// An erasure that did not fit on the disk waits until then.
    erasure_retry_at: Duration,
    catalog_state: CatalogState,
    /// The store has been wiped since the last `Welcome`.
    is_wiped: bool,
    last_error: Option<String>,
    shown_connection_status: Option<ConnectionStatus>,
    had_unconfirmed_query: bool,
    confirmation_revision: u64,

    /// The first one waits for the catalog, and the others keep their order behind it.
    waiting_requests: VecDeque<Request>,
    /// That of a write which is shown and still in the WAL.
    write_response: Option<crate::Response>,
    outputs: VecDeque<Output>,
}

impl Device {
    /// Opens or creates the store, and starts a write stream.
    pub fn open(config: Config, now: Time) -> Result<Self, Error> {
        let create_reserve = || {
            let path = append_suffix(&config.store_path, RESERVE_SUFFIX);
            Reserve::new(path, config.storage.reserved_size)
        };
        match Self::open_store(config.clone(), create_reserve(), now) {
            // A migration, or the reset of a damaged file, did not fit.
            Err(Error::StoreFull) if create_reserve().release_all() == Ok(true) => {
                let mut device = Self::open_store(config.clone(), create_reserve(), now)?;
                device.queries.is_reserved_space_exceeded = true;
                Ok(device)
            }
            Ok(mut device) if !device.queries.is_reserved_space_exceeded => {
                // If the copies do not fit beside the reserve, the next opening creates them.
                let _ = device.writes.queue.create_copies();
                Ok(device)
            }
            result => result,
        }
    }

    fn open_store(config: Config, mut reserve: Reserve, now: Time) -> Result<Self, Error> {
        let mut dialer = Dialer::new(config.urls)?;
        let mut random = Random::new(&config.seed);
        let new_device_id = DeviceId(random.generate_bytes());
        let (mut queue, state) =
            Queue::open(&config.store_path, config.storage.queue_size_max, new_device_id)?;
        let new_access =
            config.token.as_ref().map(|token| state.access.accept_token(&mut queue, token));
        let new_access = new_access.transpose()?.flatten();
        let has_unsaved_access = new_access.is_some();
        let access = new_access.unwrap_or_else(|| state.access.clone());
        let (confirmed, ordinal) =
            open_readable_confirmed_store(&config.store_path, &queue, &state)?;
        #[cfg(feature = "simulator")]
        if config.faults.skips_confirmed_wal {
            confirmed.disable_wal()?;
        }
        #[cfg(feature = "simulator")]
        if config.faults.is_light() {
            queue.shrink_cache()?;
        }
        let node_urls = confirmed.load_node_urls(dialer.get_configured_urls());
        dialer.prefer_urls(node_urls.unwrap_or_default());
        // A catalog that this build cannot read is downloaded again.
        let stored = queue.load_catalog()?.and_then(|json| Catalog::from_json(&json).ok());
        let (catalog, catalog_state) = match config.catalog {
            Some(bundled) => {
                let adapted = stored.filter(|stored| stored.adapted_from == Some(bundled.id));
                (adapted.or(Some(bundled)), CatalogState::Bundled)
            }
            None => (stored, CatalogState::start_waiting(now)),
        };
        catalog.iter().try_for_each(|catalog| queue.repair_plans(catalog))?;
        let push_epoch = confirmed.load_last_epoch().unwrap_or_default();
        let mut writes = WriteLog::new(queue, &state, push_epoch, random.fork())?;
        let mut upgrade_writes = || {
            let newest = confirmed.load_newest_checkpoint();
            let result =
                (newest.iter().try_for_each(|newest| writes.queue.fill_shown_positions(newest)))
                    .and_then(|()| writes.queue.add_missing_checksums());
            result.and(writes.queue.truncate_log())
        };
        let is_reserved_space_exceeded =
            upgrade_writes() == Err(Error::StoreFull) && reserve.release_all() == Ok(true);
        if is_reserved_space_exceeded {
            // A full disk must not keep the store from opening, and the next opening continues.
            let _ = upgrade_writes();
        }
        let link = Link::new(dialer, config.token, config.is_online, random.fork());
        let mut queries = Queries::open(
            (confirmed, [ordinal, state.ordinal], reserve),
            &mut writes,
            (catalog, access.get_active_claims()),
            (config.storage, config.faults, config.time_zone),
            random,
        )?;
        (queries.now, queries.is_reserved_space_exceeded) = (now, is_reserved_space_exceeded);
        let mut attachments = Attachments::open(&config.store_path, config.storage, state.last_id)?;
        attachments.now = now;
        let mut device = Self {
            device_id: state.device_id,
            database_id: state.database_id,
            connected_database_id: DatabaseId::default(),
            now,
            storage_limits: config.storage,
            maintenance_at: now.monotonic + FIRST_MAINTENANCE_DELAY,
            link,
            writes,
            queries,
            attachments,
            access,
            has_unsaved_access,
            erasure_retry_at: now.monotonic,
            clock_advanced_at: now.monotonic,
            catalog_state,
            is_wiped: false,
            last_error: None,
            shown_connection_status: None,
            had_unconfirmed_query: false,
            confirmation_revision: 0,
            waiting_requests: VecDeque::new(),
            write_response: None,
            outputs: VecDeque::new(),
        };
        device.resume_erasure(state.access.is_signed_out)?;
        // The lists must be shown on a full disk too, and both are repeated later.
        if let Err(error) = device.flush_access().and_then(|()| device.advance_clock()) {
            device.last_error = Some(error.to_string());
        }
        device.repeat_rejections()?;
        device.publish_changes();
        Ok(device)
    }

    pub fn get_device_id(&self) -> DeviceId {
        self.device_id
    }

    pub fn get_catalog(&self) -> Option<&Catalog> {
        self.queries.get_catalog()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// The monotonic time at which to call [`Self::handle_timeout`]. It is in the past while a
    /// large set has work left; other inputs must still get their turn.
    pub fn get_deadline(&self) -> Duration {
        if self.queries.has_set_work || self.attachments.has_garbage {
            Duration::ZERO
        } else {
            self.get_timer_deadline()
        }
    }

    /// The time beyond which a driver must not postpone background work, because
    /// [`Self::handle_timeout`] also ends the status `current` and detects a silent node.
    pub fn get_timer_deadline(&self) -> Duration {
        let deadlines = [
            self.link.get_deadline(),
            self.writes.get_deadline().filter(|_| self.link.is_open()),
            self.queries.get_deadline(),
            self.attachments.get_deadline(),
            self.get_request_deadline(),
        ];
        deadlines.into_iter().flatten().fold(self.maintenance_at, Duration::min)
    }

    /// Calling it early does no harm.
    pub fn handle_timeout(&mut self, now: Time) {
        self.set_time(now);
        if let Some(reason) = self.update_link(Link::check_timeout) {
            self.last_error = Some(reason);
        }
        if self.maintenance_at <= now.monotonic {
            self.maintenance_at = now.monotonic + MAINTENANCE_INTERVAL;
            self.queries.erase_fragments();
            if let Err(error) = self
                .flush_access()
                .and_then(|()| self.run_with_disk_space(Self::expire_stored_data))
            {
                self.last_error = Some(error.to_string());
            }
        }
        self.update_queries(Queries::handle_timeout);
        self.attachments.handle_timeout();
        self.finish_input();
    }

    /// It changes when the last requested query becomes current or fails, which no event tells of a preloaded one.
    pub fn get_confirmation_revision(&self) -> u64 {
        self.confirmation_revision
    }

    /// The large sets that are being downloaded, by the names of their queries.
    pub fn list_downloads(&self) -> impl Iterator<Item = (&str, crate::DownloadProgress)> {
        self.queries.list_downloads()
    }

    /// The wall-clock time of the last confirmation of each subscribed query that is current. With
    /// it, an application in another thread can end that status while the device does not run.
    pub fn list_confirmation_times(&mut self) -> Vec<(crate::QueryId, u64)> {
        self.list_expirations().into_iter().map(|(id, item)| (id, item.confirmed_at_ms)).collect()
    }

    /// The same for a driver that shares the device's monotonic clock.
    pub fn list_expirations(&mut self) -> BTreeMap<crate::QueryId, crate::Expiration> {
        self.queries.list_expirations()
    }

    /// Makes room for a file that the driver needs to save a write. Returns whether it freed any.
    pub fn free_disk_space(&mut self) -> bool {
        self.attachments.free_space() || self.update_queries(Queries::free_disk_space)
    }

    /// Whether a list, a verdict or a catalog has found the disk full since the last call. A driver
    /// must open the store again if its file system reuses freed space only then.
    pub fn take_space_shortage(&mut self) -> bool {
        std::mem::take(&mut self.queries.has_storage_shortage)
    }

    /// While `is_deferred`, only the reserve gives way to writes and lists. On such a file system,
    /// the device would otherwise delete all cached data without gaining any space.
    pub fn defer_eviction(&mut self, is_deferred: bool) {
        self.queries.is_eviction_deferred = is_deferred;
    }

    /// Runs an operation of the queries, and then its effects.
    fn update_queries<T>(&mut self, update: impl FnOnce(&mut Queries, &mut WriteLog) -> T) -> T {
        self.queries.now = self.now;
        self.queries.is_catalog_overdue = self.is_catalog_overdue();
        let had_lacked_space = std::mem::take(&mut self.queries.has_storage_shortage);
        self.queries.has_cached_files = self.attachments.may_have_idle_files;
        let result = update(&mut self.queries, &mut self.writes);
        if std::mem::take(&mut self.queries.needs_file_space) || self.queries.has_storage_shortage {
            self.attachments.free_space_for_rows();
        }
        self.queries.has_storage_shortage |= had_lacked_space;
        while let Some(effect) = self.queries.poll_effect() {
            match effect {
                Effect::Event(event) => self.emit_event(event),
                Effect::Send(message) => self.link.send_message(message),
                Effect::Error(message) => self.last_error = Some(message),
                Effect::CloseLink => self.close_link(),
                Effect::FailLink { reason, retry_after } => self.fail_link(reason, retry_after),
            }
        }
        result
    }

    /// Repeats `store`, which must change nothing if it fails, while cached data or the reserve can
    /// give way to it.
    fn run_with_disk_space<T>(
        &mut self,
        store: impl FnMut(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.repeat_while_full(store, |queries, log| {
            queries.free_reserved_space(log, ReserveShare::Verdicts)
        })
    }

    fn repeat_while_full<T>(
        &mut self,
        mut store: impl FnMut(&mut Self) -> Result<T, Error>,
        free_space: fn(&mut Queries, &mut WriteLog) -> bool,
    ) -> Result<T, Error> {
        loop {
            match store(self) {
                Err(Error::StoreFull)
                    if self.attachments.free_space() || self.update_queries(free_space) => {}
                result => return result,
            }
        }
    }

    /// Only their author gets them.
    fn load_rejections(&self) -> Result<Vec<RejectionReport>, Error> {
        if self.access.is_signed_out { Ok(Vec::new()) } else { self.writes.queue.load_rejections() }
    }

    fn repeat_rejections(&mut self) -> Result<(), Error> {
        let events = self.load_rejections()?.into_iter().map(Event::Rejection);
        self.outputs.extend(events.map(Output::Event));
        Ok(())
    }

    fn get_connection_status(&self) -> ConnectionStatus {
        if self.access.is_signed_out { ConnectionStatus::SignedOut } else { self.link.get_status() }
    }

    /// Many monotonic clocks stop while the device sleeps, and only the wall clock shows that. The
    /// connection's times would then make old results look current, so it ends. A wall clock that
    /// is merely set forward costs one reconnect.
    fn set_time(&mut self, now: Time) {
        let previous = std::mem::replace(&mut self.now, now);
        self.attachments.now = now;
        let wall_duration = Duration::from_millis(now.unix_ms.saturating_sub(previous.unix_ms));
        let monotonic_duration = now.monotonic.saturating_sub(previous.monotonic);
        if self.link.is_open() && wall_duration > monotonic_duration + SLEEP_DURATION_MIN {
            self.close_link();
            self.publish_changes();
        }
    }

    fn finish_input(&mut self) {
        if let Err(error) = self.finish_erasure() {
            self.last_error = Some(error.to_string());
        }
        self.publish_changes();
        self.run_waiting_requests();
    }

    fn emit_event(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    fn publish_changes(&mut self) {
        self.update_queries(Queries::publish_results);
        self.writes.set_reflected_id(self.queries.find_reflected_id());
        let events = self.writes.take_events();
        if events.iter().any(|event| matches!(event, Event::RejectionWithdrawn { .. })) {
            self.attachments.invalidate_uses();
        }
        self.outputs.extend(events.into_iter().map(Output::Event));
        self.publish_attachments();
        let has_unconfirmed_query = self.queries.has_unconfirmed_query();
        self.confirmation_revision +=
            u64::from(self.had_unconfirmed_query && !has_unconfirmed_query);
        self.had_unconfirmed_query = has_unconfirmed_query;
        let status = self.get_connection_status();
        if self.shown_connection_status.replace(status) != Some(status) {
            self.emit_event(Event::Connection(status));
        }
    }

    /// Returns a time that the true one has reached.
    fn advance_clock(&mut self) -> Result<u64, Error> {
        let elapsed_ms =
            self.now.monotonic.saturating_sub(self.clock_advanced_at).as_millis() as u64;
        let receipt_time_ms =
            (self.writes.get_verdicts().decided_at_us / 1000).try_into().unwrap_or(0);
        let time_ms =
            self.queries.store.advance_clock(self.now.unix_ms, elapsed_ms, receipt_time_ms)?;
        self.clock_advanced_at = self.now.monotonic;
        Ok(time_ms)
    }

    /// A retention period starts at the later of the two clocks' times, and ends by the earlier one.
    fn expire_stored_data(&mut self) -> Result<(), Error> {
        let time_ms = self.advance_clock().inspect_err(|error| {
            self.update_queries(|queries, _| queries.recover_confirmed_store(error))
        })?;
        let (start_ms, now_ms) = (time_ms.max(self.now.unix_ms), time_ms.min(self.now.unix_ms));
        let get_cutoff = |retention: Duration| {
            now_ms.saturating_sub(retention.as_millis().try_into().unwrap_or(u64::MAX))
        };
        let StorageLimits { query_retention, mutation_retention, .. } = self.storage_limits;
        let stored_watermark = self.update_queries(|queries, _| {
            queries.expire_queries(start_ms, get_cutoff(query_retention))
        })?;
        let watermark =
            stored_watermark.unwrap_or(MutationId::MAX).min(self.writes.get_verdicts().verified_id);
        self.writes.queue.expire_mutations(
            self.writes.queue.get_log_start(watermark)?,
            get_cutoff(mutation_retention),
        )?;
        self.expire_attachments(start_ms, now_ms)
    }
}
