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
        mut shown: ShownState,
    ) -> Result<Option<StreamCursor>, Error> {
        shown.decided_id = shown.decided_id.min(images.get_decided_id());
        // An undecided write hides the versions of its rows that have arrived since its own basis.
        let previous_ids = (mutation.id - 1).max(shown.decided_id + 1)..=mutation.id - 1;
        for (.., previous) in self.queue.load_bases(previous_ids)? {
            let lsn = if previous.epoch == shown.position.epoch { previous.lsn } else { 0 };
            shown.oldest_lsn = shown.oldest_lsn.min(lsn);
        }
        let rejected_ids = self.list_unshown_rejections(mutation, images, shown)?;
        let cursor = self.streams.get_cursor(mutation.id);
        let is_saved =
            self.queue.save_mutation(mutation, parameters, images, cursor, shown, &rejected_ids)?;
        Ok(is_saved.then(|| {
            self.streams.append_mutation();
            self.dependencies.add_mutation(
                mutation,
                images,
                images.get_decided_id(),
                shown.has_unshown_images,
            );
            for rejected_id in rejected_ids {
                self.dependencies.add_rejected_dependency(mutation.id, rejected_id);
            }
            cursor
        }))
    }

    /// The mutations on which a new one rests, and whose rejections were stored while its request was on its way.
    fn list_unshown_rejections(
        &mut self,
        mutation: &Mutation,
        images: &MutationImages,
        shown: ShownState,
    ) -> Result<Vec<MutationId>, Error> {
        if shown.decided_id == images.get_decided_id() {
            return Ok(Vec::new());
        }
        let Some(first_id) = self.queue.find_rejected_id(shown.decided_id)? else {
            return Ok(Vec::new());
        };
        let mut dependencies = self.derive_dependencies(first_id)?;
        dependencies.add_mutation(mutation, images, shown.decided_id, true);
        Ok(dependencies.iter_open(mutation.id, MutationId::MAX).collect())
    }

    /// The position of a write that is made without a stored query.
    pub fn get_received_position(&self) -> Position {
        self.received_position
    }

    /// The events since the last call.
    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// Derives the dependencies of the mutations that the database has not decided.
    fn load_dependencies(&mut self) -> Result<(), Error> {
        let verified_id = self.verdicts.verified_id;
        let start = self.queue.get_log_start(verified_id)?.max(self.queue.get_expired_id()?);
        let mut dependencies = self.derive_dependencies(start + 1)?;
        for (id, rejected_id) in self.queue.load_rejected_dependencies(verified_id)? {
            dependencies.add_rejected_dependency(id, rejected_id);
        }
        self.dependencies = dependencies;
        self.undone_ids = self.queue.load_undone_ids(verified_id)?;
        Ok(())
    }

    /// The dependencies among the stored mutations from `start_id` on.
    fn derive_dependencies(&mut self, start_id: MutationId) -> Result<Dependencies, Error> {
        let mut dependencies = Dependencies::default();
        for first_id in (start_id..=self.get_last_id()).step_by(LOAD_COUNT_MAX as usize) {
            for stored in self.queue.load_mutations(first_id..=first_id + LOAD_COUNT_MAX - 1)? {
                if stored.is_rejected {
                    dependencies.add_rejection(stored.mutation.id);
                }
                let decided_id = stored.images.get_decided_id();
                let has_unshown_images = stored.shown_decided_id < decided_id;
                dependencies.add_mutation(
                    &stored.mutation,
                    &stored.images,
                    decided_id,
                    has_unshown_images,
                );
            }
        }
        Ok(dependencies)
    }
}

/// The arguments as the application gave them, without the claims.
pub(crate) fn format_arguments(mutation: &Mutation) -> JsonObject {
    mutation.plan.format_arguments(&mutation.parameters)
}
