//! Barriers: this node's own commits, which show how far the stream has caught up.
//!
//! A barrier is committed after it is requested and released only when it is durable. Its release
//! therefore proves that every commit before the request has been released, and that the database
//! is not a deposed primary.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// Just below the interval of the driver's own heartbeats, which these barriers then replace.
const INTERVAL: Duration = Duration::from_millis(900);

/// Numbers the barriers of one node in the stream. Its clones share the count.
#[derive(Clone, Debug, Default)]
pub struct BarrierCounter(Arc<AtomicU64>);

/// The barriers of one consumer of the stream. [`Self::issue`] and [`Self::release`] use the node's
/// numbers, and the other methods the consumer's own.
#[derive(Default)]
pub struct Barriers {
    counter: BarrierCounter,
    is_requested: bool,
    issued: u64,
    released: u64,
    last_issued_at: Duration,
    /// The node's number of each barrier after `released`, and when it was issued.
    unreleased: VecDeque<(u64, Duration)>,
    /// Every commit before this time has been released.
    pub released_time: Duration,
}

impl Barriers {
    pub fn new(counter: BarrierCounter) -> Self {
        Self { counter, ..Self::default() }
    }

    /// The number of a barrier that is committed after this call.
    pub fn request(&mut self) -> u64 {
        self.is_requested = true;
        self.issued + 1
    }

    /// The barrier to commit now, if one was requested.
    pub fn issue(&mut self, now: Duration) -> Option<u64> {
        std::mem::take(&mut self.is_requested).then(|| {
            self.issued += 1;
            let number = self.counter.0.fetch_add(1, Ordering::SeqCst) + 1;
            self.unreleased.push_back((number, now));
            self.last_issued_at = now;
            number
        })
    }

    pub fn release(&mut self, number: u64) {
        while let Some((_, time)) = self.unreleased.pop_front_if(|(item, _)| *item <= number) {
            self.released += 1;
            self.released_time = time;
        }
    }

    /// When another barrier is due, to keep `released_time` recent.
    pub fn get_deadline(&self) -> Duration {
        self.last_issued_at + INTERVAL
    }

    pub fn is_released(&self, number: u64) -> bool {
        number <= self.released
    }
}
