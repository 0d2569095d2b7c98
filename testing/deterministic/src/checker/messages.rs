//! P5: every checkpoint is right, whether or not the device would have noticed.

use muster_protocol::{
    Checkpoint, Digest, EntryChange, ErrorCode, MembershipChange, Position, ServerMessage,
    SubscriptionId,
};
use muster_stream::SetTarget;

use super::ensure;
use super::twin::list_changed_cells;
use crate::push::get_sequence;
use crate::world::{Step, World};
use crate::{Branch, Promise};

impl World {
    pub fn check_message(&mut self, connection: usize, message: &ServerMessage) -> Step {
        match message {
            ServerMessage::Checkpoint(checkpoint) => {
                return self.check_checkpoint(connection, checkpoint);
            }
            ServerMessage::LinkPositions(positions) => {
                let positions = positions.iter().map(|link| (link.id, link.position));
                self.connections[connection].link_positions.extend(positions)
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

    /// Also records the claim with which the device is sent `position`.
    fn check_sequences(&mut self, index: usize, position: Position, sequences: &[u64]) -> Step {
        let connection = &self.connections[index];
        let device = &self.devices[connection.device];
        if device.connection == Some(index) {
            let binding = (connection.user_id, device.version);
            self.oracle.bindings.insert((connection.device, position), binding);
        }
        let log = self.get_log_until(position)?;
        let get_expected = |stream: &muster_protocol::StreamState| {
            get_sequence(&log[log.len() - 1].tables, device.device_id, stream.stream_id)
        };
        let expected: Vec<u64> = connection.streams.iter().flatten().map(get_expected).collect();
        ensure(sequences == expected, Promise::P5, || {
            format!(
                "connection {index} has the sequences {sequences:?} at {position:?}, expected {expected:?}"
            )
        })
    }

    /// Compares the digest that the subscription was last sent with a fresh run.
    fn check_digest(&mut self, index: usize, id: SubscriptionId, position: Position) -> Step {
        let (plan, digest) = self.connections[index].subscriptions[&id].clone();
        let log = self.get_log_until(position)?;
        let run = self.run_query(&plan, self.connections[index].user_id, &log[log.len() - 1]);
        ensure(digest == Some(run.digest), Promise::P5, || {
            format!(
                "connection {index} has a wrong digest of {} at {position:?}; expected {:?}",
                plan.name, run.members
            )
        })
    }

    pub fn check_set_target(
        &mut self,
        index: usize,
        id: SubscriptionId,
        target: &SetTarget,
        digest: Digest,
    ) -> Step {
        self.check_sequences(index, target.position, &target.sequences)?;
        self.record_digest(index, id, digest);
        self.check_digest(index, id, target.position)
    }

    fn record_digest(&mut self, index: usize, id: SubscriptionId, digest: Digest) {
        self.connections[index]
            .subscriptions
            .entry(id)
            .and_modify(|(_, sent)| *sent = Some(digest));
    }

    fn check_checkpoint(&mut self, index: usize, checkpoint: &Checkpoint) -> Step {
        self.check_sequences(index, checkpoint.position, &checkpoint.sequences)?;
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

        for update in &checkpoint.updates {
            self.record_digest(index, update.id, update.digest);
            self.coverage.record_if(!update.is_exhaustive, Branch::TruncatedWindow);
            self.coverage.record_if(
                matches!(update.change, MembershipChange::Reconcile { .. }),
                Branch::Reconciliation,
            );
            if let MembershipChange::Delta { changes } = &update.change {
                self.coverage.record(Branch::Delta);
                self.coverage.record_if(
                    changes.iter().any(|change| matches!(change, EntryChange::Patch { .. })),
                    Branch::Patch,
                );
            }
        }
        let mut ids =
            checkpoint.updates.iter().map(|update| &update.id).chain(&checkpoint.unchanged);
        ids.try_for_each(|&id| {
            self.check_digest(index, id, checkpoint.position)?;
            self.check_link_position(index, id, checkpoint.position)
        })
    }

    /// No commit between the subscription's link position and `position` has changed one of its links.
    fn check_link_position(
        &mut self,
        index: usize,
        id: SubscriptionId,
        position: Position,
    ) -> Step {
        let connection = &self.connections[index];
        let Some(&start) = connection.link_positions.get(&id) else { return Ok(()) };
        let (plan, _) = &connection.subscriptions[&id];
        let commits = &self.get_log_until(position)?[self.get_log_until(start)?.len()..];
        let mut cells = commits.iter().flat_map(|commit| list_changed_cells(commit));
        ensure(!cells.any(|cell| cell.is_link(plan)), Promise::P5, || {
            format!("a link of {} has changed between {start:?} and {position:?}", plan.name)
        })?;
        self.coverage.record_if(start != position, Branch::LinksUnchanged);
        Ok(())
    }
}
