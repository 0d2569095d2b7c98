//! Gives the overlay the write log's mutations and verdicts, which so reach every query in one step.

use std::cell::RefCell;
use std::collections::BTreeMap;

use muster_overlay::{
    EntryVisitor, Mutation, MutationImages, OverlayError, RowLookup, StoredEntry, StoredQuery,
};
use muster_plan::{QualifiedName, Value, encode_row};
use muster_protocol::Rejection;

use super::Queries;
use crate::binding::Binding;
use crate::sets::{SetError, ShownSet};
use crate::store::{ConfirmedStore, is_conflict_free};
use crate::write_log::WriteLog;
use crate::{Error, MutationId, QueryId, RejectionReport};

/// Gives the overlay the rows of the large sets that a new mutation reads.
struct SetLookup<'a> {
    store: &'a ConfirmedStore,
    sets: Vec<&'a ShownSet>,
    /// A statement without a key finds its rows in `sets`.
    is_searched: bool,
    /// The table and the entry key of each row that was asked for.
    read_keys: RefCell<Vec<(QualifiedName, Vec<u8>)>>,
}

impl RowLookup for SetLookup<'_> {
    fn find_entries(&self, table: &QualifiedName, key: &[Value]) -> Vec<StoredEntry> {
        let key = encode_row(key);
        // Loading the key for the overlay finds a damaged page again, and recovers.
        let find_entry = |set: &&ShownSet| {
            let entry = set.read_entry(self.store, &key).ok()??;
            Some(StoredEntry { query: set.query.clone(), entry })
        };
        let entries = self.iter_sets(table).filter_map(find_entry).collect();
        self.read_keys.borrow_mut().push((table.clone(), key));
        entries
    }

    fn list_queries(&self, table: &QualifiedName) -> Vec<StoredQuery> {
        self.iter_sets(table).map(|set| set.query.clone()).collect()
    }

    fn find_page_ids(&self, table: &QualifiedName, key: &[u8]) -> Vec<Option<i64>> {
        self.iter_sets(table).map(|set| Some(set.find_page(key)?.0.id)).collect()
    }

    fn can_store_targets(&self) -> bool {
        self.is_searched
    }

    fn visit_entries(&self, table: &QualifiedName, index: usize, visitor: &mut EntryVisitor) {
        let pages = self.iter_sets(table).nth(index).into_iter().flat_map(|set| set.pages.iter());
        // The rows of a damaged page are only unknown to the statement, so the write stands.
        let mut entries = pages.flat_map(|page| self.store.read_page(page).unwrap_or_default());
        let _ = entries.try_for_each(|entry| visitor(&entry));
    }
}

impl SetLookup<'_> {
    fn iter_sets(&self, table: &QualifiedName) -> impl Iterator<Item = &&ShownSet> {
        self.sets.iter().filter(move |set| set.get_table_name() == table)
    }
}

impl Queries {
    /// Computes the images that a new mutation stores.
    pub fn prepare_write(
        &mut self,
        log: &mut WriteLog,
        mutation: &Mutation,
        searches_sets: bool,
    ) -> Result<MutationImages, OverlayError> {
        self.record_written_tables(mutation);
        self.update_evidence(log);
        self.overlay.set_time(self.now.unix_ms);
        let open = self.by_id.values().filter_map(|query| query.confirmed.as_ref());
        let memberships =
            open.chain(self.closed_memberships.values().map(|evidence| &evidence.confirmed));
        let sets = memberships.filter_map(|confirmed| confirmed.set.as_ref()).collect();
        let lookup = SetLookup {
            store: &self.store,
            sets,
            is_searched: searches_sets,
            read_keys: RefCell::default(),
        };
        let images = self.overlay.prepare_mutation(mutation, &lookup)?;
        let read_keys = lookup.read_keys.into_inner();
        let loaded = self.load_set_entries(|_, table| {
            read_keys
                .iter()
                .filter(|read_key| read_key.0 == *table)
                .map(|(_, key)| key.clone())
                .collect()
        });
        // A row that could not be read is only unknown to the overlay, so the write stands.
        loaded.unwrap_or_else(|error| self.recover_set(log, None, error));
        Ok(images)
    }

    /// Applies a mutation that the write log has just stored to every query.
    pub fn show_write(&mut self, mutation: Mutation, images: &MutationImages) {
        self.overlay.add_mutation(mutation, images, false);
        // A closed set can have targets that the mutation has not stored.
        self.is_evidence_outdated |=
            self.closed_memberships.values().any(|item| item.confirmed.set.is_some());
    }

    /// Removes a write from every query. `empty` is what the write log has in its place.
    pub fn undo_write(&mut self, empty: Mutation) {
        self.overlay.undo_mutation(empty);
        let derived = self.by_id.values_mut().filter_map(|query| query.derived.as_mut());
        derived.for_each(|item| item.restart_evaluation());
    }

    fn record_written_tables(&mut self, mutation: &Mutation) {
        for table in mutation.plan.statements.iter().filter_map(|statement| statement.get_table()) {
            let last_id = self.last_write_ids.entry(table.name.clone());
            let last_id = last_id.or_default();
            *last_id = mutation.id.max(*last_id);
        }
    }

    /// Gives the overlay each large set's entries with the keys that `list_keys` returns for its table.
    fn load_set_entries(
        &mut self,
        list_keys: impl Fn(&muster_overlay::Overlay, &QualifiedName) -> Vec<Vec<u8>>,
    ) -> Result<(), SetError> {
        let open =
            self.by_id.iter_mut().filter_map(|(&id, item)| Some((id, item.confirmed.as_mut()?)));
        let closed =
            self.closed_memberships.values_mut().map(|item| (item.id, &mut item.confirmed));
        for (id, confirmed) in open.chain(closed) {
            let Some(set) = &mut confirmed.set else { continue };
            let keys = list_keys(&self.overlay, set.get_table_name());
            let entries = set.load_entries(&self.store, keys.clone(), None)?;
            if !entries.is_empty() {
                self.overlay.put_entries(id, &entries)?;
            }
            self.overlay.mark_entries_loaded(id, &keys);
        }
        Ok(())
    }

    /// Gives the overlay the rows of the large sets that a pending statement matches without an image.
    /// `is_open` selects the open sets, or those that are evidence.
    pub(super) fn load_set_targets(&mut self, is_open: bool) -> Result<(), (QueryId, SetError)> {
        let mut changed_id = None;
        let open =
            self.by_id.iter_mut().filter_map(|(&id, item)| Some((id, item.confirmed.as_mut()?)));
        let closed =
            self.closed_memberships.values_mut().map(|item| (item.id, &mut item.confirmed));
        for (id, confirmed) in open.filter(|_| is_open).chain(closed.filter(|_| !is_open)) {
            let Some(set) = &mut confirmed.set else { continue };
            let keys = set
                .find_new_targets(&self.store, &self.overlay, id)
                .map_err(|error| (id, error))?;
            if !keys.is_empty() {
                let entries = set
                    .load_entries(&self.store, keys.clone(), None)
                    .map_err(|error| (id, error))?;
                self.overlay
                    .add_targets(id, &keys, &entries)
                    .map_err(|error| (id, error.into()))?;
                changed_id = Some(id);
            }
        }
        let Some(id) = changed_id else { return Ok(()) };
        self.load_set_entries(|overlay, table| overlay.list_written_keys(table, MutationId::MAX))
            .map_err(|error| (id, error))
    }

    /// Gives the overlay the mutations that a membership with this watermark needs.
    pub(super) fn load_log(
        &mut self,
        log: &mut WriteLog,
        watermark: MutationId,
    ) -> Result<(), Error> {
        let (start, last_id) = (log.queue.get_log_start(watermark)?, self.log_start);
        if start >= last_id {
            return Ok(());
        }
        for mut stored in log.queue.load_mutations(start + 1..=last_id)? {
            stored.images.limit_decided_id(stored.base_id);
            self.record_written_tables(&stored.mutation);
            let id = stored.mutation.id;
            self.overlay.add_mutation(stored.mutation, &stored.images, stored.is_rejected);
            if stored.is_conflict_free {
                self.overlay.mark_conflict_free(id);
            }
        }
        self.log_start = start;
        let loaded =
            self.load_set_entries(|overlay, table| overlay.list_written_keys(table, last_id));
        loaded.unwrap_or_else(|error| self.recover_set(log, None, error));
        Ok(())
    }

    /// Stores the verdicts up to `watermark`, and returns the new rejections. A replay can reject
    /// a mutation that the overlay has released, and whose effects are in later images.
    pub(super) fn save_verdicts(
        &mut self,
        log: &mut WriteLog,
        watermark: MutationId,
        rejections: &BTreeMap<MutationId, Rejection>,
    ) -> Result<Vec<RejectionReport>, Error> {
        let verdicts = log.get_verdicts();
        let is_replayed =
            |id: &MutationId| (verdicts.verified_id + 1..=verdicts.decided_id).contains(id);
        if let Some(id) = rejections.keys().copied().find(is_replayed) {
            self.load_log(log, id - 1)?;
        }
        let reports = log.save_verdicts(watermark, rejections, self.now.unix_ms)?;
        if let Some(id) = reports.iter().map(|report| report.mutation_id).find(is_replayed) {
            self.overlay.revise_verdict(id);
        }
        for report in reports.iter().filter(|report| is_conflict_free(&report.code)) {
            self.overlay.mark_conflict_free(report.mutation_id);
        }
        Ok(reports)
    }

    /// Call it before a list replaces the large set of query `id`. Under a plan with more tables, a
    /// shown row may match only through a pending write, and the overlay keeps only rows that it has.
    pub(super) fn load_linked_entries(&mut self, id: QueryId) -> Result<(), SetError> {
        let query = &self.by_id[&id];
        let Some(Binding { plan, parameters, .. }) =
            query.get_shown_set().and(query.target.as_ref()).cloned()
        else {
            return Ok(());
        };
        let keys = self.overlay.list_linked_keys(plan.clone(), parameters.to_vec())?;
        self.load_set_entries(|_, table| match *table == plan.sources[0].table.name {
            true => keys.clone(),
            false => Vec::new(),
        })
    }

    /// Releases the mutations that every query's membership reflects.
    pub(super) fn prune_log(&mut self, log: &WriteLog) {
        self.is_evidence_outdated |= !self.closed_memberships.is_empty();
        let decided_id = log.get_verdicts().decided_id;
        self.log_start = self.log_start.max(self.overlay.prune_log(Some(decided_id)));
    }

    /// Gives the overlay the stored verdicts, without advancing any query.
    pub(super) fn show_verdicts(&mut self, log: &WriteLog, rejected_ids: Vec<MutationId>) {
        let progress = (self.ordinals.highest, log.get_verdicts().decided_id);
        self.advance_overlay(progress, rejected_ids, Vec::new())
            .expect("only an update can be invalid");
    }

    #[cfg(feature = "test-faults")]
    pub fn retire_without_checkpoint(&mut self, watermark: MutationId) {
        use muster_overlay::{EntriesChange, QueryUpdate};
        if self.faults.retire_on_ack {
            let lists = self
                .by_id
                .iter()
                .filter(|(_, item)| item.confirmed.is_some() && !item.is_rebinding());
            let updates =
                lists.map(|(&query, _)| QueryUpdate { query, change: EntriesChange::Unchanged });
            let _ = self.advance_overlay(
                (self.ordinals.highest, watermark),
                Vec::new(),
                updates.collect(),
            );
        }
    }
}
