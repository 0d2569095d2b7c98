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
/// A transaction's fixed cost, in writes.
const FIXED_WRITE_COUNT: usize = 4;
/// The limit changes after this many writes, and after as many transactions as are running.
const WINDOW_WRITE_COUNT: usize = 512;
/// A transaction that outlasts this time and [`WRITE_TIMEOUT`] per write is blocked or slow, and no longer counts.
const TRANSACTION_TIMEOUT: Duration = Duration::from_millis(100);
const WRITE_TIMEOUT: Duration = Duration::from_millis(1);
/// One transaction runs while another commits.
const RUNNING_COUNT_MIN: usize = 2;

/// What the database reports of a committed transaction.
#[derive(Clone, Copy, Debug)]
pub struct Execution {
    pub write_count: usize,
    /// From the time when it had its lock keys until its commit began.
    pub duration: Duration,
}

/// A running transaction. Times are those of the wall clock, since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Admission {
    start_time: Duration,
    deadline: Duration,
}

#[derive(Default)]
struct Window {
    transaction_count: usize,
    write_count: usize,
    execution_time: Duration,
    /// Includes the network, the waits for lock keys, and the commits.
    total_time: Duration,
    has_reached_limit: bool,
    /// That of the last transaction that has started.
    queue_time: Duration,
}

pub struct ConcurrencyLimit {
    period_number: u64,
    executing_count_max: f64,
    /// The running transactions per executing one. A distant standby raises it.
    running_ratio: f64,
    /// The least execution time per write of the period's windows, in seconds.
    baseline_s: f64,
    window: Window,
    admissions: Vec<Admission>,
}

impl Default for ConcurrencyLimit {
    fn default() -> Self {
        Self {
            period_number: 0,
            executing_count_max: FIRST_EXECUTING_COUNT,
            running_ratio: 1.5,
            baseline_s: f64::INFINITY,
            window: Window::default(),
            admissions: Vec::new(),
        }
    }
}

fn get_period_number(time: Duration) -> u64 {
    time.as_secs() / PERIOD.as_secs()
}

impl ConcurrencyLimit {
    /// Whether another transaction may start. That can also change by the passing of time alone.
    pub fn has_room(&self, now: Duration) -> bool {
        let running = self
            .admissions
            .iter()
            .filter(|admission| (admission.start_time..admission.deadline).contains(&now));
        let count_max = (self.executing_count_max * self.running_ratio).round() as usize;
        running.count() < count_max.max(RUNNING_COUNT_MIN)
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
            self.executing_count_max = FIRST_EXECUTING_COUNT;
            (self.baseline_s, self.window) = (f64::INFINITY, Window::default());
        }
        let deadline = now + TRANSACTION_TIMEOUT + WRITE_TIMEOUT * write_count as u32;
        let admission = Admission { start_time: now, deadline };
        self.admissions.push(admission);
        self.window.has_reached_limit |= !self.has_room(now);
        self.window.queue_time = queue_time;
        admission
    }

    /// `execution` is `None` if the transaction has decided no write.
    pub fn remove_transaction(
        &mut self,
        admission: Admission,
        execution: Option<Execution>,
        now: Duration,
    ) {
        if let Some(index) = self.admissions.iter().position(|candidate| *candidate == admission) {
            self.admissions.swap_remove(index);
        }
        let is_current = get_period_number(admission.start_time) == self.period_number;
        let Some(execution) = execution.filter(|_| is_current) else { return };
        // A write that has waited for a row's lock says little about the cores.
        let duration = execution.duration.min(admission.deadline - admission.start_time);
        let wait_time = now.saturating_sub(admission.start_time + execution.duration);
        self.window.transaction_count += 1;
        self.window.write_count += execution.write_count + FIXED_WRITE_COUNT;
        self.window.execution_time += duration;
        self.window.total_time += duration + wait_time;
        if self.window.write_count >= WINDOW_WRITE_COUNT
            && self.window.transaction_count > self.admissions.len()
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
        let target_count = count * self.baseline_s / write_time_s + extra_count;
        if target_count < count || window.has_reached_limit {
            self.executing_count_max = count.midpoint(target_count);
        }
        let ratio = window.total_time.div_duration_f64(window.execution_time);
        self.running_ratio = self.running_ratio.midpoint(ratio);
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
        remaining_time: Duration,
        commit_start_time: Option<Duration>,
    }

    /// Runs endless backlogs for two periods on a primary that shares its cores equally. Returns the fraction of
    /// the cores' time that was used, and the mean number of executing transactions.
    fn simulate_storm(node_count: usize, core_count: usize, commit_time: Duration) -> (f64, f64) {
        let mut limits = Vec::from_iter((0..node_count).map(|_| ConcurrencyLimit::default()));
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
                let is_running = now < commit_start_time + commit_time;
                if !is_running {
                    let duration = commit_start_time - transaction.admission.start_time;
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
            for commit_ms in [1, 20] {
                let (used_fraction, executing_count) =
                    simulate_storm(node_count, core_count, Duration::from_millis(commit_ms));
                assert!(
                    used_fraction > 0.8 && executing_count < (core_count + 3 * node_count) as f64,
                    "{node_count} nodes, {core_count} cores, {commit_ms} ms: {used_fraction}, {executing_count}"
                );
            }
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
    #[should_panic(expected = "transactions execute on 8 cores")]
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
