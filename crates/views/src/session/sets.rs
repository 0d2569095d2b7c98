//! A device's subscriptions to large sets.

use muster_stream::{SetCommand, SetDelivery, SetTarget};

use super::EngineSession;
use super::set_subscription::{SentTarget, SetSubscription};
use crate::LargeSetOptions;
use crate::ids::SessionId;
use crate::progress::StreamProgress;
use crate::registry::Registry;

impl EngineSession {
    /// Gives each large set a new target if it has none, or if the device's backlog has been decided
    /// since its last one. A change waits for the next round only if that target is recent.
    pub fn update_set_targets(
        &mut self,
        session: SessionId,
        StreamProgress { position, time }: StreamProgress,
        options: &LargeSetOptions,
        registry: &mut Registry,
        commands: &mut Vec<SetCommand>,
    ) {
        if self.sets.is_empty()
            || !self.pacer.has_sent()
            || self.verdicts.refresh(registry).is_none()
            || self.verdicts.has_changes()
            || self.get_backlog_deadline(registry.now).is_some()
        {
            return;
        }
        let (sequences, time_ms) = (self.verdicts.get_sequences(), self.convert_to_ms(time));
        let (now, round_at) = (registry.now, self.confirmed_at);
        for subscription in &mut self.sets {
            let Some(state) = subscription.get_ready_state(registry) else { continue };
            let generation = state.generation;
            let is_due = subscription.last_target.as_mut().is_none_or(|last| {
                let is_new_round = std::mem::replace(&mut last.round_at, round_at) != round_at;
                ((is_new_round || last.sent_at + options.interval <= now)
                    && state.has_changed_after(last.lsn))
                    || last.generation != generation
                    || (last.sequences != sequences && self.verdicts.is_backlog_decided())
            });
            if is_due {
                let SetSubscription { id, initial_digest, .. } = *subscription;
                subscription.last_target = Some(SentTarget {
                    generation,
                    sent_at: now,
                    round_at,
                    lsn: position.lsn,
                    sequences: sequences.clone(),
                });
                let target =
                    SetTarget { initial_digest, position, time_ms, sequences: sequences.clone() };
                commands.push(SetCommand::Send(SetDelivery {
                    session,
                    id,
                    set: state.id.clone(),
                    target,
                }));
            }
        }
    }
}
