//! Decides which fetch starts next, and keeps those in flight.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use muster_plan::{QualifiedName, QueryPlan};
use muster_stream::{FetchLimits, FetchRequest, Owner, SchedulingClass, SliceRequest};

use crate::admission::QUEUEING_DELAY_MAX;
use crate::encoder::{FetchEncoder, SliceEncoder};
use crate::ids::ViewId;
use crate::options::EngineOptions;
use crate::registry::Registry;
use crate::retention::ABANDONED_STATEMENT_AGE_MIN;
use crate::retries::{BlockedTables, QueuedBatch, Requester, RetryQueue};
use crate::scheduler::{BatchKey, Priority, QueuedSlice};
use crate::slice::SliceState;

const RETRY_CLASSES: [SchedulingClass; 2] = [SchedulingClass::Retry, SchedulingClass::Slow];

struct RunningBatch {
    batch: QueuedBatch,
    encoder: FetchEncoder,
    owner: Owner,
    started_at: Duration,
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
                let batches = self.iter_first_attempts();
                batches.filter(|batch| batch.key.priority != Priority::Urgent).count() < count_max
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

    fn iter_first_attempts(&self) -> impl Iterator<Item = &QueuedBatch> {
        self.iter_batches().filter(|batch| !RETRY_CLASSES.contains(&batch.scheduling_class))
    }

    /// The key of the next batch, among those that have a slot. Updates have slots of their own. Urgent
    /// hydrations have them per route, so that the node can merge those of all its engines.
    fn find_next_key(&self, registry: &Registry) -> Option<BatchKey> {
        let mut keys = registry.scheduler.iter_keys().peekable();
        keys.peek()?;
        let count_max = self.options.fetch_count_max;
        let (mut update_count, mut route_counts) = (0, HashMap::default());
        for QueuedBatch { key, .. } in self.iter_first_attempts() {
            update_count += usize::from(key.priority == Priority::Update);
            *route_counts.entry((key.priority, key.route)).or_default() += 1;
        }
        let get_count =
            |key: &BatchKey| *route_counts.get(&(key.priority, key.route)).unwrap_or(&0);
        let has_background_slot = self.has_slot(SchedulingClass::Shared);
        let keys = keys.filter(|(key, _)| match key.priority {
            Priority::Update => update_count < count_max,
            Priority::Urgent => get_count(key) < count_max,
            Priority::Normal | Priority::Prefetch => has_background_slot,
        });
        // A route with over half of the slots gives way, so that one query's many views delay no other query.
        let next =
            keys.min_by_key(|(key, time)| (key.priority, get_count(key) > count_max / 2, *time));
        next.map(|(key, _)| key)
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
        let is_due =
            self.find_due_retry_queue().is_some() || self.find_next_key(registry).is_some();
        let probe_time = self.blocked_tables.get_deadline();
        is_due
            .then_some(Duration::ZERO)
            .or(probe_time.filter(|_| self.has_slot(SchedulingClass::Shared)))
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
        while let Some(key) = self.find_next_key(registry) {
            let slices = registry.scheduler.pop_batch(key);
            let batch = QueuedBatch { key, scheduling_class: SchedulingClass::Shared, slices };
            if !self.blocked_tables.contains(get_table(&batch, registry)) {
                return Some(batch);
            }
            self.block_table(batch, registry);
        }
        None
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
        Some(FetchRequest {
            plan: program.plan.clone(),
            source,
            lookup_columns: program.sources[source].lookup_columns.clone(),
            order: key.row_count.map(|_| program.plan.order.clone()).unwrap_or_default(),
            row_limit: (!has_set)
                .then(|| key.row_count.map_or(row_limit, |count| count.min(row_limit))),
            limits: FetchLimits {
                scheduling_class: batch.scheduling_class,
                priority: key.priority.to_fetch_priority(),
                requested_at: batch.slices.iter().map(|slice| slice.requested_at).min()?,
                row_count_estimate: slices.len() * registry.scheduler.estimate_slice_row_count(key),
                byte_count_max,
            },
            slices,
            id: self.add_fetch(Some(RunningBatch {
                batch,
                encoder: FetchEncoder(Some(encoder.into())),
                owner: registry.get_owner(first_view),
                started_at: registry.now,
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
