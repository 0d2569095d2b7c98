//! Decides which fetch starts next, and keeps those in flight.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use muster_plan::{QualifiedName, QueryPlan};
use muster_stream::{FetchLimits, FetchRequest, Owner, SchedulingClass, SliceRequest};

use crate::admission::QUEUEING_DELAY_MAX;
use crate::encoder::{FetchEncoder, SliceEncoder};
use crate::hydrations::HydrationGuard;
use crate::ids::ViewId;
use crate::options::EngineOptions;
use crate::registry::Registry;
use crate::retention::ABANDONED_STATEMENT_AGE_MIN;
use crate::retries::{BlockedTables, QueuedBatch, Requester, RetryQueue};
use crate::scheduler::{Priority, QueuedSlice};
use crate::slice::SliceState;

const RETRY_CLASSES: [SchedulingClass; 2] = [SchedulingClass::Retry, SchedulingClass::Slow];
/// An engine's hydrating fetches while the node's fill its connections. A further one would only wait
/// for a connection, and its slices would miss a larger batch (journal/failure-at-peak.md).
const OWN_HYDRATION_COUNT: usize = 2;

struct RunningBatch {
    batch: QueuedBatch,
    encoder: FetchEncoder,
    owner: Owner,
    started_at: Duration,
    /// Present for the first attempt of a hydration.
    hydration: Option<HydrationGuard>,
}

pub(crate) struct Dispatcher {
    options: EngineOptions,
    /// A fetch that only takes a snapshot has no batch.
    in_flight: BTreeMap<u64, Option<RunningBatch>>,
    pub next_id: u64,
    /// One for each of `RETRY_CLASSES`.
    retry_queues: [RetryQueue; 2],
    blocked_tables: BlockedTables,
}

impl Dispatcher {
    pub fn new(options: EngineOptions) -> Self {
        Self {
            options,
            in_flight: BTreeMap::new(),
            next_id: 0,
            retry_queues: Default::default(),
            blocked_tables: BlockedTables::default(),
        }
    }

    /// Forgets every fetch. Their ids are not reused.
    pub fn clear(&mut self) {
        *self = Self { next_id: self.next_id, ..Self::new(self.options.clone()) };
    }

    /// The id of the oldest fetch in flight, or else of the next one.
    pub fn get_oldest_id(&self) -> u64 {
        self.in_flight.keys().next().copied().unwrap_or(self.next_id)
    }

    pub fn is_taking_snapshot(&self) -> bool {
        self.in_flight.values().any(Option::is_none)
    }

    fn iter_batches(&self) -> impl Iterator<Item = &QueuedBatch> + Clone {
        self.in_flight.values().flatten().map(|running| &running.batch)
    }

    pub fn get_slice_count(&self) -> usize {
        self.iter_batches().map(|batch| batch.slices.len()).sum()
    }

    /// The slices in flight of `priority` or a higher one. A slow statement has only a share of the
    /// connections, so its slices are ahead of no others.
    pub fn count_slices_ahead(&self, priority: Priority, now: Duration) -> usize {
        let ahead = self.in_flight.values().flatten().filter(|running| {
            running.batch.key.priority <= priority
                && !RETRY_CLASSES.contains(&running.batch.scheduling_class)
                && now < running.started_at + QUEUEING_DELAY_MAX
        });
        ahead.map(|running| running.batch.slices.len()).sum()
    }

    pub fn get_encoder(&self, id: u64) -> FetchEncoder {
        let fetch = self.in_flight.get(&id).and_then(Option::as_ref);
        fetch.map(|running| running.encoder.clone()).unwrap_or_default()
    }

    /// `None` if fetch `id` is not in flight.
    pub fn get_owner(&self, id: u64) -> Option<Owner> {
        Some(self.in_flight.get(&id)?.as_ref().map(|item| item.owner.clone()).unwrap_or_default())
    }

    /// Forgets the slow fetches that no device waits for.
    pub fn drop_abandoned_fetches(&mut self, registry: &mut Registry) {
        self.in_flight.retain(|_, running| {
            let Some(RunningBatch { batch, started_at, .. }) = running else { return true };
            if batch.scheduling_class == SchedulingClass::Shared
                || registry.now < *started_at + ABANDONED_STATEMENT_AGE_MIN
            {
                return true;
            }
            registry.clear_if_abandoned(batch.slices[0].view);
            let source = registry.router.routes[batch.key.route].source;
            batch.slices.iter().any(|slice| is_requested(slice, source, registry))
        });
    }

    /// Returns `None` if fetch `id` is not in flight.
    pub fn finish_fetch(&mut self, id: u64) -> Option<Option<QueuedBatch>> {
        Some(self.in_flight.remove(&id)?.map(|running| running.batch))
    }

    /// Queues the fetches in flight again, so that their results are ignored.
    pub fn restart_fetches(&mut self, registry: &mut Registry) {
        for running in std::mem::take(&mut self.in_flight).into_values().flatten() {
            self.queue_batch(running.batch, registry);
        }
    }

    /// Holds `batch` and the later ones of its table until a probe has succeeded.
    pub fn block_table(&mut self, batch: QueuedBatch, registry: &Registry) {
        self.blocked_tables.add_batch(get_table(&batch, registry), batch, registry.now);
    }

    pub fn unblock_table(&mut self, batch: &QueuedBatch, registry: &mut Registry) {
        for batch in self.blocked_tables.remove_table(get_table(batch, registry)) {
            self.queue_batch(batch, registry);
        }
    }

    /// Queues the slices of each view of `batch` on their own, in the scheduling class after the batch's.
    pub fn isolate_views(&mut self, batch: QueuedBatch, registry: &mut Registry) {
        let scheduling_class = if RETRY_CLASSES.contains(&batch.scheduling_class) {
            SchedulingClass::Slow
        } else {
            SchedulingClass::Retry
        };
        let mut slices_by_view = BTreeMap::<ViewId, Vec<_>>::new();
        for slice in batch.slices {
            slices_by_view.entry(slice.view).or_default().push(slice);
        }
        for slices in slices_by_view.into_values() {
            self.queue_batch(QueuedBatch { key: batch.key, scheduling_class, slices }, registry);
        }
    }

    fn queue_batch(&mut self, batch: QueuedBatch, registry: &mut Registry) {
        match RETRY_CLASSES
            .iter()
            .position(|scheduling_class| *scheduling_class == batch.scheduling_class)
        {
            Some(index) => {
                let view = batch.slices[0].view;
                let session = registry.get_subscribers(view).first().copied();
                self.retry_queues[index].push((session, registry.get_owner(view)), batch);
            }
            None => {
                batch.slices.into_iter().for_each(|slice| registry.scheduler.push(batch.key, slice))
            }
        }
    }

    /// Retries have slots of their own, because they also wait for their share of the connections.
    fn has_slot(&self, scheduling_class: SchedulingClass) -> bool {
        let count_class = |scheduling_class: SchedulingClass| {
            self.iter_batches().filter(|batch| batch.scheduling_class == scheduling_class).count()
        };
        let count_max = self.options.fetch_count_max;
        match scheduling_class {
            SchedulingClass::Shared | SchedulingClass::Single => {
                self.iter_first_attempts().count() < count_max
            }
            // The retries that have become slow leave one slot to the others.
            SchedulingClass::Retry => {
                count_class(scheduling_class)
                    <= SchedulingClass::get_slow_fetch_count_max(count_max)
            }
            // One more waits in the pool, which then ends another's turn.
            SchedulingClass::Slow => {
                count_class(scheduling_class)
                    <= SchedulingClass::get_slow_fetch_count_max(count_max)
            }
        }
    }

    fn is_node_saturated(&self) -> bool {
        self.options.hydration_counter.get_count() >= self.options.fetch_count_max
    }

    /// From when another hydrating fetch may start, unless one ends earlier. Slow ones delay no others.
    fn get_hydration_time(&self) -> Duration {
        if !self.is_node_saturated() {
            return Duration::ZERO;
        }
        let fetches = self.in_flight.values().rev().flatten();
        let fetch = fetches.filter(|fetch| fetch.hydration.is_some()).nth(OWN_HYDRATION_COUNT - 1);
        fetch.map_or(Duration::ZERO, |fetch| fetch.started_at + QUEUEING_DELAY_MAX)
    }

    fn iter_first_attempts(&self) -> impl Iterator<Item = &QueuedBatch> {
        self.iter_batches().filter(|batch| !RETRY_CLASSES.contains(&batch.scheduling_class))
    }

    /// An update does not wait for the slots of hydrations, because it passes them in the scheduler.
    fn has_due_update(&self, registry: &Registry) -> bool {
        let updates =
            self.iter_first_attempts().filter(|attempt| attempt.key.priority == Priority::Update);
        registry.scheduler.has_update() && updates.count() < self.options.fetch_count_max
    }

    /// Slow fetches beyond an owner's share would only wait in the pool, and keep the others' slots.
    fn has_slow_slot(&self, owner: &Owner) -> bool {
        let fetches = self.in_flight.values().flatten();
        fetches
            .filter(|fetch| {
                fetch.batch.scheduling_class == SchedulingClass::Slow && fetch.owner == *owner
            })
            .count()
            < SchedulingClass::get_owner_count_max(SchedulingClass::get_slow_fetch_count_max(
                self.options.fetch_count_max,
            ))
    }

    fn find_due_retry_queue(&self) -> Option<(usize, Requester)> {
        let scheduling_classes = RETRY_CLASSES.into_iter().enumerate();
        scheduling_classes
            .filter(|(_, scheduling_class)| self.has_slot(*scheduling_class))
            .find_map(|(index, scheduling_class)| {
                let has_slot = |owner: &Owner| {
                    scheduling_class != SchedulingClass::Slow || self.has_slow_slot(owner)
                };
                Some((index, self.retry_queues[index].find_requester(has_slot)?.clone()))
            })
    }

    /// When the next batch can start, if there is one and a free slot for it.
    pub fn get_deadline(&self, registry: &Registry) -> Option<Duration> {
        let batch_time = (!registry.scheduler.is_empty()).then(|| self.get_hydration_time());
        let deadline = batch_time.into_iter().chain(self.blocked_tables.get_deadline()).min();
        let is_due = self.find_due_retry_queue().is_some() || self.has_due_update(registry);
        is_due
            .then_some(Duration::ZERO)
            .or(deadline.filter(|_| self.has_slot(SchedulingClass::Shared)))
    }

    /// Starts a fetch without slices, for which any plan will do.
    pub fn start_snapshot(&mut self, plan: Arc<QueryPlan>) -> FetchRequest {
        FetchRequest {
            id: self.add_fetch(None),
            plan,
            source: 0,
            lookup_columns: Vec::new(),
            order: Vec::new(),
            row_limit: None,
            limits: FetchLimits::default(),
            slices: Vec::new(),
        }
    }

    /// Starts a fetch of the next slices that are still requested.
    pub fn start_batch(&mut self, registry: &mut Registry) -> Option<FetchRequest> {
        loop {
            let batch = self.pop_batch(registry)?;
            if let Some(request) = self.create_request(batch, registry) {
                return Some(request);
            }
        }
    }

    fn pop_batch(&mut self, registry: &mut Registry) -> Option<QueuedBatch> {
        if let Some((index, requester)) = self.find_due_retry_queue() {
            return self.retry_queues[index].pop(requester);
        }
        let has_slot = self.has_slot(SchedulingClass::Shared);
        if has_slot && let Some(batch) = self.blocked_tables.pop_probe(registry.now) {
            return Some(batch);
        }
        let busy_routes = self.list_busy_routes();
        let can_hydrate = has_slot && self.get_hydration_time() <= registry.now;
        while can_hydrate || self.has_due_update(registry) {
            let priority_max = if can_hydrate { Priority::Prefetch } else { Priority::Update };
            let is_below_share = self.is_background_below_share();
            let (key, slices) =
                registry.scheduler.pop_batch(priority_max, &busy_routes, is_below_share)?;
            let batch = QueuedBatch { key, scheduling_class: SchedulingClass::Shared, slices };
            if !self.blocked_tables.contains(get_table(&batch, registry)) {
                return Some(batch);
            }
            self.block_table(batch, registry);
        }
        None
    }

    /// Its batches are full and those of a storm's arrivals are small, so a share of the batches alone
    /// would give it most of the time.
    fn is_background_below_share(&self) -> bool {
        let priorities = self.iter_batches().map(|batch| batch.key.priority);
        priorities.filter(|priority| priority.is_background()).count()
            < self.options.fetch_count_max.div_ceil(4)
    }

    /// The routes that have more than half of the slots, or any while the engine has few.
    fn list_busy_routes(&self) -> Vec<usize> {
        let count_max = if self.is_node_saturated() { 0 } else { self.options.fetch_count_max / 2 };
        let routes = self.iter_batches().map(|batch| batch.key.route);
        let count_fetches = |route: usize| routes.clone().filter(|other| *other == route).count();
        routes.clone().filter(|&route| count_fetches(route) > count_max).collect()
    }

    fn create_request(
        &mut self,
        mut batch: QueuedBatch,
        registry: &mut Registry,
    ) -> Option<FetchRequest> {
        let (key, route) = (batch.key, &registry.router.routes[batch.key.route]);
        let (source, program) = (route.source, route.program.clone());
        let (mut slices, mut byte_count_max, mut has_set) = (Vec::new(), 0, false);
        if batch.scheduling_class == SchedulingClass::Slow {
            registry.clear_if_abandoned(batch.slices[0].view);
        }
        batch.slices.retain(|slice| is_requested(slice, source, registry));
        for slice in &batch.slices {
            let view = registry.get_view(slice.view)?;
            byte_count_max = view.get_fetch_byte_count_max(&self.options);
            has_set |= view.is_set();
            let lookup_values = slice.lookup_values.clone();
            slices.push(SliceRequest { parameters: view.parameters.clone(), lookup_values });
        }
        let first_view = batch.slices.first()?.view;
        if batch.scheduling_class == SchedulingClass::Shared
            && batch.slices.iter().all(|slice| slice.view == first_view)
        {
            batch.scheduling_class = SchedulingClass::Single;
        }
        self.blocked_tables.record_fetch(get_table(&batch, registry), registry.now);
        let scanned_sets = program.large_sets.filter(|_| program.is_direct());
        let row_count_max = scanned_sets.map(|limits| limits.row_count);
        let row_limit = row_count_max.unwrap_or(program.get_row_count_max(&self.options)) + 1;
        let anchors = slices.iter().filter(|_| key.is_anchor);
        let encoder = SliceEncoder {
            program: program.clone(),
            source,
            window_row_count: key.row_count,
            parameters: anchors.map(|slice| slice.parameters.clone()).collect(),
        };
        let is_hydration =
            key.priority != Priority::Update && !RETRY_CLASSES.contains(&batch.scheduling_class);
        Some(FetchRequest {
            plan: program.plan.clone(),
            source,
            lookup_columns: program.sources[source].lookup_columns.clone(),
            order: key.row_count.map(|_| program.plan.order.clone()).unwrap_or_default(),
            row_limit: (!has_set)
                .then(|| key.row_count.map_or(row_limit, |count| count.min(row_limit))),
            limits: FetchLimits {
                scheduling_class: batch.scheduling_class,
                is_foreground: key.priority == Priority::Update,
                byte_count_max,
            },
            slices,
            id: self.add_fetch(Some(RunningBatch {
                batch,
                encoder: FetchEncoder(Some(encoder.into())),
                owner: registry.get_owner(first_view),
                started_at: registry.now,
                hydration: is_hydration.then(|| self.options.hydration_counter.add_fetch()),
            })),
        })
    }

    fn add_fetch(&mut self, fetch: Option<RunningBatch>) -> u64 {
        self.in_flight.insert(self.next_id, fetch);
        self.next_id += 1;
        self.next_id - 1
    }
}

fn is_requested(slice: &QueuedSlice, source: usize, registry: &mut Registry) -> bool {
    let state =
        registry.get_view(slice.view).and_then(|view| view.get_slice_state(source, &slice.link));
    matches!(state, Some(SliceState::Requested))
}

fn get_table<'a>(batch: &QueuedBatch, registry: &'a Registry) -> &'a QualifiedName {
    let route = &registry.router.routes[batch.key.route];
    &route.program.plan.sources[route.source].table.name
}

pub(crate) fn list_views(batch: &QueuedBatch) -> BTreeSet<ViewId> {
    batch.slices.iter().map(|slice| slice.view).collect()
}
