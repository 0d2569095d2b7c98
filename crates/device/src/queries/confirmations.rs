//! Makes the working pages of a large set its confirmed membership.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use muster_overlay::{EntriesChange, QueryUpdate};
use muster_protocol::{Digest, Position};

use super::Queries;
use super::sets::Outcome;
use crate::query::{Confirmed, PreparedSet};
use crate::sets::{SetError, ShownSet};
use crate::store::{CheckpointRecord, Verdicts};
use crate::write_log::WriteLog;
use crate::{AppliedCheckpoint, Event, Expiration, MutationId, QueryId, QueryStatus};

impl Queries {
    /// When a node last confirmed each subscribed query that is current.
    pub fn list_expirations(&mut self) -> BTreeMap<QueryId, Expiration> {
        // A result can expire and be confirmed again between two notifications.
        let shown = self.by_id.iter().filter(|(_, query)| {
            query.shown.as_ref().is_some_and(|result| result.status == QueryStatus::Current)
        });
        let ids = Vec::from_iter(shown.map(|(&id, _)| id));
        ids.into_iter().filter_map(|id| Some((id, self.find_expiration(id)?))).collect()
    }

    /// The expiration of the rows that the query `id` has now. `None` if it has no membership.
    pub(super) fn find_expiration(&mut self, id: QueryId) -> Option<Expiration> {
        let is_current = self.get_query_status(&self.by_id[&id]) == QueryStatus::Current;
        // The time is that of the status that the query has once it expires.
        let now = std::mem::replace(&mut self.now.monotonic, Duration::MAX);
        let expired_status = self.get_query_status(&self.by_id[&id]);
        self.now.monotonic = now;
        let QueryStatus::Stale { confirmed_at_ms } = expired_status else { return None };
        let query = &self.by_id[&id];
        let source_ids = self.get_shown_version(query).list_input_ids().into_iter().chain([id]);
        let deadline = source_ids.filter_map(|source| self.by_id[&source].current_until).min();
        let deadline = deadline.filter(|_| is_current).unwrap_or_default();
        let CheckpointRecord { position, watermark, .. } =
            self.get_source(query).confirmed.as_ref()?.checkpoint;
        Some(Expiration { deadline, confirmed_at_ms, position, watermark })
    }

    /// Among the memberships that are current, in Unix milliseconds.
    pub fn find_oldest_confirmation_time(&self) -> Option<u64> {
        (self.by_id.values())
            .filter(|query| self.get_query_status(query) == QueryStatus::Current)
            .filter_map(|query| Some(query.confirmed.as_ref()?.checkpoint.confirmed_at_ms))
            .min()
    }

    /// One task of a confirmation. It is stored with the checkpoints that precede it, or after them.
    pub(super) fn confirm_set(
        &mut self,
        log: &mut WriteLog,
        id: QueryId,
        digest: Digest,
        (position, time_ms): (Position, u64),
        sequences: &[u64],
    ) -> Result<Outcome, SetError> {
        let watermark = log.get_watermark(sequences).map_err(|_| SetError::Mismatch)?;
        let Verdicts { decided_id, verified_id, .. } = log.get_verdicts();
        let staged = self.connection.as_ref().and_then(|connection| connection.staged.as_ref());
        let is_staging = staged.is_some();
        let received_id = staged.map_or(verified_id, |staged| staged.watermark);
        if watermark > received_id
            || self.connection.iter().any(|item| !item.clock.is_synchronized())
        {
            return Ok(Outcome::Blocked);
        }
        let query = self.by_id.get_mut(&id).ok_or(SetError::Mismatch)?;
        // Until a replay is complete, the set would hide writes that were confirmed before. Another
        // confirmation follows the next verdict.
        if received_id < decided_id
            || query
                .confirmed
                .as_ref()
                .is_some_and(|confirmed| watermark < confirmed.checkpoint.watermark)
        {
            return Ok(Outcome::Finished);
        }
        let shown = query.confirmed.as_ref().and_then(|confirmed| confirmed.set.as_ref());
        let working = query.working_set.as_mut().ok_or(SetError::Mismatch)?;
        let (format, mut pages) = (working.format.clone(), working.get_snapshot(digest)?);
        if let Some(shown) = shown
            && shown.pages.iter().map(|page| page.id).eq(pages.iter().map(|page| page.id))
        {
            pages = shown.pages.clone();
        }
        let mut order_pages = None;
        if format.has_order() {
            order_pages = working.advance_order(&mut self.store, shown, &pages)?;
            if order_pages.is_none() {
                return Ok(Outcome::Unfinished);
            }
        }
        if self.advance_scans(id, &format, &pages)? {
            return Ok(Outcome::Unfinished);
        }

        let confirmed_at = self.convert_time(time_ms);
        let confirmation =
            PreparedSet { watermark, position, confirmed_at, digest, pages, order_pages };
        if !is_staging {
            self.store_confirmation(log, id, confirmation)?;
            self.prune_log(log);
            self.publish_results(log);
        } else if let Some(subscription) = &mut self.get_query(id).subscription {
            subscription.prepared_set = Some(confirmation);
            self.store_checkpoint_if_ready(log);
        }
        Ok(Outcome::Finished)
    }

    /// Call it once the verdicts that they waited for are stored.
    pub(super) fn store_staged_confirmations(&mut self, log: &mut WriteLog) {
        while let Some((id, confirmation)) = (self.by_id.iter_mut())
            .find_map(|(&id, query)| Some((id, query.subscription.as_mut()?.prepared_set.take()?)))
        {
            let result = (self.finish_scans(id, &confirmation.pages))
                .and_then(|()| self.store_confirmation(log, id, confirmation));
            if let Err(error) = result {
                self.recover_set(log, Some(id), error);
            }
        }
    }

    fn store_confirmation(
        &mut self,
        log: &mut WriteLog,
        id: QueryId,
        PreparedSet { watermark, position, confirmed_at, digest, pages, order_pages }: PreparedSet,
    ) -> Result<(), SetError> {
        // The overlay does not have the sets of a light device.
        if !self.faults.is_light() {
            self.load_log(log, watermark)?;
        }
        let ordinal = self.ordinals.assign_ordinal(position);
        let checkpoint = CheckpointRecord {
            ordinal,
            position,
            watermark,
            confirmed_at_ms: confirmed_at.unix_ms,
            complete_lsn: Some(position.lsn),
        };
        let query = self.by_id.get_mut(&id).ok_or(SetError::Mismatch)?;
        let (Some(working), Some(binding)) = (&query.working_set, query.target.clone()) else {
            return Err(SetError::Mismatch);
        };
        let previous = query.confirmed.as_ref().filter(|confirmed| confirmed.binding == binding);
        let previous_set = previous.and_then(|confirmed| confirmed.set.as_ref());
        let is_rebinding = previous_set.is_none();
        let table = &binding.plan.sources[0].table.name;
        let is_unchanged = previous_set.is_some_and(|shown| Arc::ptr_eq(&shown.pages, &pages))
            && previous.is_some_and(|previous| previous.digest == digest);
        let has_writes = self.last_write_ids.get(table)
            > previous.map(|previous| &previous.checkpoint.watermark);

        let (mut next, mut change) = (None, EntriesChange::Unchanged);
        if !is_unchanged {
            let progress = checkpoint.get_progress();
            let set = next.insert(ShownSet::new(
                working.format.clone(),
                &binding,
                progress,
                (pages, order_pages),
            ));
            let entries = set.load_entries(
                &self.store,
                self.overlay.list_written_keys(table, MutationId::MAX),
                previous_set,
            )?;
            change = EntriesChange::Replace { entries, is_exhaustive: true };
        }
        let names = (&*query.key, working.id);
        let needs_fsync = !is_unchanged || has_writes;
        let record_id = Some(self.store.save_confirmation(
            names,
            &binding,
            digest,
            &checkpoint,
            needs_fsync,
        )?);

        let previous_set = query.confirmed.take().and_then(|confirmed| confirmed.set);
        let mut set = match (next, previous_set) {
            (Some(mut next), Some(previous)) => {
                next.continue_from(previous);
                Some(next)
            }
            (next, previous) => next.or(previous),
        };
        set.iter_mut().for_each(|set| set.query.progress = checkpoint.get_progress());
        let confirmed =
            Confirmed { record_id, binding, digest, is_exhaustive: true, checkpoint, set };
        let confirmed = query.confirmed.insert(confirmed);
        let updates =
            Vec::from_iter(confirmed.has_rows().then_some(QueryUpdate { query: id, change }));
        let registered =
            if is_rebinding { confirmed.register(&mut self.overlay, id) } else { Ok(()) };
        let result = registered
            .and_then(|()| self.advance_overlay((ordinal, watermark), Vec::new(), updates));
        self.show_verdicts(log, Vec::new());
        if !is_unchanged {
            self.restart_merges(id);
        }
        self.commit_memberships(log, &[id], result)?;
        self.get_query(id).mark_current(confirmed_at.monotonic);
        if is_rebinding {
            self.resume_waiting_parts(id);
        }
        let mut query_ids = vec![id];
        self.add_composed_ids(&mut query_ids);
        self.emit_event(Event::Checkpoint(AppliedCheckpoint {
            position,
            watermark,
            query_ids,
            held_query_ids: Vec::new(),
        }));
        Ok(())
    }
}
