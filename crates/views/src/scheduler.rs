//! Batches the slices that views request into a bounded number of fetches.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use muster_plan::Value;
use muster_protocol::StreamState;

use crate::encoder::EncodedFetch;
use crate::ids::ViewId;
use crate::row::Key;

/// The rows that one fetch should return: enough to amortise a statement, few enough to keep the
/// engine's thread responsive while it installs them.
const BATCH_ROW_COUNT: usize = 4_000;
/// A wider row counts as several.
const ROW_BYTE_COUNT: usize = 1_000;
/// The sizes of anchors vary far more than those of lookups, so fewer share a fetch.
const ANCHOR_COUNT_MAX: usize = 128;
/// While background work is below its share of the slots, it gets one batch in this many
/// (journal/cold-start.md).
const BACKGROUND_INTERVAL: u64 = 8;
/// Admission counts this many consecutive slices of one view. The rest give way to other routes.
const COUNTED_SLICE_COUNT_MAX: usize = 256;
/// How long the slices that a change adds to views without subscribers wait for others to share their fetch.
const DEFERRAL_DELAY: Duration = Duration::from_millis(500);

/// What the slices of one fetch have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BatchKey {
    pub priority: Priority,
    pub route: usize,
    pub is_anchor: bool,
    /// The window's row count, or `None` for every row.
    pub row_count: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// A connected device shows the view, and its checkpoints wait.
    Update,
    /// A hydration for a connected device, or for one that connects with a backlog.
    Urgent,
    Normal,
    Prefetch,
}

impl Priority {
    /// The priority of a device that connects with these write streams.
    pub fn for_streams(streams: &[StreamState]) -> Self {
        if streams.iter().any(StreamState::has_backlog) { Self::Urgent } else { Self::Normal }
    }

    pub(crate) fn is_background(self) -> bool {
        self >= Self::Normal
    }
}

pub(crate) struct QueuedSlice {
    pub view: ViewId,
    pub link: Key,
    pub lookup_values: Vec<Value>,
    /// The start of its view's hydration, so that a view's dependent fetches do not queue again.
    pub requested_at: Duration,
}

#[derive(Default)]
struct SliceQueue {
    /// Each with whether admission counts it.
    slices: VecDeque<(QueuedSlice, bool)>,
    counted_slice_count: usize,
    /// The number of consecutive slices of one view that were pushed last.
    run_length: usize,
}

#[derive(Default)]
pub(crate) struct FetchScheduler {
    queues: BTreeMap<BatchKey, SliceQueue>,
    /// The slices that no device waits for, and when they are queued.
    deferred_slices: Vec<(BatchKey, QueuedSlice)>,
    pub deferral_deadline: Option<Duration>,
    /// By route, the rows per slice of its last fetch.
    rows_per_slice: HashMap<usize, usize>,
    pub fetched_slice_count: u64,
    /// The batches since the last one of background work.
    foreground_batch_count: u64,
}

impl FetchScheduler {
    pub fn push(&mut self, key: BatchKey, slice: QueuedSlice) {
        let queue = self.queues.entry(key).or_default();
        let is_same_view = queue.slices.back().is_some_and(|(last, _)| last.view == slice.view);
        queue.run_length = if is_same_view { queue.run_length + 1 } else { 1 };
        let is_counted = queue.run_length <= COUNTED_SLICE_COUNT_MAX;
        queue.counted_slice_count += usize::from(is_counted);
        queue.slices.push_back((slice, is_counted));
    }

    pub fn defer(&mut self, key: BatchKey, slice: QueuedSlice) {
        self.deferral_deadline.get_or_insert(slice.requested_at + DEFERRAL_DELAY);
        self.deferred_slices.push((key, slice));
    }

    pub fn queue_due_slices(&mut self, now: Duration) {
        if self.deferral_deadline.take_if(|deadline| *deadline <= now).is_some() {
            let slices = std::mem::take(&mut self.deferred_slices);
            slices.into_iter().for_each(|(key, slice)| self.push(key, slice));
        }
    }

    /// Queues the deferred slices of a view that a device now waits for.
    pub fn queue_view(&mut self, view: ViewId, priority: Priority) {
        let slices =
            Vec::from_iter(self.deferred_slices.extract_if(.., |slice| slice.1.view == view));
        slices.into_iter().for_each(|(key, slice)| self.push(BatchKey { priority, ..key }, slice));
    }

    pub fn clear(&mut self) {
        self.queues.clear();
        self.deferred_slices.clear();
    }

    pub fn get_slice_count(&self) -> usize {
        self.queues.values().map(|queue| queue.slices.len()).sum::<usize>()
            + self.deferred_slices.len()
    }

    /// The counted slices of `priority` or a higher one.
    pub fn count_slices_ahead(&self, priority: Priority) -> usize {
        let queues = self.queues.iter().filter(|(key, _)| key.priority <= priority);
        queues.map(|(_, queue)| queue.counted_slice_count).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn has_update(&self) -> bool {
        self.queues.keys().next().is_some_and(|key| key.priority == Priority::Update)
    }

    pub fn record_result(&mut self, route: usize, result: &EncodedFetch) {
        self.fetched_slice_count += result.slices.len() as u64;
        let row_count: usize = result.slices.iter().map(|(row_count, _)| row_count).sum();
        let row_count = row_count.max(result.byte_count / ROW_BYTE_COUNT);
        self.rows_per_slice.insert(route, row_count / result.slices.len().max(1) + 1);
    }

    /// The `busy_routes` give way to the others, so that one query's many views delay no other query.
    pub fn pop_batch(
        &mut self,
        priority_max: Priority,
        busy_routes: &[usize],
        is_background_below_share: bool,
    ) -> Option<(BatchKey, Vec<QueuedSlice>)> {
        let is_background_due =
            is_background_below_share && self.foreground_batch_count + 1 >= BACKGROUND_INTERVAL;
        let queues = self.queues.iter_mut().filter(|(key, _)| key.priority <= priority_max);
        let (&key, queue) = queues.min_by_key(|(key, queue)| {
            (
                busy_routes.contains(&key.route),
                key.priority.is_background() != is_background_due,
                key.priority != Priority::Update,
                queue.slices.front().map(|(slice, _)| slice.requested_at),
            )
        })?;
        self.foreground_batch_count =
            if key.priority.is_background() { 0 } else { self.foreground_batch_count + 1 };
        // A route's first fetch has one slice, because that slice may have a million rows.
        let rows_per_slice = self.rows_per_slice.get(&key.route).copied().or(key.row_count);
        let slice_count = rows_per_slice.map_or(1, |row_count| BATCH_ROW_COUNT / row_count);
        let slice_count_max = if key.is_anchor { ANCHOR_COUNT_MAX } else { BATCH_ROW_COUNT };
        let slice_count = slice_count.clamp(1, slice_count_max).min(queue.slices.len());
        let slices = queue.slices.drain(..slice_count).map(|(slice, is_counted)| {
            queue.counted_slice_count -= usize::from(is_counted);
            slice
        });
        let slices = slices.collect();
        if queue.slices.is_empty() {
            self.queues.remove(&key);
        }
        Some((key, slices))
    }
}
