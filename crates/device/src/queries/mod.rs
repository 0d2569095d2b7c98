//! The subscribed queries: their memberships, the pending writes over them, and their results.

mod access;
mod attachments;
mod checkpoints;
mod closed_memberships;
mod composed;
mod confirmations;
mod derived;
mod device_clock;
mod disk_space;
mod erasure;
mod holds;
mod keys;
pub(crate) mod lost_subscriptions;
mod memberships;
mod node_clock;
mod ordinals;
mod pages;
mod received_positions;
mod result_times;
mod results;
mod set_reads;
mod sets;
mod shown_positions;
mod status;
mod subscriptions;
mod versions;
pub(crate) mod windows;
mod writes;

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use checkpoints::StagedCheckpoint;
use closed_memberships::ClosedQueryMembership;
use foldhash::HashMap;
use muster_overlay::Overlay;
use muster_plan::{Catalog, DefinitionId, Name, QualifiedName, TimeZone};
use muster_protocol::{ClientMessage, SubscriptionId};
use node_clock::NodeClock;
use ordinals::Ordinals;
use sets::SetInbox;

use crate::definition::Definition;
use crate::query::Query;
use crate::random::Random;
use crate::sets::IndexDefinition;
use crate::store::{ConfirmedStore, Reserve};
use crate::write_log::WriteLog;
use crate::{Error, Event, Faults, JsonObject, MutationId, QueryId, StorageLimits, Time};

/// Reads the write log, and reaches the link and the application only through [`Effect`]s.
pub(crate) struct Queries {
    /// The time of the input that is being handled.
    pub now: Time,
    time_zone: TimeZone,
    /// The [`muster_plan::DeviceClock::unix_minute`] that the derived queries reflect.
    clock_minute: u64,
    random: Random,
    storage_limits: StorageLimits,
    faults: Faults,

    pub store: ConfirmedStore,
    reserve: Reserve,
    /// See [`ConfirmedStore::copy_new_pages`].
    copied_size: Option<u64>,
    /// Whether the reserve should be filled although no large set needs it.
    is_reserve_due: bool,
    /// More of the reserve has been released than a new write may take.
    pub is_reserved_space_exceeded: bool,
    /// See [`crate::Device::take_space_shortage`].
    pub has_storage_shortage: bool,
    /// Cached attachments may be left, which give way before any shown row.
    pub has_cached_files: bool,
    /// A large set has found the disk full, and waits for their space.
    pub needs_file_space: bool,
    /// See [`crate::Device::defer_eviction`].
    pub is_eviction_deferred: bool,
    /// Neither a write nor maintenance has occurred since the store was opened.
    pub is_starting: bool,
    ordinals: Ordinals,
    /// The highest ordinal at the last mutation before the store was opened.
    mutation_ordinal: u64,
    overlay: Overlay,
    /// The overlay has every stored mutation after this one.
    log_start: MutationId,
    /// The last mutation that writes each table, among those that the overlay was given.
    last_write_ids: HashMap<QualifiedName, MutationId>,

    by_id: BTreeMap<QueryId, Query>,
    ids_by_key: HashMap<String, QueryId>,
    /// By the key of each form of the arguments with which a query was requested.
    ids_by_alias: HashMap<String, QueryId>,
    /// A cache, which maintenance empties.
    key_forms: RefCell<Vec<keys::KeyForms>>,
    next_query_id: QueryId,
    /// The keys of the queries that have closed, and that the store still has as open.
    closed_keys: Vec<String>,
    /// The keys and last results of the queries that have closed last, newest first.
    closed_results: Vec<shown_positions::ClosedResult>,
    /// By the key of the closed query.
    closed_memberships: BTreeMap<String, ClosedQueryMembership>,
    /// A query has opened, closed or advanced since `evidence` was chosen.
    is_evidence_outdated: bool,
    /// By the definition of the large set.
    indexes: HashMap<DefinitionId, IndexDefinition>,
    /// The highest revision that any large set has had.
    last_revision: u64,
    /// Whether another step of work on large sets is due.
    pub has_set_work: bool,
    /// A failure has ended that work while a derived query needs a scan.
    scan_retry_at: Option<Duration>,

    catalog: Option<Catalog>,
    /// The catalog's derived and composed queries with their ids, by name.
    definitions: HashMap<Name, (i64, Arc<Definition>)>,
    /// The store may lack some of `definitions`.
    has_unsaved_definitions: bool,
    /// A newer catalog may still arrive, so a name that `catalog` lacks is `loading` and no error.
    pub is_catalog_overdue: bool,
    claims: JsonObject,
    pub is_signed_out: bool,

    /// `Some` exactly while the link is open.
    connection: Option<ConnectionState>,
    effects: VecDeque<Effect>,
}

/// The state that is lost with the connection.
#[derive(Default)]
struct ConnectionState {
    /// The origin of the device's times in `clock`.
    opened_at: Duration,
    /// Until it is synchronized, checkpoints stay staged and no large set is confirmed.
    clock: NodeClock,
    query_ids: HashMap<SubscriptionId, QueryId>,
    next_subscription_id: SubscriptionId,
    /// The node sends nothing until the token is refreshed, so no result is current.
    is_paused: bool,
    staged: Option<StagedCheckpoint>,
    /// Those of the next checkpoint.
    result_times: Vec<muster_protocol::ResultTime>,
    positions: received_positions::ReceivedPositions,
    set_inbox: SetInbox,
}

/// What the device must do for the queries, in order.
pub(crate) enum Effect {
    Event(Event),
    Send(ClientMessage),
    /// A failure that the status reports.
    Error(String),
    /// Ends the connection. The next one starts at once.
    CloseLink,
    /// Ends the connection, and makes its node wait.
    FailLink {
        reason: String,
        retry_after: Duration,
    },
}

impl Queries {
    /// `ordinal` is the highest one of the confirmed store, and `mutation_ordinal` that of the queue.
    pub fn open(
        (store, [ordinal, mutation_ordinal], reserve): (ConfirmedStore, [u64; 2], Reserve),
        log: &mut WriteLog,
        (catalog, claims): (Option<Catalog>, JsonObject),
        (storage_limits, faults, time_zone): (StorageLimits, Faults, TimeZone),
        random: Random,
    ) -> Result<Self, Error> {
        let mut queries = Self {
            now: Time::default(),
            time_zone,
            clock_minute: 0,
            random,
            storage_limits,
            faults,
            ordinals: Ordinals::new(
                store.load_newest_checkpoint().ok(),
                ordinal.max(mutation_ordinal),
            ),
            mutation_ordinal,
            store,
            overlay: Overlay::new(faults.get_overlay_options()),
            log_start: log.get_last_id(),
            last_write_ids: HashMap::default(),
            by_id: BTreeMap::new(),
            ids_by_key: HashMap::default(),
            ids_by_alias: HashMap::default(),
            key_forms: RefCell::default(),
            next_query_id: 1,
            closed_keys: Vec::new(),
            closed_results: Vec::new(),
            closed_memberships: BTreeMap::new(),
            is_evidence_outdated: false,
            indexes: HashMap::default(),
            has_set_work: !reserve.is_full(),
            scan_retry_at: None,
            reserve,
            copied_size: None,
            is_reserve_due: true,
            is_reserved_space_exceeded: false,
            has_storage_shortage: false,
            has_cached_files: false,
            needs_file_space: false,
            is_eviction_deferred: false,
            last_revision: 0,
            is_starting: true,
            catalog: catalog.map(Catalog::into_device_form),
            definitions: HashMap::default(),
            has_unsaved_definitions: true,
            is_catalog_overdue: false,
            claims,
            is_signed_out: false,
            connection: None,
            effects: VecDeque::new(),
        };
        // The store must open on a full disk too.
        let _ = log.queue.close_shown_queries(queries.log_start, log.get_verdicts().decided_id);
        queries.define_indexes();
        queries.define_versions();
        queries.load_log(log, log.get_verdicts().decided_id)?;
        // A power loss can take the checkpoint of a late image from the confirmed store.
        queries.ordinals.highest =
            queries.ordinals.highest.max(queries.overlay.find_newest_late_ordinal());
        queries.show_verdicts(log, Vec::new());
        Ok(queries)
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.effects.pop_front()
    }

    pub fn get_catalog(&self) -> Option<&Catalog> {
        self.catalog.as_ref()
    }

    pub fn set_catalog(&mut self, log: &mut WriteLog, catalog: Catalog) {
        self.catalog = Some(catalog.into_device_form());
        self.define_indexes();
        self.define_versions();
        self.bind_queries(log);
    }

    /// The catalog is the newest one, so the names that it lacks are errors.
    pub fn confirm_catalog(&mut self, log: &mut WriteLog) {
        if self.by_id.values().any(|query| query.is_used() && query.target.is_none()) {
            self.bind_queries(log);
        }
    }

    pub fn start_connection(&mut self, opened_at: Duration) {
        self.ordinals.start_connection();
        self.reset_windows();
        self.connection = Some(ConnectionState { opened_at, ..ConnectionState::default() });
    }

    pub fn end_connection(&mut self) {
        if self.connection.take().is_some() {
            for query in self.by_id.values_mut() {
                query.take_subscription();
                query.retry_at = None;
            }
        }
    }

    /// When [`Self::handle_timeout`] or [`Self::start_subscriptions`] has work besides `has_set_work`.
    pub fn get_deadline(&self) -> Option<Duration> {
        let retries = self.by_id.values().filter_map(|query| query.retry_at);
        retries
            .filter(|_| self.connection.is_some())
            .chain(self.get_status_deadline())
            .chain(self.scan_retry_at)
            .chain(self.get_clock_deadline())
            .chain(
                self.connection
                    .iter()
                    .filter(|connection| connection.clock.is_synchronized())
                    .flat_map(|connection| &connection.staged)
                    .map(StagedCheckpoint::get_deadline),
            )
            .min()
    }

    pub fn handle_timeout(&mut self, log: &mut WriteLog) {
        self.expire_confirmations();
        self.store_checkpoint_if_ready(log);
        self.has_set_work |= self.scan_retry_at.take_if(|at| *at <= self.now.monotonic).is_some();
        if self.has_set_work {
            self.run_set_step(log);
        }
    }

    /// Deletes the queries that have been closed since `before_ms`, and returns the lowest
    /// watermark of the others. A query that is newly closed has been so since `start_ms`.
    pub fn expire_queries(
        &mut self,
        start_ms: u64,
        before_ms: u64,
    ) -> Result<Option<MutationId>, Error> {
        (self.has_set_work, self.is_reserve_due, self.is_starting) = (true, true, false);
        self.store.resume_parity();
        self.key_forms.get_mut().clear();
        let keys = self.ids_by_key.keys().chain(self.closed_memberships.keys());
        let subscribed_keys: Vec<_> = keys.map(String::as_str).collect();
        let plans = self.catalog.iter().flat_map(|catalog| &catalog.queries);
        let plan_ids = Vec::from_iter(plans.map(|plan| plan.id));
        self.store
            .expire_queries(&subscribed_keys, start_ms, before_ms)
            .and_then(|()| self.store.expire_definitions(&plan_ids))
            .and_then(|()| self.store.get_lowest_watermark())
            .inspect_err(|error| self.recover_confirmed_store(error))
    }

    /// The ordinal of the newest membership so far.
    pub fn get_ordinal(&self) -> u64 {
        self.ordinals.highest
    }

    fn create_query_id(&mut self) -> QueryId {
        self.next_query_id += 1;
        self.next_query_id - 1
    }

    fn emit_event(&mut self, event: Event) {
        self.effects.push_back(Effect::Event(event));
    }

    fn close_link(&mut self) {
        self.end_connection();
        self.effects.push_back(Effect::CloseLink);
    }

    fn fail_link(&mut self, reason: String, retry_after: Duration) {
        self.end_connection();
        self.effects.push_back(Effect::FailLink { reason, retry_after });
    }

    /// If `error` shows that the confirmed data is damaged, deletes it and downloads it again. The
    /// memberships in memory were verified, so they are shown meanwhile.
    pub fn recover_confirmed_store(&mut self, error: &Error) {
        if matches!(error, Error::StoreCorrupt(_)) {
            self.close_link();
            if let Err(error) = self.reset_confirmed_store() {
                self.effects.push_back(Effect::Error(error.to_string()));
            }
        }
    }

    fn reset_confirmed_store(&mut self) -> Result<(), Error> {
        self.reset_evidence();
        self.has_unsaved_definitions = true;
        for id in self.by_id.keys().copied().collect::<Vec<_>>() {
            let query = self.get_query(id);
            (query.working_set, query.is_version_stored) = (None, false);
            match &mut query.confirmed {
                Some(confirmed) if confirmed.set.is_none() => confirmed.record_id = None,
                _ => self.clear_membership(id),
            }
        }
        self.store.reset()
    }
}
