//! Subscribes again to a query whose subscription the node does not have.
//!
//! A confirmation lists each subscription that the node has and does not vouch for. If it omits one that no
//! checkpoint has named, long after the node has read a later heartbeat, the two ends disagree.

use std::time::Duration;

use muster_protocol::{ClientMessage, Confirmation};

use super::subscriptions::FAILURE_BACKOFF_MAX;
use super::{Effect, Queries};

/// From the node's reading of a subscription until its engine has it.
const ENGINE_TIMEOUT_MS: u64 = 5000;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum AnswerState {
    Awaited,
    /// A confirmation has omitted it, and the device has sent a heartbeat with this time.
    Omitted {
        device_time_ms: u64,
    },
    /// The node has answered that heartbeat. The deadline is on the node's clock.
    Due {
        deadline_ms: u64,
    },
    /// A checkpoint has named it.
    Received,
}

impl Queries {
    pub(super) fn restart_lost_subscriptions(&mut self, confirmation: &Confirmation) {
        let Some(connection) = &self.connection else { return };
        let device_time_ms = (self.now.monotonic - connection.opened_at).as_millis() as u64;
        let (mut lost_ids, mut needs_heartbeat) = (Vec::new(), false);
        for (&id, query) in &mut self.by_id {
            let Some(subscription) = &mut query.subscription else { continue };
            let is_listed = || {
                confirmation.behind.contains(&subscription.id)
                    || confirmation.sets.iter().any(|set| set.id == subscription.id)
            };
            match subscription.answer_state {
                AnswerState::Received => {}
                _ if is_listed() => subscription.answer_state = AnswerState::Awaited,
                AnswerState::Awaited => {
                    subscription.answer_state = AnswerState::Omitted { device_time_ms };
                    needs_heartbeat = true;
                }
                AnswerState::Due { deadline_ms } if deadline_ms <= confirmation.time_ms => {
                    lost_ids.push(id);
                }
                AnswerState::Omitted { .. } | AnswerState::Due { .. } => {}
            }
        }
        let heartbeat = ClientMessage::Heartbeat { time_ms: device_time_ms };
        self.effects.extend(needs_heartbeat.then_some(Effect::Send(heartbeat)));
        for id in lost_ids {
            self.end_subscription(id);
            self.schedule_retry(id, Duration::ZERO, FAILURE_BACKOFF_MAX);
        }
    }

    /// The node has read the heartbeat with `answered_time_ms` at `node_time_ms`.
    pub(super) fn start_answer_deadlines(&mut self, answered_time_ms: u64, node_time_ms: u64) {
        for subscription in self.by_id.values_mut().flat_map(|query| &mut query.subscription) {
            if let AnswerState::Omitted { device_time_ms } = subscription.answer_state
                && device_time_ms <= answered_time_ms
            {
                let deadline_ms = node_time_ms.saturating_add(ENGINE_TIMEOUT_MS);
                subscription.answer_state = AnswerState::Due { deadline_ms };
            }
        }
    }
}
