//! Decodes a checkpoint and applies it.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use muster_plan::decode_row;

use crate::compiled::CompiledQuery;
use crate::late_targets::list_arriving_rows;
use crate::members::{MemberChanges, Members, get_root_key};
use crate::rollbacks::Rollbacks;
use crate::tables::encode_key;
use crate::{
    Checkpoint, EntriesChange, MutationId, Overlay, OverlayError, Progress, QueryId, QueryUpdate,
    Row,
};

/// A decoded checkpoint. It is valid until the next call that changes the overlay.
pub struct PreparedCheckpoint {
    watermark: MutationId,
    rejected_ids: Vec<MutationId>,
    pub(crate) updates: Vec<PreparedUpdate>,
}

pub(crate) struct PreparedUpdate {
    pub query: QueryId,
    pub changes: MemberChanges,
    pub is_exhaustive: bool,
    pub progress: Progress,
}

pub(crate) fn decode_entries(
    query: &CompiledQuery,
    entries: &[Bytes],
) -> Result<Vec<Arc<Row>>, OverlayError> {
    let decode_entry = |entry: &Bytes| {
        let shared = query.decode_shared_row.and_then(|decode| decode(&query.plan, entry));
        shared.map_or_else(|| Row::from_entry(&query.plan, entry).map(Arc::new), Ok)
    };
    entries.iter().map(decode_entry).collect()
}

pub(crate) fn decode_puts(
    query: &CompiledQuery,
    entries: &[Bytes],
) -> Result<MemberChanges, OverlayError> {
    Ok(decode_entries(query, entries)?
        .into_iter()
        .map(|row| (get_root_key(query, &row), Some(row)))
        .collect())
}

/// Returns the difference between `members` and `entries`, decoding only the new entries.
pub(crate) fn diff_entries(
    query: &CompiledQuery,
    members: &Members,
    mut entries: Vec<Bytes>,
) -> Result<MemberChanges, OverlayError> {
    let mut removed: HashMap<_, &Arc<Row>> =
        members.iter_received_rows().map(|row| (row.get_entry(), row)).collect();
    entries.retain(|entry| removed.remove(&entry[..]).is_none());
    let mut changes: MemberChanges =
        removed.into_values().map(|row| (get_root_key(query, row), None)).collect();
    changes.sort_unstable_by(|left, right| left.0.cmp(&right.0));
    changes.extend(decode_puts(query, &entries)?);
    Ok(changes)
}

impl Overlay {
    /// Decodes `checkpoint`.
    pub fn prepare_checkpoint(
        &mut self,
        checkpoint: Checkpoint,
    ) -> Result<PreparedCheckpoint, OverlayError> {
        let Checkpoint { ordinal, watermark, rejected_ids, updates } = checkpoint;
        let progress = Progress { watermark, ordinal };
        let updates = updates
            .into_iter()
            .map(|update| self.prepare_update(update, progress))
            .collect::<Result<Vec<_>, _>>()?;
        Ok(PreparedCheckpoint { watermark, rejected_ids, updates })
    }

    fn prepare_update(
        &self,
        update: QueryUpdate,
        progress: Progress,
    ) -> Result<PreparedUpdate, OverlayError> {
        let id = update.query;
        let registered = self.queries.get(&id).ok_or(OverlayError::UnknownQuery(id))?;
        let query = &registered.query;
        let (changes, is_exhaustive) = match (update.change, &registered.members) {
            (EntriesChange::Replace { entries, is_exhaustive }, None) => {
                (decode_puts(query, &entries)?, is_exhaustive)
            }
            (_, None) => return Err(OverlayError::NoMembership(id)),
            (EntriesChange::Unchanged, Some(members)) => {
                (Vec::new(), members.has_received_all_rows())
            }
            (EntriesChange::Replace { entries, is_exhaustive }, Some(members)) => {
                (diff_entries(query, members, entries)?, is_exhaustive)
            }
            (EntriesChange::Delta { deleted_keys, entries, is_exhaustive }, Some(_)) => {
                let deletions =
                    deleted_keys.iter().map(|key| Ok((encode_key(&decode_row(key)?), None)));
                let mut changes = deletions
                    .collect::<Result<MemberChanges, muster_plan::DecodeError>>()
                    .map_err(|error| OverlayError::for_entry(&query.plan, error))?;
                changes.extend(decode_puts(query, &entries)?);
                (changes, is_exhaustive)
            }
        };
        Ok(PreparedUpdate { query: id, changes, is_exhaustive, progress })
    }

    /// Rolls the rejected mutations back in every query, and advances the checkpoint's queries.
    pub fn apply_checkpoint(&mut self, checkpoint: PreparedCheckpoint) {
        self.apply_verdicts(&checkpoint);
        let mut rows = Vec::new();
        for PreparedUpdate { query, changes, is_exhaustive, progress } in checkpoint.updates {
            if let Some(registered) = self.queries.get_mut(&query) {
                rows.extend(list_arriving_rows(
                    &registered.query,
                    &self.log,
                    &changes,
                    progress.watermark,
                ));
                registered.advance(&self.log, changes, is_exhaustive, progress);
                registered.awaited_ids.clear();
            }
        }
        self.add_late_targets(rows);
        if self.faults.skip_query_watermark {
            for query in self.queries.values_mut() {
                if let Some(members @ &Members { progress, .. }) = query.members.as_ref() {
                    let is_exhaustive = members.has_received_all_rows();
                    let progress = Progress { watermark: self.watermark, ..progress };
                    query.advance(&self.log, Vec::new(), is_exhaustive, progress);
                }
            }
        }
    }

    pub(crate) fn apply_verdicts(&mut self, checkpoint: &PreparedCheckpoint) {
        self.add_loaded_targets();
        self.watermark = checkpoint.watermark;
        self.evidence_version += 1;
        self.reject_mutations(&checkpoint.rejected_ids);
    }

    /// Call it before the checkpoint that rejects mutation `id`, which was accepted until a restore.
    /// The images of the mutations since then have its effects.
    pub fn revise_verdict(&mut self, id: MutationId) {
        self.log.revise_verdict(id);
    }

    /// Declares that the rejection of mutation `id` does not suggest another writer's change, so that a query
    /// which is behind it shows its confirmed rows again. Call it before a result reflects that rejection.
    pub fn mark_conflict_free(&mut self, id: MutationId) {
        self.log.conflict_free_ids.extend(self.log.contains(id).then_some(id));
    }

    pub(crate) fn reject_mutations(&mut self, ids: &[MutationId]) {
        let ids: Vec<MutationId> =
            ids.iter().copied().filter(|&id| self.log.reject_mutation(id)).collect();
        let open = self.queries.values_mut().filter_map(|query| query.get_open_parts());
        let mut rollbacks: HashMap<usize, Arc<Rollbacks>> = HashMap::default();
        for (members, display) in open.filter(|_| !ids.is_empty()) {
            let count = ids.partition_point(|&id| id <= members.progress.watermark);
            display.record_rollbacks(rollbacks.entry(count).or_insert_with(|| {
                let [confirmed, pending] =
                    [&ids[..count], &ids[count..]].map(|ids| Rollbacks::new(&self.log, ids));
                Arc::new(pending.with_confirmed(confirmed))
            }));
        }
    }
}
