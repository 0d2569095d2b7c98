//! Schedules the work on large sets in bounded steps.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use muster_protocol::{
    ChunkInfo, ClientMessage, Digest, SET_MESSAGE_SIZE_MAX, SetDataDecoder, SetMessage, SetRequest,
};

use super::{Effect, Queries};
use crate::error::ReceiveError;
use crate::sets::{IndexProgress, SetError, SetFormat, WorkingSet};
use crate::write_log::WriteLog;
use crate::{Event, QueryId};

/// A task reads or writes about one page. Lists and writes wait for at most one step.
const STEP_TASK_COUNT: usize = 8;

/// One connection's set data. A piece is acknowledged when it is decoded, which happens only after
/// the earlier messages are stored, so the node sends no faster than the store writes.
#[derive(Default)]
pub(super) struct SetInbox {
    pieces: VecDeque<Bytes>,
    size: usize,
    decoder: SetDataDecoder,
    /// A message that needs further tasks, or that waits for the checkpoint with its verdicts.
    unfinished: Option<SetMessage>,
}

impl SetInbox {
    pub fn is_waiting(&self) -> bool {
        self.unfinished.is_some()
    }
}

/// The outcome of one task on a message.
#[derive(PartialEq, Eq)]
pub(super) enum Outcome {
    Finished,
    Unfinished,
    Blocked,
}

/// The failure of a task, and the query that it was for.
pub(super) type TaskResult = Result<bool, (Option<QueryId>, SetError)>;

impl Queries {
    pub fn receive_set_data(&mut self, piece: Bytes) -> Result<(), ReceiveError> {
        let Some(connection) = &mut self.connection else { return Ok(()) };
        connection.set_inbox.size += piece.len();
        if connection.set_inbox.size > SET_MESSAGE_SIZE_MAX {
            return Err(ReceiveError::SetWindowExceeded);
        }
        connection.set_inbox.pieces.push_back(piece);
        self.has_set_work = true;
        Ok(())
    }

    /// Whether an undelivered notification precedes a staged checkpoint. The next task could store
    /// that checkpoint's rejections, and the application would then get a result that shows them.
    fn has_result_before_rejection(&self) -> bool {
        let is_notification =
            |effect: &Effect| matches!(effect, Effect::Event(Event::Notification(_)));
        self.connection.as_ref().is_some_and(|connection| connection.staged.is_some())
            && self.effects.iter().any(is_notification)
    }

    pub fn run_set_step(&mut self, log: &mut WriteLog) {
        let mut result = Ok(true);
        for _ in 0..STEP_TASK_COUNT {
            if matches!(result, Ok(true)) {
                result = self.run_set_task(log);
                if self.has_result_before_rejection() {
                    break;
                }
            }
        }
        self.has_set_work = matches!(result, Ok(true));
        if let Err((id, error)) = result {
            self.recover_set(log, id, error);
        }
        if let Err(error) = self.store.finish_batch() {
            self.recover_set(log, None, error.into());
        }
        // As with SQLite's own copies, a failure only leaves the pages in the WAL.
        let _ = self.store.copy_new_pages(&mut self.copied_size);
        self.publish_download_progress();
    }

    /// Returns whether there was a task. What a user waits for comes first. No space is reclaimed
    /// while a segment is built, because it reads pages that may have been replaced since.
    fn run_set_task(&mut self, log: &mut WriteLog) -> TaskResult {
        Ok(self.advance_derived_queries()?
            || self.advance_reserve().map_err(|error| (None, error.into()))?
            || self.advance_reconciliations()?
            || self.advance_set_message(log)?
            || (self.reserve.is_full() && self.advance_indexes()?)
            || self.store.reclaim_space().map_err(|error| (None, error.into()))?
            || self.advance_parity()?)
    }

    /// A download gets the time and the space first.
    fn advance_parity(&mut self) -> TaskResult {
        let is_due = self.reserve.is_full() && self.list_downloads().next().is_none();
        Ok(is_due && self.store.advance_parity().map_err(|error| (None, error.into()))?)
    }

    fn advance_reconciliations(&mut self) -> TaskResult {
        for (&id, query) in &mut self.by_id {
            let (Some(set), Some(subscription)) = (&mut query.working_set, &query.subscription)
            else {
                continue;
            };
            let has_compared =
                set.compare_chunks(&mut self.store).map_err(|error| (Some(id), error))?;
            let request = set
                .poll_request(&mut self.store, subscription.id)
                .map_err(|error| (Some(id), error))?;
            if let Some(request) = request {
                self.effects.push_back(Effect::Send(ClientMessage::Set(request)));
            }
            if has_compared {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn advance_set_message(&mut self, log: &mut WriteLog) -> TaskResult {
        let Some(message) = self.poll_set_message() else { return Ok(false) };
        let (SetMessage::Manifest { id, .. }
        | SetMessage::KnownManifest { id, .. }
        | SetMessage::Chunk { id, .. }
        | SetMessage::Delta { id, .. }
        | SetMessage::Confirm { id, .. }) = message;
        let Some(id) = self.find_query_id(id) else { return Ok(true) };
        let outcome =
            self.receive_set_message(log, id, &message).map_err(|error| (Some(id), error))?;
        if let Some(connection) = self.connection.as_mut().filter(|_| outcome != Outcome::Finished)
        {
            connection.set_inbox.unfinished = Some(message);
        }
        Ok(outcome != Outcome::Blocked)
    }

    fn poll_set_message(&mut self) -> Option<SetMessage> {
        let connection = self.connection.as_mut()?;
        let inbox = &mut connection.set_inbox;
        while inbox.unfinished.is_none() {
            match inbox.decoder.poll_message() {
                Ok(Some(message)) => return Some(message),
                Ok(None) => {
                    let piece = inbox.pieces.pop_front()?;
                    inbox.size -= piece.len();
                    inbox.decoder.push(&piece);
                    self.effects.push_back(Effect::Send(ClientMessage::Set(
                        SetRequest::Acknowledge(piece.len() as u32),
                    )));
                }
                Err(error) => {
                    self.fail_link(error.to_string(), std::time::Duration::ZERO);
                    return None;
                }
            }
        }
        inbox.unfinished.take()
    }

    fn receive_set_message(
        &mut self,
        log: &mut WriteLog,
        id: QueryId,
        message: &SetMessage,
    ) -> Result<Outcome, SetError> {
        let query = self.by_id.get_mut(&id).ok_or(SetError::Mismatch)?;
        // The message may change the working pages that an earlier confirmation names.
        query.subscription.iter_mut().for_each(|subscription| subscription.prepared_set = None);
        let set = query.working_set.as_mut();
        match (message, set) {
            (SetMessage::Manifest { digest, chunks, .. }, _) => {
                self.receive_manifest(id, *digest, chunks.clone())?
            }
            (_, None) => return Err(SetError::Mismatch),
            (SetMessage::KnownManifest { digest, .. }, Some(set)) => {
                let chunks =
                    self.store.load_manifest(set.id, *digest)?.ok_or(SetError::Mismatch)?;
                self.receive_manifest(id, *digest, chunks)?
            }
            (SetMessage::Chunk { index, mask, entries, .. }, Some(set)) => {
                let (answer, definition) =
                    ((*mask, entries.clone()), self.indexes.get(&set.format.plan.id));
                set.receive_chunk(&mut self.store, *index, answer, definition)?
            }
            (SetMessage::Delta { base, digest, changes, .. }, Some(set))
                if !set.is_buffer_full() =>
            {
                set.buffer_delta(*base, *digest, changes)?
            }
            (SetMessage::Confirm { digest, position, time_ms, sequences, .. }, Some(set))
                if !set.has_buffered_changes() =>
            {
                return self.confirm_set(log, id, *digest, (*position, *time_ms), sequences);
            }
            (_, Some(set)) => {
                return set
                    .flush_page(&mut self.store, self.indexes.get(&set.format.plan.id))
                    .map(|()| Outcome::Unfinished);
            }
        }
        Ok(Outcome::Finished)
    }

    /// The first manifest makes a query a large set. Its earlier membership is shown until then.
    fn receive_manifest(
        &mut self,
        id: QueryId,
        digest: Digest,
        chunks: Vec<ChunkInfo>,
    ) -> Result<(), SetError> {
        let query = self.by_id.get_mut(&id).ok_or(SetError::Mismatch)?;
        let (Some(target), Some(subscription)) = (&query.target, &mut query.subscription) else {
            return Err(SetError::Mismatch);
        };
        (subscription.base, subscription.staged, query.is_current) = (None, None, false);
        let _is_new = query.working_set.is_none() && {
            let has_source_set = self.store.create_working_set(&query.key, target.plan.id)?;
            let record = self.store.load_set(&query.key)?.ok_or(SetError::Mismatch)?;
            let format = SetFormat::new(&target.plan, self.faults);
            query.working_set =
                Some(Box::new(WorkingSet::new(record.id, format, record.working_pages, None)));
            !has_source_set
        };
        let set = query.working_set.as_mut().ok_or(SetError::Mismatch)?;
        self.store.save_set_parameters(set.id, &target.parameters)?;
        set.start_reconciliation(&mut self.store, digest, chunks)?;
        #[cfg(feature = "simulator")]
        set.assign_light_role(&target.parameters, _is_new);
        Ok(())
    }

    /// Works on the indexes of the derived queries, which read every page that is in none.
    fn advance_indexes(&mut self) -> TaskResult {
        for (&id, query) in &mut self.by_id {
            let Some(set) = &mut query.working_set else { continue };
            let index = self.indexes.get(&set.format.plan.id);
            match set.advance_index(&mut self.store, index).map_err(|e| (Some(id), e))? {
                IndexProgress::Idle => continue,
                IndexProgress::Working => {}
                // Sets that share a stored page each have their own copy of it in memory.
                IndexProgress::Saved(documents) => {
                    for query in self.by_id.values() {
                        query.working_set.iter().for_each(|set| documents.apply(set.get_pages()));
                        query.get_shown_set().inspect(|set| documents.apply(&set.pages));
                    }
                }
            }
            return Ok(true);
        }
        Ok(false)
    }

    /// The large sets that are being downloaded, by the names of their queries.
    pub fn list_downloads(&self) -> impl Iterator<Item = (&str, crate::DownloadProgress)> {
        self.by_id.values().filter_map(|query| {
            Some((
                query.get_definition_name(),
                query.working_set.as_ref()?.get_download_progress()?,
            ))
        })
    }

    /// Reports each further percent of a download.
    fn publish_download_progress(&mut self) {
        let used = self.by_id.iter().filter(|(_, query)| query.is_used());
        let composed_ids =
            BTreeMap::from_iter(used.filter_map(|(&id, query)| {
                Some((query.composed.as_ref()?.find_set_part_id()?, id))
            }));
        for (id, query) in &mut self.by_id {
            let query_id = *composed_ids.get(id).unwrap_or(id);
            let progress = query.working_set.as_deref().and_then(WorkingSet::get_download_progress);
            let percent = progress
                .map(|progress| progress.stored_row_count * 100 / progress.row_count.max(1));
            if let Some(progress) = progress.filter(|_| percent != query.reported_percent) {
                let (name, arguments) =
                    (query.get_definition_name().into(), query.arguments.clone());
                self.effects.push_back(Effect::Event(Event::Download {
                    query_id,
                    name,
                    arguments,
                    progress,
                }));
            }
            query.reported_percent = percent;
        }
    }
}
