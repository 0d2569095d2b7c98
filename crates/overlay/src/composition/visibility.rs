//! Decides which unproven rows a result shows: each stays where it was, in or out.
//!
//! The steps keep every row that may be in the result, so that a total over them is unknown. Without an
//! earlier result, a row is shown if the memberships alone give it. So is one that a checkpoint adds to them.

use std::collections::BTreeMap;

use foldhash::HashSet;

use super::changes::Changes;
use super::tuple::Tuple;

pub(super) type Keys = HashSet<Vec<u8>>;

#[derive(Default)]
pub(super) struct Visibility {
    /// Whether the result has each unproven row, by its key.
    pub decisions: BTreeMap<Vec<u8>, bool>,
    hidden_rows: BTreeMap<Vec<u8>, Tuple>,
}

impl Visibility {
    /// Returns the changes of the shown rows.
    pub fn apply_changes(&mut self, mut changes: Changes) -> Changes {
        changes.removed.retain(|tuple| self.hidden_rows.remove(&tuple.key).is_none());
        if self.decisions.is_empty() && changes.added.iter().all(|tuple| !tuple.is_unproven) {
            return changes;
        }
        let shown_keys = HashSet::from_iter(changes.removed.iter().map(|tuple| &tuple.key));
        let is_shown = |tuple: &Tuple| {
            shown_keys.contains(&tuple.key) || self.decisions.get(&tuple.key) == Some(&true)
        };
        let hidden = changes.added.extract_if(.., |tuple| tuple.is_unproven && !is_shown(tuple));
        self.hidden_rows.extend(hidden.map(|tuple| (tuple.key.clone(), tuple)));
        self.decisions.retain(|key, is_shown| *is_shown && !shown_keys.contains(key));
        let shown = changes.added.iter().filter(|tuple| tuple.is_unproven);
        self.decisions.extend(shown.map(|tuple| (tuple.key.clone(), true)));
        self.decisions.extend(self.hidden_rows.keys().map(|key| (key.clone(), false)));
        changes
    }

    /// Forgets the stored decisions on rows that `first_changes` do not have as unproven ones.
    pub fn remove_unused_decisions(&mut self, first_changes: &Changes) {
        let unproven = first_changes.added.iter().filter(|tuple| tuple.is_unproven);
        let keys = HashSet::from_iter(unproven.map(|tuple| &tuple.key));
        self.decisions.retain(|key, _| keys.contains(key));
    }

    pub fn iter_hidden_keys(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.hidden_rows.keys()
    }

    /// Returns the hidden rows with `keys`, which the result now has.
    pub fn show_rows(&mut self, keys: Keys) -> Vec<Tuple> {
        self.decisions.extend(keys.iter().map(|key| (key.clone(), true)));
        keys.iter().filter_map(|key| self.hidden_rows.remove(key)).collect()
    }
}
