//! Closed queries whose stored membership is at least as new as that of an open query.
//!
//! The overlay has them without showing them, so that neither an old image nor a rollback brings a
//! row into the open query that the device knows to have changed since, and so that a result does
//! not depend on the order in which the application opens its queries.

use foldhash::HashSet;
use muster_plan::{QualifiedName, QueryPlan};

use super::Queries;
use crate::QueryId;
use crate::query::Confirmed;
use crate::sets::SetError;
use crate::write_log::WriteLog;

pub(super) struct Evidence {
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
                tables.extend(names.map(|name| (name.clone(), confirmed.checkpoint.ordinal)));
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
                if !self.evidence.contains_key(&key)
                    && let Some(record) = self.store.load_query(&key, plan.as_ref())?
                    && self.can_show(&record.binding)
                {
                    let (id, stored_set) = (self.create_query_id(), self.store.load_set(&key)?);
                    match self.install_record(log, id, record, stored_set) {
                        Ok(Some(confirmed)) => {
                            self.evidence.insert(key.clone(), Evidence { id, confirmed });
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
        Ok(())
    }

    /// Call it when stored queries are deleted, or when the claims change.
    pub(super) fn reset_evidence(&mut self) {
        self.remove_evidence(|_| true);
        self.is_evidence_outdated = true;
    }

    fn remove_evidence(&mut self, is_dropped: impl Fn(&str) -> bool) {
        for (_, Evidence { id, .. }) in self.evidence.extract_if(.., |key, _| is_dropped(key)) {
            self.overlay.remove_query(id);
        }
    }
}
