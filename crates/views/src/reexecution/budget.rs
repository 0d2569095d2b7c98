//! Limits the database time of re-executed queries.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// A budget that has been unused for this long is full.
const BURST_DURATION: Duration = Duration::from_secs(10);

/// A token bucket of database time. Its clones share it, and count time from the same origin.
#[derive(Clone, Debug)]
pub struct ReexecutionBudget {
    /// The seconds of statements that each second allows.
    rate: f64,
    /// When the bucket is full again, in microseconds.
    full_at_us: Arc<AtomicU64>,
}

impl Default for ReexecutionBudget {
    fn default() -> Self {
        Self::new(Self::DEFAULT_MS_PER_S)
    }
}

impl ReexecutionBudget {
    pub const DEFAULT_MS_PER_S: u32 = 200;

    pub fn new(ms_per_s: u32) -> Self {
        Self { rate: f64::from(ms_per_s.max(1)) / 1000.0, full_at_us: Arc::default() }
    }

    /// A new bucket for one subject, which leaves half of this one to the others.
    pub(super) fn create_share(&self) -> Self {
        Self { rate: self.rate / 2.0, full_at_us: Arc::default() }
    }

    pub(super) fn charge(&self, duration: Duration, now: Duration) {
        self.full_at_us.fetch_max(now.as_micros() as u64, Ordering::Relaxed);
        self.full_at_us
            .fetch_add(duration.div_f64(self.rate).as_micros() as u64, Ordering::Relaxed);
    }

    pub(super) fn get_full_time(&self) -> Duration {
        Duration::from_micros(self.full_at_us.load(Ordering::Relaxed))
    }

    /// When the next statement may start.
    pub(super) fn get_available_time(&self) -> Duration {
        self.get_full_time().saturating_sub(BURST_DURATION)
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
            now = now.max(budget.get_available_time()) + statement;
            budget.clone().charge(statement, now);
            count += 1;
        }
        // 20 s for the elapsed time, and 2 s for the burst.
        assert!((2_195..=2_205).contains(&count), "{count}");
    }
}
