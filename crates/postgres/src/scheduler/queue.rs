//! Decides which statement gets the next connection of one class. It does no I/O and reads no clock.
//!
//! Statements start in the order of their deadlines. A deadline is the time of arrival, plus the
//! owner's debt of database time, plus a delay unless a connected device waits for the statement.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use muster_stream::{Owner, SchedulingClass};
use tokio::sync::oneshot;

use super::budget::Limits;

/// A statement adds this multiple of its duration to its owner's debt, which falls in real time. An
/// owner that uses over a quarter of a connection therefore waits behind the others.
const CHARGE_FACTOR: u32 = 4;
const DEBT_MAX: Duration = Duration::from_secs(2);
/// How long a statement gives way to those that update a connected device's results.
const BACKGROUND_DELAY: Duration = Duration::from_secs(1);
/// The first time slice of the newest slow statement while another owner waits. Each further one is
/// twice as long, unless that owner's is shorter.
const SLOW_TIME_SLICE: Duration = Duration::from_secs(5);
/// The first time slice of the only slow statement. Each further one is twice as long, so that it can end.
const FIRST_EXCLUSIVE_TIME_SLICE: Duration = Duration::from_secs(1);
/// Longer than any statement, so an account outlives the wait for a time slice.
const ACCOUNT_LIFETIME: Duration = Duration::from_secs(600);

/// The limit within which a statement holds its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Share {
    Quick,
    /// At most half of the connections: statements that have failed before, or have no time slice.
    Limited,
    Slow,
    Scan,
}

/// Names a statement, and orders the waiting ones of a share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct StatementId {
    deadline: Instant,
    number: u64,
    first_share: Share,
}

struct WaitingStatement {
    owner: Option<Owner>,
    admission: oneshot::Sender<()>,
}

struct RunningStatement {
    id: StatementId,
    share: Share,
    owner: Option<Owner>,
    started_at: Instant,
}

struct Account {
    paid_at: Instant,
    /// The longest run of the owner's slow statements that have given way since one has ended.
    preempted_duration: Duration,
}

pub(super) struct Queue {
    limits: Limits,
    /// By share. Each device of a storm can add one.
    waiting: [BTreeMap<StatementId, WaitingStatement>; 4],
    /// In the order of their starts.
    running: Vec<RunningStatement>,
    accounts: HashMap<Owner, Account>,
    statement_count: u64,
}

impl Queue {
    pub fn new(limits: Limits) -> Self {
        let (waiting, running, accounts) = Default::default();
        Self { limits, waiting, running, accounts, statement_count: 0 }
    }

    pub fn get_limits(&self) -> Limits {
        self.limits
    }

    /// Running statements keep their connections.
    pub fn set_limits(&mut self, limits: Limits, now: Instant) {
        self.limits = limits;
        self.admit_statements(now);
    }

    pub fn remove_old_accounts(&mut self, now: Instant) {
        self.accounts.retain(|_, account| match account.preempted_duration {
            Duration::ZERO => now < account.paid_at,
            _ => now < account.paid_at + ACCOUNT_LIFETIME,
        });
    }

    /// Returns the statement's id, and a channel that reports its admission.
    pub fn add_statement(
        &mut self,
        share: Share,
        owner: Option<Owner>,
        is_foreground: bool,
        now: Instant,
    ) -> (StatementId, oneshot::Receiver<()>) {
        let account = owner.as_ref().and_then(|owner| self.accounts.get(owner));
        let deadline = account.map_or(now, |account| account.paid_at.max(now))
            + if is_foreground { Duration::ZERO } else { BACKGROUND_DELAY };
        let (admission, receiver) = oneshot::channel();
        self.statement_count += 1;
        let id = StatementId { deadline, number: self.statement_count, first_share: share };
        self.waiting[share as usize].insert(id, WaitingStatement { owner, admission });
        self.admit_statements(now);
        (id, receiver)
    }

    /// Ends or withdraws a statement, and charges its owner.
    pub fn remove_statement(&mut self, id: StatementId, is_preempted: bool, now: Instant) {
        self.waiting[id.first_share as usize].remove(&id);
        let statement = self.running.extract_if(.., |running| running.id == id).next();
        if let Some(RunningStatement { share, owner: Some(owner), started_at, .. }) = statement {
            let new_account = Account { paid_at: started_at, preempted_duration: Duration::ZERO };
            let account = self.accounts.entry(owner).or_insert(new_account);
            let duration = now - started_at;
            let paid_at = account.paid_at.max(started_at) + duration * CHARGE_FACTOR;
            account.paid_at = paid_at.min(now + DEBT_MAX);
            if share == Share::Slow {
                let longest = account.preempted_duration.max(duration);
                account.preempted_duration = if is_preempted { longest } else { Duration::ZERO };
            }
        }
        self.admit_statements(now);
    }

    /// Moves a running statement to the slow share if that has room, and returns whether it did.
    pub fn try_extend(&mut self, id: StatementId, now: Instant) -> bool {
        let index = self.running.iter().position(|candidate| candidate.id == id);
        let index = index.filter(|&index| self.has_room(Share::Slow, &self.running[index].owner));
        let Some(index) = index else { return false };
        self.running[index].share = Share::Slow;
        self.admit_statements(now);
        true
    }

    /// Whether the slow statement `id` must give way to another owner. Only the newest one does.
    pub fn is_time_slice_over(&self, id: StatementId, now: Instant) -> bool {
        let newest = self.iter_running(Share::Slow).last().filter(|candidate| candidate.id == id);
        let Some(RunningStatement { owner, started_at, .. }) = newest else { return false };
        let get_time_slice = |owner: &Option<Owner>, first: Duration| {
            let account = owner.as_ref().and_then(|owner| self.accounts.get(owner));
            account.map_or(first, |account| first.max(2 * account.preempted_duration))
        };
        let waiting = self.waiting[Share::Slow as usize].values().filter(|other| {
            other.owner != *owner
                && self.has_owner_room(&other.owner)
                && !self.has_room(Share::Slow, &other.owner)
        });
        let is_scan_waiting = self.count_running(Share::Scan) == 0
            && self.count_waiting(Share::Scan) > 0
            && !self.has_room(Share::Scan, &None);
        let waiting_slices = waiting.map(|other| get_time_slice(&other.owner, SLOW_TIME_SLICE));
        let shortest = waiting_slices.chain(is_scan_waiting.then_some(SLOW_TIME_SLICE)).min();
        let Some(shortest) = shortest else { return false };
        let time_slice = match self.count_running(Share::Slow) {
            1 => get_time_slice(owner, FIRST_EXCLUSIVE_TIME_SLICE),
            _ => get_time_slice(owner, SLOW_TIME_SLICE).min(shortest),
        };
        now >= *started_at + time_slice
    }

    pub fn count_running(&self, share: Share) -> usize {
        self.iter_running(share).count()
    }

    pub fn count_all_running(&self) -> usize {
        self.running.len()
    }

    /// The running and the waiting ones.
    pub fn count_statements(&self) -> usize {
        self.running.len() + self.waiting.iter().map(BTreeMap::len).sum::<usize>()
    }

    pub fn count_waiting(&self, share: Share) -> usize {
        self.waiting[share as usize].len()
    }

    fn iter_running(&self, share: Share) -> impl Iterator<Item = &RunningStatement> {
        self.running.iter().filter(move |candidate| candidate.share == share)
    }

    /// One owner never has all of several slow connections.
    fn has_owner_room(&self, owner: &Option<Owner>) -> bool {
        let own_statements =
            self.iter_running(Share::Slow).filter(|running| running.owner == *owner);
        owner.is_none()
            || own_statements.count() < SchedulingClass::get_owner_count_max(self.limits.slow_count)
    }

    fn has_room(&self, share: Share, owner: &Option<Owner>) -> bool {
        let (limits, count) = (&self.limits, |share| self.count_running(share));
        let has_long_room = || count(Share::Slow) + count(Share::Scan) < limits.get_long_count();
        match share {
            Share::Quick => true,
            Share::Limited => count(share) < SchedulingClass::get_retry_count_max(limits.size),
            Share::Slow => {
                count(share) < limits.slow_count && has_long_room() && self.has_owner_room(owner)
            }
            Share::Scan => count(share) < limits.scan_count && has_long_room(),
        }
    }

    fn find_next_statement(&self) -> Option<StatementId> {
        let shares = [Share::Quick, Share::Limited, Share::Slow, Share::Scan].into_iter();
        let find_first = |share| {
            let mut statements = self.waiting[share as usize].iter();
            statements.find(|(_, item)| self.has_room(share, &item.owner)).map(|(&id, _)| id)
        };
        shares.filter(|&share| self.has_room(share, &None)).filter_map(find_first).min()
    }

    fn admit_statements(&mut self, now: Instant) {
        while self.running.len() < self.limits.size
            && let Some(id) = self.find_next_statement()
            && let Some(WaitingStatement { owner, admission }) =
                self.waiting[id.first_share as usize].remove(&id)
        {
            self.running.push(RunningStatement {
                id,
                share: id.first_share,
                owner,
                started_at: now,
            });
            let _ = admission.send(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    fn create_queue(size: usize) -> Queue {
        Queue::new(Limits { size, slow_count: 3, scan_count: 4 }.restrict(size))
    }

    fn add(queue: &mut Queue, share: Share, owner: &str, now: Instant) -> StatementId {
        queue.add_statement(share, Some(owner.into()), false, now).0
    }

    fn is_running(queue: &Queue, id: StatementId) -> bool {
        queue.running.iter().any(|candidate| candidate.id == id)
    }

    #[test]
    fn update_passes_other_statements_but_does_not_starve_them() {
        let (mut queue, mut now) = (create_queue(1), Instant::now());
        let (start_time, mut running) = (now, add(&mut queue, Share::Quick, "first", now));
        let background = add(&mut queue, Share::Quick, "other", now);
        while !is_running(&queue, background) {
            now += 10 * MILLISECOND;
            let update = queue.add_statement(Share::Quick, None, true, now).0;
            queue.remove_statement(std::mem::replace(&mut running, update), false, now);
        }
        assert_eq!(now - start_time, BACKGROUND_DELAY);
    }

    #[test]
    fn owner_that_has_used_the_database_waits_behind_later_arrivals() {
        let (mut queue, now) = (create_queue(1), Instant::now());
        let first = add(&mut queue, Share::Quick, "heavy", now);
        let now = now + 90 * MILLISECOND;
        queue.remove_statement(first, false, now);
        let running = add(&mut queue, Share::Quick, "other", now);
        let heavy = add(&mut queue, Share::Quick, "heavy", now);
        let light = add(&mut queue, Share::Quick, "light", now + 100 * MILLISECOND);
        queue.remove_statement(running, false, now + 100 * MILLISECOND);
        assert!(is_running(&queue, light) && !is_running(&queue, heavy));
        queue.remove_old_accounts(now + DEBT_MAX);
        assert!(queue.accounts.is_empty());
    }

    #[test]
    fn slow_statements_and_scans_leave_a_connection_to_quick_ones() {
        for size in 2..=16 {
            let (mut queue, now) = (create_queue(size), Instant::now());
            for index in 0..size {
                add(&mut queue, Share::Scan, "", now);
                add(&mut queue, Share::Slow, &index.to_string(), now);
            }
            let quick = add(&mut queue, Share::Quick, "other", now);
            assert!(is_running(&queue, quick), "size {size}");
        }
    }

    /// Runs one statement per owner with the given duration, and returns when the first one has ended.
    fn run_until_first_ends(
        queue: &mut Queue,
        now: &mut Instant,
        durations_s: &[(&str, u64)],
    ) -> Duration {
        let (start_time, step) = (*now, 100 * MILLISECOND);
        let mut ids = Vec::from_iter(
            durations_s.iter().map(|(owner, _)| add(queue, Share::Slow, owner, *now)),
        );
        loop {
            *now += step;
            assert!(*now - start_time < ACCOUNT_LIFETIME, "none of {durations_s:?} has ended");
            for (id, (owner, duration_s)) in ids.iter_mut().zip(durations_s) {
                let Some(running) = queue.running.iter().find(|running| running.id == *id) else {
                    continue;
                };
                if (*now - running.started_at).as_secs() >= *duration_s {
                    queue.remove_statement(*id, false, *now);
                    return *now - start_time;
                } else if queue.is_time_slice_over(*id, *now) {
                    queue.remove_statement(*id, true, *now);
                    *id = add(queue, Share::Slow, owner, *now);
                }
            }
        }
    }

    #[test]
    fn long_statement_ends_while_endless_ones_hold_every_slow_connection() {
        for (duration_s, delay_s_max) in [(4, 10), (8, 30), (30, 150)] {
            let (mut queue, mut now) = (create_queue(11), Instant::now());
            let durations_s = [("a", 1000), ("b", 1000), ("c", 1000), ("own", duration_s)];
            let delay = run_until_first_ends(&mut queue, &mut now, &durations_s);
            assert!(delay.as_secs() <= delay_s_max, "{duration_s} s took {delay:?}");
        }
    }

    #[test]
    fn owner_with_long_turns_gives_way_to_a_new_one_after_the_first_time_slice() {
        let (mut queue, mut now) = (create_queue(11), Instant::now());
        run_until_first_ends(
            &mut queue,
            &mut now,
            &[("a", 1000), ("b", 1000), ("c", 1000), ("d", 60)],
        );
        let id = queue.running.last().unwrap().id;
        add(&mut queue, Share::Slow, "new", now);
        assert!(queue.is_time_slice_over(id, now + SLOW_TIME_SLICE));
    }

    #[test]
    fn two_long_statements_on_the_only_slow_connection_both_end() {
        let (mut queue, mut now) = (create_queue(2), Instant::now());
        let (start_time, duration) = (now, Duration::from_secs(20));
        let mut pending =
            Vec::from(["a", "b"].map(|item| (item, add(&mut queue, Share::Slow, item, now))));
        while let Some(index) = pending.iter().position(|&(_, id)| is_running(&queue, id)) {
            now += 100 * MILLISECOND;
            assert!(now - start_time < 8 * duration, "{pending:?} have not ended");
            let (owner, id) = pending[index];
            if now - queue.running[0].started_at >= duration {
                queue.remove_statement(id, false, now);
                pending.remove(index);
            } else if queue.is_time_slice_over(id, now) {
                queue.remove_statement(id, true, now);
                pending[index].1 = add(&mut queue, Share::Slow, owner, now);
            }
        }
        assert!(pending.is_empty() && now - start_time > 2 * duration);
    }

    #[test]
    fn only_the_newest_of_several_slow_statements_gives_way() {
        let (mut queue, now) = (create_queue(11), Instant::now());
        let ids = [0, 1, 2].map(|index| {
            add(&mut queue, Share::Slow, &index.to_string(), now + index * MILLISECOND)
        });
        let later = now + 2 * SLOW_TIME_SLICE;
        assert_eq!(ids.map(|id| queue.is_time_slice_over(id, later)), [false; 3]);
        add(&mut queue, Share::Slow, "waiting", later);
        assert_eq!(ids.map(|id| queue.is_time_slice_over(id, later)), [false, false, true]);
    }
}
