//! Keeps a query at its stored membership if advancing it would rest on a guess about a pending write.
//!
//! Its change stays staged, and each later checkpoint tests it again. A verdict always causes one.

use std::collections::{BTreeMap, BTreeSet};

use muster_overlay::{Checkpoint, EntriesChange, QueryUpdate};
use muster_protocol::{LinkPosition, Position};

use super::Queries;
use crate::staged_change::StagedChange;
use crate::{MutationId, QueryId};

impl Queries {
    pub fn receive_link_positions(&mut self, positions: Vec<LinkPosition>) {
        for LinkPosition { id, position } in positions {
            let query = self.find_query_id(id).and_then(|id| self.by_id.get_mut(&id));
            if let Some(subscription) = query.and_then(|query| query.subscription.as_mut()) {
                subscription.link_position = Some(position);
            }
        }
    }

    /// Removes from `query_ids` those that the checkpoint at `position` must not advance, and makes
    /// them `stale`. The verdicts up to `watermark` must be stored. Returns the removed ones.
    pub(super) fn remove_held_queries(
        &mut self,
        query_ids: &mut BTreeSet<QueryId>,
        (position, watermark): (Position, MutationId),
        rejected_ids: &[MutationId],
    ) -> Vec<QueryId> {
        let named_ids = query_ids.clone();
        query_ids
            .retain(|&id| !self.by_id[&id].is_rebinding() || !self.has_hashed_write(id, watermark));
        query_ids.retain(|&id| !self.would_lose_write(id, watermark));
        self.remove_incomplete_parts(query_ids);
        while let held_ids @ [_, ..] =
            &self.list_held_queries(query_ids, (position, watermark), rejected_ids)[..]
        {
            query_ids.retain(|id| !held_ids.contains(id));
            self.remove_incomplete_parts(query_ids);
        }
        self.hold_queries(named_ids.difference(query_ids).copied())
    }

    /// Makes `stale` the queries that a checkpoint has named and does not advance, and returns them.
    pub(super) fn hold_queries(&mut self, ids: impl Iterator<Item = QueryId>) -> Vec<QueryId> {
        let held_ids = Vec::from_iter(ids);
        for &id in &held_ids {
            let query = self.get_query(id);
            (query.is_current, query.error) = (false, None);
        }
        held_ids
    }

    /// Whether a mutation after `watermark` may write a row of query `id` whose key is hashed. No
    /// other version of the query can tell whether it has that row.
    pub(super) fn has_hashed_write(&self, id: QueryId, watermark: MutationId) -> bool {
        self.by_id[&id].confirmed.as_ref().is_some_and(|confirmed| {
            let plan = &confirmed.binding.plan;
            let is_written = |table| self.last_write_ids.get(table) > Some(&watermark);
            plan.key_fields.iter().any(|&field| plan.is_hash_field(field))
                && plan.list_hashed_tables().iter().any(is_written)
        })
    }

    /// Whether query `id` changes to a re-executed version, and its shown one has a table that a mutation after
    /// `watermark` writes. Such a write neither adds rows to a re-executed result nor filters them.
    pub(super) fn would_lose_write(&self, id: QueryId, watermark: MutationId) -> bool {
        let query = &self.by_id[&id];
        let is_written = |input_id: QueryId| {
            let plan = self.by_id[&input_id].confirmed.as_ref().map(|item| &item.binding.plan);
            let mut tables = (plan.into_iter().filter(|plan| plan.reexecution.is_none()))
                .flat_map(|plan| plan.iter_read_tables());
            tables.any(|table| self.last_write_ids.get(table) > Some(&watermark))
        };
        query.target.as_ref().is_some_and(|target| target.plan.reexecution.is_some())
            && self
                .get_shown_version(query)
                .list_input_ids()
                .into_iter()
                .chain([id])
                .any(is_written)
    }

    fn list_held_queries(
        &mut self,
        query_ids: &BTreeSet<QueryId>,
        (position, watermark): (Position, MutationId),
        rejected_ids: &[MutationId],
    ) -> Vec<QueryId> {
        if !query_ids.iter().any(|&id| self.overlay.can_hold(id, watermark)) {
            return Vec::new();
        }
        let ordinal = self.ordinals.assign_ordinal(position);
        let (mut updates, mut link_ordinals) = (Vec::new(), BTreeMap::new());
        // The overlay has the entries of a query with another plan or other claims only once it advances.
        for &id in query_ids.iter().filter(|id| !self.by_id[id].is_rebinding()) {
            let Some(subscription) = &self.by_id[&id].subscription else { continue };
            let staged = subscription.staged.as_ref();
            let change = staged.map_or(EntriesChange::Unchanged, StagedChange::to_entries_change);
            updates.push(QueryUpdate { query: id, change });
            let link_position = (subscription.link_position)
                .filter(|link| link.epoch == position.epoch && link.lsn <= position.lsn);
            link_ordinals
                .extend(link_position.map(|link| (id, self.ordinals.assign_ordinal(link))));
        }
        let checkpoint =
            Checkpoint { ordinal, watermark, rejected_ids: rejected_ids.to_vec(), updates };
        // Advancing the queries reports a malformed entry.
        self.overlay.list_held_queries(checkpoint, &link_ordinals).unwrap_or_default()
    }
}
