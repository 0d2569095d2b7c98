//! Runs the shipped queue of pushes over a model of their transaction: a compare-and-set of the stream's sequence, the effects and the rejections.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use muster_plan::{DefinitionId, MutationPlan, Value, decode_call_ids, decode_row};
use muster_protocol::{
    DeviceId, ErrorCode, Push, PushReply, PushedMutation, ServerMessage, StreamCursor, StreamId,
};
use muster_reference::{Database, GeneratedApplication};
use muster_writes::{
    Failure, Limits, LockSet, Progress, PushOutcome, Queue, StopReason, Transaction,
    TransactionResult,
};
use rand::Rng;

use crate::Branch;
use crate::database::{Commit, Decision, Verdict, Work};
use crate::device::SUBJECT;
use crate::node::create_wire_error;
use crate::world::World;

/// Small, so that pushes are divided and devices wait for each other.
const LIMITS: Limits = Limits { transaction_count_max: 2, write_count_max: 6, key_count_max: 4 };

pub(crate) type WriteQueue = Queue<Job>;

pub(crate) struct Job {
    connection: usize,
    push: Push,
    /// Those of its transactions so far.
    commits: RefCell<Vec<Rc<Commit>>>,
}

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
                world.run_writes(connection, &duplicate, 0..duplicate.mutations.len());
                Ok(())
            });
        }
        let blocked_until = self.devices[self.connections[connection].device].pushes_blocked_until;
        let time = self.now.max(blocked_until) + self.draw_delay();
        let time = self.connections[connection].last_push_at.max(time);
        self.connections[connection].last_push_at = time;
        self.schedule_at(time, move |world| {
            let push = world.create_queued_push(connection, push);
            let node = world.connections[connection].node;
            world.write_queues.entry(node).or_insert_with(|| Queue::new(LIMITS)).add_push(push);
            world.start_transactions(node);
            Ok(())
        });
    }

    fn create_queued_push(&self, connection: usize, push: Push) -> muster_writes::Push<Job> {
        let device = self.connections[connection].device;
        let writes = Vec::from_iter(push.mutations.iter().map(|mutation| {
            let PushedMutation::Run { definition, parameters } = mutation else { return None };
            Some((*definition, decode_row(parameters).expect("the device encodes rows")))
        }));
        let indexed_calls = writes.iter().enumerate().flat_map(|(index, write)| {
            let calls = write.iter().flat_map(|(id, parameters)| self.list_calls(*id, parameters));
            calls.map(move |(plan, parameters)| (index, plan, parameters))
        });
        muster_writes::Push {
            device: (SUBJECT.into(), DeviceId(self.devices[device].device_id)),
            stream_id: push.stream_id,
            first_sequence: push.first_sequence,
            mutation_ids: writes.iter().map(|write| Some(write.as_ref()?.0)).collect(),
            locks: LockSet::new(device as u64, indexed_calls),
            is_isolated: false,
            arrival_time: self.now,
            payload: Job { connection, push, commits: RefCell::default() },
        }
    }

    fn start_transactions(&mut self, node: usize) {
        while let Some(transaction) =
            self.write_queues.get_mut(&node).and_then(|queue| queue.take_transaction(false))
        {
            let is_continued = transaction.get_range().start > 0;
            self.coverage.record_if(is_continued, Branch::PushDivided);
            let delay = if is_continued { self.draw_delay() } else { Duration::ZERO };
            self.schedule_at(self.now + delay, move |world| {
                let result = world.attempt_transaction(&transaction);
                let queue = world.write_queues.get_mut(&node).expect("it has had the transaction");
                if let Some((job, outcome)) = queue.finish_transaction(transaction, result) {
                    world.answer_push(&job, outcome);
                }
                world.start_transactions(node);
                Ok(())
            });
        }
    }

    /// Runs `transaction`, or fails in one of the ways in which the database and its connection can.
    fn attempt_transaction(&mut self, transaction: &Transaction<Job>) -> TransactionResult {
        let (Job { connection, push, commits }, mut range) =
            (transaction.get_payload(), transaction.get_range());
        let (mut stop_reason, mut loses_reply) = (None, false);
        if self.draw_fault(self.profile.error_probability) {
            match self.rng.random_range(0..6) {
                0 => return TransactionResult::Preempted,
                1 => {
                    self.coverage.record(Branch::PushFailed);
                    let (reason, detail) = Default::default();
                    return TransactionResult::Failed(Failure { wait_code: None, reason, detail });
                }
                2 if range.len() > 1 => {
                    range.end = self.rng.random_range(range.start + 1..range.end);
                    stop_reason = Some(StopReason::Error);
                }
                3 => return TransactionResult::Ended(PushOutcome::Retry(String::new())),
                _ => loses_reply = true,
            }
        }
        let commits_alone = Vec::from_iter(push.mutations[range.clone()].iter().map(|mutation| {
            let PushedMutation::Run { definition, .. } = mutation else { return None };
            Some((*definition, definition.0[0] % 4 == 0))
        }));
        let boundary = commits_alone.iter().position(|entry| matches!(entry, Some((_, true))));
        if let Some(index) = boundary.filter(|_| range.len() > 1) {
            (range.end, stop_reason) = (range.start + index.max(1), None);
        }
        let (outcome, commit) = self.run_writes(*connection, push, range);
        commits.borrow_mut().extend(commit);
        match outcome {
            _ if loses_reply => TransactionResult::Ended(PushOutcome::Retry(String::new())),
            PushOutcome::Committed(StreamCursor { sequence, .. }) => {
                let commits_alone = commits_alone.into_iter().flatten().collect();
                TransactionResult::Committed(Progress {
                    sequence,
                    stop_reason,
                    commits_alone,
                    execution_time: None,
                })
            }
            outcome => TransactionResult::Ended(outcome),
        }
    }

    fn answer_push(&mut self, job: &Job, outcome: PushOutcome) {
        let reply = match outcome {
            PushOutcome::Committed(cursor) => {
                let commits = job.commits.borrow();
                commits.iter().for_each(|commit| commit.work.is_acknowledged.set(true));
                PushReply::Committed(cursor)
            }
            PushOutcome::Behind(cursor) => PushReply::Behind(cursor),
            PushOutcome::OtherEpoch(epoch) => PushReply::OtherEpoch(epoch),
            PushOutcome::Waiting { wait, .. } => PushReply::Waiting(wait),
            PushOutcome::Retry(_) => {
                self.coverage.record(Branch::PushRetried);
                PushReply::Retry(create_wire_error(ErrorCode::Unavailable))
            }
        };
        self.send_to_device(job.connection, ServerMessage::PushReply(reply));
    }

    /// The mutation of a write, or each one of its transaction, with its own parameters.
    fn list_calls<'a>(
        &self,
        id: DefinitionId,
        mut parameters: &'a [Value],
    ) -> Vec<(&'static MutationPlan, &'a [Value])> {
        let ids = decode_call_ids(id, parameters).unwrap_or(vec![id]);
        Vec::from_iter(ids.into_iter().map(|id| {
            let mut plans = self.application.get_catalog().mutations.iter();
            let plan = plans.find(|plan| plan.id == id).expect("the device uses the catalog");
            (&**plan, parameters.split_off(..plan.parameters.len()).expect("it has each parameter"))
        }))
    }

    /// One transaction, which has the writes of `push` with the indexes in `range`.
    fn run_writes(
        &mut self,
        connection: usize,
        push: &Push,
        range: Range<usize>,
    ) -> (PushOutcome, Option<Rc<Commit>>) {
        if push.epoch != self.primary.get_epoch() {
            self.coverage.record(Branch::PushFromOtherEpoch);
            return (PushOutcome::OtherEpoch(self.primary.get_epoch()), None);
        }
        let first_sequence = push.first_sequence + range.start as u64;
        let (device, user_id) =
            (self.connections[connection].device, self.connections[connection].user_id);
        let (device_id, stream_id) = (self.devices[device].device_id, push.stream_id);
        let mut tables = self.primary.get_tables().clone();
        let decided_sequence = get_sequence(&tables, device_id, stream_id);
        if let Some(previous) = push.previous.filter(|_| decided_sequence == 0) {
            let sequence = get_sequence(&tables, device_id, previous.stream_id);
            if sequence < previous.sequence {
                self.coverage.record(Branch::PushWaitsForPreviousStream);
                return (PushOutcome::Behind(StreamCursor { sequence, ..previous }), None);
            }
        }
        if decided_sequence + 1 < first_sequence {
            self.coverage.record(Branch::PushBehind);
            return (
                PushOutcome::Behind(StreamCursor { stream_id, sequence: decided_sequence }),
                None,
            );
        }
        self.coverage.record_if(decided_sequence >= first_sequence, Branch::PushDeduplicated);

        let mut work = Work::default();
        let mut cursor = StreamCursor { stream_id, sequence: decided_sequence };
        let create_row = |sequence: u64| {
            create_stream_key(device_id, stream_id)
                .into_iter()
                .chain([("sequence", Value::Int(sequence as i64))])
        };
        let mutations = push.mutations[..range.end].iter().zip(0..);
        for (mutation, index) in
            mutations.skip((decided_sequence + 1 - push.first_sequence) as usize)
        {
            cursor.sequence += 1;
            let mut dependencies =
                push.dependencies.iter().filter(|dependency| dependency.index == index);
            let outcome = match mutation {
                PushedMutation::Discard | PushedMutation::DiscardCall { .. } => {
                    Err(("discarded", Verdict::Tombstone))
                }
                PushedMutation::Tombstone => Err(("lost", Verdict::Tombstone)),
                _ if dependencies
                    .any(|dependency| is_rejected(&tables, device_id, dependency.cursor)) =>
                {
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
            return (PushOutcome::Committed(cursor), None);
        }
        work.changes
            .push(tables.put_row("write_streams", &Vec::from_iter(create_row(cursor.sequence))));
        (PushOutcome::Committed(cursor), Some(self.commit(tables, work)))
    }

    /// The error is a rejection's code.
    fn run_mutation(
        &mut self,
        (definition, parameters): (DefinitionId, &[u8]),
        user_id: i64,
        tables: &mut Database,
        work: &mut Work,
    ) -> Result<Verdict, &'static str> {
        let parameters = decode_row(parameters).expect("the device encodes rows");
        let calls = self.list_calls(definition, &parameters);
        let mut values =
            calls.iter().flat_map(|(plan, values)| plan.parameters.iter().zip(*values));
        if values.any(|(parameter, value)| parameter.is_claim && *value != Value::Int(user_id)) {
            self.coverage.record(Branch::ClaimsChangedRejection);
            return Err("claims_changed");
        }
        if self.draw_fault(self.profile.rejection_probability) {
            return Err("no_row");
        }
        let (mut new_tables, mut changes) = (tables.clone(), Vec::new());
        for (plan, values) in calls {
            if !GeneratedApplication::passes_version_guard(&new_tables, plan, values) {
                return Err("no_row");
            }
            changes.extend(new_tables.run_mutation(plan, values).ok_or("no_row")?);
        }
        *tables = new_tables;
        work.changes.extend(changes);
        Ok(Verdict::Accepted(parameters))
    }
}
