//! Limits the set data in flight to one device.
//!
//! Lists share the connection, and bytes that have left the node cannot be overtaken. So the window
//! grows only while acknowledgements show less than [`QUEUE_DELAY_TARGET`] of queueing, in the link
//! or in the device's store, and shrinks above it.

use std::collections::VecDeque;
use std::time::Duration;

const QUEUE_DELAY_TARGET: Duration = Duration::from_millis(200);
/// A window that has not been in use for this long says nothing about the link's present rate.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const SIZE_MIN: usize = 4 << 10;
const INITIAL_SIZE: usize = 16 << 10;
const SIZE_MAX: usize = 16 << 20;
const PIECE_SIZE_MAX: usize = 512 << 10;

pub(crate) struct Window {
    size: usize,
    in_flight_size: usize,
    /// The unacknowledged size of each piece, and when it was sent.
    pieces: VecDeque<(usize, Duration)>,
    round_trip_min: Duration,
    /// The time of the last acknowledgement while the window was in use.
    used_at: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size: INITIAL_SIZE,
            in_flight_size: 0,
            pieces: VecDeque::new(),
            round_trip_min: Duration::MAX,
            used_at: Duration::ZERO,
        }
    }
}

impl Window {
    /// Measures the link again after [`IDLE_TIMEOUT`], because it may have become slower.
    pub fn restart_if_idle(&mut self, now: Duration) {
        if !self.is_in_use() && now > self.used_at + IDLE_TIMEOUT {
            self.size = self.size.min(INITIAL_SIZE);
            if self.pieces.is_empty() {
                self.round_trip_min = Duration::MAX;
            }
        }
    }

    /// The window of a download that the device's requests limit is a few times its data in flight.
    fn is_in_use(&self) -> bool {
        self.in_flight_size * 8 >= self.size
    }

    /// The size of the next piece, or `None` if the window is full.
    pub fn get_piece_size(&self) -> Option<usize> {
        let piece_size = (self.size / 4).min(PIECE_SIZE_MAX);
        (self.in_flight_size + piece_size <= self.size).then_some(piece_size)
    }

    pub fn add_piece(&mut self, size: usize, now: Duration) {
        self.in_flight_size += size;
        self.pieces.push_back((size, now));
    }

    /// Returns false if fewer than `byte_count` bytes are in flight.
    pub fn acknowledge(&mut self, byte_count: usize, now: Duration) -> bool {
        if byte_count > self.in_flight_size {
            return false;
        }
        if self.is_in_use() {
            self.used_at = now;
        }
        let is_limiting = self.in_flight_size * 2 >= self.size;
        self.in_flight_size -= byte_count;
        let (mut remaining, mut round_trip) = (byte_count, Duration::ZERO);
        while remaining > 0
            && let Some((size, sent_at)) = self.pieces.front_mut()
        {
            let acknowledged = remaining.min(*size);
            (*size, remaining, round_trip) =
                (*size - acknowledged, remaining - acknowledged, now - *sent_at);
            self.round_trip_min = self.round_trip_min.min(round_trip);
            if *size == 0 {
                self.pieces.pop_front();
            }
        }
        let queue_delay = round_trip.saturating_sub(self.round_trip_min);
        // 1 doubles the window in a round trip, and -0.5 halves it.
        let gain = (1.0 - queue_delay.div_duration_f64(QUEUE_DELAY_TARGET)).max(-0.5);
        if gain < 0.0 || is_limiting {
            let size = self.size as f64 + gain * byte_count as f64;
            self.size = (size as usize).clamp(SIZE_MIN, SIZE_MAX);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills a link for 60 simulated seconds from `start`. Returns the share of its rate that was used, and the
    /// longest time that a checkpoint would have queued behind set data.
    fn fill_link(window: &mut Window, start: Duration, bytes_per_s: f64) -> (f64, Duration) {
        let (round_trip, end) = (Duration::from_millis(80), start + Duration::from_secs(60));
        let (mut idle_at, mut queue_delay_max) = Default::default();
        let (mut now, mut byte_count, mut acknowledgements) = (start, 0, VecDeque::new());
        loop {
            window.restart_if_idle(now);
            while let Some(size) = window.get_piece_size().filter(|_| now < end) {
                window.add_piece(size, now);
                idle_at = Duration::max(idle_at, now)
                    + Duration::from_secs_f64(size as f64 / bytes_per_s);
                acknowledgements.push_back((idle_at + round_trip, size));
                queue_delay_max = Duration::max(queue_delay_max, idle_at - now);
            }
            let Some((time, size)) = acknowledgements.pop_front() else { break };
            (now, byte_count) = (time, byte_count + size);
            assert!(window.acknowledge(size, now));
        }
        (byte_count as f64 / bytes_per_s / (now - start).as_secs_f64(), queue_delay_max)
    }

    #[test]
    fn the_window_fills_any_link_without_a_long_queue_whatever_its_earlier_rate() {
        let mut used_window = Window::default();
        for (index, bytes_per_s) in (0..).zip([25e3, 100e6, 250e3, 10e6, 25e3]) {
            for window in [&mut Window::default(), &mut used_window] {
                let start = Duration::from_secs(63 * index);
                let (utilisation, delay) = fill_link(window, start, bytes_per_s);
                assert!(utilisation > 0.95, "{bytes_per_s} bytes/s: {utilisation}");
                assert!(delay < Duration::from_secs(1), "{bytes_per_s} bytes/s: {delay:?}");
            }
        }
    }
}
