//! After a change of the catalog, a query shows its earlier version until the current one has rows.
//!
//! An earlier version with a membership is the query's own `confirmed`. A derived or composed one is
//! a second query with the same key, whose inputs are loaded but not subscribed.

use std::sync::Arc;

use foldhash::HashSet;
use muster_overlay::InheritedRows;

use super::derived::IMMEDIATE_PAGE_COUNT;
use super::{Effect, Queries};
use crate::binding::Binding;
use crate::definition::{Compatibility, Definition};
use crate::derived::Derived;
use crate::query::{Composed, Query};
use crate::store::format_retired_key;
use crate::write_log::WriteLog;
use crate::{Error, QueryId};

impl Queries {
    /// Follows a change of the catalog.
    pub(super) fn define_versions(&mut self) {
        let definitions = self.catalog.iter().flat_map(Definition::list_definitions);
        self.definitions = definitions
            .map(|definition| {
                (definition.get_name().clone(), (definition.compute_id(), Arc::new(definition)))
            })
            .collect();
        self.has_unsaved_definitions = true;
        // The next membership is stored only together with them.
        if self.save_definitions().and_then(|()| self.store.finish_batch()).is_err() {
            let _ = self.store.abort_batch();
        }
    }

    /// Leaves the batch open.
    pub(super) fn save_definitions(&mut self) -> Result<(), Error> {
        let Some(catalog) = self.catalog.as_ref().filter(|_| self.has_unsaved_definitions) else {
            return Ok(());
        };
        let names = catalog.queries.iter().map(|plan| plan.get_definition_name());
        let names =
            Vec::from_iter(names.chain(catalog.composed_queries.iter().map(|query| &*query.name)));
        self.store.save_definitions(self.definitions.values(), &names)
    }

    /// The version of `query` whose rows the application gets.
    pub(super) fn get_shown_version<'a>(&'a self, query: &'a Query) -> &'a Query {
        query.earlier_id.map_or(query, |id| &self.by_id[&id])
    }

    /// Call it before query `id` is bound again. If the catalog has replaced the derived or composed
    /// definition that it shows, or the claims have widened, that becomes its earlier version.
    /// Returns the inputs to release.
    pub(super) fn keep_shown_version(&mut self, id: QueryId) -> Vec<QueryId> {
        let definition_id =
            self.definitions.get(&self.by_id[&id].name).map(|definition| definition.0);
        let is_widened = self.by_id[&id].derived.iter().any(|item| self.can_show(&item.binding));
        let query = self.get_query(id);
        let is_replaced =
            std::mem::replace(&mut query.definition_id, definition_id) != definition_id;
        (query.is_version_stored, query.needs_earlier_version) = (false, true);
        if !(is_replaced || is_widened)
            || query.shows_earlier_version()
            || !query.has_computed_rows()
        {
            return Vec::new();
        }
        let mut earlier = query.create_earlier_version();
        (earlier.derived, earlier.composed) = (query.derived.take(), query.composed.take());
        earlier
            .derived
            .iter_mut()
            .for_each(|item| item.accepts_missing_columns = !item.has_every_column);
        let input_ids = earlier.list_input_ids();
        input_ids.iter().for_each(|&input_id| self.get_query(input_id).reader_count += 1);
        self.insert_earlier_version(id, earlier);
        input_ids
    }

    fn insert_earlier_version(&mut self, id: QueryId, earlier: Query) -> QueryId {
        let earlier_id = self.create_query_id();
        self.by_id.insert(earlier_id, earlier);
        self.get_query(id).earlier_id = Some(earlier_id);
        earlier_id
    }

    pub(super) fn release_earlier_version(&mut self, id: QueryId) {
        let earlier = self
            .get_query(id)
            .earlier_id
            .take()
            .and_then(|earlier_id| self.by_id.remove(&earlier_id));
        self.release_readers(earlier.iter().flat_map(Query::list_input_ids).collect());
    }

    fn release_readers(&mut self, input_ids: Vec<QueryId>) {
        for id in input_ids {
            self.get_query(id).reader_count -= 1;
            self.remove_query_if_unused(id);
        }
    }

    /// Call it with updated results. Returns whether they must be updated again.
    pub(super) fn switch_versions(&mut self, log: &mut WriteLog) -> bool {
        let is_unsettled = |query: &Query| {
            query.is_used() && (!query.is_version_stored || query.shows_earlier_version())
        };
        let unsettled = self.by_id.iter().filter(|(_, query)| is_unsettled(query));
        let mut has_changed = false;
        for id in Vec::from_iter(unsettled.map(|(&id, _)| id)) {
            if !self.by_id.get(&id).is_some_and(is_unsettled) {
                continue;
            }
            match self.switch_version(log, id) {
                Ok(has_switched) => has_changed |= has_switched,
                Err(error) => {
                    has_changed = true;
                    let _ = self.store.abort_batch();
                    self.effects.push_back(Effect::Error(error.to_string()));
                    self.recover_confirmed_store(&error);
                }
            }
        }
        has_changed
    }

    fn switch_version(&mut self, log: &mut WriteLog, id: QueryId) -> Result<bool, Error> {
        let mut has_changed = false;
        if self.by_id[&id].earlier_id.is_some_and(|earlier_id| !self.has_inputs(earlier_id))
            && (!self.is_current_version_ready(id) || self.delay_switch(log, id))
        {
            self.release_earlier_version(id);
            (self.get_query(id).needs_earlier_version, has_changed) = (true, true);
        }
        let query = self.get_query(id);
        if std::mem::take(&mut query.needs_earlier_version)
            && (query.confirmed.is_none() || !query.is_computed() && log.has_undecided_write())
            && query.earlier_id.is_none()
        {
            has_changed |= self.load_earlier_version(log, id)?;
        }
        // The rows of a version that has just been loaded are not computed yet.
        let is_comparable =
            !has_changed || !log.has_undecided_write() || self.by_id[&id].earlier_id.is_none();
        if is_comparable && self.is_current_version_ready(id) && !self.delay_switch(log, id) {
            if self.by_id[&id].shows_earlier_version() {
                has_changed = true;
                if log.has_undecided_write() {
                    self.inherit_written_rows(id);
                }
            }
            self.show_current_version(id)?;
        }
        Ok(has_changed)
    }

    /// The rows that pending writes affect in the shown version of query `id`, one item for each of its
    /// memberships, and the queries that have the memberships of the current version.
    fn export_written_rows(&self, id: QueryId) -> (Vec<InheritedRows>, Vec<QueryId>) {
        let query = &self.by_id[&id];
        let earlier = query.earlier_id.map(|earlier_id| &self.by_id[&earlier_id]);
        let source_ids = earlier.map_or(vec![id], Query::list_input_ids);
        let target_ids = if query.is_computed() { query.list_input_ids() } else { vec![id] };
        let export_rows = |&source_id: &QueryId| {
            let derived = earlier.and_then(|earlier| earlier.derived.as_ref()?.find_evaluator());
            let mut rows = self.overlay.export_shown_rows(source_id, derived)?;
            rows.needs_implication = source_ids.len() > 1 || target_ids.len() > 1;
            Some(rows)
        };
        // A version whose inputs were replaced has no rows. The overlay has passed those on itself.
        let sources = source_ids.iter().filter(|_| earlier.is_none_or(Query::has_computed_rows));
        (sources.filter_map(export_rows).collect(), target_ids)
    }

    /// Gives the current version of query `id` the rows that pending writes keep in the shown one.
    fn inherit_written_rows(&mut self, id: QueryId) {
        let (sources, target_ids) = self.export_written_rows(id);
        for rows in &sources {
            for &target_id in &target_ids {
                let derived =
                    self.by_id.get_mut(&id).and_then(|item| item.derived.as_mut()?.get_evaluator());
                self.overlay.import_shown_rows(target_id, derived, rows);
            }
        }
    }

    fn can_inherit_written_rows(&self, id: QueryId) -> bool {
        let (sources, target_ids) = self.export_written_rows(id);
        let derived = self.by_id[&id].derived.as_deref().and_then(Derived::find_evaluator);
        self.overlay.can_import_shown_rows(&target_ids, derived, &sources)
    }

    /// Whether query `id` is held at its earlier version, because the current one lacks a written row.
    /// A blocked write can wait for long, so it holds the query only if that row cannot be inherited.
    /// A row with a hashed key never can.
    fn delay_switch(&mut self, log: &WriteLog, id: QueryId) -> bool {
        let query = &self.by_id[&id];
        if !query.shows_earlier_version() || !log.has_undecided_write() {
            return false;
        }
        let versions = [query, self.get_shown_version(query)];
        let source_ids = versions.into_iter().flat_map(Query::list_input_ids).chain([id]);
        let decided_id = log.get_verdicts().decided_id;
        if source_ids.into_iter().any(|source_id| self.has_hashed_write(source_id, decided_id))
            || self.would_lose_write(id, decided_id)
        {
            return true;
        }
        if log.get_blocked_write().is_some() && self.can_inherit_written_rows(id) {
            return false;
        }
        let is_composed =
            query.composed.is_some() || self.get_shown_version(query).composed.is_some();
        let derived_rows = query.derived.as_ref().map(|derived| derived.rows.clone());
        let next_rows = (derived_rows
            .or(query.composed.as_ref().map(|composed| composed.rows.clone())))
        .unwrap_or_else(|| self.get_membership_rows(id));
        let rows = self.get_rows(id);
        let [written, next_written] = [&rows, &next_rows]
            .map(|item| Vec::from_iter(item.iter_rows().filter(|row| row.has_pending_writes())));
        let lacks_key = || {
            let keys = HashSet::from_iter(next_rows.iter_rows().map(|row| row.get_key()));
            written.iter().any(|row| !keys.contains(row.get_key()))
        };
        // The keys of a composed query differ from those of other versions.
        match is_composed {
            true => !written.is_empty() && next_rows.len() < rows.len(),
            false => next_written.len() < written.len() && lacks_key(),
        }
    }

    /// Inputs that were stored before the earlier version's would show older rows than those on the screen.
    fn is_current_version_ready(&self, id: QueryId) -> bool {
        let query = &self.by_id[&id];
        if !query.is_computed() {
            return query.confirmed.is_some();
        }
        let get_ordinal = |source: &Query| {
            source.confirmed.as_ref().map(|confirmed| confirmed.checkpoint.ordinal)
        };
        let input = self.get_current_source(query);
        query.has_computed_rows()
            && query.derived.as_ref().is_none_or(|derived| derived.has_every_column)
            && (input.is_current || get_ordinal(input) >= get_ordinal(self.get_source(query)))
    }

    /// The switch stands even if the store fails. After a restart it then happens again.
    fn show_current_version(&mut self, id: QueryId) -> Result<(), Error> {
        let has_switched = self.by_id[&id].shows_earlier_version();
        self.release_earlier_version(id);
        let query = self.get_query(id);
        query.is_version_stored = true;
        if has_switched && query.is_computed() {
            query.is_hidden = false;
            query.derived.iter_mut().for_each(|item| item.retained_rows.clear());
            self.clear_membership(id);
        }
        let query = &self.by_id[&id];
        if has_switched {
            self.store.delete_earlier_rows(&query.key, query.get_record_id())?;
        }
        self.store.save_shown_definition(&query.key, query.definition_id)?;
        self.delete_retired_parent(id)?;
        self.store.finish_batch()
    }

    /// After a catalog's rollback, the store can have older rows of the parent that the derived query `id` shows.
    /// They must not stand in for that parent when the catalog changes again.
    fn delete_retired_parent(&mut self, id: QueryId) -> Result<(), Error> {
        let Some(derived) = &self.by_id[&id].derived else { return Ok(()) };
        let Some(parent_plan_id) = derived.binding.plan.parent else { return Ok(()) };
        let key = format_retired_key(&self.by_id[&derived.parent_id].key, parent_plan_id);
        if self.ids_by_key.contains_key(&key) {
            return Ok(());
        }
        if self.closed_memberships.contains_key(&key) {
            self.reset_evidence();
        }
        self.store.delete_retired_query(&key)
    }

    /// Whether the earlier version `id` has the memberships that it was defined for.
    fn has_inputs(&mut self, id: QueryId) -> bool {
        let query = &self.by_id[&id];
        if let Some(composed) = &query.composed {
            return self.find_composed_inputs(composed).is_some();
        }
        let parent = self.get_current_source(query).confirmed.as_ref();
        let plan = parent.map(|confirmed| confirmed.binding.plan.clone());
        plan.zip(self.get_query(id).derived.as_mut())
            .is_some_and(|(plan, item)| item.can_read(&plan))
    }

    /// Returns whether the store has an earlier version with its inputs.
    fn load_earlier_version(&mut self, log: &mut WriteLog, id: QueryId) -> Result<bool, Error> {
        self.get_query(id).has_hidden_version = false;
        let Query { name, key, definition_id, .. } = &self.by_id[&id];
        for (definition, was_shown) in
            self.store.load_earlier_definitions((name, key), *definition_id)?
        {
            // An input that the catalog still has is kept up to date, so a definition that this
            // query has never shown would stand in for the current one for ever.
            let mut plans = self.catalog.iter().flat_map(|catalog| &catalog.queries);
            let is_outdated = match &definition {
                Definition::Derived { parent, .. } => plans.all(|plan| plan.id != parent.id),
                Definition::Composed { .. } => true,
            };
            let is_needed = was_shown || is_outdated && !self.is_current_version_ready(id);
            if is_needed && self.attach_earlier_version(log, id, &definition, was_shown)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn attach_earlier_version(
        &mut self,
        log: &mut WriteLog,
        id: QueryId,
        definition: &Definition,
        was_shown: bool,
    ) -> Result<bool, Error> {
        let mut earlier = self.by_id[&id].create_earlier_version();
        // The arguments or the claims may not fit this version.
        let Ok(inputs) = self.list_shared_inputs(definition, &earlier.arguments) else {
            return Ok(false);
        };
        let mut keys = Vec::new();
        for (plan, arguments) in &inputs {
            let key = self.find_equal_key(&plan.name, &plan.parameters, arguments);
            let stored_key = self.store.find_stored_key(&key, plan.id)?;
            keys.extend(stored_key.or(was_shown.then_some(key)));
        }
        if keys.len() < inputs.len() {
            return Ok(false);
        }
        let mut input_ids = Vec::new();
        let result = keys.into_iter().zip(&inputs).try_for_each(|(key, (plan, arguments))| {
            let input_id = match self.ids_by_key.get(&key) {
                Some(&input_id) => input_id,
                None => self.add_query(log, Query::new(key, &plan.name, arguments.clone()))?,
            };
            self.get_query(input_id).reader_count += 1;
            input_ids.push(input_id);
            Ok(())
        });
        match definition {
            _ if result.is_err() => {}
            Definition::Derived { plan, parent } => {
                let binding = Binding::from_arguments(
                    plan,
                    &earlier.arguments,
                    &self.claims,
                    self.get_clock(),
                )
                .ok();
                earlier.derived = binding.map(|binding| {
                    Box::new(self.load_derived(
                        log,
                        &earlier,
                        binding,
                        (input_ids[0], parent.clone()),
                    ))
                });
            }
            Definition::Composed { plan, .. } => {
                earlier.composed = Composed::new(
                    plan,
                    (&earlier.arguments, self.get_clock()),
                    &inputs,
                    &input_ids,
                )
                .ok()
                .map(Box::new);
            }
        }
        // If a successor of its parent lacks a column, the store may still have the parent itself.
        if let Some(derived) = &mut earlier.derived {
            let parent = self.by_id[&derived.parent_id].confirmed.as_ref();
            derived.accepts_missing_columns = parent.is_some_and(|parent| {
                derived.get_compatibility(&parent.binding.plan) == Compatibility::Partial
            });
        }
        self.get_query(id).has_hidden_version |=
            was_shown && input_ids.iter().any(|input_id| self.by_id[input_id].is_hidden);
        if !earlier.is_computed() {
            self.release_readers(input_ids);
            return result.map(|()| false);
        }
        let earlier_id = self.insert_earlier_version(id, earlier);
        if !self.has_inputs(earlier_id) {
            self.release_earlier_version(id);
            return Ok(false);
        }
        // A result that is on the screen must not be `loading` in between.
        let is_shown = self.by_id[&id].shown.as_ref().is_some_and(|shown| shown.position.is_some());
        let page_count_max = if is_shown { usize::MAX } else { IMMEDIATE_PAGE_COUNT };
        self.advance_scan_at_once(log, earlier_id, page_count_max);
        Ok(true)
    }
}
