//! Turns the state of the queries into results and notifications.

use std::sync::{Arc, LazyLock};

use muster_overlay::ShownWrites;

use super::{Effect, Queries};
use crate::query::Query;
use crate::sets::SetError;
use crate::store::{RecordId, ReserveShare};
use crate::write_log::WriteLog;
use crate::{Error, Event, MutationId, QueryId, QueryResult, ResultChange, Rows};

/// The overlay's part of a large set that has no rows on the device.
static NO_ROWS: LazyLock<Arc<muster_overlay::QueryResult>> = LazyLock::new(Arc::default);

impl Queries {
    /// Brings the large sets and then the derived queries up to date with the overlay.
    pub(super) fn update_results(&mut self) -> Result<(), (QueryId, SetError)> {
        self.load_set_targets(true)?;
        let row_count_max = self.storage_limits.result_row_count_max;
        for (&id, query) in &mut self.by_id {
            if let Some(shown_writes) = query.shown_writes.take() {
                self.overlay.resume_result(id, shown_writes);
            }
            if let Some(set) = query.confirmed.as_mut().and_then(|confirmed| confirmed.set.as_mut())
            {
                let result = self.overlay.get_result(id).unwrap_or_else(|| NO_ROWS.clone());
                // The time keeps the revisions of different openings apart, and is exact in JavaScript.
                self.last_revision = self.last_revision.max(self.now.unix_ms * 1000);
                (set.update_rows(&self.store, result, row_count_max, &mut self.last_revision))
                    .map_err(|error| (id, error))?;
            }
        }
        self.update_derived_queries();
        self.update_composed_queries();
        Ok(())
    }

    /// Stores the written rows that the results keep, so that they are the same after a restart.
    pub(super) fn save_retained_rows(&mut self, log: &WriteLog) -> Result<(), Error> {
        let (own_changes, mut changes) = (self.overlay.take_changed_retained_rows(), Vec::new());
        for (&id, query) in &mut self.by_id {
            let is_shown = !query.shows_earlier_version();
            let derived = query.derived.as_mut().filter(|_| is_shown);
            changes.extend(derived.and_then(|derived| {
                Some((id, derived.take_changed_retained_rows(&self.overlay)?))
            }));
        }
        // A membership's rows belong to its own record, also while the query shows an earlier version.
        let own_changes = own_changes.into_iter().map(|change| (change, true));
        for ((id, rows), is_own) in
            own_changes.chain(changes.into_iter().map(|change| (change, false)))
        {
            let Some(query) = self.by_id.get(&id) else { continue };
            let source = if is_own { query } else { self.get_source(query) };
            let Some(record_id) = source.get_record_id() else { continue };
            self.write_retained_rows(id, record_id, &rows, log.get_last_id())?;
        }
        self.save_held_keys()
    }

    /// A failure can roll back the open transaction, so the caller must not ignore it.
    pub(super) fn write_retained_rows(
        &mut self,
        id: QueryId,
        record_id: RecordId,
        rows: &[u8],
        shown_id: MutationId,
    ) -> Result<(), Error> {
        let is_in_transaction = self.store.is_in_transaction();
        loop {
            match self.store.save_retained_rows(&self.by_id[&id].key, record_id, rows, shown_id) {
                // An eviction would change the results that these rows belong to.
                Err(Error::StoreFull)
                    if !is_in_transaction && self.lend_reserve(ReserveShare::Lists) => {}
                result => return result,
            }
        }
    }

    /// The stored retained rows of the query `key`, and the writes that it has shown.
    pub(super) fn load_retained_rows(
        &self,
        log: &WriteLog,
        key: &str,
        record_id: Option<RecordId>,
    ) -> Result<(Vec<u8>, Option<ShownWrites>), Error> {
        let (rows, retained_id) = self.store.load_retained_rows(key, record_id)?;
        let shown =
            log.queue.load_shown_writes(key, log.get_last_id())?.map(|shown_write| ShownWrites {
                last_id: shown_write.last_id.max(retained_id),
                retained_id: shown_write.retained_id.max(retained_id),
                ..shown_write
            });
        Ok((rows, shown))
    }

    /// Records which queries have closed, and which have their first rows. A failure is not
    /// repeated, because a full disk would make every input slow.
    fn save_open_queries(&mut self, log: &mut WriteLog) -> Result<(), Error> {
        let last_id = log.get_last_id();
        self.closed_keys
            .drain(..)
            .try_for_each(|key| log.queue.save_shown_id(&key, Some(last_id)))?;
        for query in self.by_id.values_mut().filter(|query| !query.is_stored_as_open) {
            let has_derived_rows = query.derived.iter().any(|item| item.rows.0.is_some());
            if query.confirmed.is_some() || has_derived_rows || query.earlier_id.is_some() {
                query.is_stored_as_open = true;
                log.queue.save_shown_id(&query.key, None)?;
            }
        }
        Ok(())
    }

    /// Computes every result, and recovers from what fails.
    pub(super) fn refresh_results(&mut self, log: &mut WriteLog) {
        self.advance_clock(log);
        self.compute_results(log);
        // A switch can take away the input of another query's earlier version.
        for _ in 0..2 {
            if !self.switch_versions(log) {
                break;
            }
            self.compute_results(log);
        }
    }

    fn compute_results(&mut self, log: &mut WriteLog) {
        if self.is_evidence_outdated {
            self.update_evidence(log);
        }
        self.refill_scans(log);
        let mut failed_ids = Vec::new();
        while let Err((id, error)) = self.update_results() {
            match failed_ids.contains(&id) {
                true => self.clear_membership(id),
                false => self.recover_set(log, Some(id), error),
            }
            failed_ids.push(id);
        }
    }

    /// The query that has the membership behind the rows that `query` shows.
    pub(super) fn get_source<'a>(&'a self, query: &'a Query) -> &'a Query {
        let query = self.get_shown_version(query);
        if query.confirmed.is_some() { query } else { self.get_current_source(query) }
    }

    /// The same for the version to which `query` is bound, whether or not that is shown.
    pub(super) fn get_current_source<'a>(&'a self, query: &'a Query) -> &'a Query {
        let parent = query.derived.as_ref().map(|derived| &self.by_id[&derived.parent_id]);
        parent.or_else(|| self.find_oldest_part(query.composed.as_ref()?)).unwrap_or(query)
    }

    /// Emits one notification with every result whose rows or status changed.
    pub fn publish_results(&mut self, log: &mut WriteLog) {
        self.replace_refused_parts(log);
        self.refresh_results(log);
        let requested = self.by_id.iter().filter(|(_, query)| query.is_requested());
        let mut changes = Vec::new();
        for id in requested.map(|(&id, _)| id).collect::<Vec<_>>() {
            // A preloaded query keeps its written rows through checkpoints, as one on the screen does.
            let (rows, query) = (self.get_rows(id), &self.by_id[&id]);
            if query.subscriber_count > 0
                && !query.shown.as_ref().is_some_and(|shown| {
                    shown.rows.is_same(&rows) && shown.status == self.get_query_status(query)
                })
            {
                let result = self.create_result(id);
                changes.push(ResultChange {
                    previous: self.get_query(id).shown.replace(result.clone()),
                    result,
                });
            }
        }
        let saved = log.queue.save_late_images(self.overlay.take_late_images());
        if let Err(error) =
            self.save_retained_rows(log).and_then(|()| self.save_open_queries(log)).and(saved)
        {
            self.effects.push_back(Effect::Error(error.to_string()));
        }
        if !changes.is_empty() {
            self.emit_event(Event::Notification(changes));
        }
    }

    pub fn get_rows(&mut self, id: QueryId) -> Rows {
        let query = self.get_shown_version(&self.by_id[&id]);
        match (&query.confirmed, &query.composed, &query.derived) {
            (None, Some(composed), _) => composed.rows.clone(),
            (None, _, Some(derived)) => derived.rows.clone(),
            _ => self.get_membership_rows(id),
        }
    }

    /// The last mutation that every subscribed result reflects. A re-executed one shows most effects of a write
    /// only once the server has run it again.
    pub fn find_reflected_id(&self) -> MutationId {
        let is_followed = |query: &&Query| {
            query.subscriber_count > 0 && query.error.is_none() && !query.is_hidden
        };
        let watermarks = self.by_id.values().filter(is_followed).filter_map(|query| {
            let confirmed = query.confirmed.as_ref()?;
            let (reads, watermark) = (
                &confirmed.binding.plan.reexecution.as_ref()?.reads,
                confirmed.checkpoint.watermark,
            );
            reads
                .iter()
                .any(|read| self.last_write_ids.get(&read.table) > Some(&watermark))
                .then_some(watermark)
        });
        watermarks.min().unwrap_or(MutationId::MAX)
    }

    /// The rows of the query's own membership, which are what other queries read.
    pub(super) fn get_membership_rows(&mut self, id: QueryId) -> Rows {
        let query = &self.by_id[&id];
        match query.get_shown_set() {
            Some(set) => set.rows.clone(),
            None => Rows(query.confirmed.as_ref().and_then(|_| self.overlay.get_result(id))),
        }
    }

    pub fn create_result(&mut self, id: QueryId) -> Arc<QueryResult> {
        let (rows, expiration) = (self.get_rows(id), self.find_expiration(id));
        let query = &self.by_id[&id];
        let source = self.get_source(query);
        let checkpoint = source
            .confirmed
            .as_ref()
            .filter(|_| rows.0.is_some())
            .map(|confirmed| confirmed.checkpoint);
        let version = self.get_shown_version(query);
        let set = self.find_result_set(version);
        Arc::new(QueryResult {
            query_id: id,
            name: query.name.clone(),
            arguments: query.arguments.clone(),
            status: self.get_query_status(query),
            is_complete: rows.0.as_ref().is_some_and(|result| result.is_complete),
            has_more_rows: rows.0.as_ref().is_some_and(|result| result.has_more_rows),
            is_awaiting_confirmation: (rows.0.as_ref())
                .is_some_and(|result| result.is_awaiting_confirmation),
            columns: (version.get_shown_composed().map(|composed| composed.columns.clone()))
                .or_else(|| Some(version.get_shown_binding()?.columns.clone()))
                .unwrap_or_default(),
            row_count: set.map_or(rows.len() as u64, |set| set.row_count),
            large_set: set.map(|set| set.summary),
            rows,
            position: checkpoint.map(|checkpoint| checkpoint.position),
            watermark: checkpoint.map_or(0, |checkpoint| checkpoint.watermark),
            expiration,
        })
    }
}
