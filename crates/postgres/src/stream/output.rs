//! The events that the engine receives, and how far they have got.

use std::sync::Arc;

use muster_protocol::Position;
use muster_stream::{Change, StreamEvent, Transaction};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::barrier::Barrier;
use super::context::{Context, Progress};
use super::event::Commit;

/// A transaction above this size is the only event in the channel, which bounds its memory.
const LARGE_TRANSACTION_BYTES: usize = 1 << 20;

pub(super) struct DecodedTransaction {
    pub commit: Commit,
    pub end_lsn: u64,
    pub changes: Vec<Change>,
    pub size_bytes: usize,
    /// This node's barrier, if the transaction is one.
    pub barrier: Option<Barrier>,
}

impl DecodedTransaction {
    /// Only says that the stream is working on the next transaction. No commit has its LSN, 0.
    pub fn create_placeholder() -> Self {
        let commit = Commit { lsn: 0, xid: 0, time_microseconds: 0 };
        Self { commit, end_lsn: 0, changes: Vec::new(), size_bytes: 0, barrier: None }
    }
}

/// Invariant: a transaction is sent only while the stream is live, that is after a `Reset` or a
/// `Resume` with no `Interrupted` since. Both wait for a release, which proves that the server
/// has its quorum.
pub(super) struct Output {
    context: Arc<Context>,
    sender: mpsc::Sender<StreamEvent>,
    position: Position,
    needs_reset: bool,
    is_live: bool,
    pub release_count: u64,
}

impl Output {
    pub fn new(context: Arc<Context>, sender: mpsc::Sender<StreamEvent>) -> Self {
        let position = Position::default();
        Self { context, sender, position, needs_reset: true, is_live: false, release_count: 0 }
    }

    /// Begins a stream that does not continue the previous one.
    pub fn reset(&mut self, position: Position) {
        *self.context.progress.lock().unwrap() =
            Progress { acknowledged_lsn: position.lsn, ..Progress::new() };
        (self.position, self.needs_reset) = (position, true);
    }

    /// Continues after the last released transaction, in `epoch`.
    pub fn resume(&mut self, epoch: u64) {
        self.position.epoch = epoch;
    }

    /// Returns whether the stream was live.
    pub async fn interrupt(&mut self) -> bool {
        let was_live = self.is_live;
        if was_live {
            self.send(StreamEvent::Interrupted).await;
            self.is_live = false;
        }
        was_live
    }

    /// Cancelling this future is safe: the transaction is either sent and recorded, or neither.
    pub async fn release(&mut self, transaction: DecodedTransaction) {
        let DecodedTransaction { commit, end_lsn, changes, size_bytes, barrier } = transaction;
        // A placeholder proves no quorum, so it keeps a stream live but does not make it so.
        if end_lsn == 0 {
            if self.is_live {
                let empty = Transaction {
                    xid: 0,
                    position: self.position,
                    changes,
                    size_bytes,
                    barrier: None,
                };
                self.send(StreamEvent::Transaction(Arc::new(empty))).await;
            }
            return;
        }
        let position = Position { lsn: end_lsn, ..self.position };
        self.context.history.record_release(position, commit.describe(position));
        if !self.is_live {
            let create_event =
                if self.needs_reset { StreamEvent::Reset } else { StreamEvent::Resume };
            self.send(create_event(self.position)).await;
            tracing::info!(is_reset = self.needs_reset, "the change stream is live");
            (self.is_live, self.needs_reset) = (true, false);
        }
        if size_bytes > LARGE_TRANSACTION_BYTES {
            drop(self.sender.reserve_many(self.sender.max_capacity()).await);
        }
        let number = barrier.map(|barrier| barrier.number);
        let transaction =
            Transaction { xid: commit.xid, position, changes, size_bytes, barrier: number };
        self.send(StreamEvent::Transaction(Arc::new(transaction))).await;
        self.position = position;
        self.release_count += 1;
        if let Some(barrier) = barrier {
            self.context.release_lag.lock().unwrap().handle_arrival(barrier);
        }
        let mut progress = self.context.progress.lock().unwrap();
        progress.last_commit = Some(commit);
        progress.last_release_time = Instant::now();
        progress.invisible_commits.push(commit);
    }

    async fn send(&self, event: StreamEvent) {
        // Without a receiver the stream still acknowledges WAL, until the database is closed.
        let _ = self.sender.send(event).await;
    }
}
