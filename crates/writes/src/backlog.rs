//! Divides one push into transactions.
//!
//! The database ends a transaction before a write that could observe it, whatever the node has offered.
//! The node ends its offer there too, so that it neither sends nor locks what will not run.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use muster_plan::DefinitionId;
use muster_protocol::{DeviceId, StreamCursor, StreamId, Wait};

use crate::locks::{LockKey, LockSet};
use crate::outcome::{Failure, Progress, PushOutcome, StopReason, TransactionResult};
use crate::queue::{Class, Limits, SHORT_BACKLOG_COUNT_MAX};

/// After a failure, each transaction may be this many times longer than the last.
const LENGTH_FACTOR: usize = 8;

/// A subject and one of its devices.
pub type DeviceKey = (Arc<str>, DeviceId);

/// Consecutive writes of one stream, any number of them.
pub struct Push<T> {
    pub device: DeviceKey,
    pub stream_id: StreamId,
    /// At least 1.
    pub first_sequence: u64,
    /// Per write, its mutation. `None` for one that runs no SQL.
    pub mutation_ids: Vec<Option<DefinitionId>>,
    pub locks: LockSet,
    /// The first write has had to wait before, and will probably wait again.
    pub is_isolated: bool,
    /// The time since an instant that is the same for all pushes.
    pub arrival_time: Duration,
    /// What the driver needs to run and to answer it.
    pub payload: T,
}

pub(crate) struct Backlog<T> {
    pub push: Push<T>,
    /// The writes of the next transaction. Those before it are decided.
    pub range: Range<usize>,
    /// The keys of `range` in ascending order, or none until [`Self::select_writes`] has run.
    pub lock_keys: Vec<LockKey>,
    length_max: usize,
    /// What `length_max` becomes after the next commit.
    next_length_max: usize,
    /// The next write runs alone, after a trace in a serializable transaction.
    needs_serializable: bool,
    /// `range` begins with a write that commits alone, and only the database knows which writes may follow that.
    has_solitary_write: bool,
    /// `Isolated` or `Slow` if the last transaction failed.
    pub retry_class: Option<Class>,
}

impl<T> Backlog<T> {
    pub fn new(push: Push<T>) -> Self {
        Self {
            range: 0..0,
            lock_keys: Vec::new(),
            length_max: if push.is_isolated { 1 } else { usize::MAX },
            next_length_max: usize::MAX,
            needs_serializable: false,
            has_solitary_write: false,
            retry_class: push.is_isolated.then_some(Class::Isolated),
            push,
        }
    }

    /// An empty push counts as one write, so that the bounds also hold for those.
    pub fn get_size(&self) -> usize {
        self.push.mutation_ids.len().max(1)
    }

    /// Whether `next` continues this push, and both are long, have not begun and fit into one transaction.
    pub fn can_append(&self, next: &Push<T>, limits: Limits) -> bool {
        let (own_count, next_count) = (self.push.mutation_ids.len(), next.mutation_ids.len());
        own_count.min(next_count) > SHORT_BACKLOG_COUNT_MAX
            && own_count + next_count <= limits.write_count_max
            && (self.range.start, self.retry_class) == (0, None)
            && !next.is_isolated
            && next.stream_id == self.push.stream_id
            && next.first_sequence == self.push.first_sequence + own_count as u64
            && next.locks.get_contention_key() == self.push.locks.get_contention_key()
    }

    pub fn is_serializable(&self) -> bool {
        self.needs_serializable && self.push.mutation_ids[self.range.start].is_some()
    }

    /// Sets `range` and `lock_keys` for the next transaction. Each write of `solitary_ids` begins one.
    pub fn select_writes(&mut self, solitary_ids: &HashSet<DefinitionId>, limits: Limits) {
        if !self.lock_keys.is_empty() {
            return;
        }
        let start = self.range.start;
        let mutation_ids = &self.push.mutation_ids[start..];
        let length = mutation_ids.len().min(self.length_max).min(limits.write_count_max);
        let commits_alone = |id: &Option<DefinitionId>| {
            id.is_some_and(|id| self.needs_serializable || solitary_ids.contains(&id))
        };
        self.has_solitary_write = mutation_ids.first().is_some_and(commits_alone);
        // Nothing follows a traced write, or an application's transaction, which has the default id.
        let ends_transaction = self.has_solitary_write
            && (self.needs_serializable || mutation_ids[0] == Some(DefinitionId::default()));
        let boundary =
            (1..length).find(|&index| ends_transaction || commits_alone(&mutation_ids[index]));
        let length = boundary.unwrap_or(length);
        (self.range, self.lock_keys) =
            self.push.locks.select_keys(start..start + length, limits.key_count_max);
    }

    /// Returns the outcome of the push, unless it needs another transaction.
    pub fn handle_result(&mut self, result: TransactionResult) -> Option<PushOutcome> {
        self.lock_keys.clear();
        match result {
            TransactionResult::Committed(progress) => self.handle_progress(&progress),
            TransactionResult::Failed(failure) => self.handle_failure(failure),
            TransactionResult::Preempted => {
                let was_isolated = self.retry_class.is_some();
                self.retry_class = Some(if was_isolated { Class::Slow } else { Class::Isolated });
                None
            }
            TransactionResult::OutdatedSession => None,
            TransactionResult::Ended(outcome) => Some(outcome),
        }
    }

    fn handle_progress(&mut self, progress: &Progress) -> Option<PushOutcome> {
        let decided_count = (progress.sequence + 1).saturating_sub(self.push.first_sequence);
        if decided_count >= self.push.mutation_ids.len() as u64 {
            return Some(PushOutcome::Committed(self.create_cursor(progress.sequence)));
        }
        let start = decided_count as usize;
        if start > self.range.start && self.is_serializable() {
            (self.needs_serializable, self.next_length_max) = (false, LENGTH_FACTOR);
        }
        match progress.stop_reason {
            Some(StopReason::Error) => self.length_max = 1,
            Some(StopReason::NeedsSerializable) => self.needs_serializable = true,
            None => {
                // The database has ended the transaction at a boundary that the node did not know.
                if start < self.range.end && !self.has_solitary_write {
                    self.next_length_max = LENGTH_FACTOR * (start - self.range.start).max(1);
                }
                self.length_max = self.next_length_max;
                self.next_length_max = self.length_max.saturating_mul(LENGTH_FACTOR);
            }
        }
        (self.range, self.retry_class) = (start..start, None);
        None
    }

    /// An error counts for a write only if the transaction had no other, so it delays no earlier one.
    fn handle_failure(&mut self, failure: Failure) -> Option<PushOutcome> {
        self.retry_class.get_or_insert(Class::Isolated);
        if self.range.len() > 1 {
            (self.length_max, self.next_length_max) = (1, LENGTH_FACTOR);
            return None;
        }
        let Failure { wait_code, reason, detail } = failure;
        let Some(code) = wait_code.filter(|_| !self.range.is_empty()) else {
            return Some(PushOutcome::Retry(reason));
        };
        let cursor = self.create_cursor(self.push.first_sequence + self.range.start as u64);
        Some(PushOutcome::Waiting { wait: Wait { cursor, code, reason }, detail })
    }

    fn create_cursor(&self, sequence: u64) -> StreamCursor {
        StreamCursor { stream_id: self.push.stream_id, sequence }
    }
}
