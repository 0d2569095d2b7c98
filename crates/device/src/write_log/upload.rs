//! The write log's part in one connection: pushes, their replies, and the checkpoints' sequences.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use muster_plan::{DefinitionId, Value, encode_row};
use muster_protocol::{
    Basis, Checkpoint, ClientMessage, Dependency, Position, Push, PushReply, PushSummary,
    PushedMutation, Receipt, RecordedClaims, Replay, StreamCursor, StreamState,
};

use super::WriteLog;
use super::push_window::PushWindow;
use super::streams::Streams;
use crate::error::ReceiveError;
use crate::store::Verdicts;
use crate::{Error, MutationId};

const PUSH_MUTATION_COUNT_MAX: u64 = 500;
/// A push ends with the mutation that takes its arguments, or its dependencies and proofs, past this many bytes.
const PUSH_SIZE_MAX: usize = 256 << 10;

/// The end of a backlog is divided into pushes of this many mutations, so that the database runs one
/// while the link carries the next (journal/storm-pipeline.md). Each costs a transaction.
const PIPELINED_MUTATION_COUNT: u64 = 128;
/// The numbers of remaining mutations for which that saves time.
const PIPELINED_REMAINDERS: std::ops::RangeInclusive<u64> = 160..=PUSH_MUTATION_COUNT_MAX;

/// Later pushes with more bytes of arguments would wait for acknowledgements, which a slow downlink
/// delays further with each checkpoint.
const PIPELINED_SIZE_MAX: usize = 64 << 10;

/// A discard omits larger arguments, which exceed the size of an index key.
const DISCARDED_VALUE_SIZE_MAX: usize = 4 << 10;

/// A push above this size can outlast a connection.
const LARGE_PUSH_SIZE: usize = 2 << 10;

const TIMEOUT_SQLSTATE: &str = "57014";

type ProofSizes = BTreeMap<MutationId, usize>;

#[derive(Default)]
pub(super) struct Upload {
    /// The streams that the checkpoints report. No other stream is pushed.
    stream_range: Range<usize>,
    /// How many of them precede the stream of the last verified mutation.
    earlier_stream_count: usize,
    pub window: PushWindow,
    /// The last mutation of those streams when the connection opened.
    backlog_end_id: MutationId,
    /// The epoch of the last checkpoint.
    checkpoint_epoch: Option<u64>,
    /// A reply has set the push epoch, and no checkpoint has had that epoch yet.
    is_push_epoch_ahead: bool,
    /// Received, and not yet stored with their verdicts.
    pub receipts: Vec<Receipt>,
}

impl WriteLog {
    /// Returns the streams for `Hello`.
    pub fn start_upload(&mut self) -> Vec<StreamState> {
        let verified_id = self.verdicts.verified_id;
        self.upload.stream_range = self.streams.select_range(verified_id);
        if verified_id < self.verdicts.decided_id {
            let earlier_range = Streams::select_earlier_range(&self.upload.stream_range);
            self.upload.stream_range.start = earlier_range.start;
            self.upload.earlier_stream_count = earlier_range.len();
        }
        self.upload.backlog_end_id = self.streams.get_range_end(&self.upload.stream_range);
        self.upload.window.skip_through(verified_id);
        self.streams.get_states(self.upload.stream_range.clone(), verified_id)
    }

    /// The mutations after `watermark` that the connection began with, unless one of them is blocked
    /// or is deferred until a checkpoint is stored.
    pub fn count_backlog_after(&self, watermark: MutationId) -> u64 {
        let count = self.upload.backlog_end_id.saturating_sub(watermark);
        let ids = watermark + 1..=self.upload.backlog_end_id;
        let deferred_id = self.dependencies.find_deferred_id(ids, self.verdicts.verified_id);
        if self.blocked_write.is_some() || deferred_id.is_some() { 0 } else { count }
    }

    /// The last mutation that the connection pushes before another checkpoint is stored.
    pub fn get_last_pushable_id(&self) -> MutationId {
        let (verified_id, end_id) =
            (self.verdicts.verified_id, self.streams.get_range_end(&self.upload.stream_range));
        let deferred_id = self.dependencies.find_deferred_id(verified_id + 1..=end_id, verified_id);
        deferred_id.map_or(end_id, |id| id - 1)
    }

    pub fn end_upload(&mut self) {
        self.upload = Upload::default();
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.upload.window.get_deadline()
    }

    /// Whether the remaining mutations are in streams that this connection does not report.
    pub fn needs_new_connection(&self) -> bool {
        let range_end = self.streams.get_range_end(&self.upload.stream_range);
        self.verdicts.verified_id == range_end && range_end < self.get_last_id()
    }

    /// Appends every push that may be sent now to `messages`. `measure_proofs` returns the size of the
    /// attachments' proofs that precede each mutation.
    pub fn create_pushes(
        &mut self,
        messages: &mut Vec<ClientMessage>,
        measure_proofs: impl Fn(RangeInclusive<MutationId>) -> Result<ProofSizes, Error>,
        now: Duration,
    ) -> Result<(), Error> {
        // The mutations behind one that waits could only be refused.
        let blocked_id =
            self.blocked_write.as_ref().map_or(MutationId::MAX, |write| write.mutation_id);
        let end_id = self.streams.get_range_end(&self.upload.stream_range).min(blocked_id);
        while let Some(first_id) = self.upload.window.get_next_id(now).filter(|&id| id <= end_id) {
            let ids = first_id..=end_id.min(first_id + PUSH_MUTATION_COUNT_MAX);
            let end_id = match self.dependencies.find_deferred_id(ids, self.verdicts.verified_id) {
                Some(deferred_id) if deferred_id == first_id => break,
                Some(deferred_id) => deferred_id - 1,
                None => end_id,
            };
            let earlier_end = self.large_push_ends.range(first_id..).next();
            let end_id = earlier_end.map_or(end_id, |&id| id.min(end_id));
            let proof_sizes =
                measure_proofs(first_id..=end_id.min(first_id + PUSH_MUTATION_COUNT_MAX - 1))?;
            let (push, size) = self.load_push(first_id, end_id, &proof_sizes)?;
            let last_id = first_id + push.mutations.len() as u64 - 1;
            self.sent_id = self.sent_id.max(last_id);
            self.upload.window.record_push(last_id, size);
            self.large_push_ends.extend((size > LARGE_PUSH_SIZE).then_some(last_id));
            for (ids, claims) in self.queue.load_earlier_claims(first_id..=last_id)? {
                let [first_sequence, last_sequence] =
                    [ids.start(), ids.end()].map(|id| push.first_sequence + id - first_id);
                let token = self.queue.recent_tokens.find_token(&claims);
                let range = RecordedClaims {
                    token,
                    stream_id: push.stream_id,
                    first_sequence,
                    last_sequence,
                    claims,
                };
                messages.push(ClientMessage::RecordedClaims(range));
            }
            messages.push(ClientMessage::Push(push));
        }
        Ok(())
    }

    /// The push that starts at `first_id` and ends by `end_id`, with its size in bytes.
    fn load_push(
        &mut self,
        first_id: MutationId,
        end_id: MutationId,
        proof_sizes: &ProofSizes,
    ) -> Result<(Push, usize), Error> {
        let Verdicts { decided_id, verified_id, lost_after_us, .. } = self.verdicts;
        let mut is_replay = first_id <= decided_id;
        let last_id = (self.streams.get_stream_end(first_id))
            .min(first_id + PUSH_MUTATION_COUNT_MAX - 1)
            .min(if is_replay { end_id.min(decided_id) } else { end_id });
        let last_id = match !is_replay && self.can_pipeline(first_id, end_id)? {
            true => last_id.min(first_id + PIPELINED_MUTATION_COUNT - 1),
            false => last_id,
        };
        let (mut mutations, mut size) = self.queue.load_push(first_id..=last_id, PUSH_SIZE_MAX)?;
        // A discard changes no row, so it does not wait for the declaration of a restore.
        let discard_count =
            mutations.iter().take_while(|mutation| **mutation == PushedMutation::Discard).count();
        if is_replay && discard_count > 0 {
            mutations.truncate(discard_count);
            (is_replay, size) = (false, 0);
        }
        let (mut dependencies, mut added_size) = (Vec::new(), 0);
        for (id, index) in (first_id..).zip(0..mutations.len() as u32) {
            if added_size + size_of_val(&dependencies[..]) >= PUSH_SIZE_MAX {
                mutations.truncate(index as usize);
                break;
            }
            added_size += proof_sizes.get(&id).unwrap_or(&0);
            let pushed = &mut mutations[index as usize];
            if *pushed == PushedMutation::Discard
                && let Some((definition, parameters)) = self.load_discarded_call(id)
            {
                added_size += parameters.len();
                *pushed = PushedMutation::DiscardCall { definition, parameters: parameters.into() };
            }
            let cursors = self
                .dependencies
                .iter_open(id, verified_id)
                .map(|open| self.streams.get_cursor(open));
            dependencies.extend(cursors.map(|cursor| Dependency { index, cursor }));
            dependencies
                .extend(Dependency::from_shown_rows(index, &self.dependencies.list_shown_rows(id)));
        }
        let ids = first_id..first_id + mutations.len() as u64;
        // Any position tells the node that this device sends the earlier claims of its backlog itself.
        dependencies.push(Dependency::from_position(0, Position::default()));
        let positions = self.queue.load_shown_positions(first_id..=ids.end - 1)?.into_iter();
        let positions =
            positions.skip_while(|(_, item)| [0, self.push_epoch].contains(&item.epoch));
        dependencies.extend(
            positions.map(|(id, item)| Dependency::from_position((id - first_id) as u32, item)),
        );
        if !is_replay {
            self.add_bases(ids.clone(), &mut dependencies)?;
        }
        // It depends only on the push, so that an interrupted upload has the same bytes again.
        if ids.end - first_id == PIPELINED_MUTATION_COUNT {
            dependencies.push(Dependency::CONTINUATION);
        }
        size += added_size + size_of_val(&dependencies[..]);
        let receipts =
            is_replay.then(|| self.queue.load_receipts(first_id, ids.end - 1)).transpose()?;
        let StreamCursor { stream_id, sequence } = self.streams.get_cursor(first_id);
        let push = Push {
            epoch: self.push_epoch,
            stream_id,
            previous: self.streams.get_previous_cursor(first_id),
            first_sequence: sequence,
            mutations,
            dependencies,
            replay: receipts.map(|receipts| Replay { lost_after_us, receipts }),
        };
        Ok((push, size))
    }

    /// Whether the push from `first_id` is cut short, in a backlog that ends at `end_id`.
    /// A node checks a mutation against the later ones of its push that were made in an earlier epoch,
    /// so those stay together.
    fn can_pipeline(&self, first_id: MutationId, end_id: MutationId) -> Result<bool, Error> {
        let later_ids = first_id + PIPELINED_MUTATION_COUNT..=end_id;
        Ok(PIPELINED_REMAINDERS.contains(&(end_id + 1 - first_id))
            && self.queue.measure_parameters(later_ids)? <= PIPELINED_SIZE_MAX
            && (self.queue.load_shown_positions(first_id..=end_id)?.iter())
                .all(|(_, position)| [0, self.push_epoch].contains(&position.epoch)))
    }

    /// Adds the basis of each mutation of the push with `ids` that has another than its predecessor.
    fn add_bases(
        &self,
        ids: Range<MutationId>,
        dependencies: &mut Vec<Dependency>,
    ) -> Result<(), Error> {
        let mut previous = None;
        for (id, first_id, position) in self.queue.load_bases(ids.start..=ids.end - 1)? {
            let basis = Basis {
                position,
                first_undecided_sequence: self
                    .streams
                    .get_cursor(id)
                    .sequence
                    .saturating_sub(id.saturating_sub(first_id)),
                has_unshown_guard: self.dependencies.unshown_guard_ids.contains(&id),
                precedes_unshown_guard: self.dependencies.unshown_guard_ids.last() >= Some(&id),
            };
            if previous != Some(basis) {
                dependencies.extend(Dependency::from_basis(
                    (id - ids.start) as u32,
                    basis,
                    self.push_epoch,
                ));
                previous = Some(basis);
            }
        }
        Ok(())
    }

    /// The definition and the encoded parameters. A write that cannot be read is discarded without them.
    fn load_discarded_call(&mut self, id: MutationId) -> Option<(DefinitionId, Vec<u8>)> {
        let mut mutation = self
            .queue
            .load_mutations(id..=id)
            .ok()?
            .pop_if(|mutation| !mutation.is_damaged)?
            .mutation;
        let values = mutation.parameters.iter_mut();
        values
            .filter(|value| value.estimate_size() > DISCARDED_VALUE_SIZE_MAX)
            .for_each(|value| *value = Value::Null);
        Some((mutation.plan.id, encode_row(&mutation.parameters)))
    }

    /// Returns whether the rest of `push` need not be sent, because its reply is already known.
    pub fn abandon_push(&mut self, push: PushSummary, now: Duration) -> bool {
        let last_id = self.streams.get_id_at(push.last).unwrap_or(MutationId::MAX);
        self.upload.window.abandon_push(last_id, push.epoch != self.push_epoch, now)
    }

    /// Returns the last mutation that the reply reports as committed, if it does.
    pub fn receive_push_reply(&mut self, reply: &PushReply, now: Duration) -> Option<MutationId> {
        let window = &mut self.upload.window;
        let retry_after_ms = match *reply {
            PushReply::Committed(cursor) => {
                let id = self.streams.get_id_at(cursor).unwrap_or(0);
                window.record_commit(id, now);
                self.end_wait(id);
                return Some(id);
            }
            // If the server is even behind the verdicts, a checkpoint shows it and starts a replay.
            PushReply::Behind(cursor) => {
                window.rewind_to(
                    self.streams.get_id_at(cursor).unwrap_or(0).max(self.verdicts.verified_id),
                );
                0
            }
            PushReply::OtherEpoch(epoch) => {
                self.push_epoch = epoch;
                self.large_push_ends.clear();
                self.upload.is_push_epoch_ahead = self.upload.checkpoint_epoch != Some(epoch);
                window.record_other_epoch(now);
                return None;
            }
            PushReply::Retry(ref error) => error.retry_after_ms,
            PushReply::Waiting(ref wait) => {
                let timed_out_id = (self.blocked_write.as_ref())
                    .filter(|blocked| {
                        blocked.code == TIMEOUT_SQLSTATE && wait.code == TIMEOUT_SQLSTATE
                    })
                    .map(|blocked| blocked.mutation_id);
                if let Some(id) = self.record_wait(wait) {
                    if timed_out_id == Some(id) {
                        self.upload.window.record_repeated_timeout(now);
                    }
                    self.upload.window.record_partial_commit(id - 1, now);
                }
                0
            }
        };
        let retry_after = Duration::from_millis(retry_after_ms.into());
        self.upload.window.record_failure(retry_after, &mut self.random, now);
        None
    }

    /// The last mutation that `sequences`, one per stream of `Hello`, cover. An error ends the
    /// connection.
    pub fn get_watermark(&self, sequences: &[u64]) -> Result<MutationId, ReceiveError> {
        let (actual, expected) = (sequences.len(), self.upload.stream_range.len());
        if actual != expected || expected == 0 {
            return Err(ReceiveError::SequenceCount { actual, expected });
        }
        // A loss ends at the last stream that the database has.
        let mut verified_sequences = sequences.iter().take(self.upload.earlier_stream_count + 1);
        let offset = verified_sequences.rposition(|&sequence| sequence > 0).unwrap_or(0);
        let Range { start, end } = self.upload.stream_range;
        Ok(self.streams.get_watermark(start + offset..end, &sequences[offset..]))
    }

    /// Returns the watermark of `checkpoint`. An error ends the connection.
    pub fn receive_checkpoint(
        &mut self,
        checkpoint: &Checkpoint,
    ) -> Result<MutationId, ReceiveError> {
        let watermark = self.get_watermark(&checkpoint.sequences)?;
        let (upload, epoch) = (&mut self.upload, checkpoint.position.epoch);
        upload.checkpoint_epoch = Some(epoch);
        upload.is_push_epoch_ahead &= epoch != self.push_epoch;
        if !upload.is_push_epoch_ahead {
            self.push_epoch = epoch;
        } else if !checkpoint.rejections.is_empty()
            || checkpoint.has_every_rejection && !self.queue.load_withdrawable_ids()?.is_empty()
        {
            // The newer epoch may have other verdicts, and may be running the rejected mutations.
            return Err(ReceiveError::OtherEpoch);
        }
        if watermark >= self.verdicts.decided_id {
            self.received_position = checkpoint.position;
        }
        upload.window.skip_through(watermark);
        self.large_push_ends.retain(|&id| id > watermark);
        upload.receipts.extend_from_slice(&checkpoint.receipts);
        // A lower watermark says nothing about the streams before those of this connection.
        if checkpoint.has_every_rejection
            && !upload.is_push_epoch_ahead
            && watermark >= self.verdicts.verified_id
        {
            self.withdraw_rejections(watermark, &checkpoint.rejections)?;
        }
        Ok(watermark)
    }
}
