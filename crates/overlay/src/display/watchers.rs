//! Finds the entries whose proofs have read a base row.

use std::collections::BTreeSet;

use xxhash_rust::xxh3::xxh3_64;

use crate::tables::{Key, RowId};

/// The hash of each [`super::PendingEntry::watched_rows`]'s key, with the key of its entry.
#[derive(Clone, Default)]
pub(super) struct Watchers(BTreeSet<(u64, Key)>);

impl Watchers {
    pub fn replace_rows(&mut self, key: &Key, old_rows: &[RowId], new_rows: &[RowId]) {
        if old_rows != new_rows {
            let create_posting = |row: &RowId| (xxh3_64(&row.key), key.clone());
            old_rows.iter().for_each(|row| _ = self.0.remove(&create_posting(row)));
            self.0.extend(new_rows.iter().map(create_posting));
        }
    }

    /// A superset of the keys of the entries that watch `row`.
    pub fn iter_keys(&self, row: &RowId) -> impl Iterator<Item = &Key> {
        let hash = xxh3_64(&row.key);
        let postings = self.0.range((hash, Key::new())..);
        postings.take_while(move |posting| posting.0 == hash).map(|posting| &posting.1)
    }
}
