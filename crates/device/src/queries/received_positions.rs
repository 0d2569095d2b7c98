//! Converts the time of a membership to a position. One that includes every commit before a time
//! includes every position that the device had received by then.

use std::collections::VecDeque;
use std::time::Duration;

use muster_protocol::{Confirmation, Position};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const SAMPLE_COUNT_MAX: usize = 128;

/// Some positions of the last epoch of one connection with their monotonic times of arrival, oldest first.
#[derive(Default)]
pub(super) struct ReceivedPositions(VecDeque<(Duration, Position)>);

impl ReceivedPositions {
    pub fn add_position(&mut self, position: Position, now: Duration) {
        match self.0.back() {
            Some((_, last)) if last.epoch != position.epoch => self.0.clear(),
            Some((time, _)) if now < *time + SAMPLE_INTERVAL => return,
            _ if self.0.len() == SAMPLE_COUNT_MAX => drop(self.0.pop_front()),
            _ => {}
        }
        self.0.push_back((now, position));
    }

    /// Returns its position, if it has one in the epoch of the last checkpoint.
    pub fn add_confirmation(
        &mut self,
        confirmation: &Confirmation,
        now: Duration,
    ) -> Option<Position> {
        let position = confirmation.find_position(self.0.back()?.1.epoch)?;
        self.add_position(position, now);
        Some(position)
    }

    /// The last that has arrived before `time`.
    pub fn find_position(&self, time: Duration) -> Option<Position> {
        self.0.iter().rfind(|sample| sample.0 < time).map(|sample| sample.1)
    }
}
