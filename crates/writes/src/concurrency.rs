//! Limits the transactions of long backlogs to the number that the primary can execute at once.
//!
//! More of them only take turns on its cores, and delay every other statement. No setting tells the number of
//! cores, so the limit follows the execution time per write, as a TCP window follows the round trip
//! (journal/push-concurrency.md).

use std::time::Duration;

/// Each period starts at this limit, and measures the baseline anew. Periods follow the wall clock, so that
/// no node takes the contention from the others for its baseline.
const FIRST_EXECUTING_COUNT: f64 = 1.5;
const PERIOD: Duration = Duration::from_secs(5);
/// The limit converges on the transactions that the primary executes without a delay, plus one for each of these
/// seconds that the node's backlogs have waited. So the node with the oldest ones gets the largest share.
const QUEUE_TIME_S: f64 = 0.3;
const EXTRA_COUNT_MIN: f64 = 0.5;
const EXTRA_COUNT_MAX: f64 = 2.5;
/// The extra count is at most this part of the limit, or one. Delayed transactions cost more CPU, which lengthens the queue.
const EXTRA_FRACTION_MAX: f64 = 0.25;
/// The first and the extra counts are for this many nodes. More nodes divide their sums, since they share one primary.
const REFERENCE_NODE_COUNT: f64 = 3.0;
/// A transaction's fixed cost, in writes.
const FIXED_WRITE_COUNT: usize = 4;
/// The limit changes after this many writes, and after as many transactions as are running.
const WINDOW_WRITE_COUNT: usize = 512;
/// A transaction that outlasts this time and [`WRITE_TIMEOUT`] per write is slow, and no longer counts. It is longer than
/// a new session takes to load the system catalogs.
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(1);
const WRITE_TIMEOUT: Duration = Duration::from_millis(1);
/// An execution counts for at most this time and [`WRITE_TIMEOUT`] per write. A longer one has waited for a row's lock
/// or has filled a session's caches, which says little about the cores.
const SAMPLE_TIME_MAX: Duration = Duration::from_millis(100);
/// One slow transaction does not stop a node's other backlogs.
const RUNNING_COUNT_MIN: usize = 2;
/// A commit is slow if it takes this long, and longer than the execution. With shorter ones the default
/// connections suffice, and further ones would only add sessions with empty caches.
const SLOW_COMMIT_TIME: Duration = Duration::from_millis(60);
/// The required connections per mean running transaction.
const BURST_FACTOR: f64 = 1.4;

/// What the database reports of a committed transaction.
#[derive(Clone, Copy, Debug)]
pub struct Execution {
    pub write_count: usize,
    /// From the time when it had its lock keys until its commit began.
    pub duration: Duration,
}

/// Names a running transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Admission(u64);

/// Times are those of the wall clock, since the Unix epoch.
struct RunningTransaction {
    admission: Admission,
    start_time: Duration,
    deadline: Duration,
    /// That of [`ConcurrencyLimit::end_execution`].
    end_time: Option<Duration>,
}

#[derive(Default)]
struct Window {
    transaction_count: usize,
    write_count: usize,
    execution_time: Duration,
    /// For which the transactions have counted. It includes the network and the waits for lock keys.
    total_time: Duration,
    /// For which they have run after that.
    commit_time: Duration,
    has_reached_limit: bool,
    /// That of the last transaction that has started.
    queue_time: Duration,
}

pub struct ConcurrencyLimit {
    /// Multiplies the first and the extra counts.
    node_factor: f64,
    period_number: u64,
    executing_count_max: f64,
    /// The counted transactions per executing one. A slow link raises it, and so do transactions
    /// that count until they have committed.
    running_ratio: f64,
    /// The committing transactions per counted one, or 0 unless commits are [slow](SLOW_COMMIT_TIME).
    commit_ratio: f64,
    /// The least execution time per write of the period's windows, in seconds.
    baseline_s: f64,
    window: Window,
    transactions: Vec<RunningTransaction>,
    admission_count: u64,
}

impl Default for ConcurrencyLimit {
    fn default() -> Self {
        Self {
            node_factor: 1.0,
            period_number: 0,
            executing_count_max: FIRST_EXECUTING_COUNT,
            running_ratio: 1.0,
            commit_ratio: 0.0,
            baseline_s: f64::INFINITY,
            window: Window::default(),
            transactions: Vec::new(),
            admission_count: 0,
        }
    }
}

fn get_period_number(time: Duration) -> u64 {
    time.as_secs() / PERIOD.as_secs()
}

impl ConcurrencyLimit {
    /// Sets the number of nodes that share the primary.
    pub fn set_node_count(&mut self, node_count: usize) {
        self.node_factor = (REFERENCE_NODE_COUNT / node_count as f64).min(1.0);
    }

    fn get_count_max(&self) -> f64 {
        self.executing_count_max * self.running_ratio
    }

    /// The connections for the executing transactions and for those that wait for slow commits. 0 while commits are quick.
    pub fn count_required_connections(&self) -> usize {
        match self.commit_ratio > 0.0 {
            true => (self.get_count_max() * (1.0 + self.commit_ratio) * BURST_FACTOR) as usize,
            false => 0,
        }
    }

    /// Whether another transaction may start. That can also change by the passing of time alone.
    pub fn has_room(&self, now: Duration) -> bool {
        let executing = self.transactions.iter().filter(|running| {
            running.end_time.is_none() && (running.start_time..running.deadline).contains(&now)
        });
        self.transactions.len() < RUNNING_COUNT_MIN
            || executing.count() < self.get_count_max().round() as usize
    }

    /// `queue_time` is the age of the transaction's push.
    pub fn add_transaction(
        &mut self,
        write_count: usize,
        queue_time: Duration,
        now: Duration,
    ) -> Admission {
        if self.period_number != get_period_number(now) {
            self.period_number = get_period_number(now);
            self.executing_count_max = (FIRST_EXECUTING_COUNT * self.node_factor).max(1.0);
            (self.baseline_s, self.window) = (f64::INFINITY, Window::default());
        }
        self.admission_count += 1;
        let admission = Admission(self.admission_count);
        let deadline = now + TRANSACTION_TIMEOUT + WRITE_TIMEOUT * write_count as u32;
        let running = RunningTransaction { admission, start_time: now, deadline, end_time: None };
        self.transactions.push(running);
        self.window.has_reached_limit |= !self.has_room(now);
        self.window.queue_time = queue_time;
        admission
    }

    /// The transaction has begun its commit or is blocked, so it needs no core and stops counting.
    pub fn end_execution(&mut self, admission: Admission, now: Duration) {
        let running = self.transactions.iter_mut().find(|running| running.admission == admission);
        if let Some(running) = running {
            running.end_time.get_or_insert(now);
        }
    }

    /// `execution` is `None` if the transaction has decided no write.
    pub fn remove_transaction(
        &mut self,
        admission: Admission,
        execution: Option<Execution>,
        now: Duration,
    ) {
        let running =
            self.transactions.extract_if(.., |running| running.admission == admission).next();
        let (Some(running), Some(execution)) = (running, execution) else { return };
        if get_period_number(running.start_time) != self.period_number {
            return;
        }
        let time_max = SAMPLE_TIME_MAX + WRITE_TIMEOUT * execution.write_count as u32;
        let duration = execution.duration.min(time_max);
        let end_time = running.end_time.unwrap_or(now);
        let wait_time = end_time.saturating_sub(running.start_time + execution.duration);
        self.window.transaction_count += 1;
        self.window.write_count += execution.write_count + FIXED_WRITE_COUNT;
        self.window.execution_time += duration;
        self.window.total_time += duration + wait_time;
        self.window.commit_time += now.saturating_sub(end_time);
        if self.window.write_count >= WINDOW_WRITE_COUNT
            && self.window.transaction_count > self.transactions.len()
            && !self.window.execution_time.is_zero()
        {
            self.update_limit();
        }
    }

    /// Moves the limit and the ratio half of the way to what the window asks for.
    fn update_limit(&mut self) {
        let window = std::mem::take(&mut self.window);
        let write_time_s = window.execution_time.as_secs_f64() / window.write_count as f64;
        self.baseline_s = self.baseline_s.min(write_time_s);
        let count = self.executing_count_max;
        let extra_count = (window.queue_time.as_secs_f64() / QUEUE_TIME_S)
            .clamp(EXTRA_COUNT_MIN, EXTRA_COUNT_MAX);
        let extra_count = (extra_count * self.node_factor)
            .min((count * EXTRA_FRACTION_MAX).max(self.node_factor));
        let target_count = count * self.baseline_s / write_time_s + extra_count;
        if target_count < count || window.has_reached_limit {
            self.executing_count_max = count.midpoint(target_count).max(1.0);
        }
        let ratio = window.total_time.div_duration_f64(window.execution_time);
        self.running_ratio = self.running_ratio.midpoint(ratio);
        let is_commit_slow = window.commit_time
            >= window.total_time.max(SLOW_COMMIT_TIME * window.transaction_count as u32);
        self.commit_ratio = if is_commit_slow {
            window.commit_time.div_duration_f64(window.total_time)
        } else {
            0.0
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_micros(250);
    const QUEUE_TIME: Duration = Duration::from_secs(1);
    const WRITE_COUNT: usize = 60;
    const WRITE_CPU_TIME: Duration = Duration::from_micros(200);

    struct SimulatedTransaction {
        node_index: usize,
        write_count: usize,
        admission: Admission,
        start_time: Duration,
        remaining_time: Duration,
        commit_start_time: Option<Duration>,
    }

    /// Runs endless backlogs for two periods on a primary that shares its cores equally. Returns the fraction of
    /// the cores' time that was used, and the mean number of executing transactions.
    fn simulate_storm(
        node_count: usize,
        core_count: usize,
        commit_time: Duration,
        reports_commit_start: bool,
    ) -> (f64, f64) {
        let mut limits = Vec::from_iter((0..node_count).map(|_| ConcurrencyLimit::default()));
        limits.iter_mut().for_each(|limit| limit.set_node_count(node_count));
        let mut transactions = Vec::<SimulatedTransaction>::new();
        let step_count = (2 * PERIOD).div_duration_f64(STEP) as u32;
        let mut write_counts = (0..).map(|number| 17 + number * 37 % 101);
        let (mut busy_sum, mut executing_sum) = (0, 0);
        for now in (0..step_count).map(|number| STEP * number) {
            for (node_index, limit) in limits.iter_mut().enumerate() {
                if limit.has_room(now) {
                    let write_count = write_counts.next().unwrap();
                    transactions.push(SimulatedTransaction {
                        node_index,
                        write_count,
                        admission: limit.add_transaction(write_count, QUEUE_TIME, now),
                        start_time: now,
                        remaining_time: WRITE_CPU_TIME * write_count as u32,
                        commit_start_time: None,
                    });
                }
            }
            let count = transactions
                .iter()
                .filter(|transaction| transaction.commit_start_time.is_none())
                .count();
            busy_sum += count.min(core_count);
            executing_sum += count;
            let progress = STEP * core_count as u32 / count.max(core_count) as u32;
            transactions.retain_mut(|transaction| {
                transaction.remaining_time = transaction.remaining_time.saturating_sub(progress);
                if !transaction.remaining_time.is_zero() {
                    return true;
                }
                let commit_start_time = *transaction.commit_start_time.get_or_insert(now);
                if reports_commit_start {
                    limits[transaction.node_index].end_execution(transaction.admission, now);
                }
                let is_running = now < commit_start_time + commit_time;
                if !is_running {
                    let duration = commit_start_time - transaction.start_time;
                    let execution = Execution { write_count: transaction.write_count, duration };
                    limits[transaction.node_index].remove_transaction(
                        transaction.admission,
                        Some(execution),
                        now,
                    );
                }
                is_running
            });
        }
        let capacity = f64::from(step_count) * core_count as f64;
        (busy_sum as f64 / capacity, executing_sum as f64 / f64::from(step_count))
    }

    #[test]
    fn limit_fills_any_number_of_cores_without_a_long_queue_for_them() {
        for (node_count, core_count) in [(1, 2), (1, 8), (1, 32), (3, 8), (3, 32), (8, 32)] {
            for (commit_ms, reports_commit_start) in
                [(1, false), (20, false), (1, true), (20, true)]
            {
                let commit_time = Duration::from_millis(commit_ms);
                let (used_fraction, executing_count) =
                    simulate_storm(node_count, core_count, commit_time, reports_commit_start);
                assert!(
                    used_fraction > 0.8 && executing_count < (core_count + 3 * node_count) as f64,
                    "{node_count} nodes, {core_count} cores, {commit_ms} ms: {used_fraction}, {executing_count}"
                );
            }
        }
    }

    #[test]
    fn transactions_beyond_the_cores_do_not_grow_with_the_nodes() {
        for (node_count, core_count) in [(3, 8), (6, 8), (12, 16), (12, 32)] {
            let (used_fraction, executing_count) =
                simulate_storm(node_count, core_count, Duration::from_millis(20), true);
            assert!(
                used_fraction > 0.8 && executing_count < 1.75 * core_count as f64,
                "{node_count} nodes, {core_count} cores: {used_fraction}, {executing_count}"
            );
        }
    }

    #[test]
    fn committing_transactions_do_not_count() {
        let mut limit = ConcurrencyLimit::default();
        for _ in 0..100 {
            assert!(limit.has_room(PERIOD));
            let admission = limit.add_transaction(WRITE_COUNT, QUEUE_TIME, PERIOD);
            limit.end_execution(admission, PERIOD);
        }
    }

    #[test]
    fn only_slow_commits_require_connections() {
        let duration = Duration::from_millis(10);
        for (commit_ms, expected_count) in [(2, 0), (40, 0), (100, 23)] {
            let (mut limit, mut now) = (ConcurrencyLimit::default(), PERIOD);
            for _ in 0..10 {
                let admission = limit.add_transaction(WRITE_COUNT, QUEUE_TIME, now);
                limit.end_execution(admission, now + duration);
                now += duration + Duration::from_millis(commit_ms);
                let execution = Execution { write_count: WRITE_COUNT, duration };
                limit.remove_transaction(admission, Some(execution), now);
            }
            assert_eq!(limit.count_required_connections(), expected_count);
        }
    }

    #[test]
    fn blocked_transactions_stop_counting_at_their_deadline() {
        let (mut limit, start_time) = (ConcurrencyLimit::default(), PERIOD);
        while limit.has_room(start_time) {
            limit.add_transaction(WRITE_COUNT, QUEUE_TIME, start_time);
        }
        let deadline = start_time + TRANSACTION_TIMEOUT + WRITE_TIMEOUT * WRITE_COUNT as u32;
        assert!(!limit.has_room(deadline - STEP) && limit.has_room(deadline));
        assert!(limit.has_room(start_time - STEP), "a clock that is set back stops the pushes");
    }

    /// After a failover every session is new, and its first transaction also loads the system catalogs.
    #[test]
    fn transactions_of_new_sessions_stay_within_the_limit() {
        const CATALOG_CPU_TIME: Duration = Duration::from_millis(400);
        let (node_count, core_count, sessions_per_node) = (3, 8, 10);
        let mut limits = Vec::from_iter((0..node_count).map(|_| ConcurrencyLimit::default()));
        let mut session_counts = vec![0; node_count];
        // No transaction can end before this time, even with a core of its own.
        let step_count = CATALOG_CPU_TIME.div_duration_f64(STEP) as u32;
        for now in (0..step_count).map(|number| STEP * number) {
            for (limit, session_count) in limits.iter_mut().zip(&mut session_counts) {
                if *session_count < sessions_per_node && limit.has_room(now) {
                    limit.add_transaction(WRITE_COUNT, QUEUE_TIME, now);
                    *session_count += 1;
                }
            }
        }
        let executing_count: usize = session_counts.iter().sum();
        assert!(
            executing_count < core_count + 3 * node_count,
            "{executing_count} transactions execute on {core_count} cores"
        );
    }
}
