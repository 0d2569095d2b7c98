//! Merges the change stream and the snapshots of fetches into the views.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use muster_plan::{QualifiedName, QueryPlan, Value};
use muster_protocol::Position;
use muster_stream::{
    Barriers, Change, FetchError, FetchRequest, Owner, Relation, Snapshot, StreamEvent, Transaction,
};
use smallvec::SmallVec;

use crate::EngineOptions;
use crate::buffer::TransactionBuffer;
use crate::dispatcher::{Dispatcher, list_views};
use crate::encoder::{EncodedFetch, FetchEncoder};
use crate::error::ViewError;
use crate::ids::ViewId;
use crate::registry::Registry;
use crate::retries::QueuedBatch;
use crate::scheduler::Priority;
use crate::slice::Delivery;
use crate::work::{OVERLOADED_VIEW_COUNT_MAX, SUSPENSION_TIMEOUT};

/// How often a snapshot is taken only to empty the transaction buffer.
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(250);
const FETCH_RETRY_DELAY: Duration = Duration::from_millis(100);
/// One transaction can enter many views, so their memory is counted whenever they have got this much.
const UNACCOUNTED_BYTES_MAX: usize = 8 << 20;

pub(crate) struct Maintainer {
    pub registry: Registry,
    pub barriers: Barriers,
    /// The released position; `None` while the stream is interrupted.
    pub position: Option<Position>,
    pub options: EngineOptions,
    pub buffer: TransactionBuffer,
    pub dispatcher: Dispatcher,
    /// With the id of the fetch and its execution time, until the next step.
    pub reexecution_results: Vec<(u64, Result<EncodedFetch, FetchError>, Duration)>,
    /// Installed batches with the barrier after which they are ready, in barrier order.
    merges: VecDeque<(u64, QueuedBatch, Arc<Snapshot>)>,
    has_failed_fetch: bool,
    next_fetch_at: Duration,
    next_snapshot_at: Duration,
    /// Any plan will do for a fetch without slices.
    snapshot_plan: Arc<QueryPlan>,
    link_buffer: Vec<u8>,
    /// The views that have dropped their rows instead of applying changes.
    suspended_views: Vec<ViewId>,
    /// When they are fetched again even if the engine is still overloaded.
    next_reload_at: Duration,
    unaccounted_byte_count: usize,
}

impl Maintainer {
    pub fn new(options: EngineOptions, snapshot_plan: Arc<QueryPlan>) -> Self {
        Self {
            registry: Registry::new(&options),
            barriers: Barriers::new(options.barrier_counter.clone()),
            position: None,
            dispatcher: Dispatcher::new(options.clone()),
            options,
            buffer: TransactionBuffer::default(),
            reexecution_results: Vec::new(),
            merges: VecDeque::new(),
            has_failed_fetch: false,
            next_fetch_at: Duration::ZERO,
            next_snapshot_at: Duration::ZERO,
            snapshot_plan,
            link_buffer: Vec::new(),
            suspended_views: Vec::new(),
            next_reload_at: Duration::ZERO,
            unaccounted_byte_count: 0,
        }
    }

    /// The slices that are queued or being fetched.
    pub fn get_pending_slice_count(&self) -> usize {
        self.registry.scheduler.get_slice_count() + self.dispatcher.get_slice_count()
    }

    /// The pending slices that a new one of `priority` would have to wait for.
    pub fn count_slices_ahead(&self, priority: Priority, now: Duration) -> usize {
        self.registry.scheduler.count_slices_ahead(priority)
            + self.dispatcher.count_slices_ahead(priority, now)
    }

    pub fn handle_stream_event(&mut self, event: StreamEvent) {
        match event {
            StreamEvent::Transaction(transaction) => self.release_transaction(transaction),
            StreamEvent::Interrupted => self.position = None,
            StreamEvent::Resume(position) => {
                // A snapshot that no barrier has covered may hold commits that the failover lost.
                for (_, batch, _) in std::mem::take(&mut self.merges) {
                    list_views(&batch).into_iter().for_each(|id| self.registry.reload_view(id));
                }
                self.dispatcher.restart_fetches(&mut self.registry);
                self.registry.reexecutions.restart_runs(self.registry.now);
                self.position = Some(position);
            }
            StreamEvent::Reset(position) => {
                self.merges.clear();
                self.dispatcher.clear();
                self.buffer = TransactionBuffer::default();
                self.registry.reset_views();
                self.registry.router.forget_link_positions();
                self.position = Some(position);
            }
        }
    }

    fn release_transaction(&mut self, transaction: Arc<Transaction>) {
        self.position = Some(transaction.position);
        let mut table: Option<(&QualifiedName, SmallVec<[usize; 32]>)> = None;
        for change in &transaction.changes {
            let name = change.get_table();
            let (_, routes) = match &mut table {
                Some(table) if table.0 == name => table,
                table => {
                    let routes = self.registry.router.routes_by_table.get(name);
                    table.insert((name, routes.into_iter().flatten().copied().collect()))
                }
            };
            for &route in routes.iter() {
                self.registry.router.routes[route].record_link_change(change, transaction.position);
                self.release_change(route, change, transaction.xid);
            }
        }
        self.registry.reexecutions.handle_transaction(
            &transaction,
            self.barriers.released_time,
            self.registry.now,
        );
        if let Some(number) = transaction.barrier {
            self.barriers.release(number);
            self.complete_merges();
        }
        if !transaction.changes.is_empty() {
            self.buffer.push(transaction, self.options.buffered_byte_count_max);
        }
    }

    /// An overloaded engine waits, because its next transactions would only suspend them again.
    pub fn reload_suspended_views(&mut self) {
        if self.registry.now < self.next_reload_at && (self.registry.report_progress)() {
            return;
        }
        self.next_reload_at = self.registry.now + SUSPENSION_TIMEOUT;
        for id in std::mem::take(&mut self.suspended_views) {
            if self.registry.get_view(id).is_some_and(|view| !view.is_loaded()) {
                self.registry.reload_view(id);
            }
        }
    }

    fn release_change(&mut self, route: usize, change: &Change, xid: u32) {
        if self.registry.router.routes[route].is_empty() {
            return;
        }
        (self.registry.report_progress)();
        let error = match change {
            Change::Row { relation, old, new } => {
                match self.apply_row_change(route, relation, [old, new], Delivery::Release { xid })
                {
                    Ok(()) => return,
                    Err(error) => Some(error),
                }
            }
            Change::Bulk(bulk) => match self.registry.router.routes[route].find_bulk_views(bulk) {
                Ok(ids) => return ids.into_iter().for_each(|id| self.registry.reload_view(id)),
                Err(_) => None,
            },
            Change::Invalidate(_) => None,
        };
        for id in self.registry.router.routes[route].get_all_views() {
            // The snapshot of a view that is not ready can be newer than this change's columns.
            let is_ready = self.registry.get_view(id).is_some_and(|view| view.is_ready());
            match &error {
                Some(error) if is_ready => self.registry.fail_view(id, error),
                _ => self.registry.reload_view(id),
            }
        }
    }

    /// Fails only if the relation's columns no longer fit the route's plan.
    fn apply_row_change(
        &mut self,
        route_index: usize,
        relation: &Arc<Relation>,
        images: [&Option<Vec<Value>>; 2],
        delivery: Delivery<'_>,
    ) -> Result<(), ViewError> {
        let route = &mut self.registry.router.routes[route_index];
        let (source, mapping) = (route.source, route.get_mapping(relation)?);
        if let [Some(old), Some(new)] = images
            && mapping.iter().all(|&index| old[index] == new[index])
        {
            return Ok(());
        }
        for (image, is_insertion) in images.into_iter().zip([false, true]) {
            let Some(image) = image else { continue };
            let route = &self.registry.router.routes[route_index];
            let ids: SmallVec<[ViewId; 8]> =
                route.find_views(&mapping, image, &mut self.link_buffer).into();
            if ids.is_empty() {
                continue;
            }
            let row: Vec<Value> = mapping.iter().map(|&index| image[index].clone()).collect();
            // No view holds such a row. One that may need it leaves the verdict to its fetch.
            let is_unknown = row.iter().any(|value| matches!(value, Value::Unknown));
            if is_unknown && !is_insertion {
                continue;
            }
            let slice = (source, self.link_buffer.as_slice());
            let row_bytes: usize = row.iter().map(Value::estimate_size).sum();
            for &id in &ids {
                let is_suspended = match delivery {
                    _ if ids.len() > OVERLOADED_VIEW_COUNT_MAX
                        && (self.registry.report_progress)() =>
                    {
                        true
                    }
                    _ if is_unknown => self.registry.get_view(id).is_some_and(|view| {
                        let result = view.program.matches_filter(source, &row, &view.parameters);
                        !matches!(result, Ok(false))
                    }),
                    Delivery::Release { xid } => {
                        !self.registry.charge_image((id, source), xid, ids.len())
                    }
                    Delivery::Replay(_) => false,
                };
                if is_suspended {
                    self.suspended_views.push(id);
                    self.registry.clear_view(id);
                } else if !is_unknown {
                    self.registry.update_view(id, |view, events| {
                        let is_held =
                            view.apply_row(slice, &row, is_insertion, delivery, events)?;
                        self.unaccounted_byte_count +=
                            if is_held && is_insertion { row_bytes } else { 0 };
                        Ok(is_held)
                    });
                }
                if self.unaccounted_byte_count > UNACCOUNTED_BYTES_MAX {
                    self.unaccounted_byte_count = 0;
                    self.registry.account_unflushed_views();
                }
            }
        }
        Ok(())
    }

    fn complete_merges(&mut self) {
        while let Some((_, batch, snapshot)) =
            self.merges.pop_front_if(|(barrier, ..)| self.barriers.is_released(*barrier))
        {
            let source = self.registry.router.routes[batch.key.route].source;
            for slice in batch.slices {
                self.registry.update_view(slice.view, |view, _| {
                    view.complete_slice(source, &slice.link, &snapshot);
                    Ok(true)
                });
            }
        }
    }

    pub fn get_fetch_encoder(&self, id: u64) -> FetchEncoder {
        self.dispatcher.get_encoder(id)
    }

    pub fn get_fetch_owner(&self, id: u64) -> Option<Owner> {
        self.dispatcher.get_owner(id).or_else(|| self.registry.reexecutions.get_owner(id))
    }

    /// Forgets the slow fetches and evaluations that no device waits for.
    pub fn drop_abandoned_statements(&mut self) {
        let registry = &mut self.registry;
        self.dispatcher.drop_abandoned_fetches(registry);
        for id in registry.evaluations.list_slow_views(registry.now) {
            registry.clear_if_abandoned(id);
        }
        registry.evaluations.drop_unneeded_batches(registry.now);
    }

    pub fn handle_fetch_result(&mut self, id: u64, result: Result<EncodedFetch, FetchError>) {
        let Some(batch) = self.dispatcher.finish_fetch(id) else { return };
        if let Some(batch) = &batch
            && !matches!(result, Err(FetchError::Transient(_)))
        {
            self.dispatcher.unblock_table(batch, &mut self.registry);
        }
        match (result, batch) {
            (Ok(result), batch) if self.position.is_some_and(|p| p.epoch == result.epoch) => {
                let invisible =
                    self.buffer.get_invisible(&result.snapshot, self.dispatcher.next_id);
                let reexecution_id =
                    self.registry.reexecutions.get_oldest_fetch_id().unwrap_or(u64::MAX);
                self.buffer.prune(self.dispatcher.get_oldest_id().min(reexecution_id));
                let Some(batch) = batch else { return };
                match invisible {
                    Some(invisible) if result.slices.len() == batch.slices.len() => {
                        self.merge_batch(batch, result, &invisible);
                    }
                    _ => self.retry_batch(batch),
                }
            }
            (Err(error), Some(batch)) => self.handle_fetch_error(batch, error),
            (Ok(_), Some(batch)) => self.retry_batch(batch),
            (_, None) => {}
        }
    }

    fn merge_batch(
        &mut self,
        batch: QueuedBatch,
        result: EncodedFetch,
        invisible: &[Arc<Transaction>],
    ) {
        let route = &mut self.registry.router.routes[batch.key.route];
        let (source, program) = (route.source, route.program.clone());
        let table = &program.plan.sources[source].table.name;
        let mut replayed = Vec::new();
        for change in invisible.iter().flat_map(|transaction| &transaction.changes) {
            match change {
                Change::Row { relation, old, new } if relation.name == *table => {
                    if route.get_mapping(relation).is_err() {
                        return self.retry_batch(batch);
                    }
                    replayed.push((relation, [old, new]));
                }
                _ if change.get_table() == table => return self.retry_batch(batch),
                _ => {}
            }
        }
        self.registry.scheduler.record_result(batch.key.route, &result);
        let snapshot = Arc::new(result.snapshot);
        let row_count_max = program.get_row_count_max(&self.options);
        for (slice, (row_count, rows)) in batch.slices.iter().zip(result.slices) {
            self.registry.update_view(slice.view, |view, events| {
                if program.large_sets.is_some_and(|limits| row_count > limits.row_count)
                    && !view.is_set()
                {
                    return Err(ViewError::Large);
                }
                if row_count > row_count_max && !view.is_set() {
                    return Err(ViewError::TooManyRows(row_count_max));
                }
                view.install_slice((source, &slice.link), &snapshot, rows?, events)?;
                Ok(true)
            });
        }
        for (relation, images) in replayed {
            let outcome = self.apply_row_change(
                batch.key.route,
                relation,
                images,
                Delivery::Replay(&snapshot),
            );
            debug_assert!(outcome.is_ok(), "the mapping was checked above");
        }
        self.merges.push_back((self.barriers.request(), batch, snapshot));
    }

    fn handle_fetch_error(&mut self, batch: QueuedBatch, error: FetchError) {
        let ids = list_views(&batch);
        let error = match error {
            FetchError::Transient(_) => return self.retry_batch(batch),
            FetchError::Outdated => ViewError::Outdated,
            FetchError::Query(message) if ids.len() == 1 => ViewError::Query(message),
            FetchError::TooLarge if ids.len() == 1 => {
                let Some(view) = self.registry.get_view(batch.slices[0].view) else { return };
                view.get_size_error(&self.options)
            }
            // One view's parameters can fail or delay a statement that other views share.
            _ => return self.dispatcher.isolate_views(batch, &mut self.registry),
        };
        ids.into_iter().for_each(|id| self.registry.fail_view(id, &error));
    }

    fn retry_batch(&mut self, batch: QueuedBatch) {
        self.dispatcher.block_table(batch, &self.registry);
    }

    /// Delays the next fetch, after a failure that a retry would probably repeat.
    pub fn delay_fetches(&mut self) {
        self.has_failed_fetch = true;
    }

    pub fn poll_fetch(&mut self, now: Duration) -> Option<FetchRequest> {
        if std::mem::take(&mut self.has_failed_fetch) {
            self.next_fetch_at = now + FETCH_RETRY_DELAY;
        }
        self.registry.scheduler.queue_due_slices(now);
        self.get_deadline().filter(|deadline| *deadline <= now)?;
        let request = self.dispatcher.start_batch(&mut self.registry).or_else(|| {
            self.get_snapshot_deadline().filter(|deadline| *deadline <= now)?;
            Some(self.dispatcher.start_snapshot(self.snapshot_plan.clone()))
        })?;
        self.next_snapshot_at = now + SNAPSHOT_INTERVAL;
        Some(request)
    }

    /// When the next fetch can start, if there is one and a free slot for it.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.position?;
        let deadlines = [
            self.dispatcher.get_deadline(&self.registry),
            self.get_snapshot_deadline(),
            self.registry.scheduler.deferral_deadline,
        ];
        Some(deadlines.into_iter().flatten().min()?.max(self.next_fetch_at))
    }

    fn get_snapshot_deadline(&self) -> Option<Duration> {
        let is_needed = !self.buffer.is_empty() && !self.dispatcher.is_taking_snapshot();
        is_needed.then_some(self.next_snapshot_at)
    }
}
