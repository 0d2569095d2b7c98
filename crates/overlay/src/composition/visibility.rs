//! Decides which unproven rows a result shows: each stays where it was, in or out.
//!
//! The steps keep every row that may be in the result, so that a total over them is unknown. While the
//! pending writes may make the shown rows differ from those of the memberships alone, the store has
//! their keys. Otherwise the memberships say which rows were shown. A row that a checkpoint adds to them is shown too.

use std::collections::BTreeMap;

use foldhash::HashSet;
use xxhash_rust::xxh3::xxh3_64;

use super::changes::Changes;
use super::tuple::Tuple;

pub(super) type Keys = HashSet<Vec<u8>>;

/// The hash of a row's key. It is a stored format.
pub(super) type KeyHash = [u8; 8];

pub(super) fn hash_key(key: &[u8]) -> KeyHash {
    xxh3_64(key).to_le_bytes()
}

#[derive(Default)]
pub(super) struct Visibility {
    /// The rows of the last result. `None` if they are those that the memberships alone give.
    pub shown_hashes: Option<Vec<KeyHash>>,
    hidden_rows: BTreeMap<Vec<u8>, Tuple>,
}

impl Visibility {
    /// Returns the changes of the shown rows.
    pub fn apply_changes(&mut self, mut changes: Changes) -> Changes {
        changes.removed.retain(|tuple| self.hidden_rows.remove(&tuple.key).is_none());
        if changes.added.iter().any(|tuple| tuple.is_unproven) {
            let shown_keys = HashSet::from_iter(changes.removed.iter().map(|tuple| &tuple.key));
            let is_hidden =
                |tuple: &mut Tuple| tuple.is_unproven && !shown_keys.contains(&tuple.key);
            let hidden = changes.added.extract_if(.., is_hidden);
            self.hidden_rows.extend(hidden.map(|tuple| (tuple.key.clone(), tuple)));
        }
        changes
    }

    pub fn iter_hidden_keys(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.hidden_rows.keys()
    }

    /// Returns the hidden rows with `keys`, which the result now has.
    pub fn show_rows(&mut self, keys: Keys) -> Vec<Tuple> {
        keys.iter().filter_map(|key| self.hidden_rows.remove(key)).collect()
    }
}

/// Whether `changes` only give other values to shown rows that stay proven.
pub(super) fn keeps_keys(changes: &Changes) -> bool {
    let removed_keys = HashSet::from_iter(changes.removed.iter().map(|tuple| &tuple.key));
    changes.added.len() == removed_keys.len()
        && changes.added.iter().all(|item| !item.is_unproven && removed_keys.contains(&item.key))
}
