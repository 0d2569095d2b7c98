//! What a session does for the re-executed results that lack a commit.

use muster_protocol::{Position, ResultTime, ServerMessage, SetConfirmation};

use super::EngineSession;
use crate::registry::Registry;
use crate::subscription::Subscription;

impl EngineSession {
    /// A checkpoint that names a result takes its decided writes off it, so the result must have those. A
    /// subscription's first one has every earlier commit too.
    pub(super) fn raise_required_positions(&mut self, position: Position) {
        let has_verdicts = self.verdicts.has_changes();
        for subscription in
            self.subscriptions.iter_mut().filter(|subscription| subscription.is_reexecuted)
        {
            if has_verdicts
                || subscription
                    .required_position
                    .is_none_or(|required_position| required_position.epoch != position.epoch)
            {
                subscription.required_position = Some(position);
            }
        }
    }

    /// The message that must precede a checkpoint, if that names a result which is older than its time.
    pub fn list_result_times(&self, registry: &Registry) -> Option<ServerMessage> {
        let named = self
            .subscriptions
            .iter()
            .filter(|subscription| subscription.is_reexecuted && !subscription.is_behind);
        let times = Vec::from_iter(named.filter_map(|subscription| {
            let omission = registry.reexecutions.get_omission(subscription.view)?;
            Some(ResultTime { id: subscription.id, time_ms: self.convert_to_ms(omission.time) })
        }));
        (!times.is_empty()).then_some(ServerMessage::ResultTimes(times))
    }

    /// The time of the result that the device has, if that is the view's latest and lacks a commit.
    pub(super) fn confirm_result(
        &self,
        subscription: &Subscription,
        registry: &mut Registry,
    ) -> Option<SetConfirmation> {
        let omission = subscription
            .is_reexecuted
            .then(|| registry.reexecutions.get_omission(subscription.view))??;
        let digest = registry.get_view(subscription.view)?.versions.get_latest()?.digest;
        Some(SetConfirmation {
            id: subscription.id,
            short_digest: digest.shorten(),
            time_ms: self.convert_to_ms(omission.time),
        })
    }
}
