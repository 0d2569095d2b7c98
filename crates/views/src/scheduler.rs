//! Batches the slices that views request into a bounded number of fetches.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use muster_plan::Value;
use muster_protocol::StreamState;
use muster_stream::{BATCH_ROW_COUNT, FetchPriority};

use crate::encoder::EncodedFetch;
use crate::ids::ViewId;
use crate::row::Key;

/// A wider row counts as several.
const ROW_BYTE_COUNT: usize = 1_000;
/// The sizes of anchors vary far more than those of lookups, so fewer share a fetch.
const ANCHOR_COUNT_MAX: usize = 128;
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

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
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

    pub(crate) fn to_fetch_priority(self) -> FetchPriority {
        match self {
            Self::Update => FetchPriority::Update,
            Self::Urgent => FetchPriority::Urgent,
            Self::Normal | Self::Prefetch => FetchPriority::Background,
        }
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

    /// The keys that have slices, each with the time of its oldest.
    pub fn iter_keys(&self) -> impl Iterator<Item = (BatchKey, Duration)> {
        self.queues
            .iter()
            .filter_map(|(key, queue)| Some((*key, queue.slices.front()?.0.requested_at)))
    }

    /// Before a route's first result, a slice fills a batch, because it may have a million rows.
    pub fn estimate_slice_row_count(&self, key: BatchKey) -> usize {
        self.rows_per_slice.get(&key.route).copied().or(key.row_count).unwrap_or(BATCH_ROW_COUNT)
    }

    pub fn record_result(&mut self, route: usize, result: &EncodedFetch) {
        self.fetched_slice_count += result.slices.len() as u64;
        let row_count: usize = result.slices.iter().map(|(row_count, _)| row_count).sum();
        let row_count = row_count.max(result.byte_count / ROW_BYTE_COUNT);
        self.rows_per_slice.insert(route, row_count / result.slices.len().max(1) + 1);
    }

    pub fn pop_batch(&mut self, key: BatchKey) -> Vec<QueuedSlice> {
        let slice_count = BATCH_ROW_COUNT / self.estimate_slice_row_count(key);
        let Some(queue) = self.queues.get_mut(&key) else { return Vec::new() };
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
        slices
    }
}
