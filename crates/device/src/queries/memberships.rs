//! Keeps the overlay's memberships equal to the stored ones, for lists and large sets alike.

use std::sync::Arc;

use muster_overlay::{Checkpoint, Membership, OverlayError, QueryUpdate};

use super::{Effect, Queries};
use crate::binding::Binding;
use crate::query::Confirmed;
use crate::sets::{Pages, SetError, SetFormat, ShownSet, WorkingSet, count_rows, sum_digests};
use crate::store::{QueryRecord, SetRecord};
use crate::write_log::WriteLog;
use crate::{Error, MutationId, QueryId};

impl Queries {
    /// Shows the stored membership of a query, unless it is missing or damaged.
    pub(super) fn load_membership(&mut self, log: &mut WriteLog, id: QueryId) -> Result<(), Error> {
        match self.read_membership(log, id) {
            Ok(()) | Err(SetError::Mismatch) => {}
            Err(SetError::Store(error @ Error::StoreCorrupt(_))) => {
                self.recover_confirmed_store(&error)
            }
            // An incomplete record could not be deleted. The next membership replaces it.
            Err(SetError::Store(error @ Error::StoreFull)) => {
                self.effects.push_back(Effect::Error(error.to_string()))
            }
            // The record stays for a later attempt, unless the next membership replaces it.
            Err(SetError::Store(error)) if error.is_read_failure() => {
                self.get_query(id).working_set = None;
                self.clear_membership(id);
                self.effects.push_back(Effect::Error(error.to_string()))
            }
            Err(SetError::Store(error)) => return Err(error),
            Err(error @ SetError::DamagedPage(_)) => self.recover_set(log, Some(id), error),
        }
        Ok(())
    }

    /// Turns a failed read of the confirmed data into damage if a node can replace that data now.
    pub(super) fn classify_read_failure(&self, error: Error) -> Error {
        let is_replaceable = error.is_read_failure() && self.connection.is_some();
        if is_replaceable { Error::from_corruption(error) } else { error }
    }

    fn read_membership(&mut self, log: &mut WriteLog, id: QueryId) -> Result<(), SetError> {
        let query = &self.by_id[&id];
        let key = query.key.clone();
        let evidence =
            self.closed_memberships.extract_if(.., |_, evidence| evidence.id == id).next();
        let known_plan = query.target.as_ref().map(|target| &target.plan);
        let record = self.store.load_query(&key, known_plan)?;
        let is_hidden = record.as_ref().is_some_and(|record| !self.can_show(&record.binding))
            || query.error.is_some() && query.target.is_none() && self.has_hidden_rows(query);
        self.get_query(id).is_hidden = is_hidden;
        if is_hidden {
            return Ok(());
        }
        let stored_set = self.store.load_set(&key)?;
        if let Some(stored) = &stored_set {
            self.load_working_set(id, stored);
        }
        let Some(record) = record else { return Ok(()) };
        let (record_id, ordinal) = (record.id, record.checkpoint.ordinal);
        self.store.end_retention_period(&record);
        let confirmed = match evidence {
            Some((_, evidence)) => Some(evidence.confirmed),
            None => self.install_record(log, id, record, stored_set)?,
        };
        if confirmed.is_none() {
            return Ok(self.store.delete_query(record_id)?);
        }
        self.get_query(id).confirmed = confirmed;
        let (rows, mut shown_writes) = self.load_retained_rows(log, &key, Some(record_id))?;
        // A checkpoint after the last write has stored the retained rows that reflect it.
        if let Some(shown) = shown_writes.as_mut().filter(|_| ordinal > self.mutation_ordinal) {
            shown.retained_id = shown.last_id;
        }
        // Without them the result is still a confirmed membership plus the pending writes.
        let _ = self.overlay.set_retained_rows(id, &rows);
        self.get_query(id).shown_writes = shown_writes;
        Ok(())
    }

    fn load_working_set(&mut self, id: QueryId, stored: &SetRecord) {
        self.has_set_work = true;
        let faults = self.faults;
        let query = self.get_query(id);
        let target = query.target.as_ref().filter(|target| target.plan.id == stored.plan_id);
        query.working_set = target.map(|target| {
            let (format, pages) =
                (SetFormat::new(&target.plan, faults), stored.working_pages.clone());
            let mut set = WorkingSet::new(stored.id, format, pages, stored.working_digest);
            set.manifest_base = stored.manifest_base;
            Box::new(set)
        });
    }

    /// Gives the overlay the membership of `record` as query `id`. Returns `None` if its entries
    /// are not intact, or if the mutations after its watermark have expired.
    pub(super) fn install_record(
        &mut self,
        log: &mut WriteLog,
        id: QueryId,
        record: QueryRecord,
        stored_set: Option<SetRecord>,
    ) -> Result<Option<Confirmed>, SetError> {
        if log.queue.get_expired_id()? > record.checkpoint.watermark {
            return Ok(None);
        }
        self.load_log(log, record.checkpoint.watermark)?;
        let mut set = stored_set.and_then(|stored| self.create_shown_set(&record, stored));
        let entries = match &mut set {
            Some(set) => {
                let keys = self.overlay.list_written_keys(set.get_table_name(), MutationId::MAX);
                Some(set.load_entries(&self.store, keys, None)?)
            }
            None if record.is_set => None,
            None => self.store.load_entries(&record)?,
        };
        let Some(entries) = entries else { return Ok(None) };
        let QueryRecord { id: record_id, binding, digest, is_exhaustive, checkpoint, .. } = record;
        let record_id = Some(record_id);
        let confirmed = Confirmed { record_id, binding, digest, is_exhaustive, checkpoint, set };
        let membership = Membership { entries, is_exhaustive, progress: checkpoint.get_progress() };
        self.overlay.remove_query(id);
        let installed =
            confirmed.register(&mut self.overlay, id).and_then(|()| match confirmed.has_rows() {
                true => self.overlay.set_membership(id, membership),
                false => Ok(()),
            });
        Ok(installed.ok().map(|()| confirmed))
    }

    /// Returns `None` unless `record` describes a large set that `stored` has whole.
    fn create_shown_set(&self, record: &QueryRecord, stored: SetRecord) -> Option<ShownSet> {
        let format = SetFormat::new(&record.binding.plan, self.faults);
        let order_pages = format.has_order().then(|| Pages::from(stored.shown_order_pages));
        let is_whole = record.is_set
            && (self.faults.is_light() || record.digest == sum_digests(&stored.shown_pages))
            && order_pages.as_ref().is_none_or(|order_pages| {
                count_rows(order_pages) == count_rows(&stored.shown_pages)
            });
        let (progress, pages) =
            (record.checkpoint.get_progress(), (stored.shown_pages.into(), order_pages));
        is_whole.then(|| ShownSet::new(format, &record.binding, progress, pages))
    }

    /// Rolls back `rejected_ids` in every query, and moves the queries of `updates` to a checkpoint.
    pub(super) fn advance_overlay(
        &mut self,
        (ordinal, watermark): (u64, MutationId),
        rejected_ids: Vec<MutationId>,
        updates: Vec<QueryUpdate>,
    ) -> Result<(), OverlayError> {
        let checkpoint = Checkpoint { ordinal, watermark, rejected_ids, updates };
        let prepared = self.overlay.prepare_checkpoint(checkpoint)?;
        self.overlay.apply_checkpoint(prepared);
        Ok(())
    }

    /// Ends the store's transaction that has advanced `query_ids`, with the rows that the new results
    /// retain. If that or `advanced` fails, these queries return to their stored memberships.
    pub(super) fn commit_memberships(
        &mut self,
        log: &mut WriteLog,
        query_ids: &[QueryId],
        advanced: Result<(), OverlayError>,
    ) -> Result<(), Error> {
        let refuse = |error| Error::InvalidRequest(format!("a membership from the node: {error}"));
        let result = advanced.map_err(refuse).and_then(|()| {
            // Publishing finds a damaged page again, and recovers outside of this transaction.
            let _ = self.update_results();
            self.save_retained_rows(log)?;
            self.save_definitions()?;
            self.store.finish_batch()
        });
        self.has_unsaved_definitions &= result.is_err() || self.catalog.is_none();
        if result.is_err() {
            let _ = self.store.abort_batch();
            query_ids.iter().for_each(|&id| self.reload_membership(log, id));
        }
        result
    }

    /// Makes the query equal to the store again. It is `loading` if the store does not have it whole.
    pub(super) fn reload_membership(&mut self, log: &mut WriteLog, id: QueryId) {
        let query = self.get_query(id);
        (query.working_set, query.confirmed) = (None, None);
        if let Err(error) = self.load_membership(log, id) {
            self.effects.push_back(Effect::Error(error.to_string()));
        }
        self.register_if_unconfirmed(id);
        self.adopt_scans(id);
    }

    pub(super) fn clear_membership(&mut self, id: QueryId) {
        self.get_query(id).confirmed = None;
        self.register_if_unconfirmed(id);
    }

    /// The overlay knows a query before its first membership, so that writes store what it reads.
    pub(super) fn register_if_unconfirmed(&mut self, id: QueryId) {
        let Some(query) = self.by_id.get_mut(&id).filter(|query| query.confirmed.is_none()) else {
            return;
        };
        self.overlay.remove_query(id);
        if let Some(Binding { plan, parameters, .. }) = &query.target
            && plan.parent.is_none()
            && let Err(error) = self.overlay.add_query(id, Arc::clone(plan), parameters.to_vec())
        {
            (query.target, query.error) = (None, Some(error.to_string()));
        }
    }
}
