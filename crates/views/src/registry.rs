//! The node's views: sharing, subscribers, eviction, and the slices that they ask for.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use muster_plan::{DefinitionId, QueryPlan, Value, encode_row};
use muster_protocol::Digest;
use muster_stream::Owner;
use slotmap::SlotMap;
use smallvec::SmallVec;

use crate::error::{ViewError, catch_panic};
use crate::evaluation::EvaluationQueue;
use crate::ids::{SessionId, ViewId};
use crate::program::Program;
use crate::reexecution::Reexecutions;
use crate::retention::{IdleViews, Retention, SUBSCRIBER_TIMEOUT};
use crate::router::Router;
use crate::row::Key;
use crate::row_pool::{RowPools, ViewCopy};
use crate::scheduler::{BatchKey, FetchScheduler, Priority, QueuedSlice};
use crate::slice::SliceEvent;
use crate::version::Version;
use crate::view::{View, ViewName};
use crate::work::{ProgressCallback, WorkMeter};
use crate::{EngineOptions, LargeSetOptions};

pub(crate) struct Registry {
    /// The time of the last [`crate::Engine::advance`].
    pub now: Duration,
    pub report_progress: ProgressCallback,
    /// The subject of each open session.
    pub owners: HashMap<SessionId, Owner>,
    pub router: Router,
    pub scheduler: FetchScheduler,
    pub evaluations: EvaluationQueue,
    pub reexecutions: Reexecutions,
    /// Sessions with a view that became ready or changed.
    pub woken_sessions: Vec<SessionId>,
    /// Sessions with a shared view that changed. That cannot shorten a wait for pacing.
    pub shared_change_sessions: Vec<SessionId>,

    pub failures: Vec<Failure>,
    /// Large sets that the tracker has not been asked for.
    pub requested_sets: BTreeSet<ViewId>,
    /// Large sets that may have changes which their copies lack.
    pub flushed_sets: BTreeSet<ViewId>,
    large_sets: Option<LargeSetOptions>,
    view_byte_count_max: usize,
    row_pools: RowPools,
    programs: HashMap<ProgramKey, Arc<Program>>,
    views: SlotMap<ViewId, Registered>,
    ids: HashMap<ViewKey, ViewId>,
    idle_views: IdleViews,
    unflushed_views: Vec<ViewId>,

    memory_bytes: usize,
    /// The part of `memory_bytes` of the views that have subscribers.
    subscribed_bytes: usize,
    /// Above it, views without subscribers are evicted.
    pub memory_bytes_max: usize,
    /// Above it, a large view is not hydrated. Other engines may have to evict views to make that room.
    pub hydrated_bytes_max: usize,
    pub subscribed_bytes_max: usize,
    next_reclaim_at: Duration,
    /// By how much the last new or large view that grew took the views beyond `subscribed_bytes_max`.
    excess_bytes: usize,
}

/// A definition, its encoded parameters, and whether the view is a large set.
type ViewKey = (ProgramKey, Key, bool);
/// A definition and its number of spare rows, which a device can raise.
type ProgramKey = (DefinitionId, Option<u32>);

/// A view that was removed while it had subscribers.
pub(crate) struct Failure {
    pub id: ViewId,
    pub plan: Arc<QueryPlan>,
    pub parameters: Arc<[Value]>,
    pub subscribers: Vec<SessionId>,
    pub error: ViewError,
}

struct Registered {
    view: View,
    /// One element per subscription.
    subscribers: SmallVec<[SessionId; 2]>,
    subscriber_count_peak: usize,
    /// Its key in `idle_views` while it has no subscriber.
    expiry: Duration,
    /// When it last lost a subscriber or was prefetched.
    retained_at: Duration,
    /// The priority and the start of its hydration, until it is ready.
    hydration: Option<(Priority, Duration)>,
    is_prefetched: bool,
    memory_bytes: usize,
    is_unflushed: bool,
    /// The subscribers have been woken since the view last became ready or was published.
    is_announced: bool,
    /// It was ready at its last flush.
    was_ready: bool,
    /// How many views tested the last change of its anchor's rows. They differ in other parameters.
    sibling_count: usize,
    work: WorkMeter,
    _copy: ViewCopy,
}

impl Registered {
    /// Whether its changes reach many devices, through it or through its siblings.
    fn is_shared(&self) -> bool {
        const PRIVATE_SUBSCRIBER_COUNT_MAX: usize = 4;
        self.subscribers.len().max(self.sibling_count) > PRIVATE_SUBSCRIBER_COUNT_MAX
    }

    fn get_version_count_max(&self) -> usize {
        self.subscriber_count_peak * 2 + 2
    }

    /// A view with subscribers is about to publish its changes, which frees the outdated entries.
    fn measure_memory(&self) -> usize {
        let is_idle = self.subscribers.is_empty();
        self.view.get_memory_bytes()
            + if is_idle { self.view.versions.get_outdated_bytes() } else { 0 }
    }
}

impl Registry {
    pub fn new(options: &EngineOptions) -> Self {
        Self {
            now: Duration::ZERO,
            report_progress: Arc::new(|| false),
            owners: HashMap::default(),
            router: Router::default(),
            scheduler: FetchScheduler::default(),
            evaluations: EvaluationQueue::default(),
            reexecutions: Reexecutions::new(options.reexecution_budget.clone()),
            woken_sessions: Vec::new(),
            shared_change_sessions: Vec::new(),
            failures: Vec::new(),
            row_pools: options.row_pools.clone(),
            programs: HashMap::default(),
            views: SlotMap::with_key(),
            ids: HashMap::default(),
            idle_views: IdleViews::new(),
            unflushed_views: Vec::new(),

            memory_bytes: 0,
            subscribed_bytes: 0,
            memory_bytes_max: options.memory_bytes_max,
            hydrated_bytes_max: options.memory_bytes_max,
            subscribed_bytes_max: get_subscribed_bytes_max(options.memory_bytes_max),
            next_reclaim_at: Duration::ZERO,
            excess_bytes: 0,
            requested_sets: BTreeSet::new(),
            flushed_sets: BTreeSet::new(),
            large_sets: options.large_sets,
            view_byte_count_max: options.view_byte_count_max,
        }
    }

    pub fn get_view_count(&self) -> usize {
        self.views.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn get_subscribed_bytes(&self) -> usize {
        self.subscribed_bytes
    }

    /// The subject of the view's first subscriber.
    pub fn get_owner(&self, id: ViewId) -> Owner {
        let owner = self.get_subscribers(id).first().and_then(|session| self.owners.get(session));
        owner.cloned().unwrap_or_default()
    }

    /// Discards the rows of a view that needs a slow statement, if no device waits for it.
    pub fn clear_if_abandoned(&mut self, id: ViewId) {
        if let Some(Registered { subscribers, expiry, retained_at, .. }) = self.views.get(id)
            && subscribers.is_empty()
            && self.now >= (*expiry).min(*retained_at + SUBSCRIBER_TIMEOUT)
        {
            self.clear_view(id);
        }
    }

    pub fn get_view(&mut self, id: ViewId) -> Option<&mut View> {
        self.views.get_mut(id).map(|registered| &mut registered.view)
    }

    pub fn find_view(&self, name: &ViewName) -> Option<ViewId> {
        self.ids.get(&create_view_key(&name.plan, &name.parameters, name.is_set)).copied()
    }

    pub fn get_subscribers(&self, id: ViewId) -> &[SessionId] {
        self.views.get(id).map_or(&[], |registered| &registered.subscribers)
    }

    /// The view, if few devices have it.
    pub fn get_private_view(&self, id: ViewId) -> Option<&View> {
        let registered = self.views.get(id)?;
        (!registered.is_shared()).then_some(&registered.view)
    }

    /// Each view's memory, divided among its subscribers.
    pub fn measure_sessions(&self) -> HashMap<SessionId, usize> {
        let mut sizes = HashMap::default();
        for Registered { subscribers, memory_bytes, .. } in self.views.values() {
            for &session in subscribers {
                *sizes.entry(session).or_default() += memory_bytes / subscribers.len();
            }
        }
        sizes
    }

    pub fn iter_views(&self) -> impl Iterator<Item = &View> {
        self.views.values().map(|registered| &registered.view)
    }

    pub fn get_view_ids(&self) -> Vec<ViewId> {
        self.views.keys().collect()
    }

    /// Whether a subscription would need a new view while subscribed views fill the budget.
    pub fn is_refused(&self, plan: &QueryPlan, parameters: &[Value]) -> bool {
        self.memory_bytes > self.subscribed_bytes_max
            && self.idle_views.is_empty()
            && [false, true]
                .iter()
                .all(|&is_set| !self.ids.contains_key(&create_view_key(plan, parameters, is_set)))
    }

    /// The view is a large set if the plan's form allows it, and `prefers_set` or the set exists.
    pub fn subscribe(
        &mut self,
        (session, priority): (SessionId, Priority),
        plan: &Arc<QueryPlan>,
        parameters: Arc<[Value]>,
        prefers_set: bool,
    ) -> ViewId {
        let id = self.find_or_create_view(plan, parameters, prefers_set);
        let registered = &mut self.views[id];
        if registered.subscribers.is_empty() {
            self.idle_views.remove(&(registered.expiry, id));
            self.subscribed_bytes += registered.memory_bytes;
            if registered.view.is_loaded() && !registered.view.can_evaluate() {
                self.scheduler.queue_view(id, priority);
            }
        }
        registered.subscribers.push(session);
        registered.subscriber_count_peak =
            registered.subscriber_count_peak.max(registered.subscribers.len());
        self.load_view(id, priority);
        id
    }

    pub fn unsubscribe(&mut self, session: SessionId, id: ViewId, retention: Retention) {
        let Some(registered) = self.views.get_mut(id) else { return };
        if let Some(index) = registered.subscribers.iter().position(|other| *other == session) {
            registered.subscribers.swap_remove(index);
            if registered.subscribers.is_empty() {
                self.subscribed_bytes -= registered.memory_bytes;
            }
        }
        self.retain_view(id, retention);
    }

    pub fn remove_if_unsubscribed(&mut self, id: ViewId) {
        if self.get_subscribers(id).is_empty() {
            self.remove_view(id);
        }
    }

    /// Hydrates a view that has no subscriber yet, unless that would evict a more useful one.
    pub fn prefetch_view(&mut self, name: &ViewName) {
        let has_room = self.memory_bytes < self.memory_bytes_max / 10 * 9
            || self.idle_views.first().is_some_and(|(expiry, _)| *expiry <= self.now);
        if (has_room || self.is_loaded(name)) && name.plan.reexecution.is_none() {
            let id = self.find_or_create_view(&name.plan, name.parameters.clone(), name.is_set);
            self.views[id].is_prefetched = true;
            self.retain_view(id, Retention::Prefetched);
            self.load_view(id, Priority::Normal);
        }
    }

    pub fn is_loaded(&self, name: &ViewName) -> bool {
        self.find_view(name).is_some_and(|id| self.views[id].view.is_loaded())
    }

    pub fn is_prefetched(&self, id: ViewId) -> bool {
        self.views.get(id).is_some_and(|registered| registered.is_prefetched)
    }

    fn retain_view(&mut self, id: ViewId, retention: Retention) {
        let registered = &mut self.views[id];
        self.idle_views.remove(&(registered.expiry, id));
        registered.retained_at = self.now;
        registered.expiry = registered.expiry.max(retention.get_expiry(self.now));
        if registered.subscribers.is_empty() {
            self.idle_views.insert((registered.expiry, id));
        }
    }

    fn find_or_create_view(
        &mut self,
        plan: &Arc<QueryPlan>,
        parameters: Arc<[Value]>,
        prefers_set: bool,
    ) -> ViewId {
        let program = self.programs.entry((plan.id, plan.spare_count)).or_insert_with(|| {
            let row_pool = self.row_pools.get_pool(plan.id);
            let program = Program::new(
                plan.clone(),
                self.router.routes.len(),
                self.large_sets,
                row_pool,
                self.report_progress.clone(),
            );
            let program = Arc::new(program);
            self.router.add_program(&program);
            program
        });
        let mut key = create_view_key(plan, &parameters, true);
        let is_set = match program.large_sets {
            Some(_) => prefers_set || self.ids.contains_key(&key),
            None => prefers_set && program.requested_sets.is_some(),
        };
        key.2 = is_set;
        *self.ids.entry(key).or_insert_with_key(|key| {
            self.views.insert(Registered {
                _copy: program.row_pool.add_copy(&key.1),
                view: View::new(program.clone(), parameters, is_set),
                subscribers: SmallVec::new(),
                subscriber_count_peak: 0,
                expiry: Duration::ZERO,
                retained_at: Duration::ZERO,
                hydration: None,
                is_prefetched: false,
                memory_bytes: 0,
                is_unflushed: false,
                is_announced: false,
                was_ready: false,
                sibling_count: 0,
                work: WorkMeter::default(),
            })
        })
    }

    /// Starts the view's hydration, or raises its priority.
    fn load_view(&mut self, id: ViewId, priority: Priority) {
        let Registered { view, hydration, .. } = &mut self.views[id];
        if view.is_loaded() && hydration.is_none_or(|(current, _)| current <= priority) {
            return;
        }
        *hydration = Some((priority, self.now));
        // The earlier requests are skipped when they reach the front of their queues.
        for (source, link, lookup_values) in view.list_requested_slices() {
            self.queue_slice(id, source, link, lookup_values);
        }
        let mut events = Vec::new();
        self.views[id].view.load(&mut events);
        self.handle_slice_events(id, events);
    }

    /// Keeps a version from which a disconnected device may resume.
    pub fn retain_version(&mut self, id: ViewId, version: Arc<Version>) {
        let Some(registered) = self.views.get_mut(id) else { return };
        let count_max = registered.get_version_count_max();
        registered.view.versions.retain(version, count_max, self.now);
        self.record_memory(id);
    }

    /// The version with `digest`, which a reconnecting device has.
    pub fn resume_version(&mut self, id: ViewId, digest: Digest) -> Option<Arc<Version>> {
        let registered = self.views.get_mut(id)?;
        let count_max = registered.get_version_count_max();
        registered.view.versions.resume(digest, count_max, self.now)
    }

    pub fn publish(&mut self, id: ViewId) -> Option<Arc<Version>> {
        let registered = self.views.get_mut(id)?;
        let version = registered.view.publish()?;
        registered.is_announced = false;
        Some(version)
    }

    /// Runs `change` on a view. It returns whether it changed the view. An error or a panic
    /// removes the view.
    pub fn update_view(
        &mut self,
        id: ViewId,
        change: impl FnOnce(&mut View, &mut Vec<SliceEvent>) -> Result<bool, ViewError>,
    ) {
        let Some(registered) = self.views.get_mut(id) else { return };
        let mut events = Vec::new();
        (self.report_progress)();
        let result = catch_panic(|| change(&mut registered.view, &mut events));
        if matches!(result, Ok(true)) && !std::mem::replace(&mut registered.is_unflushed, true) {
            self.unflushed_views.push(id);
        }
        self.handle_slice_events(id, events);
        if let Err(error) = result {
            self.fail_view(id, &error);
        }
    }

    /// Counts a row image of transaction `xid` that `view_count` views must test. Returns false if
    /// hydrating the view again costs the engine less than following the stream.
    pub fn charge_image(
        &mut self,
        (id, source): (ViewId, usize),
        xid: u32,
        view_count: usize,
    ) -> bool {
        let Some(Registered { view, subscribers, work, sibling_count, .. }) =
            self.views.get_mut(id)
        else {
            return true;
        };
        if source == view.program.anchor {
            *sibling_count = view_count;
        }
        match subscribers.is_empty() {
            _ if view.is_set() => true,
            true => work.charge_idle_view(self.now, view_count),
            false => work.charge_subscribed_view(xid, view_count),
        }
    }

    /// Discards a view's rows. It is hydrated again now if it has subscribers, or else for the next.
    pub fn reload_view(&mut self, id: ViewId) {
        let is_subscribed = self.views.get(id).is_some_and(|view| !view.subscribers.is_empty());
        self.update_view(id, |view, events| {
            view.clear(events);
            if is_subscribed {
                view.load(events);
            }
            Ok(true)
        });
    }

    /// Discards the rows of every view. The subscribed ones queue like those of connecting devices.
    pub fn reset_views(&mut self) {
        self.scheduler.clear();
        for id in self.get_view_ids() {
            self.clear_view(id);
            if !self.get_subscribers(id).is_empty() {
                let priority = self.views[id].hydration.map_or(Priority::Normal, |(item, _)| item);
                self.load_view(id, priority);
            }
        }
    }

    /// Discards a view's rows, so that no change reaches it until it is loaded.
    pub fn clear_view(&mut self, id: ViewId) {
        self.update_view(id, |view, events| {
            view.clear(events);
            Ok(true)
        });
    }

    pub fn fail_view(&mut self, id: ViewId, error: &ViewError) {
        let Some(registered) = self.remove_view(id) else { return };
        self.failures.push(Failure {
            id,
            plan: registered.view.program.plan.clone(),
            parameters: registered.view.parameters,
            subscribers: registered.subscribers.into_vec(),
            error: error.clone(),
        });
    }

    pub fn wake_subscribers(&mut self, id: ViewId) {
        self.woken_sessions.extend(self.views.get(id).iter().flat_map(|item| &item.subscribers));
    }

    /// Flushes the changed views, wakes their subscribers and evicts idle views over the budget.
    pub fn flush(&mut self) {
        let (byte_count_max, now) = (self.view_byte_count_max, self.now);
        for id in std::mem::take(&mut self.unflushed_views) {
            self.update_view(id, |view, events| {
                view.versions.release_expired(now);
                view.flush(events)?;
                view.check_size(byte_count_max).map(|()| false)
            });
            self.account_memory(id);
            let Some(registered) = self.views.get_mut(id) else { continue };
            self.flushed_sets.extend(registered.view.is_set().then_some(id));
            registered.is_unflushed = false;
            let was_ready =
                std::mem::replace(&mut registered.was_ready, registered.view.is_ready());
            if !registered.view.is_ready() {
                registered.is_announced = false;
                continue;
            }
            let is_hydrated = registered.hydration.take().is_some();
            if is_hydrated && registered.subscribers.is_empty() && !registered.view.is_set() {
                // The rows are in the CPU's cache now, and a failover needs thousands of views at once.
                self.publish(id);
            } else if registered.view.has_changes()
                && !std::mem::replace(&mut registered.is_announced, true)
            {
                let sessions = match was_ready && registered.is_shared() {
                    true => &mut self.shared_change_sessions,
                    false => &mut self.woken_sessions,
                };
                sessions.extend_from_slice(&registered.subscribers);
            }
        }
        self.reclaim_memory(self.memory_bytes_max);
    }

    /// Applies the memory limits to the changed views without a flush, as within a transaction.
    pub fn account_unflushed_views(&mut self) {
        self.unflushed_views.clone().into_iter().for_each(|id| self.account_memory(id));
    }

    /// Returns the view's previous size.
    fn record_memory(&mut self, id: ViewId) -> Option<usize> {
        let registered = self.views.get_mut(id)?;
        let size = registered.measure_memory();
        let old_size = std::mem::replace(&mut registered.memory_bytes, size);
        self.memory_bytes = self.memory_bytes - old_size + size;
        if !registered.subscribers.is_empty() {
            self.subscribed_bytes = self.subscribed_bytes - old_size + size;
        }
        Some(old_size)
    }

    /// Records a view's size, and fails the view if it has grown while the others fill the budget.
    fn account_memory(&mut self, id: ViewId) {
        const SMALL_VIEW_BYTES_MAX: usize = 1 << 20;
        let Some(old_size) = self.record_memory(id) else { return };
        let registered = &self.views[id];
        let (size, is_subscribed) = (registered.memory_bytes, !registered.subscribers.is_empty());
        if size <= old_size || registered.view.program.is_verdict {
            return;
        }
        let budget = if is_subscribed { self.hydrated_bytes_max } else { self.memory_bytes_max };
        let is_small_list =
            is_subscribed && registered.hydration.is_none() && size <= SMALL_VIEW_BYTES_MAX;
        let total_max = match registered.hydration {
            // Large views leave room for the small ones of other devices. Those may exceed the
            // budget, and must not lock out a large view that is lost or new in this partition.
            Some(_) if size > SMALL_VIEW_BYTES_MAX => {
                let large_bytes_max = budget - budget / 32;
                let small_bytes = match is_subscribed && self.memory_bytes > large_bytes_max {
                    true => (self.views.values().filter(|view| !view.subscribers.is_empty()))
                        .map(|view| view.memory_bytes)
                        .filter(|&item| item <= SMALL_VIEW_BYTES_MAX)
                        .sum(),
                    false => 0,
                };
                large_bytes_max
                    .saturating_add(small_bytes)
                    .min(self.subscribed_bytes_max - budget / 32)
            }
            // A small list that a device is showing outlasts the views that have filled the budget.
            _ if is_small_list => {
                self.subscribed_bytes_max.saturating_add(budget / 32 + self.excess_bytes + size)
            }
            _ => self.subscribed_bytes_max.saturating_add(size.min(SMALL_VIEW_BYTES_MAX)),
        };
        // Fetching a large view again costs more than an early visit of every view.
        if size > SMALL_VIEW_BYTES_MAX && self.memory_bytes > total_max {
            self.next_reclaim_at = self.now;
        }
        self.reclaim_memory(total_max);
        if self.memory_bytes > total_max {
            self.fail_view(id, &ViewError::OutOfMemory);
        } else if !is_small_list {
            self.excess_bytes = self.memory_bytes.saturating_sub(self.subscribed_bytes_max);
        }
    }

    /// Evicts idle views, and then the versions that no connected device has. The latter visits every
    /// view, so it runs at most once a second.
    fn reclaim_memory(&mut self, memory_bytes_max: usize) {
        self.evict_idle_views(memory_bytes_max);
        if self.memory_bytes > memory_bytes_max && self.next_reclaim_at <= self.now {
            self.next_reclaim_at = self.now + Duration::from_secs(1);
            for registered in self.views.values_mut() {
                registered.view.versions.release_unused();
                let size = registered.measure_memory().min(registered.memory_bytes);
                let Registered { memory_bytes, subscribers, .. } = registered;
                let released_size = std::mem::replace(memory_bytes, size) - size;
                self.memory_bytes -= released_size;
                self.subscribed_bytes -= if subscribers.is_empty() { 0 } else { released_size };
            }
        }
    }

    fn evict_idle_views(&mut self, memory_bytes_max: usize) {
        while self.memory_bytes > memory_bytes_max
            && let Some((_, id)) = self.idle_views.pop_first()
        {
            self.remove_view(id);
        }
    }

    fn remove_view(&mut self, id: ViewId) -> Option<Registered> {
        let mut events = Vec::new();
        self.get_view(id)?.clear(&mut events);
        self.handle_slice_events(id, events);
        let registered = self.views.remove(id)?;
        let view = &registered.view;
        self.ids.remove(&create_view_key(&view.program.plan, &view.parameters, view.is_set()));
        self.idle_views.remove(&(registered.expiry, id));
        self.memory_bytes -= registered.memory_bytes;
        if !registered.subscribers.is_empty() {
            self.subscribed_bytes -= registered.memory_bytes;
        }
        Some(registered)
    }

    fn handle_slice_events(&mut self, id: ViewId, events: Vec<SliceEvent>) {
        for event in events {
            let view = &self.views[id].view;
            match event {
                SliceEvent::Added { source, link, lookup_values } => {
                    self.router.add_slice(id, view, source, &link);
                    self.queue_slice(id, source, link, lookup_values);
                }
                SliceEvent::Removed { source, link } => {
                    self.router.remove_slice(id, view, source, &link);
                    self.reexecutions.remove_view(id);
                }
                SliceEvent::Asked(question) => {
                    self.evaluations.push(id, self.get_owner(id), question)
                }
                SliceEvent::SetNeeded => drop(self.requested_sets.insert(id)),
            }
        }
    }

    fn queue_slice(&mut self, id: ViewId, source: usize, link: Key, lookup_values: Vec<Value>) {
        let Registered { view, subscribers, hydration, .. } = &self.views[id];
        if view.program.plan.reexecution.is_some() {
            return self.reexecutions.add_view(id, &view.program.plan, &view.parameters, self.now);
        }
        let (priority, requested_at) = hydration.unwrap_or_else(|| {
            let priority = if subscribers.is_empty() { Priority::Normal } else { Priority::Update };
            (priority, self.now)
        });
        let is_anchor = source == view.program.anchor;
        let key = BatchKey {
            priority,
            route: view.program.first_route + source,
            is_anchor,
            row_count: view.fetch_row_count.filter(|_| is_anchor),
        };
        let slice = QueuedSlice { view: id, link, lookup_values, requested_at };
        match hydration.is_none() && subscribers.is_empty() {
            true => self.scheduler.defer(key, slice),
            false => self.scheduler.push(key, slice),
        }
    }
}

/// Subscribed views may exceed the budget by a quarter. New and growing ones share that limit, or
/// the growth of connected devices' views would lock the others out for good.
pub(crate) fn get_subscribed_bytes_max(memory_bytes_max: usize) -> usize {
    memory_bytes_max.saturating_add(memory_bytes_max / 4)
}

fn create_view_key(plan: &QueryPlan, parameters: &[Value], is_set: bool) -> ViewKey {
    ((plan.id, plan.spare_count), Key::from_slice(&encode_row(parameters)), is_set)
}
