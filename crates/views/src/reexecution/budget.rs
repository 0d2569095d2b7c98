//! Limits the database time of re-executed queries.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use foldhash::HashMap;
use muster_stream::Owner;

/// A budget that has been unused for this long is full.
const BURST_DURATION: Duration = Duration::from_secs(10);
/// A run that takes PostgreSQL longer is slow.
pub(super) const QUICK_RUN_DURATION: Duration = Duration::from_millis(250);

/// Token buckets of database time. Its clones share them, and count time from the same origin.
#[derive(Clone, Debug)]
pub struct ReexecutionBudget {
    /// The seconds of statements that each second allows.
    rate: f64,
    buckets: Arc<Mutex<Buckets>>,
}

/// When each is full again.
#[derive(Debug, Default)]
struct Buckets {
    /// It pays for every run.
    node: Duration,
    /// It has half of the rate, and pays for the first [`QUICK_RUN_DURATION`] of a run. While slow runs have
    /// overdrawn `node`, it admits the others, which add to that debt.
    reserve: Duration,
    /// Each has half of the rate.
    owners: HashMap<Owner, Duration>,
    /// The full ones are removed when `owners` has this many.
    owner_count_max: usize,
}

impl Default for ReexecutionBudget {
    fn default() -> Self {
        Self::new(Self::DEFAULT_MS_PER_S)
    }
}

impl ReexecutionBudget {
    pub const DEFAULT_MS_PER_S: u32 = 200;

    pub fn new(ms_per_s: u32) -> Self {
        Self { rate: f64::from(ms_per_s.max(1)) / 1000.0, buckets: Arc::default() }
    }

    pub(super) fn charge_node(&self, duration: Duration, now: Duration) {
        let mut buckets = self.buckets.lock().unwrap();
        buckets.node = buckets.node.max(now) + duration.div_f64(self.rate);
        buckets.reserve =
            buckets.reserve.max(now) + duration.min(QUICK_RUN_DURATION).div_f64(self.rate / 2.0);
    }

    pub(super) fn charge_owner(&self, owner: &Owner, duration: Duration, now: Duration) {
        let mut buckets = self.buckets.lock().unwrap();
        if buckets.owners.len() >= buckets.owner_count_max {
            buckets.owners.retain(|_, full_time| *full_time > now);
            buckets.owner_count_max = 2 * buckets.owners.len() + 1;
        }
        let full_time = buckets.owners.entry(owner.clone()).or_default();
        *full_time = now.max(*full_time) + duration.div_f64(self.rate / 2.0);
    }

    /// When the next run may start. `is_slow` says that the last one of its view was slow.
    pub(super) fn get_node_time(&self, is_slow: bool) -> Duration {
        let buckets = self.buckets.lock().unwrap();
        let full_time = if is_slow { buckets.node } else { buckets.node.min(buckets.reserve) };
        full_time.saturating_sub(BURST_DURATION)
    }

    /// When the next run for `owner` may start.
    pub(super) fn get_owner_time(&self, owner: &Owner) -> Duration {
        let full_time = self.buckets.lock().unwrap().owners.get(owner).copied();
        full_time.unwrap_or_default().saturating_sub(BURST_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statements_get_the_rate_after_one_burst() {
        let (budget, statement) = (ReexecutionBudget::new(200), Duration::from_millis(10));
        let (mut now, mut count) = (Duration::ZERO, 0);
        while now < Duration::from_secs(100) {
            now = now.max(budget.get_node_time(false)) + statement;
            budget.clone().charge_node(statement, now);
            count += 1;
        }
        // 20 s for the elapsed time, and 2 s for the burst.
        assert!((2_195..=2_205).contains(&count), "{count}");
    }

    #[test]
    fn slow_runs_delay_only_slow_runs_and_their_owner() {
        let (budget, now) = (ReexecutionBudget::new(200), Duration::from_secs(100));
        let (owner, duration) = (Owner::from("first"), Duration::from_secs(5));
        for _ in 0..3 {
            budget.charge_node(duration, now);
            budget.clone().charge_owner(&owner, duration, now);
        }
        assert!(budget.get_node_time(false) <= now);
        assert!(budget.get_owner_time(&"second".into()) <= now);
        assert_eq!(budget.get_node_time(true), now + Duration::from_secs(65));
        assert_eq!(budget.get_owner_time(&owner), now + Duration::from_secs(140));
    }
}
