//! Passes the change stream to the partitions.

use std::sync::Mutex;
use std::time::Duration;

use muster_stream::StreamEvent;
use muster_views::Fanout;
use tokio::sync::{Notify, mpsc};
use tokio::time::timeout;

use super::Context;
use super::liveness::StreamLiveness;
use crate::connections::session::lock;

const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(1);
/// The interval while a restarted partition waits for a snapshot.
const RESTART_SNAPSHOT_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct SharedStream {
    pub liveness: StreamLiveness,
    fanout: Mutex<Fanout>,
    /// By partition: it may have an event to take.
    event_signals: Vec<Notify>,
    capacity_signal: Notify,
    restart_signal: Notify,
}

impl SharedStream {
    pub fn new(partition_count: usize, queue_bytes_max: usize) -> Self {
        Self {
            liveness: StreamLiveness::new(),
            fanout: Fanout::new(partition_count, queue_bytes_max).into(),
            event_signals: (0..partition_count).map(|_| Notify::new()).collect(),
            capacity_signal: Notify::new(),
            restart_signal: Notify::new(),
        }
    }

    pub async fn wait_for_events(&self, partition: usize) {
        self.event_signals[partition].notified().await;
    }

    pub fn take_event(&self, partition: usize) -> Option<StreamEvent> {
        let event = lock(&self.fanout).poll_event(partition)?;
        self.capacity_signal.notify_one();
        Some(event)
    }

    pub fn restart_partition(&self, partition: usize) {
        lock(&self.fanout).restart_partition(partition);
        self.event_signals[partition].notify_one();
        self.restart_signal.notify_one();
    }

    fn wake_partitions(&self) {
        self.event_signals.iter().for_each(Notify::notify_one);
    }
}

/// Returns when the change stream ends.
pub(super) async fn distribute_events(
    context: &Context,
    mut events: mpsc::Receiver<StreamEvent>,
    inspect_event: impl Fn(&StreamEvent),
) {
    let Context { stream, metrics, .. } = context;
    while let Some(event) = events.recv().await {
        inspect_event(&event);
        match &event {
            StreamEvent::Transaction(transaction) => {
                stream.liveness.record_transaction();
                metrics.stream_changes.inc_by(transaction.changes.len() as u64);
            }
            StreamEvent::Reset(_) => drop(metrics.stream_resets.inc()),
            StreamEvent::Resume(_) | StreamEvent::Interrupted => {}
        }
        context.sets.handle_stream_event(&event);
        let overflowed = lock(&stream.fanout).push_event(&event);
        for partition in overflowed {
            tracing::warn!(partition, "a partition is too far behind; it fetches its views again");
            metrics.partition_resets.get_or_create(&[("cause", "overflow")]).inc();
            stream.restart_signal.notify_one();
        }
        stream.wake_partitions();
        while !lock(&stream.fanout).has_capacity() {
            stream.capacity_signal.notified().await;
        }
    }
}

pub(super) async fn take_snapshots(Context { stream, database, .. }: &Context) {
    loop {
        let is_waiting = lock(&stream.fanout).is_waiting_for_snapshot();
        let interval = if is_waiting { RESTART_SNAPSHOT_INTERVAL } else { SNAPSHOT_INTERVAL };
        let _ = timeout(interval, stream.restart_signal.notified()).await;
        let request = lock(&stream.fanout).create_snapshot_request();
        if let Some(request) = request
            && let Ok(result) = database.fetch(request).await
        {
            lock(&stream.fanout).handle_snapshot(&result);
            stream.wake_partitions();
        }
    }
}
