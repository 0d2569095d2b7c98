//! The state that the tasks of the stream share.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use muster_stream::Snapshot;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::barrier::LagMeter;
use super::event::Commit;
use super::history::HistoryMonitor;
use super::relay::{Relay, SharedWork};
use super::slow_source::WaitMeter;
use crate::adaptation::Deployments;
use crate::connection::{Connector, Traffic};
use crate::options::Options;
use crate::pool::{DatabaseSession, Primary};
use crate::scheduler::Scheduler;
use crate::settings::SlotKind;

/// What the tasks of the stream share.
pub(super) struct Context {
    pub connector: Arc<Connector>,
    pub scheduler: Arc<Scheduler>,
    pub options: Options,
    /// Random; it tells this node's barriers from those of other nodes.
    pub node_id: u64,
    pub start_time: Instant,
    pub barrier_number: watch::Sender<u64>,
    pub primary: watch::Sender<Primary>,
    pub deployments: Arc<Deployments>,
    pub history: Arc<HistoryMonitor>,
    pub progress: Mutex<Progress>,
    /// An LSN beyond which the node acknowledges nothing until the given time.
    pub held_wal: Mutex<Option<(u64, Instant)>>,
    pub activity: Activity,
    /// Until when a failover explains the silence of the stream, and the epoch that it ends.
    pub failover_deadline: Mutex<Option<(Instant, u64)>>,
    pub slot: Mutex<Option<Slot>>,
    /// The slots that this node has requested and not dropped. One that it has never read has the
    /// process id of the walsender that creates it.
    pub own_slots: Mutex<BTreeMap<String, Option<i32>>>,
    /// The task that keeps a reserve slot. It outlives replication sessions.
    pub reserve: Mutex<Option<AbortOnDropHandle<()>>>,
    pub relay: Option<Arc<Relay>>,
    /// From the start of a barrier's commit to its release.
    pub release_lag: Mutex<LagMeter>,
    /// From the end of a barrier's commit until the reader has it. This excludes the disks and the
    /// standbys, but not a slow engine, which stops the reader.
    pub decoding_lag: Mutex<LagMeter>,
    /// The reader's waits for its source.
    pub source_waits: WaitMeter,
    /// The slot that the node reads, while its relay or its connection limits the stream.
    pub slow_slot_name: watch::Sender<Option<String>>,
}

impl Context {
    pub fn get_slot(&self) -> Option<Slot> {
        self.slot.lock().unwrap().clone()
    }

    /// If the previous slot is the node's own, it is dropped.
    pub fn set_slot(&self, slot: Slot) {
        let own_name = slot.is_own.then(|| slot.name.clone());
        *self.slot.lock().unwrap() = Some(slot);
        self.own_slots.lock().unwrap().extend(own_name.map(|name| (name, None)));
    }

    /// Commits a barrier soon, whether or not a new number was requested.
    pub fn request_heartbeat(&self) {
        self.barrier_number.send_modify(|_| {});
    }
}

/// What the sources of one replication session share.
pub(super) struct Upstream {
    pub context: Arc<Context>,
    pub control: DatabaseSession,
    pub primary: Primary,
    pub slot_kind: SlotKind,
    pub shared_work: SharedWork,
}

/// The slot that a node reads, directly or through its owner's relay.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Slot {
    pub name: String,
    pub is_own: bool,
}

/// Invariant: every commit before `acknowledged_lsn` is durable, and visible to every later
/// snapshot. Any node can therefore start from a copy of this node's slot.
pub(super) struct Progress {
    pub last_commit: Option<Commit>,
    pub last_release_time: Instant,
    /// The released commits that no snapshot of this node has seen, in commit order.
    pub invisible_commits: Vec<Commit>,
    pub acknowledged_lsn: u64,
}

impl Progress {
    pub fn new() -> Self {
        Self {
            last_commit: None,
            last_release_time: Instant::now(),
            invisible_commits: Vec::new(),
            acknowledged_lsn: 0,
        }
    }

    pub fn handle_snapshot(&mut self, snapshot: &Snapshot) {
        self.invisible_commits.retain(|commit| !snapshot.is_visible(commit.xid));
        // The last commit stays in the slot so that the next session can recognize its history.
        if let Some(commit) = self.invisible_commits.first().or(self.last_commit.as_ref()) {
            self.acknowledged_lsn = commit.lsn;
        }
    }
}

/// The reader's counters.
#[derive(Default)]
pub(super) struct Activity {
    event_count: AtomicU64,
    queued_count: AtomicU64,
    /// That of the replication connections.
    pub traffic: Arc<Traffic>,
    /// The walsenders that were given up as silent since the last queued transaction.
    pub silence_count: AtomicU32,
}

impl Activity {
    pub fn record_event(&self) {
        self.event_count.fetch_add(1, Ordering::Relaxed);
    }

    pub fn record_queued_transaction(&self) {
        self.queued_count.fetch_add(1, Ordering::Relaxed);
        self.silence_count.store(0, Ordering::Relaxed);
    }

    pub fn get_counts(&self) -> [u64; 2] {
        [&self.event_count, &self.queued_count].map(|count| count.load(Ordering::Relaxed))
    }
}
