//! Finds the entries of a large set that a pending statement matches, and of which it has no image.
//!
//! Such an entry has arrived or changed after the write, or the write could not store its images.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use muster_plan::{QualifiedName, decode_row, encode_row};
use xxhash_rust::xxh3::xxh3_64;

use crate::checkpoint::decode_puts;
use crate::compiled::CompiledQuery;
use crate::entry::EntryPath;
use crate::images::CompleteLookup;
use crate::log::LogRange;
use crate::members::{Members, get_root_key};
use crate::mutation::LoggedMutation;
use crate::tables::{Key, RowId, encode_key};
use crate::{MutationId, Overlay, OverlayError, Progress, QueryId, Row};

/// The pending statements that find rows of one large set's table by a condition.
pub struct TargetSearch {
    query: Arc<CompiledQuery>,
    /// By a column number, and a value that a condition requires in it. A condition without such an
    /// equality has `None` and the empty key.
    mutations: HashMap<Option<usize>, HashMap<Key, Vec<Arc<LoggedMutation>>>>,
}

/// What a mutation stores if it has an image of each of its targets in the set `query` at `progress`.
pub(crate) fn identify_search(query: &CompiledQuery, progress: Progress) -> CompleteLookup {
    let bytes = postcard::to_extend(&query.plan.id, encode_row(&query.parameters));
    let fingerprint = xxh3_64(&bytes.expect("serializing to a Vec cannot fail"));
    CompleteLookup { fingerprint, ordinal: progress.ordinal }
}

/// The fingerprint that a mutation stores, with a set's ordinal, if it lacks the images of its targets there.
pub(crate) fn identify_unstored_search(table: &QualifiedName) -> u64 {
    xxh3_64(table.to_sql().as_bytes())
}

impl TargetSearch {
    /// Returns the first mutation that matches `entry`, and its key. That is 0 if the log has the row
    /// already, which may so match after an earlier write.
    pub fn find_target_key(
        &self,
        overlay: &Overlay,
        entry: &[u8],
    ) -> Result<Option<(MutationId, Vec<u8>)>, OverlayError> {
        let row = Row::from_entry(&self.query.plan, entry)?;
        let id =
            RowId { table: self.query.sources[0].table.id, key: get_root_key(&self.query, &row) };
        let image = EntryPath::new(&self.query, row.get_fields()).get_image(0, 0);
        let candidates = self.mutations.iter().filter_map(|(column, by_value)| {
            by_value.get(&image.get_lookup_key(column.as_slice())?)
        });
        let matches = candidates.filter_map(|candidate| {
            candidate.iter().find(|item| item.is_filter_match(&id, &image))
        });
        let first_id =
            if overlay.log.has_row(&id) { Some(0) } else { matches.map(|item| item.id).min() };
        Ok(first_id.map(|first_id| (first_id, row.get_key().to_vec())))
    }
}

impl Overlay {
    pub fn get_last_mutation_id(&self) -> MutationId {
        self.log.get_last_id()
    }

    /// The lowest ordinal of a large set of `table` in which a mutation after `watermark` has unstored targets.
    pub fn find_unstored_ordinal(
        &self,
        table: &QualifiedName,
        watermark: MutationId,
    ) -> Option<u64> {
        let range = LogRange { watermark, ..LogRange::default() };
        self.log.iter_lookup_ordinals(identify_unstored_search(table), &range).min()
    }

    /// Returns `None` if no mutation after `after_id` can lack a target in the large set `id`.
    pub fn prepare_target_search(&self, id: QueryId, after_id: MutationId) -> Option<TargetSearch> {
        let Members { query, progress, .. } = self.get_members(id)?;
        let (table, after_id) = (query.sources[0].table.id, after_id.max(progress.watermark));
        if !self.log.has_unpredicted_write(table, after_id) {
            return None;
        }
        let mut search = TargetSearch { query: query.clone(), mutations: HashMap::default() };
        let (stored, rebase) = (identify_search(query, *progress), self.log.get_range(0).rebase);
        let mutations = self.log.iter_after(after_id).filter(|after| {
            !after.complete_lookups.contains(&stored) && !rebase.rolled_back_ids.contains(&after.id)
        });
        for mutation in mutations {
            for lookup in mutation.iter_lookups(table) {
                let (column, keys) = match lookup {
                    Some((column, values)) => {
                        (Some(column), values.chunks(1).map(encode_key).collect())
                    }
                    None => (None, vec![Key::new()]),
                };
                let by_value = search.mutations.entry(column).or_default();
                keys.into_iter()
                    .for_each(|key| by_value.entry(key).or_default().push(mutation.clone()));
            }
        }
        (!search.mutations.is_empty()).then_some(search)
    }

    /// Applies the pending statements to the rows of the large set `id` with `entry_keys`. `entries` are
    /// those that were not loaded. The caller then loads the written rows of the table's other sets.
    pub fn add_targets(
        &mut self,
        id: QueryId,
        entry_keys: &[Vec<u8>],
        entries: &[Bytes],
    ) -> Result<(), OverlayError> {
        self.add_loaded_targets();
        let registered = self.queries.get_mut(&id).ok_or(OverlayError::UnknownQuery(id))?;
        let &Members { is_exhaustive, progress, .. } =
            registered.members.as_ref().ok_or(OverlayError::NoMembership(id))?;
        // Unlike those of `put_entries` they do not count as shown, or an earlier deletion would retain them.
        registered.advance(
            &self.log,
            decode_puts(&registered.query, entries)?,
            is_exhaustive,
            progress,
        );
        let table = registered.query.sources[0].table.id;
        let keys = entry_keys.iter().filter_map(|key| decode_row(key).ok());
        self.add_target_images(keys.map(|key| RowId { table, key: encode_key(&key) }).collect());
        Ok(())
    }
}
