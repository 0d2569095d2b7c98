//! Gives one change stream to the engines of a node, each at its own pace.

use std::collections::VecDeque;

use muster_protocol::Position;
use muster_stream::{FetchRequest, FetchResult, StreamEvent};

use crate::verdict_plans::VerdictPlans;

/// What an event occupies beside its changes.
const EVENT_OVERHEAD_BYTES: usize = 128;
/// The stream pauses while every queue holds more than this.
const BACKPRESSURE_BYTES: usize = 1 << 20;

/// One queue of stream events per partition.
///
/// The stream advances with the fastest partition. One that falls too far behind, or whose engine is
/// replaced, is *restarted*: it gets `Interrupted`, and then a `Reset` at the current position.
pub struct Fanout {
    queues: Vec<Queue>,
    queue_bytes_max: usize,
    /// `None` before the first `Reset`.
    position: Option<Position>,
    is_interrupted: bool,
    /// The released transactions that no snapshot has seen: their index in the stream, and their xid.
    invisible: Vec<(u64, u32)>,
    transaction_count: u64,
}

#[derive(Default)]
struct Queue {
    events: VecDeque<StreamEvent>,
    size_bytes: usize,
    needs_interruption: bool,
    /// A `Reset` promises that earlier commits are visible, and a commit is streamed before it is.
    /// So `events` are withheld until a snapshot has seen this many transactions.
    required_visible_count: u64,
}

impl Queue {
    fn push_event(&mut self, event: StreamEvent) {
        self.size_bytes += get_size_bytes(&event);
        self.events.push_back(event);
    }
}

fn get_size_bytes(event: &StreamEvent) -> usize {
    match event {
        StreamEvent::Transaction(transaction) => EVENT_OVERHEAD_BYTES + transaction.size_bytes,
        _ => EVENT_OVERHEAD_BYTES,
    }
}

impl Fanout {
    /// A partition may be `queue_bytes_max` behind the fastest one.
    pub fn new(partition_count: usize, queue_bytes_max: usize) -> Self {
        Self {
            queues: (0..partition_count).map(|_| Queue::default()).collect(),
            queue_bytes_max,
            position: None,
            is_interrupted: false,
            invisible: Vec::new(),
            transaction_count: 0,
        }
    }

    /// Whether the driver should read another event from the stream.
    pub fn has_capacity(&self) -> bool {
        // The snapshot that a withheld queue needs may be of an epoch that the stream has yet to start.
        self.get_smallest_size().is_none_or(|size_bytes| size_bytes <= BACKPRESSURE_BYTES)
    }

    /// Returns the partitions that overflowed and were restarted.
    pub fn push_event(&mut self, event: &StreamEvent) -> Vec<usize> {
        let size_bytes_max = self.get_smallest_size().unwrap_or(0) + self.queue_bytes_max;
        let overflowed: Vec<usize> = (0..self.queues.len())
            .filter(|&partition| self.queues[partition].size_bytes > size_bytes_max)
            .collect();
        overflowed.iter().for_each(|&partition| self.restart_partition(partition));
        self.is_interrupted = matches!(event, StreamEvent::Interrupted);
        match event {
            StreamEvent::Reset(position) => {
                self.invisible.clear();
                self.position = Some(*position);
            }
            StreamEvent::Resume(position) => self.position = Some(*position),
            StreamEvent::Interrupted => {}
            StreamEvent::Transaction(transaction) => {
                self.position = Some(transaction.position);
                if !transaction.changes.is_empty() {
                    self.invisible.push((self.transaction_count, transaction.xid));
                    self.transaction_count += 1;
                }
            }
        }
        self.queues.iter_mut().for_each(|queue| queue.push_event(event.clone()));
        overflowed
    }

    pub fn poll_event(&mut self, partition: usize) -> Option<StreamEvent> {
        if std::mem::take(&mut self.queues[partition].needs_interruption) {
            return Some(StreamEvent::Interrupted);
        }
        if self.is_withheld(&self.queues[partition]) {
            return None;
        }
        let queue = &mut self.queues[partition];
        let event = queue.events.pop_front()?;
        queue.size_bytes -= get_size_bytes(&event);
        Some(event)
    }

    /// Discards the partition's queued events.
    pub fn restart_partition(&mut self, partition: usize) {
        let queue = &mut self.queues[partition];
        let required_visible_count = self.transaction_count;
        *queue = Queue { needs_interruption: true, required_visible_count, ..Queue::default() };
        let interruption = self.is_interrupted.then_some(StreamEvent::Interrupted);
        for event in self.position.map(StreamEvent::Reset).into_iter().chain(interruption) {
            queue.push_event(event);
        }
    }

    /// The fetch for [`Self::handle_snapshot`], if one is needed. The driver runs it about once a
    /// second, and without delay while [`Self::is_waiting_for_snapshot`].
    pub fn create_snapshot_request(&self) -> Option<FetchRequest> {
        (!self.invisible.is_empty()).then(|| FetchRequest {
            id: 0,
            plan: VerdictPlans::new().short_streams,
            source: 0,
            lookup_columns: Vec::new(),
            order: Vec::new(),
            row_limit: None,
            limits: Default::default(),
            slices: Vec::new(),
        })
    }

    pub fn is_waiting_for_snapshot(&self) -> bool {
        self.queues.iter().any(|queue| self.is_withheld(queue))
    }

    pub fn handle_snapshot(&mut self, result: &FetchResult) {
        if self.position.is_some_and(|position| position.epoch == result.epoch) {
            self.invisible.retain(|&(_, xid)| !result.snapshot.is_visible(xid));
        }
    }

    fn is_withheld(&self, queue: &Queue) -> bool {
        self.invisible.first().is_some_and(|&(index, _)| index < queue.required_visible_count)
    }

    fn get_smallest_size(&self) -> Option<usize> {
        let queues = self.queues.iter().filter(|queue| !self.is_withheld(queue));
        queues.map(|queue| queue.size_bytes).min()
    }
}
