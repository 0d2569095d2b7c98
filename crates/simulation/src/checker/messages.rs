//! P5: every checkpoint is right, whether or not the device would have noticed.

use muster_protocol::{Checkpoint, EntryChange, ErrorCode, MembershipChange, ServerMessage};

use super::ensure;
use crate::push::get_sequence;
use crate::world::{Step, World};
use crate::{Branch, Promise};

impl World {
    pub fn check_message(&mut self, connection: usize, message: &ServerMessage) -> Step {
        match message {
            ServerMessage::Checkpoint(checkpoint) => {
                return self.check_checkpoint(connection, checkpoint);
            }
            ServerMessage::SubscriptionError { error, .. }
                if error.code == ErrorCode::QueryFailed =>
            {
                self.coverage.record(Branch::QueryFailed)
            }
            ServerMessage::SubscriptionError { .. } => {
                self.coverage.record(Branch::SubscriptionRefused)
            }
            _ => {}
        }
        Ok(())
    }

    fn check_checkpoint(&mut self, index: usize, checkpoint: &Checkpoint) -> Step {
        let (connection, position) = (&self.connections[index], checkpoint.position);
        let (device, user_id) = (connection.device, connection.user_id);
        let log = self.get_log_until(position)?;
        let get_expected = |stream: &muster_protocol::StreamState| {
            get_sequence(
                &log[log.len() - 1].tables,
                self.devices[device].device_id,
                stream.stream_id,
            )
        };
        let expected: Vec<u64> = connection.streams.iter().flatten().map(get_expected).collect();
        ensure(checkpoint.sequences == expected, Promise::P5, || {
            format!(
                "connection {index} has the sequences {:?} at {position:?}, expected {expected:?}",
                checkpoint.sequences
            )
        })?;
        let is_first = !std::mem::replace(&mut self.connections[index].has_checkpoint, true);
        self.coverage
            .record_if(is_first && !checkpoint.unchanged.is_empty(), Branch::ResumedUnchanged);
        let streams = self.connections[index].streams.iter().flatten();
        let is_repeated = streams
            .flat_map(|stream| {
                checkpoint.rejections.iter().map(move |rejection| (stream, rejection))
            })
            .any(|(stream, rejection)| {
                stream.stream_id == rejection.stream_id
                    && rejection.sequence <= stream.decided_sequence
            });
        self.coverage.record_if(is_repeated, Branch::RejectionRepeatedInNewEpoch);
        if self.devices[device].connection == Some(index) {
            self.oracle.user_ids.insert((device, position), user_id);
        }

        for update in &checkpoint.updates {
            self.connections[index]
                .subscriptions
                .entry(update.id)
                .and_modify(|(_, digest)| *digest = Some(update.digest));
            self.coverage.record_if(!update.is_exhaustive, Branch::TruncatedWindow);
            self.coverage.record_if(
                matches!(update.change, MembershipChange::Reconcile { .. }),
                Branch::Reconciliation,
            );
            if let MembershipChange::Delta { changes, .. } = &update.change {
                self.coverage.record(Branch::Delta);
                self.coverage.record_if(
                    changes.iter().any(|change| matches!(change, EntryChange::Patch { .. })),
                    Branch::Patch,
                );
            }
        }
        for id in checkpoint.updates.iter().map(|update| &update.id).chain(&checkpoint.unchanged) {
            let (plan, digest) = self.connections[index].subscriptions[id].clone();
            let run = self.run_query(&plan, user_id, position)?;
            ensure(digest == Some(run.digest), Promise::P5, || {
                format!(
                    "connection {index} has a wrong digest of {} at {position:?}; expected {:?}",
                    plan.name, run.members
                )
            })?;
        }
        Ok(())
    }
}
