//! The push transaction: a compare-and-set of the stream's sequence, the effects and the rejections.

use std::rc::Rc;

use muster_plan::{DefinitionId, Value, decode_row};
use muster_protocol::{
    ErrorCode, Push, PushReply, PushedMutation, ServerMessage, StreamCursor, StreamId,
};
use muster_reference::{Database, GeneratedApplication};

use crate::Branch;
use crate::database::{Commit, Decision, Verdict, Work};
use crate::device::SUBJECT;
use crate::node::create_wire_error;
use crate::world::World;

fn create_stream_key(device_id: [u8; 16], stream_id: StreamId) -> [(&'static str, Value); 3] {
    [
        ("subject", Value::Text(SUBJECT.into())),
        ("device_id", Value::Uuid(device_id)),
        ("stream_id", Value::Uuid(stream_id.0)),
    ]
}

pub(crate) fn get_sequence(tables: &Database, device_id: [u8; 16], stream_id: StreamId) -> u64 {
    let row = tables
        .get_row("write_streams", &create_stream_key(device_id, stream_id).map(|(_, value)| value));
    match row.map(|row| tables.get_value("write_streams", row, "sequence")) {
        Some(Value::Int(sequence)) => *sequence as u64,
        _ => 0,
    }
}

fn is_rejected(tables: &Database, device_id: [u8; 16], cursor: StreamCursor) -> bool {
    let stream_key = create_stream_key(device_id, cursor.stream_id).map(|(_, value)| value);
    let key = [&stream_key[..], &[Value::Int(cursor.sequence as i64)]].concat();
    tables.get_row("rejections", &key).is_some()
}

impl World {
    /// One connection's pushes run in order, even after the connection or its node is gone.
    pub fn queue_push(&mut self, connection: usize, push: Push) {
        if self.draw_fault(self.profile.error_probability) {
            // An attempt whose outcome the node did not learn can still commit much later.
            let duplicate = push.clone();
            self.schedule(move |world| {
                world.run_push(connection, &duplicate);
                Ok(())
            });
        }
        let blocked_until = self.devices[self.connections[connection].device].pushes_blocked_until;
        let time = self.now.max(blocked_until) + self.draw_delay();
        let time = self.connections[connection].last_push_at.max(time);
        self.connections[connection].last_push_at = time;
        self.schedule_at(time, move |world| {
            let is_failed = world.draw_fault(world.profile.error_probability);
            let outcome =
                (!is_failed || world.draw_fault(0.5)).then(|| world.run_push(connection, &push));
            let reply = match outcome.filter(|_| !is_failed) {
                Some((reply, commit)) => {
                    commit.iter().for_each(|commit| commit.work.is_acknowledged.set(true));
                    reply
                }
                None => {
                    world.coverage.record(Branch::PushRetried);
                    PushReply::Retry(create_wire_error(ErrorCode::Unavailable))
                }
            };
            world.send_to_device(connection, ServerMessage::PushReply(reply));
            Ok(())
        });
    }

    fn run_push(&mut self, connection: usize, push: &Push) -> (PushReply, Option<Rc<Commit>>) {
        if push.epoch != self.primary.get_epoch() {
            self.coverage.record(Branch::PushFromOtherEpoch);
            return (PushReply::OtherEpoch(self.primary.get_epoch()), None);
        }
        let (device, user_id) =
            (self.connections[connection].device, self.connections[connection].user_id);
        let (device_id, stream_id) = (self.devices[device].device_id, push.stream_id);
        let mut tables = self.primary.get_tables().clone();
        let decided_sequence = get_sequence(&tables, device_id, stream_id);
        if let Some(previous) = push.previous.filter(|_| decided_sequence == 0) {
            let sequence = get_sequence(&tables, device_id, previous.stream_id);
            if sequence < previous.sequence {
                self.coverage.record(Branch::PushWaitsForPreviousStream);
                return (PushReply::Behind(StreamCursor { sequence, ..previous }), None);
            }
        }
        if decided_sequence + 1 < push.first_sequence {
            self.coverage.record(Branch::PushBehind);
            return (
                PushReply::Behind(StreamCursor { stream_id, sequence: decided_sequence }),
                None,
            );
        }
        self.coverage.record_if(decided_sequence >= push.first_sequence, Branch::PushDeduplicated);

        let mut work = Work::default();
        let mut cursor = StreamCursor { stream_id, sequence: decided_sequence };
        let create_row = |sequence: u64| {
            create_stream_key(device_id, stream_id)
                .into_iter()
                .chain([("sequence", Value::Int(sequence as i64))])
        };
        let mutations = push.mutations.iter().zip(0..);
        for (mutation, index) in
            mutations.skip((decided_sequence + 1 - push.first_sequence) as usize)
        {
            cursor.sequence += 1;
            let mut dependencies = push.dependencies.iter().filter(|own| own.index == index);
            let outcome = match mutation {
                PushedMutation::Discard | PushedMutation::DiscardCall { .. } => {
                    Err(("discarded", Verdict::Tombstone))
                }
                PushedMutation::Tombstone => Err(("lost", Verdict::Tombstone)),
                _ if dependencies.any(|own| is_rejected(&tables, device_id, own.cursor)) => {
                    Err(("dependency_rejected", Verdict::Rejected))
                }
                PushedMutation::Run { definition, parameters } => self
                    .run_mutation((*definition, parameters), user_id, &mut tables, &mut work)
                    .map_err(|code| (code, Verdict::Rejected)),
            };
            let verdict = outcome.unwrap_or_else(|(code, verdict)| {
                self.coverage.record_if(verdict == Verdict::Tombstone, Branch::Tombstone);
                let texts = [
                    ("code", Value::Text(code.into())),
                    ("reason", Value::Text("rejected".into())),
                ];
                let row = Vec::from_iter(create_row(cursor.sequence).chain(texts));
                work.changes.push(tables.put_row("rejections", &row));
                verdict
            });
            work.decisions.push(Decision { device, cursor, verdict });
        }
        if work.decisions.is_empty() {
            return (PushReply::Committed(cursor), None);
        }
        work.changes
            .push(tables.put_row("write_streams", &Vec::from_iter(create_row(cursor.sequence))));
        (PushReply::Committed(cursor), Some(self.commit(tables, work)))
    }

    /// The error is a rejection's code.
    fn run_mutation(
        &mut self,
        (definition, parameters): (DefinitionId, &[u8]),
        user_id: i64,
        tables: &mut Database,
        work: &mut Work,
    ) -> Result<Verdict, &'static str> {
        let plan = self
            .application
            .get_catalog()
            .mutations
            .iter()
            .find(|plan| plan.id == definition)
            .expect("the device uses the catalog");
        let parameters = decode_row(parameters).expect("the device encodes rows");
        if plan
            .parameters
            .iter()
            .zip(&parameters)
            .any(|(parameter, value)| parameter.is_claim && *value != Value::Int(user_id))
        {
            self.coverage.record(Branch::ClaimsChangedRejection);
            return Err("claims_changed");
        }
        if self.draw_fault(self.profile.rejection_probability)
            || !GeneratedApplication::passes_version_guard(tables, plan, &parameters)
        {
            return Err("no_row");
        }
        work.changes.extend(tables.run_mutation(plan, &parameters).ok_or("no_row")?);
        Ok(Verdict::Accepted(parameters))
    }
}
