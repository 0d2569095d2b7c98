//! Closed queries whose stored membership is at least as new as that of an open query.
//!
//! The overlay has them without showing them, so that neither an old image nor a rollback brings a
//! row into the open query that the device knows to have changed since, and so that a result does
//! not depend on the order in which the application opens its queries.

use foldhash::HashSet;
use muster_overlay::{Membership, Progress};
use muster_plan::{QualifiedName, QueryPlan};

use super::Queries;
use crate::query::{Confirmed, Query};
use crate::sets::{SetError, ShownSet};
use crate::write_log::WriteLog;
use crate::{MutationId, QueryId};

pub(super) struct ClosedQueryMembership {
    /// Its id in the overlay.
    pub id: QueryId,
    pub confirmed: Confirmed,
}

impl Queries {
    /// Loads the closed queries that an open one needs, and drops the others.
    pub(super) fn update_evidence(&mut self, log: &mut WriteLog) {
        if let Err(error) = self.load_evidence(log) {
            self.recover_set(log, None, error);
        }
        self.is_evidence_outdated = false;
    }

    /// The tables that an open query reads and that a mutation after its watermark writes, each with
    /// the ordinal of that query.
    fn list_written_tables(&self) -> Vec<(QualifiedName, u64)> {
        let mut tables = Vec::new();
        for confirmed in self.by_id.values().filter_map(|query| query.confirmed.as_ref()) {
            let plan = &confirmed.binding.plan;
            let names = plan
                .sources
                .iter()
                .map(|source| &source.table.name)
                .chain(plan.list_hashed_tables());
            if names
                .clone()
                .any(|name| self.last_write_ids.get(name) > Some(&confirmed.checkpoint.watermark))
            {
                // Only the set that a statement has searched has the targets that it could not store.
                let Progress { watermark, ordinal } = confirmed.checkpoint.get_progress();
                tables.extend(names.map(|name| {
                    let set_ordinal = self.overlay.find_unstored_ordinal(name, watermark);
                    (
                        name.clone(),
                        set_ordinal.map_or(ordinal, |set_ordinal| set_ordinal.min(ordinal)),
                    )
                }));
            }
        }
        tables
    }

    fn load_evidence(&mut self, log: &mut WriteLog) -> Result<(), SetError> {
        let tables = self.list_written_tables();
        let is_needed = |plan: &QueryPlan, ordinal: u64| {
            let is_read =
                |name: &QualifiedName| plan.sources.iter().any(|source| source.table.name == *name);
            tables.iter().any(|(name, open_ordinal)| *open_ordinal <= ordinal && is_read(name))
        };
        let mut needed_keys = HashSet::default();
        if let Some(oldest_ordinal) = tables.iter().map(|(_, ordinal)| *ordinal).min() {
            for (key, plan_id, ordinal) in self.store.list_queries_since(oldest_ordinal)? {
                let mut plans = self.catalog.iter().flat_map(|catalog| &catalog.queries);
                let plan = plans.find(|plan| plan.id == plan_id).cloned();
                let is_open = self.ids_by_key.contains_key(&key);
                if is_open || plan.as_ref().is_some_and(|plan| !is_needed(plan, ordinal)) {
                    continue;
                }
                if !self.closed_memberships.contains_key(&key)
                    && let Some(record) = self.store.load_query(&key, plan.as_ref())?
                    && self.can_show(&record.binding)
                {
                    let (id, stored_set) = (self.create_query_id(), self.store.load_set(&key)?);
                    match self.install_record(log, id, record, stored_set) {
                        Ok(Some(confirmed)) => {
                            self.closed_memberships
                                .insert(key.clone(), ClosedQueryMembership { id, confirmed });
                        }
                        failure => {
                            self.overlay.remove_query(id);
                            failure?;
                        }
                    }
                }
                needed_keys.insert(key);
            }
        }
        self.remove_evidence(|key| !needed_keys.contains(key));
        self.load_set_targets(false).map_err(|(_, error)| error)
    }

    /// Gives the overlay the sets whose confirmations follow the lists of a checkpoint, and returns their
    /// temporary ids. All are published together, so no result may be decided without them.
    pub(super) fn add_prepared_sets(&mut self) -> Vec<QueryId> {
        let (tables, mut ids) = (self.list_written_tables(), Vec::new());
        for set_id in Vec::from_iter(self.by_id.keys().copied()) {
            let Query { subscription, working_set, target, .. } = &self.by_id[&set_id];
            let prepared =
                subscription.as_ref().and_then(|subscription| subscription.prepared_set.as_ref());
            let (Some(prepared), Some(working), Some(binding)) =
                (prepared, working_set, target.clone())
            else {
                continue;
            };
            let table = &binding.plan.sources[0].table.name;
            if self.faults.is_light()
                || prepared.watermark < self.log_start
                || tables.iter().all(|candidate| candidate.0 != *table)
            {
                continue;
            }
            let ordinal = self.ordinals.assign_ordinal(prepared.position);
            let progress = Progress { watermark: prepared.watermark, ordinal };
            let mut set = ShownSet::new(
                working.format.clone(),
                &binding,
                progress,
                (prepared.pages.clone(), None),
            );
            let mut keys = self.overlay.list_written_keys(table, MutationId::MAX);
            keys.extend(self.overlay.list_deleted_keys(table));
            // Storing the confirmation finds a damaged page again.
            let Ok(entries) =
                set.load_entries(&self.store, keys, self.by_id[&set_id].get_shown_set())
            else {
                continue;
            };
            let id = self.create_query_id();
            if self.overlay.add_query(id, binding.plan.clone(), binding.parameters.to_vec()).is_ok()
            {
                self.overlay.set_partial(id);
                let _ = self
                    .overlay
                    .set_membership(id, Membership { entries, is_exhaustive: true, progress });
                ids.push(id);
            }
        }
        ids
    }

    /// Call it when stored queries are deleted, or when the claims change.
    pub(super) fn reset_evidence(&mut self) {
        self.remove_evidence(|_| true);
        self.is_evidence_outdated = true;
    }

    fn remove_evidence(&mut self, is_dropped: impl Fn(&str) -> bool) {
        for (_, ClosedQueryMembership { id, .. }) in
            self.closed_memberships.extract_if(.., |key, _| is_dropped(key))
        {
            self.overlay.remove_query(id);
        }
    }
}
