//! Decides which device runs the next transaction.

#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use muster_plan::DefinitionId;
use muster_stream::SchedulingClass;

use crate::backlog::{Backlog, DeviceKey, Push};
use crate::locks::LockKey;
use crate::outcome::{PushOutcome, TransactionResult};

/// A device with no more queued writes than this goes before those with a backlog.
pub const SHORT_BACKLOG_COUNT_MAX: usize = 16;
/// A device that has waited for a key this many times in a row reserves all of its keys.
const KEY_WAIT_COUNT_MAX: usize = 8;

/// A time, and a number that orders equal times.
type Arrival = (Duration, u64);

/// What a device's next transaction competes with. Each class has a share of the connections, and
/// the first class that is below its share runs next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    Short,
    /// Its last transaction failed.
    Isolated,
    /// It was preempted while it was isolated.
    Slow,
    Long,
}

const CLASSES: [Class; 4] = [Class::Short, Class::Isolated, Class::Slow, Class::Long];

/// Each is at least 1.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The transactions that can run at the same time.
    pub transaction_count_max: usize,
    /// The writes of one transaction.
    pub write_count_max: usize,
    /// The lock keys of one transaction.
    pub key_count_max: usize,
}

/// Consecutive writes of one push. Devices never share a transaction.
pub struct Transaction<T> {
    backlog: Backlog<T>,
    class: Class,
}

impl<T> Transaction<T> {
    pub fn get_payload(&self) -> &T {
        &self.backlog.push.payload
    }

    /// The indexes of its writes in the push.
    pub fn get_range(&self) -> Range<usize> {
        self.backlog.range.clone()
    }

    /// Every node locks these in this order before any row, so pushes do not deadlock on those rows.
    pub fn get_lock_keys(&self) -> &[LockKey] {
        &self.backlog.lock_keys
    }

    /// Whether its only write may be from a lost history, or in doubt after a rejection.
    pub fn is_serializable(&self) -> bool {
        self.backlog.is_serializable()
    }

    pub fn get_arrival_time(&self) -> Duration {
        self.backlog.push.arrival_time
    }

    /// Whether its device has a long backlog, and its last transaction has not failed.
    pub fn is_long(&self) -> bool {
        self.class == Class::Long
    }

    pub fn get_scheduling_class(&self) -> SchedulingClass {
        match self.class {
            Class::Isolated => SchedulingClass::Retry,
            Class::Slow => SchedulingClass::Slow,
            Class::Short | Class::Long => SchedulingClass::Single,
        }
    }

    /// A write takes about 0.1 ms. Preempting a long backlog wastes more work, and frees a
    /// connection that short ones do not depend on.
    pub fn get_time_slice(&self) -> Duration {
        let write_time_ms = if self.class == Class::Long { 10 } else { 2 };
        Duration::from_millis(self.backlog.range.len() as u64 * write_time_ms)
    }

    fn count_long_writes(&self) -> usize {
        if self.class == Class::Long { self.backlog.range.len() } else { 0 }
    }
}

struct DeviceQueue<T> {
    /// Without the one that is running.
    backlogs: VecDeque<Backlog<T>>,
    /// How often it has had to wait for a key since its last transaction.
    key_wait_count: usize,
    /// Orders it among the devices with an equal arrival time.
    arrival_number: u64,
}

/// A device that others have passed too often, by taking its keys in turn. None of them takes another
/// of its keys before it has started.
struct Reservation {
    device: DeviceKey,
    class: Class,
    /// In ascending order.
    lock_keys: Vec<LockKey>,
    waiters: Vec<DeviceKey>,
}

/// Invariant: each of `devices` is in exactly one of `ready_devices`, a list of `waiters_by_key`,
/// `reservation`, and a running transaction. Running transactions have no lock key in common.
pub struct Queue<T> {
    limits: Limits,
    devices: HashMap<DeviceKey, DeviceQueue<T>>,
    /// By class, then by the arrival of the device's first push, or the time of its retry.
    ready_devices: [BTreeSet<(Arrival, DeviceKey)>; CLASSES.len()],
    /// Has an entry for each key of a running transaction.
    waiters_by_key: HashMap<LockKey, Vec<DeviceKey>>,
    reservation: Option<Reservation>,
    /// The mutations whose writes commit alone, as the database has last reported.
    solitary_ids: HashSet<DefinitionId>,
    /// By class.
    running_counts: [usize; CLASSES.len()],
    /// The writes of the running transactions of long backlogs.
    long_write_count: usize,
    has_long_room: bool,
    throttled_transaction_count: u64,
    arrival_count: u64,
    write_count: usize,
    /// The part of `write_count` in the pushes of running transactions.
    running_write_count: usize,
}

impl<T> Queue<T> {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            devices: HashMap::default(),
            ready_devices: Default::default(),
            waiters_by_key: HashMap::default(),
            reservation: None,
            solitary_ids: HashSet::default(),
            running_counts: Default::default(),
            long_write_count: 0,
            has_long_room: true,
            throttled_transaction_count: 0,
            arrival_count: 0,
            write_count: 0,
            running_write_count: 0,
        }
    }

    pub fn set_transaction_count_max(&mut self, count: usize) {
        self.limits.transaction_count_max = count;
    }

    /// While it is false, no transaction of a long backlog starts.
    pub fn set_has_long_room(&mut self, has_long_room: bool) {
        self.has_long_room = has_long_room;
    }

    /// The writes of all unanswered pushes.
    pub fn get_write_count(&self) -> usize {
        self.write_count
    }

    /// The transactions of long backlogs that have started while throttled.
    pub fn get_throttled_transaction_count(&self) -> u64 {
        self.throttled_transaction_count
    }

    /// Appends `push` to its device's last one if that still waits, so that a divided backlog costs a busy
    /// database no further transactions. `merge_payloads` returns its second argument if it refuses.
    ///
    /// Returns `push` if it needs [`Self::add_push`].
    pub fn merge_push(
        &mut self,
        mut push: Push<T>,
        merge_payloads: impl FnOnce(&mut T, T) -> Option<T>,
    ) -> Option<Push<T>> {
        let last = self.devices.get_mut(&push.device).and_then(|queue| queue.backlogs.back_mut());
        let Some(last) = last.filter(|last| last.can_append(&push, self.limits)) else {
            return Some(push);
        };
        if let Some(payload) = merge_payloads(&mut last.push.payload, push.payload) {
            push.payload = payload;
            return Some(push);
        }
        self.write_count += push.mutation_ids.len();
        last.push.locks.append(push.locks, last.push.mutation_ids.len());
        last.push.mutation_ids.extend(push.mutation_ids);
        // The next transaction selects its writes again. Only a reservation has fixed its keys.
        if self.reservation.as_ref().is_none_or(|reservation| reservation.device != push.device) {
            last.lock_keys.clear();
        }
        self.check_invariants();
        None
    }

    /// The pushes of one device run in the order of these calls.
    pub fn add_push(&mut self, push: Push<T>) {
        let (device, backlog) = (push.device.clone(), Backlog::new(push));
        self.write_count += backlog.get_size();
        if let Some(queue) = self.devices.get_mut(&device) {
            return queue.backlogs.push_back(backlog);
        }
        self.arrival_count += 1;
        let (backlogs, arrival_number) = ([backlog].into(), self.arrival_count);
        let queue = DeviceQueue { backlogs, key_wait_count: 0, arrival_number };
        self.devices.insert(device.clone(), queue);
        self.schedule_device(device);
        self.check_invariants();
    }

    /// The devices that have no running transaction.
    fn iter_waiting_devices(&self) -> impl Iterator<Item = &DeviceKey> {
        let reserved = self.reservation.iter().flat_map(|reservation| {
            std::iter::once(&reservation.device).chain(&reservation.waiters)
        });
        let ready = self.ready_devices.iter().flatten().map(|(_, device)| device);
        ready.chain(self.waiters_by_key.values().flatten()).chain(reserved)
    }

    /// Only a debug build checks them.
    fn check_invariants(&self) {
        debug_assert_eq!(
            self.iter_waiting_devices().count() + self.running_counts.iter().sum::<usize>(),
            self.devices.len(),
            "the ready, waiting, reserved and running devices differ from `devices`"
        );
        debug_assert_eq!(
            (self.devices.values().flat_map(|queue| &queue.backlogs).map(Backlog::get_size))
                .sum::<usize>()
                + self.running_write_count,
            self.write_count,
            "the queued and the running pushes differ from write_count"
        );
        debug_assert!(
            {
                let mut devices = HashSet::default();
                self.iter_waiting_devices().all(|device| {
                    devices.insert(device)
                        && self.devices.get(device).is_some_and(|queue| !queue.backlogs.is_empty())
                })
            },
            "a device waits twice, or without a push"
        );
        debug_assert!(
            self.running_counts.iter().any(|&count| count > 0)
                || self.waiters_by_key.is_empty() && self.long_write_count == 0,
            "waiters_by_key or long_write_count is not empty although no transaction runs"
        );
    }

    fn schedule_device(&mut self, device: DeviceKey) {
        let queue = &self.devices[&device];
        let Some(first) = queue.backlogs.front() else {
            self.devices.remove(&device);
            return;
        };
        let size = queue.backlogs.iter().map(Backlog::get_size).sum::<usize>() - first.range.start;
        let class = if size > SHORT_BACKLOG_COUNT_MAX { Class::Long } else { Class::Short };
        // Retries take turns: in order of arrival, the oldest would pass the others at each attempt.
        self.arrival_count += 1;
        let (class, arrival) = match first.retry_class {
            Some(class) => (class, (Duration::ZERO, self.arrival_count)),
            None => (class, (first.push.arrival_time, queue.arrival_number)),
        };
        self.ready_devices[class as usize].insert((arrival, device));
    }

    /// Whether another transaction of `class` may start. An eighth of the connections is kept for short
    /// backlogs. While `is_throttled`, long ones still run one transaction at a time, so that other
    /// writers cannot starve them. Transactions of a few writes count together as one.
    fn is_below_share(&self, class: Class, is_throttled: bool) -> bool {
        let [short, isolated, slow, long] = self.running_counts;
        let count_max = self.limits.transaction_count_max;
        let has_room = isolated + slow + long < count_max - count_max / 8;
        short + isolated + slow + long < count_max
            && match class {
                Class::Short => true,
                Class::Isolated => {
                    has_room && isolated < SchedulingClass::get_retry_count_max(count_max)
                }
                Class::Slow => has_room && slow < SchedulingClass::get_slow_count_max(count_max),
                Class::Long => {
                    has_room
                        && self.has_long_room
                        && !(is_throttled && self.long_write_count >= count_max)
                }
            }
    }

    /// Starts the first device that needs no key of a running transaction. The others leave their
    /// connections to those that can use them.
    pub fn take_transaction(&mut self, is_throttled: bool) -> Option<Transaction<T>> {
        let classes =
            CLASSES.map(|class| self.is_below_share(class, is_throttled).then_some(class));
        let (device, class) = self.take_reserved_device(&classes).or_else(|| {
            let mut classes = classes.into_iter().flatten();
            classes.find_map(|class| Some((self.take_ready_device(class)?, class)))
        })?;
        let queue = self.devices.get_mut(&device)?;
        queue.key_wait_count = 0;
        let transaction = Transaction { backlog: queue.backlogs.pop_front()?, class };
        for &key in transaction.get_lock_keys() {
            let waiters = self.waiters_by_key.insert(key, Vec::new());
            debug_assert!(waiters.is_none(), "two running transactions have the lock key {key}");
        }
        self.running_counts[class as usize] += 1;
        self.running_write_count += transaction.backlog.get_size();
        self.long_write_count += transaction.count_long_writes();
        self.throttled_transaction_count += u64::from(class == Class::Long && is_throttled);
        self.check_invariants();
        Some(transaction)
    }

    /// Returns the reserved device if its keys are free and it has one of `classes`.
    fn take_reserved_device(&mut self, classes: &[Option<Class>]) -> Option<(DeviceKey, Class)> {
        let can_start = |reservation: &mut Reservation| {
            classes.contains(&Some(reservation.class))
                && !reservation.lock_keys.iter().any(|key| self.waiters_by_key.contains_key(key))
        };
        let Reservation { device, class, waiters, .. } = self.reservation.take_if(can_start)?;
        waiters.into_iter().for_each(|waiter| self.schedule_device(waiter));
        Some((device, class))
    }

    /// Returns the first ready device of `class` whose keys are free. Those before it wait for a key.
    fn take_ready_device(&mut self, class: Class) -> Option<DeviceKey> {
        loop {
            let (_, device) = self.ready_devices[class as usize].pop_first()?;
            let queue = self.devices.get_mut(&device)?;
            let backlog = queue.backlogs.front_mut()?;
            backlog.select_writes(&self.solitary_ids, self.limits);
            let keys = &backlog.lock_keys;
            if let Some(reservation) = &mut self.reservation
                && keys.iter().any(|key| reservation.lock_keys.binary_search(key).is_ok())
            {
                reservation.waiters.push(device);
                continue;
            }
            let Some(&held_key) = keys.iter().find(|key| self.waiters_by_key.contains_key(key))
            else {
                return Some(device);
            };
            if queue.key_wait_count >= KEY_WAIT_COUNT_MAX && self.reservation.is_none() {
                let lock_keys = keys.clone();
                self.reservation =
                    Some(Reservation { device, class, lock_keys, waiters: Vec::new() });
            } else {
                queue.key_wait_count += 1;
                self.waiters_by_key.entry(held_key).or_default().push(device);
            }
        }
    }

    /// Returns the payload and the outcome of the push, unless it needs another transaction.
    pub fn finish_transaction(
        &mut self,
        transaction: Transaction<T>,
        result: TransactionResult,
    ) -> Option<(T, PushOutcome)> {
        self.running_counts[transaction.class as usize] -= 1;
        self.running_write_count -= transaction.backlog.get_size();
        self.long_write_count -= transaction.count_long_writes();
        for key in transaction.get_lock_keys() {
            for waiter in self.waiters_by_key.remove(key).unwrap_or_default() {
                self.schedule_device(waiter);
            }
        }
        if let TransactionResult::Committed(progress) = &result {
            for &(id, commits_alone) in &progress.commits_alone {
                match commits_alone {
                    true => self.solitary_ids.insert(id),
                    false => self.solitary_ids.remove(&id),
                };
            }
        }
        let mut backlog = transaction.backlog;
        let device = backlog.push.device.clone();
        let answer = match backlog.handle_result(result) {
            Some(outcome) => {
                self.write_count -= backlog.get_size();
                Some((backlog.push.payload, outcome))
            }
            None => {
                self.devices.get_mut(&device)?.backlogs.push_front(backlog);
                None
            }
        };
        self.schedule_device(device);
        self.check_invariants();
        answer
    }
}
