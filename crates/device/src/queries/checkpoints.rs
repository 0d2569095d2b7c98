//! Verifies a checkpoint, and stores it in one step with its verdicts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use muster_overlay::{EntriesChange, OverlayError, QueryUpdate};
use muster_protocol::{
    Checkpoint, EntryChange, MembershipChange, MembershipUpdate, Position, Rejection,
};

use super::Queries;
use super::lost_subscriptions::AnswerState;
use crate::error::ReceiveError;
use crate::query::{Confirmed, Query};
use crate::sets::ShownSet;
use crate::staged_change::StagedChange;
use crate::store::{CheckpointRecord, QueryWrite, RecordId};
use crate::write_log::WriteLog;
use crate::{AppliedCheckpoint, Error, Event, MutationId, QueryId, Time};

/// How long a checkpoint waits for the rest of a backlog, and for the queries that it does not name.
/// A query that takes longer is behind it, as a closed query is.
const STAGING_TIMEOUT: Duration = Duration::from_secs(1);
/// A list that is behind decides its written rows again at each checkpoint. With fewer writes than
/// this, that costs less than waiting for the list (journal/device-cpu.md).
const AWAITED_WRITE_COUNT_MIN: u64 = 16;
/// How long a checkpoint that may remove a row waits for the verdicts that could bring it back.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(1);
/// Later checkpoints extend that wait up to this total, within which a list stays `current`.
const VERDICT_TIMEOUT_MAX: Duration = Duration::from_secs(2);
/// How long a rejection waits for the verdict on a later write to its row. Every list is `stale`
/// meanwhile, and must still be confirmed within 30 s.
const ROLLBACK_TIMEOUT: Duration = Duration::from_secs(20);

/// The merge of the checkpoints that are received but not stored. Their changes are staged in the
/// subscriptions.
pub(super) struct StagedCheckpoint {
    position: Position,
    time_ms: u64,
    result_times: Vec<muster_protocol::ResultTime>,
    pub watermark: MutationId,
    rejections: BTreeMap<MutationId, Rejection>,
    /// The queries that the last checkpoint named.
    query_ids: BTreeSet<QueryId>,
    /// Each large set that shows a rejected update, with the last such mutation.
    awaited_sets: BTreeMap<QueryId, MutationId>,
    received_at: Duration,
    /// The mutation whose verdict the merge waits for, and the deadline of that wait.
    awaited_verdict: Option<(MutationId, Duration)>,
    /// The last [`muster_overlay::Overlay::find_dependent_write`] of `rejections` when they arrived, or 0.
    dependent_id: MutationId,
}

impl StagedCheckpoint {
    pub fn get_deadline(&self) -> Duration {
        self.awaited_verdict.map_or(self.received_at + STAGING_TIMEOUT, |(_, deadline)| deadline)
    }
}

fn may_delete_entry(change: &MembershipChange) -> bool {
    match change {
        MembershipChange::Replace(_) => true,
        MembershipChange::Reconcile { removed_indexes, .. } => !removed_indexes.is_empty(),
        MembershipChange::Delta { changes } => {
            changes.iter().any(|change| matches!(change, EntryChange::Delete(_)))
        }
    }
}

impl Queries {
    /// Stages `checkpoint` for [`Self::store_checkpoint_if_ready`]. An error ends the connection.
    pub fn receive_checkpoint(
        &mut self,
        log: &mut WriteLog,
        checkpoint: Checkpoint,
    ) -> Result<(), ReceiveError> {
        let Some(connection) = &mut self.connection else { return Ok(()) };
        let watermark = log.receive_checkpoint(&checkpoint)?;
        if watermark < log.get_verdicts().verified_id {
            let events = log.start_replay(watermark, self.now.unix_ms);
            events?.into_iter().for_each(|event| self.emit_event(event));
            self.close_link();
            return Ok(());
        }
        let mut dependent_id = connection.staged.as_ref().map_or(0, |staged| staged.dependent_id);
        let (mut rejections, received_at, mut awaited_verdict) = match connection.staged.take() {
            Some(staged) if watermark < staged.watermark => {
                return Err(ReceiveError::WatermarkDecreased);
            }
            Some(staged) => {
                // A large set can still be confirmed in this epoch, and must then count as older.
                if staged.position.epoch != checkpoint.position.epoch {
                    self.ordinals.assign_ordinal(staged.position);
                }
                // The large sets get their time to follow a verdict that the rejections have waited for.
                let has_waited = (staged.watermark + 1..=watermark).contains(&staged.dependent_id);
                let received_at = if has_waited { self.now.monotonic } else { staged.received_at };
                (staged.rejections, received_at, staged.awaited_verdict)
            }
            None => (BTreeMap::new(), self.now.monotonic, None),
        };
        if checkpoint.has_every_rejection {
            // A restore may have undone those of an earlier epoch.
            rejections.clear();
        }
        let decided_id = log.get_verdicts().decided_id;
        let mut is_ambiguous = false;
        for rejection in checkpoint.rejections {
            let Some(id) = log.find_rejected_id(&rejection) else { continue };
            if rejections.insert(id, rejection).is_none() && id > decided_id {
                is_ambiguous |= self.overlay.may_restore_rollback(id, watermark);
                let is_input = |id| {
                    self.by_id
                        .get(&id)
                        .is_some_and(|query| query.dependent_count + query.reader_count > 0)
                };
                let later_id = self.overlay.find_dependent_write(id, watermark, is_input);
                dependent_id = dependent_id.max(later_id.unwrap_or(0));
            }
        }

        let mut query_ids = BTreeSet::new();
        let unchanged = checkpoint.unchanged.into_iter().map(|id| (id, None));
        let updates = checkpoint.updates.into_iter().map(|update| (update.id, Some(update)));
        for (subscription_id, update) in unchanged.chain(updates) {
            let Some(id) = self.find_query_id(subscription_id) else { continue };
            is_ambiguous |= update.as_ref().is_some_and(|update| {
                self.overlay.may_restore_row(id, watermark, may_delete_entry(&update.change))
            });
            match self.stage_update(id, update) {
                Some(()) => drop(query_ids.insert(id)),
                None => self.restart_subscription(id),
            }
        }
        if is_ambiguous {
            let deadline =
                (self.now.monotonic + VERDICT_TIMEOUT).min(received_at + VERDICT_TIMEOUT_MAX);
            awaited_verdict = Some((log.get_last_pushable_id(), deadline));
        }
        awaited_verdict.take_if(|(id, _)| *id <= watermark);
        for (id, query) in &mut self.by_id {
            query.is_current &= query_ids.contains(id) || query.working_set.is_some();
        }
        let mut awaited_sets = self
            .find_sets_to_correct(rejections.range(decided_id + 1..).map(|rejection| *rejection.0));
        awaited_sets.values_mut().for_each(|id| *id = dependent_id.min(watermark).max(*id));
        let Checkpoint { position, time_ms, .. } = checkpoint;
        self.record_node_time(time_ms);
        if let Some(connection) = &mut self.connection {
            connection.positions.add_position(position, self.now.monotonic);
            connection.staged = Some(StagedCheckpoint {
                position,
                time_ms,
                result_times: std::mem::take(&mut connection.result_times),
                watermark,
                rejections,
                query_ids,
                awaited_sets,
                received_at,
                awaited_verdict,
                dependent_id,
            });
            self.has_set_work |= connection.set_inbox.is_waiting();
        }
        Ok(())
    }

    /// `update` is `None` for a query that the checkpoint names as unchanged.
    fn stage_update(&mut self, id: QueryId, update: Option<MembershipUpdate>) -> Option<()> {
        let Query { subscription, target, .. } = self.by_id.get_mut(&id)?;
        let subscription = subscription.as_mut()?;
        (subscription.is_overdue, subscription.answer_state) = (false, AnswerState::Received);
        match update {
            None => subscription.base.map(drop),
            Some(update) => subscription.stage_update(&target.as_ref()?.plan, update, |key| {
                self.overlay.get_entry(id, key)
            }),
        }
    }

    /// A list gets its corrected entries in the checkpoint, and a large set in its next confirmation.
    /// Without them, a rollback would remove a row that matches for another reason than the write.
    fn find_sets_to_correct(
        &self,
        rejected_ids: impl Iterator<Item = MutationId>,
    ) -> BTreeMap<QueryId, MutationId> {
        let mut sets = BTreeMap::new();
        for rejected_id in rejected_ids {
            for (&id, query) in &self.by_id {
                let table = query.get_shown_set().map(ShownSet::get_table_name);
                if table.is_some_and(|table| self.overlay.updates_table(rejected_id, table)) {
                    sets.insert(id, rejected_id);
                }
            }
        }
        sets
    }

    /// A rejection waits beyond the deadline for the verdict on a later write to its row, so that
    /// both apply together. A blocked write can wait for hours, and would keep every query `stale`.
    fn extend_rollback_wait(&mut self, log: &WriteLog) {
        let staged = self.connection.as_mut().and_then(|connection| connection.staged.as_mut());
        let Some(staged) = staged.filter(|staged| staged.get_deadline() <= self.now.monotonic)
        else {
            return;
        };
        let id = staged.dependent_id.min(log.get_last_pushable_id());
        if id > staged.watermark
            && log.get_blocked_write().is_none()
            && self.now.monotonic < staged.received_at + ROLLBACK_TIMEOUT
        {
            staged.awaited_verdict = Some((id, self.now.monotonic + VERDICT_TIMEOUT));
        }
    }

    pub fn store_checkpoint_if_ready(&mut self, log: &mut WriteLog) {
        self.extend_rollback_wait(log);
        let is_corrected = |(id, rejected_id): (&QueryId, &MutationId)| {
            let subscription = self.by_id.get(id).and_then(|query| query.subscription.as_ref());
            subscription.is_none_or(|subscription| {
                subscription
                    .prepared_set
                    .as_ref()
                    .is_some_and(|prepared_set| prepared_set.watermark >= *rejected_id)
            })
        };
        let is_awaited_list = |query: &Query| {
            let has_backlog = |confirmed: &Confirmed| {
                log.get_last_id() >= confirmed.checkpoint.watermark + AWAITED_WRITE_COUNT_MIN
                    && confirmed.has_writes(&self.last_write_ids)
            };
            query.working_set.is_none()
                && query.error.is_none()
                && query.subscription.as_ref().is_some_and(|subscription| !subscription.is_overdue)
                && query.confirmed.as_ref().is_some_and(has_backlog)
        };
        let is_ready = |staged: &mut StagedCheckpoint| {
            let mut omitted = self.by_id.iter().filter(|(id, _)| !staged.query_ids.contains(id));
            staged.get_deadline() <= self.now.monotonic
                || staged.awaited_verdict.is_none()
                    && staged.awaited_sets.iter().all(is_corrected)
                    && log.count_backlog_after(staged.watermark) < AWAITED_WRITE_COUNT_MIN
                    && !omitted.any(|(_, query)| is_awaited_list(query))
        };
        let connection =
            self.connection.as_mut().filter(|connection| connection.clock.is_synchronized());
        let Some(mut staged) =
            connection.and_then(|connection| connection.staged.take_if(is_ready))
        else {
            return;
        };
        for (_, query) in self.by_id.iter_mut().filter(|(id, _)| !staged.query_ids.contains(id)) {
            query.subscription.iter_mut().for_each(|item| item.is_overdue = true);
        }
        staged.query_ids.retain(|&id| !self.extend_window(id, staged.watermark));
        let get_size = |id: &QueryId| Some((self.by_id.get(id)?.get_staged()?.get_size(), *id));
        let (sizes, watermark) =
            (BTreeSet::from_iter(staged.query_ids.iter().filter_map(get_size)), staged.watermark);
        match self.store_checkpoint(log, staged) {
            // Only a new connection repeats verdicts that were not stored.
            Err(Error::StoreFull) => {
                let has_verdicts = log.get_verdicts().verified_id == watermark;
                let largest_id = sizes.last().filter(|_| has_verdicts).map(|size| size.1);
                self.recover_full_checkpoint(
                    log,
                    sizes.iter().map(|size| size.1).collect(),
                    largest_id,
                )
            }
            Err(error) => {
                let error = self.classify_read_failure(error);
                self.fail_link(error.to_string(), Duration::ZERO);
                self.recover_confirmed_store(&error);
            }
            Ok(()) => {}
        }
        if self.connection.is_some() && log.needs_new_connection() {
            self.close_link();
        }
    }

    /// The verdicts are durable first: a crash after them leaves queries that are only behind.
    fn store_checkpoint(
        &mut self,
        log: &mut WriteLog,
        staged: StagedCheckpoint,
    ) -> Result<(), Error> {
        let StagedCheckpoint {
            position,
            time_ms,
            result_times,
            watermark,
            rejections,
            mut query_ids,
            ..
        } = staged;
        let is_replay = watermark < log.get_verdicts().decided_id;
        self.store.finish_batch()?;
        let reports = self.run_with_reserved_space(log, |queries, log| {
            queries.save_verdicts(log, watermark, &rejections)
        })?;
        let rejected_ids = Vec::from_iter(rejections.into_keys());
        let has_base = |query: &Query| {
            query.subscription.as_ref().is_some_and(|subscription| subscription.base.is_some())
        };
        query_ids.retain(|id| self.by_id.get(id).is_some_and(has_base));
        self.remove_incomplete_parts(&mut query_ids);
        let held_ids = match is_replay {
            true => self.hold_queries(query_ids.iter().copied()),
            false => self.remove_held_queries(&mut query_ids, (position, watermark), &rejected_ids),
        };
        let mut set_ids = Vec::new();
        // Until a replay is complete, a membership would hide writes that were confirmed before.
        let result = match is_replay {
            true => Ok(()),
            false => self.advance_lists(
                log,
                (position, self.convert_time(time_ms), watermark),
                [Vec::from_iter(query_ids), held_ids],
                &result_times,
                &rejected_ids,
                &mut set_ids,
            ),
        };
        if is_replay || result.is_err() {
            self.show_verdicts(log, rejected_ids);
        } else {
            self.store_staged_confirmations(log);
        }
        set_ids.into_iter().for_each(|id| self.overlay.remove_query(id));
        self.prune_log(log);
        self.publish_results(log);
        reports.into_iter().for_each(|report| self.emit_event(Event::Rejection(report)));
        result
    }

    /// Rolls back `rejected_ids` in every query, and moves `query_ids` to their staged memberships.
    /// `set_ids` gets the result of [`Self::add_prepared_sets`].
    fn advance_lists(
        &mut self,
        log: &mut WriteLog,
        (position, confirmed_at, watermark): (Position, Time, MutationId),
        [mut query_ids, held_query_ids]: [Vec<QueryId>; 2],
        result_times: &[muster_protocol::ResultTime],
        rejected_ids: &[MutationId],
        set_ids: &mut Vec<QueryId>,
    ) -> Result<(), Error> {
        let ordinal = self.ordinals.assign_ordinal(position);
        let checkpoint = CheckpointRecord {
            ordinal,
            position,
            watermark,
            confirmed_at_ms: confirmed_at.unix_ms,
            complete_lsn: Some(position.lsn),
        };
        let lagging = self.describe_lagging_results(checkpoint, result_times);
        let get_progress = |id| lagging.get(&id).copied().unwrap_or((checkpoint, confirmed_at));
        // A damaged page is replaced with the rest of its set.
        query_ids.iter().for_each(|&id| drop(self.load_linked_entries(id)));
        let record_ids = self.save_memberships(&query_ids, &checkpoint, &lagging)?;
        let updates = query_ids
            .iter()
            .zip(record_ids)
            .map(|(&id, record_id)| self.advance_list(id, record_id, get_progress(id).0));
        let result = updates.collect::<Result<Vec<_>, _>>().and_then(|updates| {
            self.advance_overlay((ordinal, watermark), rejected_ids.to_vec(), updates)
        });
        *set_ids = self.add_prepared_sets();
        self.commit_memberships(log, &query_ids, result)?;
        for &id in &query_ids {
            self.get_query(id).mark_current(get_progress(id).1.monotonic);
        }
        if !lagging.is_empty() {
            self.expire_confirmations();
        }
        self.add_composed_ids(&mut query_ids);
        self.emit_event(Event::Checkpoint(AppliedCheckpoint {
            position,
            watermark,
            query_ids,
            held_query_ids,
        }));
        Ok(())
    }

    /// Leaves the transaction open. `lagging` is the result of [`Self::describe_lagging_results`].
    fn save_memberships(
        &mut self,
        query_ids: &[QueryId],
        checkpoint: &CheckpointRecord,
        lagging: &BTreeMap<QueryId, (CheckpointRecord, Time)>,
    ) -> Result<Vec<RecordId>, Error> {
        if query_ids.is_empty() {
            return Ok(Vec::new());
        }
        let writes: Vec<_> = query_ids
            .iter()
            .map(|id| {
                let query = &self.by_id[id];
                match (query.get_staged(), &query.target, query.get_record_id()) {
                    (Some(change), Some(binding), _) if change.is_replacement => {
                        QueryWrite::Replace { key: &query.key, binding, change }
                    }
                    (Some(change), _, Some(record_id)) => QueryWrite::Delta(record_id, change),
                    (None, _, Some(record_id)) => QueryWrite::Unchanged(record_id),
                    _ => unreachable!(
                        "a subscription has a base only if its membership is stored or staged"
                    ),
                }
            })
            .collect();
        let result = self.store.save_checkpoint(checkpoint, &writes).and_then(|record_ids| {
            let own_checkpoints = (query_ids.iter().zip(&record_ids))
                .filter_map(|(id, &record_id)| Some((record_id, lagging.get(id)?.0)));
            self.store.save_own_checkpoints(&Vec::from_iter(own_checkpoints))?;
            Ok(record_ids)
        });
        result.inspect_err(|_| drop(self.store.abort_batch()))
    }

    /// Makes the staged change the query's confirmed state, and returns it for the overlay.
    fn advance_list(
        &mut self,
        id: QueryId,
        record_id: RecordId,
        checkpoint: CheckpointRecord,
    ) -> Result<QueryUpdate, OverlayError> {
        let query = self.by_id.get_mut(&id).ok_or(OverlayError::UnknownQuery(id))?;
        let staged =
            query.subscription.as_mut().and_then(|subscription| subscription.staged.take());
        let is_rebinding = query.is_rebinding();
        query.working_set = None;
        let Some((staged, binding)) = staged.zip(query.target.clone()) else {
            query.confirmed.iter_mut().for_each(|confirmed| confirmed.checkpoint = checkpoint);
            return Ok(QueryUpdate { query: id, change: EntriesChange::Unchanged });
        };
        let StagedChange { digest, is_exhaustive, .. } = staged;
        let record_id = Some(record_id);
        let confirmed =
            Confirmed { record_id, binding, digest, is_exhaustive, checkpoint, set: None };
        let confirmed = query.confirmed.insert(confirmed);
        if is_rebinding {
            confirmed.register(&mut self.overlay, id)?;
        }
        Ok(QueryUpdate { query: id, change: staged.to_entries_change() })
    }
}
