//! Converts a node's times to the device's, so that the device can tell the age of a result.

use std::time::Duration;

/// Two quartz clocks differ by far less than one part in this many.
const DRIFT_DIVISOR: u32 = 1000;
/// With the 0.9 s between a node's barriers, a result is at most 5 s newer than its time.
const ERROR_MAX: Duration = Duration::from_secs(4);
/// A larger error makes a result that is up to date `stale` between two confirmations.
const PREFERRED_ERROR_MAX: Duration = Duration::from_secs(2);
/// If this many round trips in a row are too long, the link allows no smaller error.
const REQUEST_COUNT_MAX: u32 = 3;

/// One connection's two monotonic clocks. The device's starts when the connection opens, and the
/// node's when `Hello` arrives.
///
/// A converted time is never too late. It is too early by the uplink delay of the best reading, which
/// the device can bound only by a round trip.
#[derive(Default)]
pub(super) struct NodeClock {
    /// At this time of the node, the device's clock showed at least `device_time`.
    node_time: Duration,
    device_time: Duration,
    /// `None` until a time has arrived.
    error_max: Option<Duration>,
    /// The device's time in the request that has no answer yet.
    requested_at: Option<Duration>,
    answer_count: u32,
}

impl NodeClock {
    pub fn convert_time(&self, node_time: Duration) -> Duration {
        let drift = node_time.abs_diff(self.node_time) / DRIFT_DIVISOR;
        self.device_time.saturating_add(node_time).saturating_sub(self.node_time + drift)
    }

    /// Keeps the reading that was delayed least.
    pub fn record_reading(&mut self, device_time: Duration, node_time: Duration) {
        if device_time >= self.convert_time(node_time) {
            (self.device_time, self.node_time) = (device_time, node_time);
        }
        let answered = self.requested_at.take_if(|requested_at| *requested_at <= device_time);
        self.answer_count += u32::from(answered.is_some());
    }

    /// The node's clock has reached `node_time` by the device's time `now`. Returns whether the
    /// device must request a reading.
    pub fn record_arrival(&mut self, node_time: Duration, now: Duration) -> bool {
        let age = now.saturating_sub(self.convert_time(node_time));
        let error_max =
            *self.error_max.insert(self.error_max.map_or(age, |error_max| error_max.min(age)));
        let needs_reading = error_max > PREFERRED_ERROR_MAX
            && self.requested_at.is_none()
            && self.answer_count < REQUEST_COUNT_MAX;
        self.requested_at = self.requested_at.or(needs_reading.then_some(now));
        needs_reading
    }

    /// Whether a converted time may be stored with a membership.
    pub fn is_synchronized(&self) -> bool {
        self.error_max.is_some_and(|error| error <= ERROR_MAX)
            || self.answer_count >= REQUEST_COUNT_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delayed_reading_is_ignored_until_drift_has_made_the_best_one_worse() {
        let mut clock = NodeClock::default();
        let mut record = |device_s, node_s| {
            clock.record_reading(Duration::from_secs(device_s), Duration::from_secs(node_s));
            clock.convert_time(Duration::from_secs(node_s)).as_millis()
        };
        assert_eq!(record(10, 4), 10_000, "Hello took 6 s");
        assert_eq!(record(12, 14), 19_990, "this reading took 8 s");
        assert_eq!(record(10_000, 9996), 10_000_000, "the device's clock has lost 2 s");
    }

    #[test]
    fn a_link_whose_every_round_trip_is_too_long_still_synchronizes() {
        let (mut clock, delay) = (NodeClock::default(), Duration::from_secs(3));
        let mut node_time = Duration::ZERO;
        for index in 1..=REQUEST_COUNT_MAX {
            let now = delay * 2 * index;
            assert!(clock.record_arrival(node_time, now) && !clock.is_synchronized());
            assert!(!clock.record_arrival(node_time, now + delay), "one request at a time");
            node_time = now;
            clock.record_reading(now, node_time);
        }
        assert!(clock.is_synchronized());
    }
}
