//! Keeps a count's earlier, derived version subscribed while a blocked write delays the switch to the current one.
//!
//! A row with a hashed key cannot pass between the versions. Without a subscription, the earlier
//! one would show its other rows unchanged for as long as the write is blocked.

use muster_plan::Output;

use super::Queries;
use crate::binding::Binding;
use crate::query::{KeptVersion, Query};
use crate::write_log::WriteLog;
use crate::{JsonObject, QueryId};

impl Queries {
    /// Returns whether a node updates the version that query `id` shows.
    pub(super) fn keep_version_subscribed(&mut self, log: &mut WriteLog, id: QueryId) -> bool {
        let query = &self.by_id[&id];
        if query.kept_version != KeptVersion::Unsubscribed {
            return query.kept_version == KeptVersion::Subscribed;
        }
        let is_subscribed = (query.earlier_id).is_some_and(|own| {
            self.have_equal_counts(id) && self.subscribe_earlier_inputs(log, own)
        });
        if is_subscribed {
            self.get_query(id).kept_version = KeptVersion::Subscribed;
        }
        is_subscribed
    }

    /// Whether both versions of query `id` are proven to count the same rows under the same columns.
    /// Otherwise the earlier one would not be the server's result for the application's catalog.
    fn have_equal_counts(&self, id: QueryId) -> bool {
        let query = &self.by_id[&id];
        let earlier = query.earlier_id.map(|own| &self.by_id[&own]);
        let versions = [earlier, Some(query).filter(|own| own.is_computed())].map(|computed| {
            let Some(computed) = computed else {
                return Some((&query.confirmed.as_ref()?.binding, (id, None)));
            };
            let derived = computed.derived.as_ref()?;
            let parent = &self.by_id[&derived.parent_id].confirmed.as_ref()?.binding.plan;
            let evaluator = derived.find_evaluator().filter(|_| parent.limit.is_none())?;
            Some((&derived.binding, (derived.parent_id, Some(evaluator))))
        });
        let [Some(earlier), Some(current)] = versions else { return false };
        let is_one_count = |binding: &Binding| {
            matches!(&binding.plan.output, Output::Groups { group_fields, .. } if group_fields.is_empty())
                && binding.plan.fields.len() == binding.plan.key_fields.len()
        };
        is_one_count(earlier.0)
            && is_one_count(current.0)
            && earlier.0.columns == current.0.columns
            && self.overlay.have_equal_conditions([earlier.1, current.1])
    }

    /// Returns false unless the catalog still has the plan of every input.
    fn subscribe_earlier_inputs(&mut self, log: &mut WriteLog, earlier_id: QueryId) -> bool {
        let (input_ids, mut opened_ids) = (self.by_id[&earlier_id].list_input_ids(), Vec::new());
        for input_id in &input_ids {
            let Query { name, arguments, confirmed, .. } = &self.by_id[input_id];
            let plan = self.catalog.as_ref().and_then(|catalog| catalog.find_query(name));
            if plan.map(|own| own.id) == confirmed.as_ref().map(|own| own.binding.plan.id)
                && let Ok(id) =
                    self.find_or_add_query(log, &name.clone(), JsonObject::clone(arguments))
            {
                self.get_query(id).dependent_count += 1;
                opened_ids.push(id);
            }
        }
        let has_every_input = opened_ids == input_ids;
        if !has_every_input {
            self.release_dependents(opened_ids);
        }
        has_every_input
    }

    /// Ends that subscription after the last verdict, or if a node refuses it. Returns whether it did.
    pub(super) fn review_kept_version(&mut self, log: &WriteLog, id: QueryId) -> bool {
        let query = &self.by_id[&id];
        if query.kept_version != KeptVersion::Subscribed {
            return false;
        }
        let mut source_ids = self.get_shown_version(query).list_input_ids().into_iter().chain([id]);
        if log.has_undecided_write() && source_ids.all(|own| self.by_id[&own].error.is_none()) {
            return false;
        }
        self.unsubscribe_kept_version(id);
        self.get_query(id).kept_version = KeptVersion::Ended;
        true
    }

    /// Call it before query `id` is bound again, or loses its earlier version.
    pub(super) fn unsubscribe_kept_version(&mut self, id: QueryId) {
        let query = self.get_query(id);
        let state = std::mem::replace(&mut query.kept_version, KeptVersion::Unsubscribed);
        if let Some(earlier_id) = query.earlier_id.filter(|_| state == KeptVersion::Subscribed) {
            self.release_dependents(self.by_id[&earlier_id].list_input_ids());
        }
    }
}
