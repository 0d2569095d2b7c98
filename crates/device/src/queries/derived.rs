//! Derived queries, which the device evaluates over the result of a parent query.

use std::sync::Arc;
use std::time::Duration;

use muster_plan::QueryPlan;

use super::Queries;
use super::sets::TaskResult;
use crate::binding::Binding;
use crate::derived::Derived;
use crate::query::Query;
use crate::sets::{IndexDefinition, Pages, SetError, SetFormat};
use crate::write_log::WriteLog;
use crate::{Error, QueryId};

/// The pages that a new subscription reads before it answers. A longer scan is `loading` at first.
pub(super) const IMMEDIATE_PAGE_COUNT: usize = 64;
const SCAN_RETRY_DELAY: Duration = Duration::from_secs(1);

impl Queries {
    /// If the target of query `id` is derived, subscribes to its parent in place of an earlier one.
    pub fn attach_parent(&mut self, log: &mut WriteLog, id: QueryId) -> Result<(), Error> {
        let previous = self.get_query(id).derived.take();
        let attached = self
            .create_derived(log, id)
            .map(|derived| self.get_query(id).derived = derived.map(Box::new));
        self.release_parent(previous);
        attached?;
        self.advance_scan_at_once(log, id, IMMEDIATE_PAGE_COUNT);
        Ok(())
    }

    pub(super) fn advance_scan_at_once(
        &mut self,
        log: &mut WriteLog,
        id: QueryId,
        page_count_max: usize,
    ) {
        for _ in 0..page_count_max {
            match self.advance_derived_query(id) {
                Ok(true) => self.has_set_work = true,
                Ok(false) => break,
                Err((id, error)) => return self.recover_set(log, id, error),
            }
        }
    }

    /// Starts the scans again whose spare rows have been written. One that still has some runs in
    /// the background.
    pub(super) fn refill_scans(&mut self, log: &mut WriteLog) {
        for id in self.list_derived_queries(|_| true) {
            let Some(derived) = &self.by_id[&id].derived else { continue };
            let Some(set) = self.by_id[&derived.parent_id].get_shown_set() else { continue };
            let is_written = |key: &[u8]| set.is_loaded(key);
            let Some(scan) =
                derived.find_idle_scan(set).filter(|scan| scan.needs_refill(is_written))
            else {
                continue;
            };
            self.has_set_work = true;
            if !scan.has_spare_rows(1, is_written) {
                self.advance_scan_at_once(log, id, IMMEDIATE_PAGE_COUNT);
            }
        }
    }

    /// The set of `parent_id` has loaded its written rows anew.
    pub(super) fn restart_merges(&mut self, parent_id: QueryId) {
        // A query that is still loading has no scan of the new pages.
        self.has_set_work = true;
        let all = self.by_id.values_mut().filter_map(|query| query.derived.as_mut());
        let scans = all
            .filter(|candidate| candidate.parent_id == parent_id)
            .flat_map(|item| &mut item.scans);
        scans.for_each(|scan| scan.merged_rows = None);
    }

    /// The set of `parent_id` has been loaded again. The results stay if it has the same rows.
    pub(super) fn adopt_scans(&mut self, parent_id: QueryId) {
        let Some(pages) = self.by_id[&parent_id].get_shown_set().map(|set| set.pages.clone())
        else {
            return;
        };
        let all = self.by_id.values_mut().filter_map(|query| query.derived.as_mut());
        for derived in all.filter(|candidate| candidate.parent_id == parent_id) {
            derived.scans.retain_mut(|scan| scan.adopt_pages(&pages));
            if derived.scans.is_empty() {
                self.scan_retry_at = Some(self.now.monotonic + SCAN_RETRY_DELAY);
            }
        }
    }

    fn create_derived(
        &mut self,
        log: &mut WriteLog,
        id: QueryId,
    ) -> Result<Option<Derived>, Error> {
        let Query { target: Some(binding), name, arguments, .. } = &self.by_id[&id] else {
            return Ok(None);
        };
        if binding.plan.parent.is_none() {
            return Ok(None);
        }
        let (_, definition) = (self.definitions.get(name))
            .ok_or_else(|| Error::UnknownQuery(format!("the parent of {name}")))?;
        let (binding, (parent, arguments)) =
            (binding.clone(), definition.list_inputs(arguments)?.swap_remove(0));
        let parent_id = self.find_or_add_query(log, &parent.name, arguments)?;
        self.get_query(parent_id).dependent_count += 1;
        Ok(Some(self.load_derived(log, &self.by_id[&id], binding, (parent_id, parent))))
    }

    /// `parent` has the plan for which `binding` was compiled.
    pub(super) fn load_derived(
        &self,
        log: &WriteLog,
        query: &Query,
        binding: Binding,
        parent: (QueryId, Arc<QueryPlan>),
    ) -> Derived {
        let record_id = self.by_id[&parent.0].get_record_id();
        // Without them the result still has every row that is known to match.
        let (retained_rows, shown_writes) =
            self.load_retained_rows(log, &query.key, record_id).unwrap_or_default();
        Derived::new(parent, binding, retained_rows, shown_writes)
    }

    /// Loads the retained rows of the queries that were derived from `parent_ids` while those were hidden.
    pub(super) fn reload_derived_rows(&mut self, log: &WriteLog, parent_ids: &[QueryId]) {
        for id in self.list_derived_queries(|item| parent_ids.contains(&item.parent_id)) {
            let query = &self.by_id[&id];
            let record_id = self.get_current_source(query).get_record_id();
            let stored = self.load_retained_rows(log, &query.key, record_id).unwrap_or_default();
            if let Some(derived) = &mut self.get_query(id).derived {
                (derived.retained_rows, derived.shown_writes) = stored;
            }
        }
    }

    pub fn release_parent(&mut self, derived: Option<Box<Derived>>) {
        self.release_dependents(derived.map(|derived| derived.parent_id));
    }

    /// Drops the retained rows of the derived queries whose parent's stored rows are deleted.
    pub(super) fn forget_derived_rows(&mut self, is_deleted: impl Fn(&Query) -> bool) {
        for id in self.list_derived_queries(|item| is_deleted(&self.by_id[&item.parent_id])) {
            self.get_query(id).derived.iter_mut().for_each(|item| item.retained_rows.clear());
        }
    }

    /// Decides which fields of each large set are indexed, from the catalog.
    pub fn define_indexes(&mut self) {
        let Some(catalog) = &self.catalog else { return };
        let indexes =
            catalog.queries.iter().map(|plan| (plan.id, IndexDefinition::new(catalog, plan)));
        self.indexes = indexes.filter(|(_, index)| index.id != 0).collect();
        self.has_set_work |= self.by_id.values().any(|query| query.working_set.is_some());
    }

    pub fn advance_derived_queries(&mut self) -> TaskResult {
        for id in self.list_derived_queries(|_| true) {
            if self.advance_derived_query(id)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn advance_derived_query(&mut self, id: QueryId) -> TaskResult {
        let Some(parent_id) = self.by_id[&id].derived.as_ref().map(|derived| derived.parent_id)
        else {
            return Ok(false);
        };
        let Some(set) = self.by_id[&parent_id].get_shown_set() else { return Ok(false) };
        let (format, pages) = (set.format.clone(), set.pages.clone());
        self.advance_scan(id, &format, &pages).map_err(|error| (Some(parent_id), error))
    }

    /// Works toward the results of the derived queries over the next `pages` of a set, so that they
    /// change together with it. Returns false once they are ready.
    pub fn advance_scans(
        &mut self,
        parent_id: QueryId,
        format: &SetFormat,
        pages: &Pages,
    ) -> Result<bool, SetError> {
        for id in self.list_derived_queries(|derived| derived.parent_id == parent_id) {
            if self.advance_scan(id, format, pages)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Scans the next `pages` of a set for the queries that opened while their confirmation waited.
    /// One that has rows must not lose them. Its first scan fitted into that wait, so this one is short.
    pub(super) fn finish_scans(
        &mut self,
        parent_id: QueryId,
        pages: &Pages,
    ) -> Result<(), SetError> {
        let working = self.by_id[&parent_id].working_set.as_ref().ok_or(SetError::Mismatch)?;
        let format = working.format.clone();
        for id in self.list_derived_queries(|candidate| candidate.parent_id == parent_id) {
            let has_rows = self.get_rows(id).0.is_some();
            let mut steps = 0..if has_rows { usize::MAX } else { IMMEDIATE_PAGE_COUNT };
            while steps.next().is_some() && self.advance_scan(id, &format, pages)? {}
        }
        Ok(())
    }

    fn advance_scan(
        &mut self,
        id: QueryId,
        format: &SetFormat,
        pages: &Pages,
    ) -> Result<bool, SetError> {
        let Some(mut derived) = self.get_query(id).derived.take() else { return Ok(false) };
        let (shown, index) =
            (self.by_id[&derived.parent_id].get_shown_set(), self.indexes.get(&format.plan.id));
        let result = derived.advance_scan(&self.store, (format, pages), shown, index);
        self.get_query(id).derived = Some(derived);
        result
    }

    /// Recomputes the derived queries whose parent has changed.
    pub fn update_derived_queries(&mut self) {
        for id in self.list_derived_queries(|item| item.rows.0.is_none()) {
            let earlier = self.by_id[&id]
                .earlier_id
                .and_then(|earlier_id| self.by_id[&earlier_id].derived.as_ref());
            let rows = earlier.and_then(|earlier| earlier.encode_shown_writes(&self.overlay));
            self.get_query(id)
                .derived
                .iter_mut()
                .for_each(|item| item.inherited_rows = rows.clone());
        }
        for id in self.list_derived_queries(|_| true) {
            let Some(mut derived) = self.get_query(id).derived.take() else { continue };
            let parent_rows = self.get_membership_rows(derived.parent_id);
            let parent = self.by_id[&derived.parent_id].confirmed.as_ref();
            derived.update_rows(&mut self.overlay, parent, parent_rows);
            self.get_query(id).derived = Some(derived);
        }
    }

    fn list_derived_queries(&self, is_selected: impl Fn(&Derived) -> bool) -> Vec<QueryId> {
        let selected = self
            .by_id
            .iter()
            .filter(|(_, query)| query.derived.as_deref().is_some_and(&is_selected));
        selected.map(|(&id, _)| id).collect()
    }
}
