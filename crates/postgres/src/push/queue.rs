//! Decides which pushes share the next transaction.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use muster_protocol::DeviceId;
use tokio::sync::oneshot;

use super::locks::{KEY_COUNT_MAX, LockKey, LockSet};
use super::{PushOutcome, PushRequest};
use crate::error::Error;

/// A device with no more queued mutations than this goes before those with a backlog.
const SHORT_BACKLOG_COUNT_MAX: usize = 16;
/// A push that fails by itself is tried again this many times shorter, until it has one mutation.
const RANGE_LENGTH_DIVISOR: usize = 8;

type DeviceKey = (Arc<str>, DeviceId);

pub(super) struct Job {
    pub request: PushRequest,
    pub locks: LockSet,
    reply: oneshot::Sender<PushOutcome>,
    arrival_number: u64,
    /// The mutations of the next transaction. Those before it are decided.
    pub range: Range<usize>,
    /// The last transaction failed, so the next one has no other job.
    is_isolated: bool,
}

impl Job {
    pub fn new(request: PushRequest, reply: oneshot::Sender<PushOutcome>) -> Self {
        let locks = LockSet::new(&request);
        Self { request, locks, reply, arrival_number: 0, range: 0..0, is_isolated: false }
    }

    fn set_range(&mut self, start: usize, length_max: usize) {
        let end = self.request.mutations.len().min(start + length_max);
        self.range = self.locks.limit_range(start..end);
    }

    fn get_device_key(&self) -> DeviceKey {
        (self.request.subject.clone(), self.request.device_id)
    }

    /// An empty push counts as one mutation, so that the bounds also hold for those.
    fn get_size(&self) -> usize {
        self.request.mutations.len().max(1)
    }
}

/// The jobs of one transaction, at most one per device, and the keys that it locks.
#[derive(Default)]
pub(super) struct Group {
    pub jobs: Vec<Job>,
    pub lock_keys: BTreeSet<LockKey>,
    /// The epoch of every job's request.
    pub epoch: Option<u64>,
    is_long: bool,
}

/// Invariant: each device in `jobs_by_device` is in exactly one of `ready_devices`, a list of
/// `waiters_by_lock`, and a group that is running. Running groups have no lock key in common.
pub(super) struct Queue {
    group_size_max: usize,
    jobs_by_device: HashMap<DeviceKey, VecDeque<Job>>,
    /// By whether the device has a long backlog, then by the arrival of its first job.
    ready_devices: BinaryHeap<Reverse<(bool, u64, DeviceKey)>>,
    /// Has an entry for each key of a running group.
    waiters_by_lock: HashMap<LockKey, Vec<DeviceKey>>,
    /// The running groups of devices with long backlogs.
    long_group_count: usize,
    /// The jobs of such groups that started while throttled.
    pub throttled_job_count: u64,
    arrival_count: u64,
    mutation_count: usize,
}

impl Queue {
    pub fn new(group_size_max: usize) -> Self {
        Self {
            group_size_max: group_size_max.max(1),
            jobs_by_device: HashMap::default(),
            ready_devices: BinaryHeap::new(),
            waiters_by_lock: HashMap::default(),
            long_group_count: 0,
            throttled_job_count: 0,
            arrival_count: 0,
            mutation_count: 0,
        }
    }

    pub fn get_mutation_count(&self) -> usize {
        self.mutation_count
    }

    pub fn add_job(&mut self, mut job: Job) {
        self.arrival_count += 1;
        self.mutation_count += job.get_size();
        job.arrival_number = self.arrival_count;
        job.set_range(0, self.group_size_max);
        let device = job.get_device_key();
        let is_new = !self.jobs_by_device.contains_key(&device);
        self.jobs_by_device.entry(device.clone()).or_default().push_back(job);
        if is_new {
            self.schedule_device(device);
        }
    }

    fn schedule_device(&mut self, device: DeviceKey) {
        let jobs = &self.jobs_by_device[&device];
        let Some(first) = jobs.front() else {
            self.jobs_by_device.remove(&device);
            return;
        };
        let backlog = jobs.iter().map(Job::get_size).sum::<usize>() - first.range.start;
        let is_long = backlog > SHORT_BACKLOG_COUNT_MAX;
        self.ready_devices.push(Reverse((is_long, first.arrival_number, device)));
    }

    /// Takes the first jobs that need no key of a running group, as many as fit in a transaction.
    /// A short backlog never shares one with a long backlog, which would delay it. While
    /// `is_throttled`, long backlogs run one group at a time, so that other writers cannot starve them.
    pub fn take_group(&mut self, is_throttled: bool) -> Option<Group> {
        let (mut group, mut size) = (Group::default(), 0);
        while let Some(Reverse((is_long, _, device))) = self.ready_devices.peek().cloned()
            && !(is_long && is_throttled && self.long_group_count > 0)
        {
            let jobs = self.jobs_by_device.get_mut(&device)?;
            let job = jobs.front()?;
            let job_size =
                if job.is_isolated { self.group_size_max } else { job.range.len().max(1) };
            let list_keys = || job.locks.list_keys(job.range.clone());
            if size > 0
                && (is_long != group.is_long
                    || job.request.epoch != group.epoch
                    || size + job_size > self.group_size_max
                    || group.lock_keys.len() + list_keys().count() > KEY_COUNT_MAX)
            {
                break;
            }
            self.ready_devices.pop();
            if let Some(key) = list_keys().find(|key| self.waiters_by_lock.contains_key(key)) {
                self.waiters_by_lock.entry(key).or_default().push(device);
            } else {
                (size, group.is_long, group.epoch) = (size + job_size, is_long, job.request.epoch);
                group.lock_keys.extend(list_keys());
                group.jobs.extend(jobs.pop_front());
            }
        }
        self.waiters_by_lock.extend(group.lock_keys.iter().map(|&key| (key, Vec::new())));
        self.long_group_count += usize::from(group.is_long);
        if group.is_long && is_throttled {
            self.throttled_job_count += group.jobs.len() as u64;
        }
        (size > 0).then_some(group)
    }

    /// Records the result of a group's transaction, and answers the jobs that it ends.
    pub fn finish_group(&mut self, group: Group, result: Result<Vec<PushOutcome>, Error>) {
        self.long_group_count -= usize::from(group.is_long);
        for key in group.lock_keys {
            for device in self.waiters_by_lock.remove(&key).unwrap_or_default() {
                self.schedule_device(device);
            }
        }
        let is_shared = group.jobs.len() > 1;
        for (index, mut job) in group.jobs.into_iter().enumerate() {
            let device = job.get_device_key();
            let outcome = match &result {
                Ok(outcomes) => self.handle_outcome(&mut job, outcomes[index].clone()),
                Err(error) => handle_error(&mut job, error, is_shared),
            };
            match outcome {
                Some(outcome) => {
                    self.mutation_count -= job.get_size();
                    let _ = job.reply.send(outcome);
                }
                None => self.jobs_by_device.entry(device.clone()).or_default().push_front(job),
            }
            self.schedule_device(device);
        }
    }

    /// Returns the job's final outcome, or prepares its next transaction.
    fn handle_outcome(&self, job: &mut Job, outcome: PushOutcome) -> Option<PushOutcome> {
        let PushOutcome::Committed(cursor) = outcome else { return Some(outcome) };
        // Another attempt may have decided more than this transaction held.
        let decided_count = (cursor.sequence + 1).saturating_sub(job.request.first_sequence);
        if decided_count >= job.request.mutations.len() as u64 {
            return Some(outcome);
        }
        job.set_range(decided_count as usize, self.group_size_max.min(4 * job.range.len()));
        job.is_isolated = false;
        None
    }
}

/// Narrows a server's error down to one mutation, so that it delays neither other devices nor the
/// mutations before it.
fn handle_error(job: &mut Job, error: &Error, is_shared: bool) -> Option<PushOutcome> {
    job.is_isolated = true;
    match error.get_code() {
        Some(_) if is_shared => None,
        Some(_) if job.range.len() > 1 => {
            job.set_range(job.range.start, job.range.len().div_ceil(RANGE_LENGTH_DIVISOR));
            None
        }
        _ => {
            let error = error.to_redacted_string();
            tracing::warn!(error, subject = ?job.request.subject, "a push must be retried");
            Some(PushOutcome::Retry(error))
        }
    }
}

#[cfg(test)]
mod tests {
    use muster_protocol::{StreamCursor, StreamId};

    use super::*;
    use crate::Mutation;

    fn add_push(queue: &mut Queue, device: u8, contention_key: u64, mutation_count: usize) {
        let request = PushRequest {
            subject: "subject".into(),
            device_id: DeviceId([device; 16]),
            contention_key,
            epoch: None,
            stream_id: StreamId::default(),
            previous: None,
            first_sequence: 1,
            mutations: vec![Mutation::Tombstone; mutation_count],
        };
        queue.add_job(Job::new(request, oneshot::channel().0));
    }

    fn list_jobs(group: &Group) -> Vec<(u8, Range<usize>)> {
        group.jobs.iter().map(|job| (job.request.device_id.0[0], job.range.clone())).collect()
    }

    fn commit_group(queue: &mut Queue, group: Group) {
        let outcomes = group.jobs.iter().map(|job| {
            let sequence = job.range.end as u64;
            PushOutcome::Committed(StreamCursor { stream_id: StreamId::default(), sequence })
        });
        let outcomes = outcomes.collect();
        queue.finish_group(group, Ok(outcomes));
    }

    #[test]
    fn short_backlogs_go_first_and_share_a_transaction() {
        let mut queue = Queue::new(50);
        for (device, mutation_count) in [(1, 80), (2, 40), (3, 1), (4, 2), (3, 5)] {
            add_push(&mut queue, device, device.into(), mutation_count);
        }
        let expected: [&[_]; 5] =
            [&[(3, 0..1), (4, 0..2)], &[(3, 0..5)], &[(1, 0..50)], &[(1, 50..80)], &[(2, 0..40)]];
        for expected_jobs in expected {
            let group = queue.take_group(false).unwrap();
            assert_eq!(list_jobs(&group), expected_jobs);
            commit_group(&mut queue, group);
        }
        assert!(queue.take_group(false).is_none());
        assert!(queue.jobs_by_device.is_empty() && queue.waiters_by_lock.is_empty());
        assert_eq!(queue.get_mutation_count(), 0);
    }

    #[test]
    fn throttle_lets_one_long_backlog_run_at_a_time() {
        let mut queue = Queue::new(50);
        (1..=3).for_each(|device| add_push(&mut queue, device, device.into(), 40));
        let first = queue.take_group(true).unwrap();
        add_push(&mut queue, 4, 4, 1);
        assert_eq!(list_jobs(&queue.take_group(true).unwrap()), [(4, 0..1)]);
        assert!(queue.take_group(true).is_none());
        commit_group(&mut queue, first);
        assert_eq!(list_jobs(&queue.take_group(true).unwrap()), [(2, 0..40)]);
        assert_eq!(list_jobs(&queue.take_group(false).unwrap()), [(3, 0..40)]);
    }

    #[test]
    fn job_that_needs_a_held_key_waits_and_blocks_no_other() {
        let mut queue = Queue::new(50);
        for (device, contention_key) in [(1, 7), (2, 7), (3, 8)] {
            add_push(&mut queue, device, contention_key, 50);
        }
        let (first, second) = (queue.take_group(false).unwrap(), queue.take_group(false).unwrap());
        assert_eq!([list_jobs(&first), list_jobs(&second)], [[(1, 0..50)], [(3, 0..50)]]);
        assert!(queue.take_group(false).is_none());
        commit_group(&mut queue, first);
        assert_eq!(list_jobs(&queue.take_group(false).unwrap()), [(2, 0..50)]);
    }
}
