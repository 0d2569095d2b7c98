//! Tells a device which of its memberships are still right, and as of when.

use std::time::Duration;

use muster_protocol::{Confirmation, SetConfirmation};

use super::EngineSession;
use crate::ids::SessionId;
use crate::progress::StreamProgress;
use crate::registry::Registry;

/// A device counts a result as current for 5 s. That covers this interval, the age of the last
/// barrier and 2 s of delay.
pub(super) const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(2);
/// The sessions of one phase share the deltas of their large sets. With a single phase, every other
/// message would wait behind the deltas of all sessions (journal/set-rounds.md).
const PHASE_COUNT: u32 = 40;

pub(super) fn get_phase(id: SessionId) -> Duration {
    CONFIRMATION_INTERVAL / PHASE_COUNT * (id % u64::from(PHASE_COUNT)) as u32
}

impl EngineSession {
    /// Whatever a connection confirms includes every commit before its `Hello`, so 0 is always right.
    pub(super) fn convert_to_ms(&self, time: Duration) -> u64 {
        time.saturating_sub(self.time_origin).as_millis() as u64
    }

    /// When [`Self::poll_confirmation`] is due.
    pub fn get_confirmation_deadline(&self) -> Option<Duration> {
        let deadline = self.confirmed_at + CONFIRMATION_INTERVAL;
        let excess_ns = match self.sets.is_empty() {
            true => 0,
            false => (deadline - self.phase).as_nanos() % CONFIRMATION_INTERVAL.as_nanos(),
        };
        self.pacer.has_sent().then_some(deadline - Duration::from_nanos(excess_ns as u64))
    }

    /// Says which of the device's memberships are still right, and starts a *round*, in which each
    /// changed large set gets a new target. Without sets it is sent early behind a checkpoint, which
    /// saves a frame.
    pub fn poll_confirmation(
        &mut self,
        progress: StreamProgress,
        now: Duration,
        follows_checkpoint: bool,
        registry: &mut Registry,
    ) -> Option<Confirmation> {
        let advance = if follows_checkpoint && self.sets.is_empty() {
            CONFIRMATION_INTERVAL / 2
        } else {
            Duration::ZERO
        };
        self.get_confirmation_deadline().filter(|&deadline| deadline <= now + advance)?;
        self.confirmed_at = now;
        // A result that shows a decided write as pending is behind, whatever its membership is.
        self.verdicts.refresh(registry).filter(|_| !self.verdicts.has_changes())?;
        let mut confirmation =
            Confirmation { time_ms: self.convert_to_ms(progress.time), ..Default::default() };
        for subscription in &self.subscriptions {
            let view = registry.get_view(subscription.view);
            let is_latest =
                view.is_some_and(|view| view.is_ready() && subscription.has_latest(view));
            if !is_latest || !subscription.is_confirmed {
                confirmation.behind.push(subscription.id);
            } else {
                confirmation.sets.extend(self.confirm_result(subscription, registry));
            }
        }
        for set in &self.sets {
            match set.get_confirmed_time(registry) {
                Some((digest, time)) => confirmation.sets.push(SetConfirmation {
                    id: set.id,
                    short_digest: digest.shorten(),
                    time_ms: self.convert_to_ms(time),
                }),
                None => confirmation.behind.push(set.id),
            }
        }
        confirmation.add_position(progress.position);
        Some(confirmation)
    }
}
