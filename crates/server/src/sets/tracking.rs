//! The thread that runs the set tracker.

use std::collections::{BTreeSet, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use muster_protocol::Digest;
use muster_sets::{SetTracker, TrackerOptions, TrackerOutput};
use muster_stream::{Change, SetCommand, SetDelivery, StreamEvent, Transaction};
use tokio::sync::oneshot;

use super::Sets;
use crate::connections::session::lock;

/// The inputs that one step takes.
const BATCH_SIZE: usize = 256;
/// The shares of `limits.set_memory_mb` that transactions may take: those that wait for the tracker,
/// those that it keeps as history, and the changes that it collects during loads.
const QUEUE_DIVISOR: usize = 8;
const HISTORY_DIVISOR: usize = 64;
const COLLECTION_DIVISOR: usize = 16;
/// A transaction that has waited this long for the tracker, and has at least `BULK_BYTES_MIN`, only
/// invalidates its tables. An import then delays the sets of other tables no further.
const BULK_DELAY_MAX: Duration = Duration::from_secs(10);
const BULK_BYTES_MIN: usize = 16 << 10;
/// Bounds the rate of loads if the same input causes the next panic too.
const RESTART_DELAY: Duration = Duration::from_secs(1);

pub(super) enum Input {
    /// With its time of arrival.
    Event(StreamEvent, Instant),
    Command(SetCommand),
    Call(Box<dyn FnOnce(&mut SetTracker) + Send>),
    Stop,
}

impl Sets {
    /// Call it for every event, before any engine gets that. While the tracker is too far behind, a
    /// transaction only invalidates its tables, whose sets then catch up from the database.
    pub fn handle_stream_event(&self, event: &StreamEvent) {
        let mut event = event.clone();
        if let StreamEvent::Transaction(transaction) = &mut event {
            if self.queued_byte_count.load(Ordering::Relaxed)
                > self.memory_bytes_max / QUEUE_DIVISOR
            {
                *transaction = create_invalidation(transaction);
            }
            self.queued_byte_count.fetch_add(transaction.size_bytes, Ordering::Relaxed);
        }
        self.send_input(Input::Event(event, Instant::now()));
    }
}

fn create_invalidation(transaction: &Transaction) -> Arc<Transaction> {
    let Transaction { xid, position, .. } = *transaction;
    let tables = BTreeSet::from_iter(transaction.changes.iter().map(Change::get_table));
    let changes = Vec::from_iter(tables.into_iter().cloned().map(Change::Invalidate));
    let size_bytes = size_of::<Transaction>() + size_of_val(&changes[..]);
    Arc::new(Transaction { xid, position, changes, barrier: None, size_bytes })
}

struct StopGuard(Arc<Sets>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.send_input(Input::Stop);
    }
}

/// Runs the tracker until the future is dropped. `deliver` passes a target to its connection.
///
/// The tracker confines a panic in a query's expressions to that query's sets. After any other, all
/// sets are loaded again.
pub(super) async fn run_tracker(
    sets: Arc<Sets>,
    deliver: impl Fn(SetDelivery, Digest) + Send + 'static,
) {
    let _guard = StopGuard(sets.clone());
    let inputs = lock(&sets.input_receiver).take().expect("a node has one tracker");
    let (sender, stopped) = oneshot::channel();
    std::thread::Builder::new()
        .name("muster-sets".to_owned())
        .spawn(move || {
            track_sets(&sets, &inputs, deliver);
            sender.send(())
        })
        .expect("cannot start the thread of the large sets");
    stopped.await.expect("the set tracker panicked");
}

struct Driver<'a, Deliver> {
    sets: &'a Arc<Sets>,
    tracker: SetTracker,
    deliver: Deliver,
    /// The inputs of the current step. A panic loses only the one that caused it.
    batch: VecDeque<Input>,
    /// The event that the tracker is handling.
    unfinished_event: Option<StreamEvent>,
    started_at: Instant,
}

fn track_sets(sets: &Arc<Sets>, inputs: &Receiver<Input>, deliver: impl Fn(SetDelivery, Digest)) {
    let tracker = SetTracker::new(TrackerOptions {
        history_bytes_max: sets.memory_bytes_max / HISTORY_DIVISOR,
        collected_bytes_max: sets.memory_bytes_max / COLLECTION_DIVISOR,
    });
    let (batch, started_at) = (VecDeque::new(), Instant::now());
    let mut driver = Driver { sets, tracker, deliver, batch, unfinished_event: None, started_at };
    while catch_unwind(AssertUnwindSafe(|| while driver.run_step(inputs).is_some() {})).is_err() {
        tracing::error!("the set tracker panicked; it loads every large set again");
        std::thread::sleep(RESTART_DELAY);
        driver.tracker.restart(driver.unfinished_event.take());
    }
}

impl<Deliver: Fn(SetDelivery, Digest)> Driver<'_, Deliver> {
    /// Returns `None` when the node stops.
    fn run_step(&mut self, inputs: &Receiver<Input>) -> Option<()> {
        let step = self.sets.watchdog.start_step();
        self.sets.watchdog.run_hook();
        while let Some(input) = self.batch.pop_front() {
            self.handle_input(input)?;
            self.sets.watchdog.record_progress();
            // A call must find every digest of the tracker in the store.
            handle_outputs(self.sets, &mut self.tracker, &self.deliver);
        }
        self.tracker.advance(self.started_at.elapsed());
        handle_outputs(self.sets, &mut self.tracker, &self.deliver);
        drop(step);
        let deadline = self.tracker.get_deadline().unwrap_or(Duration::MAX);
        match inputs.recv_timeout(deadline.saturating_sub(self.started_at.elapsed())) {
            Err(RecvTimeoutError::Timeout) => {}
            received => self.batch.push_back(received.ok()?),
        }
        self.batch.extend(inputs.try_iter().take(BATCH_SIZE));
        Some(())
    }

    fn handle_input(&mut self, input: Input) -> Option<()> {
        match input {
            Input::Event(mut event, arrived_at) => {
                if let StreamEvent::Transaction(transaction) = &mut event {
                    self.sets
                        .queued_byte_count
                        .fetch_sub(transaction.size_bytes, Ordering::Relaxed);
                    if transaction.size_bytes >= BULK_BYTES_MIN
                        && arrived_at.elapsed() > BULK_DELAY_MAX
                    {
                        *transaction = create_invalidation(transaction);
                    }
                }
                self.unfinished_event = Some(event.clone());
                self.tracker.handle_stream_event(event);
                self.unfinished_event = None;
            }
            Input::Command(command) => self.tracker.handle_command(command),
            Input::Call(function) => function(&mut self.tracker),
            Input::Stop => return None,
        }
        Some(())
    }
}

fn handle_outputs(
    sets: &Arc<Sets>,
    tracker: &mut SetTracker,
    deliver: &impl Fn(SetDelivery, Digest),
) {
    while let Some(output) = tracker.poll_output() {
        match output {
            TrackerOutput::Load(request) => {
                drop(sets.runtime.spawn(sets.clone().load_set(request)))
            }
            TrackerOutput::Copy(query, entries) => {
                sets.runtime.spawn(sets.clone().copy_set(query, entries));
            }
            TrackerOutput::TakeSnapshot => {
                let own_sets = sets.clone();
                sets.runtime.spawn(async move {
                    let bounds = own_sets.database.get_sets().take_snapshot().await.ok();
                    own_sets.update_tracker(|tracker| tracker.handle_snapshot(bounds));
                });
            }
            TrackerOutput::Heartbeat => sets.database.request_heartbeat(),
            TrackerOutput::Append(set, records) => sets.store.append_records(&set, records),
            TrackerOutput::Send(delivery, digest) => deliver(delivery, digest),
            TrackerOutput::Report(report) => {
                lock(&sets.report_senders).retain(|sender| sender.send(report.clone()).is_ok());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tracker's history drops transactions by their size.
    #[test]
    fn invalidation_has_a_size() {
        let changes =
            vec![Change::Invalidate(muster_plan::QualifiedName::new("public", "items")); 1000];
        let transaction = Transaction {
            xid: 1,
            position: Default::default(),
            changes,
            barrier: None,
            size_bytes: 1 << 20,
        };
        assert!(
            (size_of::<Transaction>()..1000)
                .contains(&create_invalidation(&transaction).size_bytes)
        );
    }
}
