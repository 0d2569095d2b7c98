//! Tells work that no device waits for when to give way (journal/failure-at-peak.md).

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use crate::node::Node;

/// A storm, a restart or a peer's failure exceeds one of these.
const SESSIONS_PER_S_MIN: f64 = 20.0;
const QUEUED_MUTATION_COUNT_MIN: usize = 64;
const STREAM_LAG_MIN: Duration = Duration::from_millis(250);
/// The rate of new sessions is measured over at least this time.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// The devices that have just arrived are still being served for about this long.
const BUSY_DURATION: Duration = Duration::from_secs(3);

pub(crate) struct LoadMonitor {
    sampled_at: Instant,
    session_count: u64,
    busy_since: Instant,
    busy_until: Instant,
}

impl LoadMonitor {
    pub fn new(node: &Node) -> Self {
        let (now, session_count) = (Instant::now(), node.next_session_id.load(Ordering::Relaxed));
        Self { sampled_at: now, session_count, busy_since: now, busy_until: now }
    }

    /// Whether many devices are connecting or pushing. Call it at least every few seconds.
    pub fn is_busy(&mut self, node: &Node) -> bool {
        let (now, statistics) = (Instant::now(), node.database.get_statistics());
        let session_count = node.next_session_id.load(Ordering::Relaxed);
        let interval = (now - self.sampled_at).max(SAMPLE_INTERVAL);
        if (session_count - self.session_count) as f64
            >= SESSIONS_PER_S_MIN * interval.as_secs_f64()
            || statistics.queued_mutation_count >= QUEUED_MUTATION_COUNT_MIN
            || statistics.stream_lag >= STREAM_LAG_MIN
        {
            if self.busy_until <= now {
                self.busy_since = now;
            }
            self.busy_until = now + BUSY_DURATION;
        }
        if now >= self.sampled_at + SAMPLE_INTERVAL {
            (self.sampled_at, self.session_count) = (now, session_count);
        }
        now < self.busy_until
    }

    /// For how long the node has been busy without a break, if it is. Call it like [`Self::is_busy`].
    pub fn get_busy_duration(&mut self, node: &Node) -> Option<Duration> {
        self.is_busy(node).then(|| self.busy_since.elapsed())
    }
}
