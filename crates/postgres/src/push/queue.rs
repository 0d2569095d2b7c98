//! Decides which pushes share the next transaction.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use muster_protocol::{DeviceId, StreamCursor, Wait};
use muster_stream::Lane;
use tokio::sync::oneshot;

use super::batch::BatchOutcome;
use super::exclusion::{ExclusiveMutations, Sharing};
use super::locks::{LockKey, LockSet};
use super::request::{Mutation, PushOutcome, PushRequest};
use crate::error::Error;

/// A device with no more queued mutations than this goes before those with a backlog.
const SHORT_BACKLOG_COUNT_MAX: usize = 16;
/// A push that fails by itself is tried again this many times shorter, until it has one mutation.
const RANGE_LENGTH_DIVISOR: usize = 8;
/// Bounds the time spent looking for jobs that can join a group.
const SKIPPED_JOB_COUNT_MAX: usize = 256;
/// A job that has waited for a key this many times in a row reserves all of its keys.
const KEY_WAIT_COUNT_MAX: usize = 8;

type DeviceKey = (Arc<str>, DeviceId);
/// A time, and a number that orders equal times.
type Arrival = (Instant, u64);

/// What a device's next transaction competes with. Each class has a share of the connections, and
/// the first class that is below its share runs next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    #[default]
    Short,
    /// Its last transaction failed, so this one has no other job.
    Isolated,
    /// It was preempted while it was isolated.
    Slow,
    Long,
}

const CLASSES: [Class; 4] = [Class::Short, Class::Isolated, Class::Slow, Class::Long];

/// Each is at least 1.
#[derive(Clone, Copy)]
pub(super) struct GroupLimits {
    /// The groups that can run at the same time.
    pub group_count_max: usize,
    /// The mutations of one group.
    pub size_max: usize,
    pub key_count_max: usize,
}

pub(super) struct Job {
    pub request: PushRequest,
    pub locks: LockSet,
    reply: oneshot::Sender<PushOutcome>,
    arrival: Arrival,
    /// It counts in place of `arrival` for the next transaction.
    borrowed_arrival: Option<Arrival>,
    /// The mutations of the next transaction. Those before it are decided.
    pub range: Range<usize>,
    /// The first of them is a leading write.
    pub is_leading: bool,
    /// The database has found a write from a lost history in the push, so each call runs alone.
    has_lost_write: bool,
    /// `Isolated` or `Slow` if the last transaction failed.
    retry_class: Option<Class>,
    /// How often it has had to wait for a key since its last transaction.
    key_wait_count: usize,
}

impl Job {
    pub fn new(request: PushRequest, reply: oneshot::Sender<PushOutcome>) -> Self {
        let locks = LockSet::new(&request);
        let retry_class = request.is_isolated.then_some(Class::Isolated);
        let arrival = (request.pending_since.unwrap_or_else(Instant::now), 0);
        Self {
            request,
            locks,
            reply,
            arrival,
            borrowed_arrival: None,
            is_leading: false,
            has_lost_write: false,
            range: 0..0,
            retry_class,
            key_wait_count: 0,
        }
    }

    fn set_range(&mut self, start: usize, length_max: usize, limits: GroupLimits) {
        let end = self.request.mutations.len().min(start + length_max.min(limits.size_max));
        self.range = self.locks.limit_range(start..end, limits.key_count_max);
    }

    fn is_call(&self, index: usize) -> bool {
        matches!(self.request.mutations.get(index), Some(Mutation::Run { .. }))
    }

    pub fn needs_serializable_transaction(&self) -> bool {
        self.has_lost_write && self.is_call(self.range.start)
    }

    /// Limits the range to what one transaction can hold, and returns how that can be shared.
    fn split_range(&mut self, exclusive_mutations: &ExclusiveMutations) -> Sharing {
        if self.has_lost_write {
            let length = self.range.clone().position(|index| self.is_call(index));
            self.range.end =
                length.map_or(self.range.end, |length| self.range.start + length.max(1));
            return Sharing::Exclusive;
        }
        let sharing;
        (self.range, sharing) = exclusive_mutations.limit_range(&self.request, self.range.clone());
        sharing
    }

    /// What the range takes of a group's size. It takes all if no other job may join.
    fn get_group_share(&self, sharing: Sharing, limits: GroupLimits) -> usize {
        match sharing == Sharing::Exclusive || self.retry_class.is_some() {
            true => limits.size_max,
            false => self.range.len().max(1),
        }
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
    pub has_leading_write: bool,
    size: usize,
    class: Class,
}

impl Group {
    fn add_job(&mut self, mut job: Job, class: Class, size: usize, sharing: Sharing) {
        job.is_leading = sharing == Sharing::Leading;
        self.has_leading_write |= job.is_leading;
        (self.size, self.epoch, self.class) = (self.size + size, job.request.epoch, class);
        self.lock_keys.extend(job.locks.list_keys(job.range.clone()));
        job.key_wait_count = 0;
        self.jobs.push(job);
    }

    fn count_long_mutations(&self) -> usize {
        self.jobs.iter().filter(|_| self.class == Class::Long).map(|job| job.range.len()).sum()
    }

    pub fn get_lane(&self) -> Lane {
        match self.class {
            Class::Isolated => Lane::Retry,
            Class::Slow => Lane::Slow,
            _ if self.jobs.len() > 1 => Lane::Shared,
            _ => Lane::Single,
        }
    }

    /// A mutation takes about 0.1 ms. Preempting a long group wastes more work, and frees a
    /// connection that short groups do not depend on.
    pub fn get_time_slice(&self) -> Duration {
        let count: usize = self.jobs.iter().map(|job| job.range.len()).sum();
        Duration::from_millis(count as u64 * if self.class == Class::Long { 10 } else { 2 })
    }
}

/// A job that others have passed too often, by taking its keys in turn. None of them takes another
/// of its keys before it has started.
struct Reservation {
    device: DeviceKey,
    class: Class,
    lock_keys: BTreeSet<LockKey>,
    waiters: Vec<DeviceKey>,
}

/// Invariant: each device in `jobs_by_device` is in exactly one of `ready_devices`, a list of
/// `waiters_by_lock`, `reservation`, and a group that is running. Running groups have no lock key in common.
pub(super) struct Queue {
    limits: GroupLimits,
    jobs_by_device: HashMap<DeviceKey, VecDeque<Job>>,
    /// By class, then by the arrival of the device's first job, or the time of its retry.
    ready_devices: [BTreeSet<(Arrival, DeviceKey)>; CLASSES.len()],
    /// Has an entry for each key of a running group.
    waiters_by_lock: HashMap<LockKey, Vec<DeviceKey>>,
    reservation: Option<Reservation>,
    exclusive_mutations: ExclusiveMutations,
    /// By class.
    running_counts: [usize; CLASSES.len()],
    /// The mutations of the long groups that are running.
    long_mutation_count: usize,
    /// The jobs of long groups that started while throttled.
    pub throttled_job_count: u64,
    arrival_count: u64,
    mutation_count: usize,
}

impl Queue {
    pub fn new(limits: GroupLimits) -> Self {
        Self {
            limits,
            jobs_by_device: HashMap::default(),
            ready_devices: Default::default(),
            waiters_by_lock: HashMap::default(),
            reservation: None,
            exclusive_mutations: ExclusiveMutations::default(),
            running_counts: Default::default(),
            long_mutation_count: 0,
            throttled_job_count: 0,
            arrival_count: 0,
            mutation_count: 0,
        }
    }

    pub fn get_mutation_count(&self) -> usize {
        self.mutation_count
    }

    pub fn set_group_count_max(&mut self, count: usize) {
        self.limits.group_count_max = count;
    }

    pub fn add_job(&mut self, mut job: Job) {
        self.arrival_count += 1;
        self.mutation_count += job.get_size();
        job.arrival.1 = self.arrival_count;
        // The write that had to wait is the first, and will probably wait again.
        job.set_range(
            0,
            if job.request.is_isolated { 1 } else { self.limits.size_max },
            self.limits,
        );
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
        let class = if backlog > SHORT_BACKLOG_COUNT_MAX { Class::Long } else { Class::Short };
        let class = first.retry_class.unwrap_or(class);
        // Retries take turns: in order of arrival, the oldest would pass the others at each attempt.
        self.arrival_count += 1;
        let arrival = if first.retry_class.is_some() {
            (Instant::now(), self.arrival_count)
        } else {
            first.borrowed_arrival.unwrap_or(first.arrival)
        };
        self.ready_devices[class as usize].insert((arrival, device));
    }

    /// Whether another group of `class` may start. An eighth of the connections is kept for short
    /// backlogs. While `is_throttled`, long ones still run one group at a time, so that other
    /// writers cannot starve them. Groups of a few mutations, as exclusive ones are, count together as one.
    fn is_below_share(&self, class: Class, is_throttled: bool) -> bool {
        let [short, isolated, slow, long] = self.running_counts;
        let count_max = self.limits.group_count_max;
        let has_room = isolated + slow + long < count_max - count_max / 8;
        short + isolated + slow + long < count_max
            && match class {
                Class::Short => true,
                Class::Isolated => has_room && isolated < Lane::get_retry_count_max(count_max),
                Class::Slow => has_room && slow < Lane::get_slow_count_max(count_max),
                Class::Long => has_room && !(is_throttled && self.long_mutation_count >= count_max),
            }
    }

    /// Takes the first job that needs no key of a running group, with the jobs that would have to
    /// wait for it. Others join only if no connection is left for them: each brings keys that a
    /// group on another node may hold, and the whole group would wait for those.
    pub fn take_group(&mut self, is_throttled: bool) -> Option<Group> {
        let mut group = Group::default();
        let classes =
            CLASSES.map(|class| self.is_below_share(class, is_throttled).then_some(class));
        self.start_reserved_job(&mut group, &classes);
        for class in classes.into_iter().flatten() {
            self.fill_group(&mut group, class, true);
        }
        if group.jobs.is_empty() {
            return None;
        }
        let class = group.class;
        self.running_counts[class as usize] += 1;
        if !self.is_below_share(class, false) {
            self.fill_group(&mut group, class, false);
        }
        self.waiters_by_lock.extend(group.lock_keys.iter().map(|&key| (key, Vec::new())));
        self.long_mutation_count += group.count_long_mutations();
        if class == Class::Long && is_throttled {
            self.throttled_job_count += group.jobs.len() as u64;
        }
        Some(group)
    }

    /// Makes the reserved job the first of `group` if its keys are free and it has one of `classes`.
    fn start_reserved_job(&mut self, group: &mut Group, classes: &[Option<Class>]) {
        let can_start = |own: &mut Reservation| {
            classes.contains(&Some(own.class))
                && !own.lock_keys.iter().any(|key| self.waiters_by_lock.contains_key(key))
        };
        let Some(Reservation { device, class, waiters, .. }) = self.reservation.take_if(can_start)
        else {
            return;
        };
        if let Some(mut job) = self.jobs_by_device.get_mut(&device).and_then(VecDeque::pop_front) {
            let sharing = job.split_range(&self.exclusive_mutations);
            let size = job.get_group_share(sharing, self.limits);
            group.add_job(job, class, size, sharing);
        }
        waiters.into_iter().for_each(|device| self.schedule_device(device));
    }

    /// Adds ready jobs of `class` in order while they fit. A long backlog joins a short one, which
    /// it delays, only if they have a common key.
    fn fill_group(&mut self, group: &mut Group, class: Class, needs_common_key: bool) {
        let ready_devices = &mut self.ready_devices[class as usize];
        let (mut start, mut skipped_count) = (Bound::Unbounded, 0);
        while let Some(entry) = ready_devices.range((start, Bound::Unbounded)).next().cloned()
            && let (_, device) = &entry
            && skipped_count < SKIPPED_JOB_COUNT_MAX
            && group.size < self.limits.size_max
            && let Some(jobs) = self.jobs_by_device.get_mut(device)
            && let Some(job) = jobs.front_mut()
        {
            let sharing = job.split_range(&self.exclusive_mutations);
            let size = job.get_group_share(sharing, self.limits);
            let has_common_target = sharing == Sharing::Leading
                && job
                    .locks
                    .list_row_keys(job.range.start..job.range.start + 1)
                    .any(|key| group.lock_keys.contains(&key));
            let list_keys = || job.locks.list_keys(job.range.clone());
            let can_join = group.jobs.is_empty()
                || job.request.epoch == group.epoch
                    && !has_common_target
                    && group.size + size <= self.limits.size_max
                    && group.lock_keys.len() + list_keys().count() <= self.limits.key_count_max
                    && (!needs_common_key || list_keys().any(|key| group.lock_keys.contains(&key)));
            if !can_join {
                skipped_count += 1;
            } else if let Some(reservation) = &mut self.reservation
                && list_keys().any(|key| reservation.lock_keys.contains(&key))
            {
                ready_devices.remove(&entry);
                reservation.waiters.push(device.clone());
            } else if let held_key = list_keys().find(|key| self.waiters_by_lock.contains_key(key))
                && let Some(key) = held_key
            {
                ready_devices.remove(&entry);
                if job.key_wait_count >= KEY_WAIT_COUNT_MAX && self.reservation.is_none() {
                    let (device, lock_keys) = (device.clone(), list_keys().collect());
                    self.reservation =
                        Some(Reservation { device, class, lock_keys, waiters: Vec::new() });
                } else {
                    job.key_wait_count += 1;
                    self.waiters_by_lock.entry(key).or_default().push(device.clone());
                }
            } else if let Some(job) = jobs.pop_front() {
                ready_devices.remove(&entry);
                group.add_job(job, class, size, sharing);
            }
            start = Bound::Excluded(entry);
        }
    }

    /// Records the result of a group's transaction, and answers the jobs that it ends.
    pub fn finish_group(&mut self, mut group: Group, result: Result<BatchOutcome, Error>) {
        self.running_counts[group.class as usize] -= 1;
        self.long_mutation_count -= group.count_long_mutations();
        for key in group.lock_keys {
            for device in self.waiters_by_lock.remove(&key).unwrap_or_default() {
                self.schedule_device(device);
            }
        }
        let is_shared = group.jobs.len() > 1;
        let lost_indexes = result.as_ref().err().map(Error::list_lost_pushes).unwrap_or_default();
        let mut must_split =
            result.as_ref().is_err_and(|error| self.exclusive_mutations.record_refusal(error));
        for (job, number) in group.jobs.iter_mut().zip(1..) {
            if lost_indexes.contains(&number) && !job.has_lost_write {
                (job.has_lost_write, must_split) = (true, true);
            }
        }
        if is_shared
            && group.has_leading_write
            && !must_split
            && result.as_ref().is_err_and(|own| !own.is_outdated_session())
        {
            self.exclusive_mutations.suspend_leading_writes(Instant::now());
        }
        let first_arrival = group.jobs.iter().map(|job| (job.arrival.0, 0)).min();
        for (index, mut job) in group.jobs.into_iter().enumerate() {
            let device = job.get_device_key();
            let outcome = match &result {
                Ok(BatchOutcome { outcomes, sharing }) => {
                    if let [mutation] = &job.request.mutations[job.range.clone()]
                        && let Some(sharing) = sharing
                    {
                        self.exclusive_mutations.record_commit(mutation, *sharing);
                    }
                    let outcome = self.handle_outcome(&mut job, outcomes[index].clone());
                    // Otherwise each job would stop at its first exclusive write until all older ones have ended.
                    job.borrowed_arrival = first_arrival.filter(|_| {
                        outcome.is_none()
                            && group.has_leading_write
                            && self.exclusive_mutations.get_sharing(&job.request, job.range.start)
                                == Sharing::Exclusive
                    });
                    outcome
                }
                Err(error) if must_split || error.is_outdated_session() => None,
                Err(error) => handle_error(&mut job, error, is_shared, self.limits),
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
        job.set_range(decided_count as usize, 4 * job.range.len(), self.limits);
        job.retry_class = None;
        None
    }
}

/// Narrows a server's error down to one mutation, so that it delays neither other devices nor the
/// mutations before it.
fn handle_error(
    job: &mut Job,
    error: &Error,
    is_shared: bool,
    limits: GroupLimits,
) -> Option<PushOutcome> {
    let was_isolated = job.retry_class.is_some();
    job.retry_class.get_or_insert(Class::Isolated);
    let has_failed_mutation = error.get_code().is_some() || matches!(error, Error::Panicked);
    match error {
        Error::Preempted => {
            job.retry_class = Some(if was_isolated { Class::Slow } else { Class::Isolated });
            None
        }
        _ if has_failed_mutation && is_shared => None,
        _ if has_failed_mutation && job.range.len() > 1 => {
            job.set_range(job.range.start, job.range.len().div_ceil(RANGE_LENGTH_DIVISOR), limits);
            None
        }
        _ => Some(read_wait(job, error).unwrap_or_else(|| {
            let error = error.to_redacted_string();
            tracing::warn!(error, subject = ?job.request.subject, "a push must be retried");
            PushOutcome::Retry(error)
        })),
    }
}

/// The outcome if `error` is that of the only mutation in `job.range`.
fn read_wait(job: &Job, error: &Error) -> Option<PushOutcome> {
    let Error::Postgres(cause) = error else { return None };
    let cause = cause.as_db_error()?;
    let code = cause.code().code();
    // The procedure's own statements and its commit can fail too.
    let is_condition = ["23", "42", "53", "54", "P0", "40P01", "55P03", "57014"]
        .iter()
        .any(|own| code.starts_with(own));
    let (reason, detail) = match cause.constraint() {
        Some("muster_wait") => (cause.message().to_owned(), cause.detail().unwrap_or_default()),
        _ if is_condition && !job.range.is_empty() => (error.to_redacted_string(), cause.message()),
        _ => return None,
    };
    let sequence = job.request.first_sequence + job.range.start as u64;
    let cursor = StreamCursor { stream_id: job.request.stream_id, sequence };
    Some(PushOutcome::Waiting {
        wait: Wait { cursor, code: code.to_owned(), reason },
        detail: detail.to_owned(),
    })
}

#[cfg(test)]
mod tests {
    use muster_protocol::StreamId;

    use super::*;

    fn create_queue(group_count_max: usize) -> Queue {
        Queue::new(GroupLimits { group_count_max, size_max: 50, key_count_max: 192 })
    }

    fn add_push(queue: &mut Queue, device: u8, contention_key: u64, mutation_count: usize) {
        let request = PushRequest {
            subject: "subject".into(),
            device_id: DeviceId([device; 16]),
            contention_key,
            first_sequence: 1,
            mutations: vec![Mutation::Tombstone; mutation_count],
            ..PushRequest::default()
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
        queue.finish_group(group, Ok(BatchOutcome { outcomes, sharing: None }));
    }

    #[test]
    fn short_backlogs_go_first_and_share_a_transaction() {
        let mut queue = create_queue(1);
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
    fn retried_backlog_goes_before_those_that_arrived_after_its_first_attempt() {
        let mut queue = create_queue(1);
        let pending_since = Some(Instant::now() - Duration::from_secs(1));
        add_push(&mut queue, 1, 1, 40);
        let mutations = vec![Mutation::Tombstone; 40];
        let retry = PushRequest { mutations, pending_since, ..PushRequest::default() };
        queue.add_job(Job::new(retry, oneshot::channel().0));
        assert_eq!(list_jobs(&queue.take_group(false).unwrap()), [(0, 0..40)]);
    }

    #[test]
    fn retry_of_an_old_backlog_does_not_pass_an_earlier_retry() {
        let mut queue = create_queue(1);
        for (device, age_s) in [(1, 0), (2, 1)] {
            let request = PushRequest {
                device_id: DeviceId([device; 16]),
                mutations: vec![Mutation::Tombstone],
                is_isolated: true,
                pending_since: Some(Instant::now() - Duration::from_secs(age_s)),
                ..PushRequest::default()
            };
            queue.add_job(Job::new(request, oneshot::channel().0));
        }
        assert_eq!(list_jobs(&queue.take_group(false).unwrap()), [(1, 0..1)]);
    }

    #[test]
    fn backlog_gets_its_key_although_short_pushes_always_want_it() {
        let mut queue = create_queue(2);
        add_push(&mut queue, 1, 7, 1);
        let mut running = queue.take_group(false).unwrap();
        add_push(&mut queue, 2, 7, 50);
        for _ in 0..=KEY_WAIT_COUNT_MAX {
            assert!(queue.take_group(false).is_none());
            add_push(&mut queue, 1, 7, 1);
            commit_group(&mut queue, running);
            running = queue.take_group(false).unwrap();
        }
        assert_eq!(list_jobs(&running), [(2, 0..50)]);
    }

    #[test]
    fn throttle_lets_one_long_backlog_run_at_a_time() {
        let mut queue = create_queue(4);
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
    fn throttle_does_not_reduce_transactions_of_one_mutation_to_one_at_a_time() {
        let mut queue =
            Queue::new(GroupLimits { group_count_max: 4, size_max: 1, key_count_max: 192 });
        (1..=3).for_each(|device| add_push(&mut queue, device, device.into(), 40));
        assert_eq!(std::iter::from_fn(|| queue.take_group(true)).count(), 3);
    }

    #[test]
    fn job_that_needs_a_held_key_waits_and_blocks_no_other() {
        let mut queue = create_queue(3);
        for (device, contention_key) in [(1, 7), (2, 7), (3, 8)] {
            add_push(&mut queue, device, contention_key, 50);
        }
        let (first, second) = (queue.take_group(false).unwrap(), queue.take_group(false).unwrap());
        assert_eq!([list_jobs(&first), list_jobs(&second)], [[(1, 0..50)], [(3, 0..50)]]);
        assert!(queue.take_group(false).is_none());
        commit_group(&mut queue, first);
        assert_eq!(list_jobs(&queue.take_group(false).unwrap()), [(2, 0..50)]);
    }

    #[test]
    fn jobs_with_a_common_key_share_a_group_and_others_take_idle_connections() {
        let mut queue = create_queue(3);
        let pushes = [(1, 7, 20), (2, 8, 20), (3, 9, 20), (4, 7, 20), (5, 10, 20), (6, 7, 2)];
        for (device, contention_key, mutation_count) in pushes {
            add_push(&mut queue, device, contention_key, mutation_count);
        }
        let expected: [&[_]; 3] =
            [&[(6, 0..2), (1, 0..20), (4, 0..20)], &[(2, 0..20)], &[(3, 0..20), (5, 0..20)]];
        for expected_jobs in expected {
            assert_eq!(list_jobs(&queue.take_group(false).unwrap()), expected_jobs);
        }
    }
}
