//! Barriers and heartbeats: transactional logical messages that a node sends to itself.
//!
//! A message has the barrier of the node that commits it, and then those of its relay's subscribers.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use bytes::Buf;
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};

pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The number is the version of the message's format.
pub(super) const MESSAGE_PREFIX: &str = "muster_barrier_1";

#[derive(Clone, Copy, Debug)]
pub(super) struct Barrier {
    pub node_id: u64,
    pub number: u64,
    /// Since the node's start.
    pub sent_time: Duration,
    /// The relaying node commits it.
    pub is_delegated: bool,
}

impl Barrier {
    pub fn encode(self) -> Vec<u8> {
        [self.node_id, self.number, self.sent_time.as_nanos() as u64].map(u64::to_be_bytes).concat()
    }

    /// The barrier of `node_id` in a message's `content`.
    pub fn find(content: &[u8], node_id: u64) -> Option<Self> {
        content.chunks(3 * size_of::<u64>()).enumerate().find_map(|(index, mut bytes)| {
            let mut read = || bytes.try_get_u64().ok();
            read().filter(|candidate| *candidate == node_id)?;
            let (number, sent_time) = (read()?, Duration::from_nanos(read()?));
            Some(Self { node_id, number, sent_time, is_delegated: index > 0 })
        })
    }
}

/// Measures how long this node's barriers take to get from one stage to another. A barrier is
/// identified by its `sent_time`.
#[derive(Default)]
pub(super) struct LagMeter {
    /// The barriers between the stages, oldest first, each with the time that it left the first.
    pending: VecDeque<(Duration, Instant)>,
    last_arrived: Duration,
    last_lag: Duration,
}

impl LagMeter {
    const PENDING_COUNT_MAX: usize = 10_000;

    /// The stream can carry a barrier before its commit returns, so this may follow the arrival.
    pub fn handle_departure(&mut self, barrier: Barrier) {
        if barrier.sent_time > self.last_arrived && self.pending.len() < Self::PENDING_COUNT_MAX {
            self.pending.push_back((barrier.sent_time, Instant::now()));
        }
    }

    pub fn handle_arrival(&mut self, barrier: Barrier) {
        self.last_arrived = self.last_arrived.max(barrier.sent_time);
        let count = self.pending.partition_point(|&(sent_time, _)| sent_time <= barrier.sent_time);
        let newest = self.pending.drain(..count).next_back();
        self.last_lag = newest.map_or(Duration::ZERO, |(_, time)| time.elapsed());
    }

    /// The time that the last barrier took, or the age of the oldest pending one if that is more.
    pub fn get_lag(&self) -> Duration {
        self.last_lag.max(self.pending.front().map_or(Duration::ZERO, |(_, time)| time.elapsed()))
    }
}

/// Limits a loop to one iteration per `interval`, without delaying the first few after a pause.
pub(super) fn create_rate_limiter(interval: Duration) -> DefaultDirectRateLimiter {
    const BURST_SIZE: NonZeroU32 = NonZeroU32::new(6).unwrap();
    let quota = Quota::with_period(interval).expect("the interval is not zero");
    RateLimiter::direct(quota.allow_burst(BURST_SIZE))
}
