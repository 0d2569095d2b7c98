//! Composed queries: subscribing to their parts, and following those parts' results.

use std::collections::BTreeSet;

use muster_overlay::{Composition, PartInput};

use super::Queries;
use crate::definition::{Definition, is_part_compatible};
use crate::query::{Composed, Query};
use crate::sets::ShownSet;
use crate::write_log::WriteLog;
use crate::{Error, QueryId, QueryStatus, Rows};

impl Queries {
    /// If the catalog composes query `id`, subscribes to its parts in place of earlier ones.
    pub(super) fn attach_parts(&mut self, log: &mut WriteLog, id: QueryId) -> Result<(), Error> {
        let previous = self.get_query(id).composed.take();
        let composed = self.create_composed(log, id).map(|mut composed| {
            if let Some((new, old)) = composed.as_mut().zip(previous.as_ref())
                && new.columns == old.columns
            {
                new.rows = old.rows.clone();
            }
            self.get_query(id).composed = composed.map(Box::new);
        });
        self.release_parts(previous);
        composed
    }

    fn create_composed(
        &mut self,
        log: &mut WriteLog,
        id: QueryId,
    ) -> Result<Option<Composed>, Error> {
        let Query { name, arguments, .. } = &self.by_id[&id];
        let Some((_, definition)) = self.definitions.get(name).cloned() else { return Ok(None) };
        let Definition::Composed { plan, .. } = &*definition else { return Ok(None) };
        let (inputs, arguments) =
            (self.list_shared_inputs(&definition, arguments)?, arguments.clone());
        let mut part_ids = Vec::new();
        let added = inputs.iter().try_for_each(|(part, arguments)| {
            let part_id = self.find_or_add_query(log, &part.name, arguments.clone())?;
            self.get_query(part_id).dependent_count += 1;
            part_ids.push(part_id);
            Ok(())
        });
        let composed = added
            .and_then(|()| Composed::new(plan, (&arguments, self.get_clock()), &inputs, &part_ids));
        // An earlier version may have read one of the parts as a large set.
        let set_part_id = composed.as_ref().ok().and_then(Composed::find_set_part_id);
        for &part_id in part_ids.iter().filter(|&&part_id| Some(part_id) != set_part_id) {
            if self.by_id[&part_id].asks_for_set() && plan.find_parent_name().is_none() {
                self.end_subscription(part_id);
                let part = self.get_query(part_id);
                (part.requests_set, part.working_set) = (false, None);
            }
        }
        composed.map(Some).inspect_err(|_| self.release_dependents(part_ids))
    }

    pub(super) fn release_parts(&mut self, composed: Option<Box<Composed>>) {
        self.release_dependents(composed.into_iter().flat_map(|composed| composed.part_ids));
    }

    /// Removes from `query_ids` the parts of each composed query that has a part outside it. Their
    /// changes stay staged, as parts at different positions would show a state that never existed.
    pub(super) fn remove_incomplete_parts(&self, query_ids: &mut BTreeSet<QueryId>) {
        let used = self.by_id.values().filter(|query| query.is_used());
        for composed in used.filter_map(|query| query.composed.as_ref()) {
            // A large set has its own confirmations. Until the first, an earlier version may read the parts.
            let first_part = &self.by_id[&composed.part_ids[0]];
            let has_set = first_part.asks_for_set()
                && (first_part.reader_count == 0 || first_part.get_shown_set().is_some());
            if !has_set && !composed.part_ids.iter().all(|id| query_ids.contains(id)) {
                query_ids.retain(|id| !composed.part_ids.contains(id));
            }
        }
    }

    /// Adds to `query_ids` the composed queries whose parts it has.
    pub(super) fn add_composed_ids(&self, query_ids: &mut Vec<QueryId>) {
        for (&id, query) in self.by_id.iter().filter(|(_, query)| query.is_used()) {
            if query
                .composed
                .as_ref()
                .is_some_and(|composed| query_ids.contains(&composed.part_ids[0]))
            {
                query_ids.push(id);
            }
        }
    }

    pub(super) fn update_composed_queries(&mut self) {
        let composed = self.by_id.iter().filter(|(_, query)| query.composed.is_some());
        for id in composed.map(|(&id, _)| id).collect::<Vec<_>>() {
            let mut composed = self.get_query(id).composed.take();
            composed.iter_mut().for_each(|item| self.update_composed(id, item));
            self.get_query(id).composed = composed;
        }
    }

    /// Makes part `id` subscribe as a large set. Returns false if it cannot, or already did.
    pub(super) fn request_set_part(&mut self, id: QueryId) -> bool {
        let used = self.by_id.values().filter(|query| query.is_used());
        let mut queries = used.filter_map(|query| query.composed.as_ref());
        let composed = queries.find(|query| query.find_set_part_id() == Some(id));
        let Some(part_ids) = composed.map(|composed| composed.part_ids.clone()) else {
            return false;
        };
        if std::mem::replace(&mut self.get_query(id).requests_set, true) {
            return false;
        }
        // The clock's part has waited for this one, and no later checkpoint need name it.
        part_ids.into_iter().for_each(|part_id| self.end_subscription(part_id));
        true
    }

    /// Part `id` has become a large set. The parts that have waited for it subscribe again, because no
    /// later checkpoint need name them.
    pub(super) fn resume_waiting_parts(&mut self, id: QueryId) {
        let all = self.by_id.values().filter_map(|query| query.composed.as_ref());
        let part_ids = all
            .filter(|candidate| candidate.find_set_part_id() == Some(id))
            .flat_map(|item| &item.part_ids[1..]);
        for part_id in Vec::from_iter(part_ids.copied()) {
            if !self.by_id[&part_id].is_current {
                self.end_subscription(part_id);
            }
        }
    }

    /// The part of `composed` whose large set is its result.
    fn find_set_part(&self, composed: &Composed) -> Option<&Query> {
        let part = &self.by_id[&composed.find_set_part_id()?];
        let stored = &part.get_shown_set()?.query.plan;
        let is_compatible =
            is_part_compatible(&composed.plan.parts[0], &composed.part_plans[0], stored)
                && stored.output == composed.part_plans[0].output
                && composed.plan.can_be_large_set(stored);
        let has_clock = composed.part_ids.iter().all(|id| self.by_id[id].confirmed.is_some());
        (is_compatible && has_clock).then_some(part)
    }

    /// The large set that is the result of `query`: its own, or that of its part.
    pub(super) fn find_result_set<'a>(&'a self, query: &'a Query) -> Option<&'a ShownSet> {
        let part = query.get_shown_composed().and_then(|composed| self.find_set_part(composed));
        part.unwrap_or(query).get_shown_set()
    }

    /// For each part, the query that has its rows. Until the parts are confirmed, that can be another
    /// one, whose stored rows are from a catalog that numbered the parts differently.
    pub(super) fn find_composed_inputs(&self, composed: &Composed) -> Option<Vec<QueryId>> {
        if self.find_set_part(composed).is_some() {
            return Some(composed.part_ids.clone());
        }
        // The result of a large set may have only its first rows.
        let get_confirmed = |id: &QueryId| {
            self.by_id[id].confirmed.as_ref().filter(|confirmed| confirmed.set.is_none())
        };
        let find_input = |index: usize| {
            let (part, plan) = (&composed.plan.parts[index], &composed.part_plans[index]);
            let mut ids = std::iter::once(&composed.part_ids[index]).chain(&composed.part_ids);
            ids.find(|id| {
                get_confirmed(id).is_some_and(|confirmed| {
                    is_part_compatible(part, plan, &confirmed.binding.plan)
                })
            })
        };
        let ids: Vec<_> = (0..composed.part_ids.len())
            .map(|index| find_input(index).copied())
            .collect::<Option<_>>()?;
        // Parts that were stored at different times would show a state that the database never had.
        let get_position = |id| get_confirmed(id).map(|confirmed| confirmed.checkpoint.position);
        let has_one_position = ids.iter().all(|id| get_position(id) == get_position(&ids[0]));
        // While a list becomes a large set, the clock advances. No row is computed from it.
        (has_one_position || composed.find_set_part_id().is_some()).then_some(ids)
    }

    fn update_composed(&mut self, id: QueryId, composed: &mut Composed) {
        if let Some(set) = self.find_set_part(composed).and_then(Query::get_shown_set) {
            (composed.error, composed.part_rows, composed.composition) = Default::default();
            composed.rows = set.rows.clone();
            return;
        }
        let Some(input_ids) = self.find_composed_inputs(composed) else {
            (composed.rows, composed.error, composed.part_rows) = Default::default();
            return;
        };
        let part_rows = Vec::from_iter(input_ids.iter().map(|&id| self.get_membership_rows(id)));
        let parts = || input_ids.iter().map(|id| &self.by_id[id]);
        let ordinals = parts().filter_map(|part| Some(part.confirmed.as_ref()?.checkpoint.ordinal));
        // The result of a part does not show its undecided rows.
        let is_decided = |rows: &Rows| rows.0.iter().all(|result| !result.is_awaiting_confirmation);
        if part_rows.len() == composed.part_rows.len()
            && part_rows.iter().all(is_decided)
            && ordinals.eq(composed.composition.iter_ordinals())
            && part_rows.iter().zip(&composed.part_rows).all(|(new, old)| new.is_same(old))
        {
            return;
        }
        let (key, record_id) = (&self.by_id[&id].key, parts().find_map(Query::get_record_id));
        if composed.part_rows.is_empty() {
            // Without them the result is still the parts' rows plus the pending writes.
            let (held_keys, _) = self.store.load_retained_rows(key, record_id).unwrap_or_default();
            composed.composition.stored_keys = held_keys;
        }
        let mut undecided_rows = self.overlay.list_undecided_rows(&input_ids).into_iter();
        let inputs = parts().zip(&input_ids).zip(&part_rows).map(|((part, &id), rows)| {
            Some(PartInput {
                plan: &part.get_shown_binding()?.plan,
                result: rows.0.as_deref()?,
                replaced_members: self.overlay.list_replaced_members(id),
                undecided_rows: undecided_rows.next()?,
                unlinked_keys: self.overlay.list_unlinked_rows(id, &input_ids),
                ordinal: part.confirmed.as_ref()?.checkpoint.ordinal,
            })
        });
        let inputs: Option<Vec<_>> = inputs.collect();
        let previous = composed.rows.0.as_ref();
        match inputs.as_ref().map(|inputs| {
            composed.composition.update_result(
                &composed.plan,
                &composed.parameters,
                inputs,
                previous,
            )
        }) {
            Some(Some(Ok(result))) => (composed.rows, composed.error) = (Rows(Some(result)), None),
            // The earlier rows could show a write that is rejected by now, so they are computed again.
            Some(Some(Err(error))) => {
                let mut composition = Composition::default();
                composition.ignores_errors = true;
                let (plan, parameters) = (&composed.plan, &composed.parameters);
                let result = inputs.and_then(|inputs| {
                    composition.update_result(plan, parameters, &inputs, previous)?.ok()
                });
                (composed.rows, composed.error) = (Rows(result), Some(error.to_string()))
            }
            Some(None) if !parts().any(Query::is_rebinding) => {
                let message = "a column has changed its type; deploy a catalog for the new schema";
                (composed.rows, composed.error) = (Rows(None), Some(message.to_owned()));
            }
            _ => (composed.rows, composed.error) = (Rows(None), None),
        }
        composed.part_rows = part_rows;
        let held_keys = composed.composition.encode_held_keys();
        composed.unsaved_keys = record_id.zip(
            Some(held_keys).filter(|candidate| *candidate != composed.composition.stored_keys),
        );
    }

    /// Stores the keys of the written rows that the composed queries keep beyond their LIMITs.
    pub(super) fn save_held_keys(&mut self) -> Result<(), Error> {
        // An earlier version has its rows under the same key, for as long as it is shown.
        let shown = self.by_id.iter_mut().filter(|(_, query)| !query.shows_earlier_version());
        let changes = shown
            .filter_map(|(&id, query)| Some((id, query.composed.as_mut()?.unsaved_keys.take()?)));
        for (id, (record_id, held_keys)) in Vec::from_iter(changes) {
            self.write_retained_rows(id, record_id, &held_keys, 0)?;
            if let Some(composed) = &mut self.get_query(id).composed {
                composed.composition.stored_keys = held_keys;
            }
        }
        Ok(())
    }

    pub(super) fn find_oldest_part(&self, composed: &Composed) -> Option<&Query> {
        let parts = composed.part_ids.iter().map(|id| &self.by_id[id]);
        let get_ordinal =
            |part: &&Query| part.confirmed.as_ref().map(|confirmed| confirmed.checkpoint.ordinal);
        self.find_set_part(composed).or_else(|| parts.min_by_key(get_ordinal))
    }

    /// The status of the part that is furthest from `Current`.
    pub(super) fn get_composed_status(&self, composed: &Composed) -> QueryStatus {
        let has_set = self.by_id[&composed.part_ids[0]].asks_for_set();
        let own = match (&composed.error, &composed.rows.0) {
            _ if has_set && composed.plan.find_parent_name().is_some() => QueryStatus::Error {
                message: "its parent is a large set that reads the server's time; read the time \
                          in the derived query instead"
                    .into(),
            },
            (Some(message), _) => QueryStatus::Error { message: message.clone() },
            (None, None) => QueryStatus::Loading,
            (None, Some(_)) => QueryStatus::Current,
        };
        let parts = composed.part_ids.iter().map(|id| self.get_query_status(&self.by_id[id]));
        let get_rank = |status: &QueryStatus| match *status {
            QueryStatus::Hidden => (0, 0),
            QueryStatus::Error { .. } => (1, 0),
            QueryStatus::Loading => (2, 0),
            QueryStatus::Stale { confirmed_at_ms } => (3, confirmed_at_ms),
            QueryStatus::Current => (4, 0),
        };
        parts.fold(own, |left, right| std::cmp::min_by_key(left, right, get_rank))
    }
}
