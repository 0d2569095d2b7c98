//! The fetches that have failed, kept apart so that they delay no others.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use muster_plan::QualifiedName;
use muster_stream::{Owner, SchedulingClass};

use crate::ids::SessionId;
use crate::scheduler::{BatchKey, QueuedSlice};

const PROBE_INTERVAL: Duration = Duration::from_millis(200);

/// The slices of one fetch.
pub(crate) struct QueuedBatch {
    pub key: BatchKey,
    pub scheduling_class: SchedulingClass,
    pub slices: Vec<QueuedSlice>,
}

/// Views without a subscriber have no session.
pub(crate) type Requester = (Option<SessionId>, Owner);

/// Batches of one view each. The sessions that need them take turns.
#[derive(Default)]
pub(crate) struct RetryQueue {
    /// No queue is empty.
    by_session: BTreeMap<Requester, VecDeque<QueuedBatch>>,
    last_requester: Requester,
}

impl RetryQueue {
    pub fn push(&mut self, requester: Requester, batch: QueuedBatch) {
        self.by_session.entry(requester).or_default().push_back(batch);
    }

    /// The next in turn among the requesters whose owner `has_slot`.
    pub fn find_requester(&self, has_slot: impl Fn(&Owner) -> bool) -> Option<&Requester> {
        let later = (Bound::Excluded(&self.last_requester), Bound::Unbounded);
        let queues = self.by_session.range(later).chain(&self.by_session);
        queues.map(|(requester, _)| requester).find(|(_, owner)| has_slot(owner))
    }

    pub fn pop(&mut self, requester: Requester) -> Option<QueuedBatch> {
        let queue = self.by_session.get_mut(&requester)?;
        let batch = queue.pop_front();
        if queue.is_empty() {
            self.by_session.remove(&requester);
        }
        self.last_requester = requester;
        batch
    }
}

/// The batches of the tables that cannot be read now, as under a lock. One of them at a time probes
/// each table.
#[derive(Default)]
pub(crate) struct BlockedTables(Vec<BlockedTable>);

struct BlockedTable {
    name: QualifiedName,
    probe_at: Duration,
    /// Never empty.
    batches: VecDeque<QueuedBatch>,
}

impl BlockedTables {
    pub fn contains(&self, name: &QualifiedName) -> bool {
        self.0.iter().any(|table| table.name == *name)
    }

    pub fn add_batch(&mut self, name: &QualifiedName, batch: QueuedBatch, now: Duration) {
        match self.0.iter_mut().find(|table| table.name == *name) {
            Some(table) => table.batches.push_back(batch),
            None => {
                let (name, probe_at) = (name.clone(), now + PROBE_INTERVAL);
                self.0.push(BlockedTable { name, probe_at, batches: [batch].into() });
            }
        }
    }

    pub fn remove_table(&mut self, name: &QualifiedName) -> Vec<QueuedBatch> {
        self.0.extract_if(.., |table| table.name == *name).flat_map(|table| table.batches).collect()
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.0.iter().map(|table| table.probe_at).min()
    }

    /// A batch of a table whose probe is due. It stays due until [`Self::record_fetch`].
    pub fn pop_probe(&mut self, now: Duration) -> Option<QueuedBatch> {
        let batch = self.0.iter_mut().find(|table| table.probe_at <= now)?.batches.pop_front();
        self.0.retain(|table| !table.batches.is_empty());
        batch
    }

    pub fn record_fetch(&mut self, name: &QualifiedName, now: Duration) {
        if let Some(table) = self.0.iter_mut().find(|table| table.name == *name) {
            table.probe_at = now + PROBE_INTERVAL;
        }
    }
}
