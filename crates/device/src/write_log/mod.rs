//! The device's writes: saving them, and recording their verdicts. [`upload`] pushes them.

mod column_logs;
mod dependencies;
mod pending;
mod push_window;
mod row_selectors;
mod streams;
mod undo;
mod upload;
mod verdicts;
mod writer_chains;

use std::collections::BTreeSet;

use dependencies::Dependencies;
use muster_overlay::{Mutation, MutationImages};
use muster_protocol::{Position, StreamCursor, StreamId};
use streams::Streams;
use upload::Upload;

use crate::random::Random;
use crate::store::{Queue, QueueState, ShownState, Verdicts};
use crate::{BlockedWrite, Error, Event, JsonObject, MutationId};

/// The mutations that are in memory at once while their dependencies are derived.
const LOAD_COUNT_MAX: u64 = 1000;

/// Knows nothing of the link and the queries.
pub(crate) struct WriteLog {
    pub queue: Queue,
    streams: Streams,
    verdicts: Verdicts,
    /// The epoch that pushes name. Invariant: no rejection of an earlier epoch is reported after it
    /// is set, so a push that can still run never has a mutation whose rejection was lost.
    push_epoch: u64,
    /// Of the last checkpoint outside a replay. A device without a stored query records it with its writes.
    received_position: Position,
    /// Empty between connections.
    upload: Upload,
    /// The last mutation of each large push without a verdict. A repetition ends there too, whatever
    /// was written since, so it has the same bytes and its transfer resumes.
    large_push_ends: BTreeSet<MutationId>,
    /// No node has a later mutation. An earlier opening, or a copy of the store, may have sent all of its own.
    sent_id: MutationId,
    /// It has those after `verdicts.verified_id`.
    undone_ids: BTreeSet<MutationId>,
    /// The pending mutations that get an [`Event::Verdict`].
    watched_ids: BTreeSet<MutationId>,
    /// A later mutation is not reported as applied, because a subscribed result may lack its effect.
    reflected_id: MutationId,
    random: Random,
    /// Covers the mutations after `verdicts.verified_id`.
    dependencies: Dependencies,
    /// The node's last word. It outlasts the connection.
    blocked_write: Option<BlockedWrite>,
    events: Vec<Event>,
}

impl WriteLog {
    /// Starts a write stream. `push_epoch` is the epoch of the last stored checkpoint.
    pub fn new(
        queue: Queue,
        state: &QueueState,
        push_epoch: u64,
        mut random: Random,
    ) -> Result<Self, Error> {
        let stream_id = StreamId(random.generate_bytes());
        let mut log = Self {
            queue,
            streams: Streams::new(state.streams.clone(), state.last_id, stream_id),
            verdicts: state.verdicts,
            push_epoch,
            received_position: Position::default(),
            upload: Upload::default(),
            large_push_ends: Default::default(),
            sent_id: state.last_id,
            undone_ids: BTreeSet::new(),
            watched_ids: BTreeSet::new(),
            reflected_id: MutationId::MAX,
            random,
            dependencies: Dependencies::default(),
            blocked_write: None,
            events: Vec::new(),
        };
        log.load_dependencies()?;
        Ok(log)
    }

    /// The last saved mutation.
    pub fn get_last_id(&self) -> MutationId {
        self.streams.get_last_id()
    }

    /// The first mutation of a push that this log has created.
    pub fn find_first_id(&self, push: &muster_protocol::Push) -> Option<MutationId> {
        self.streams
            .find_id(StreamCursor { stream_id: push.stream_id, sequence: push.first_sequence })
    }

    pub fn get_verdicts(&self) -> Verdicts {
        self.verdicts
    }

    /// Returns after the fsync, or `None` if the queue has reached its size limit.
    /// `mutation.id` follows [`Self::get_last_id`], and `parameters` is the
    /// encoding of `mutation.parameters`.
    pub fn append_mutation(
        &mut self,
        mutation: &Mutation,
        parameters: &[u8],
        images: &MutationImages,
        (ordinal, position, oldest_lsn): (u64, Option<Position>, u64),
    ) -> Result<Option<StreamCursor>, Error> {
        let position = position.unwrap_or(self.received_position);
        let mut oldest_lsn = oldest_lsn.min(position.lsn);
        // An undecided write hides the versions of its rows that have arrived since its own basis.
        let previous_ids = (mutation.id - 1).max(images.get_decided_id() + 1)..=mutation.id - 1;
        for (.., previous) in self.queue.load_bases(previous_ids)? {
            oldest_lsn =
                oldest_lsn.min(if previous.epoch == position.epoch { previous.lsn } else { 0 });
        }
        let shown = ShownState { ordinal, position, oldest_lsn };
        let cursor = self.streams.get_cursor(mutation.id);
        let is_saved = self.queue.save_mutation(mutation, parameters, images, cursor, shown)?;
        Ok(is_saved.then(|| {
            self.streams.append_mutation();
            self.dependencies.add_mutation(mutation, images);
            cursor
        }))
    }

    /// The events since the last call.
    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// Derives the dependencies of the mutations that the database has not decided.
    fn load_dependencies(&mut self) -> Result<(), Error> {
        let (verified_id, last_id) = (self.verdicts.verified_id, self.get_last_id());
        let mut dependencies = Dependencies::default();
        let start = self.queue.get_log_start(verified_id)?.max(self.queue.get_expired_id()?);
        for first_id in (start + 1..=last_id).step_by(LOAD_COUNT_MAX as usize) {
            for stored in self.queue.load_mutations(first_id..=first_id + LOAD_COUNT_MAX - 1)? {
                if stored.is_rejected {
                    dependencies.add_rejection(stored.mutation.id);
                }
                dependencies.add_mutation(&stored.mutation, &stored.images);
            }
        }
        for (id, rejected_id) in self.queue.load_rejected_dependencies(verified_id)? {
            dependencies.add_rejected_dependency(id, rejected_id);
        }
        self.dependencies = dependencies;
        self.undone_ids = self.queue.load_undone_ids(verified_id)?;
        Ok(())
    }
}

/// The arguments as the application gave them, without the claims.
pub(crate) fn format_arguments(mutation: &Mutation) -> JsonObject {
    mutation.plan.format_arguments(&mutation.parameters)
}
