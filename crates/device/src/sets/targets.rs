//! Searches each page of a set once for the targets of each pending statement without a key.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashSet;
use muster_overlay::{MutationId, Overlay, QueryId};

use super::{Pages, SetError, ShownSet};
use crate::store::ConfirmedStore;

/// The overlay keeps every target in memory. The last statements that exceed this total load none.
const TARGET_COUNT_MAX: usize = 100_000;

#[derive(Default)]
pub(super) struct SearchedPages {
    pages: Pages,
    /// `pages` were searched for the mutations up to this one.
    last_id: MutationId,
    /// The mutations that have exceeded `TARGET_COUNT_MAX`.
    skipped_ids: HashSet<MutationId>,
}

impl ShownSet {
    /// Whether a pending statement is not shown, because it has exceeded `TARGET_COUNT_MAX`.
    pub(super) fn has_skipped_statement(&self) -> bool {
        self.searched.skipped_ids.iter().any(|&id| id > self.query.progress.watermark)
    }

    /// The entry keys for [`Overlay::add_targets`] that no earlier call has found. `id` is this set's query.
    pub fn find_new_targets(
        &mut self,
        store: &ConfirmedStore,
        overlay: &Overlay,
        id: QueryId,
    ) -> Result<Vec<Vec<u8>>, SetError> {
        let (last_id, skipped_ids) =
            (overlay.get_last_mutation_id(), std::mem::take(&mut self.searched.skipped_ids));
        let searched = SearchedPages { pages: self.pages.clone(), last_id, skipped_ids };
        let earlier = std::mem::replace(&mut self.searched, searched);
        let new_writes = overlay.prepare_target_search(id, earlier.last_id);
        let has_new_pages = !Arc::ptr_eq(&earlier.pages, &self.pages);
        let all_writes = has_new_pages.then(|| overlay.prepare_target_search(id, 0)).flatten();
        if new_writes.is_none() && all_writes.is_none() || self.format.faults.is_light() {
            return Ok(Vec::new());
        }
        let searched_ids = HashSet::from_iter(earlier.pages.iter().map(|page| page.id));
        let (mut keys, mut key_count) = (BTreeMap::<MutationId, Vec<_>>::new(), 0);
        for page in self.pages.iter() {
            let search = if searched_ids.contains(&page.id) { &new_writes } else { &all_writes };
            let Some(search) = search else { continue };
            // The rows of a damaged page are only unknown to the statement, as they are at the write.
            for entry in store.read_page(page).unwrap_or_default() {
                let target = search.find_target_key(overlay, &entry)?;
                if let Some((first_id, key)) =
                    target.filter(|target| !self.searched.skipped_ids.contains(&target.0))
                {
                    keys.entry(first_id).or_default().push(key);
                    key_count += 1;
                }
            }
            while key_count > TARGET_COUNT_MAX
                && let Some(last) = keys.last_entry().filter(|item| *item.key() > 0)
            {
                self.searched.skipped_ids.insert(*last.key());
                key_count -= last.remove().len();
            }
        }
        Ok(keys.into_values().flatten().collect())
    }
}
