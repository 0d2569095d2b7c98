//! Changes to a membership that are verified and not yet stored.

use std::collections::BTreeMap;

use bytes::Bytes;
use muster_overlay::EntriesChange;
use muster_protocol::Digest;

/// Verified changes that are not stored yet: the merge of one or more checkpoints.
pub(crate) struct StagedChange {
    /// `entries` is the whole membership, and not a change to the confirmed one.
    pub is_replacement: bool,
    /// By key; `None` deletes.
    pub entries: BTreeMap<Bytes, Option<Bytes>>,
    pub digest: Digest,
    pub is_exhaustive: bool,
}

impl StagedChange {
    pub fn new(is_replacement: bool, (digest, is_exhaustive): (Digest, bool)) -> Self {
        Self { is_replacement, entries: BTreeMap::new(), digest, is_exhaustive }
    }

    /// The bytes of the new entries.
    pub fn get_size(&self) -> usize {
        self.entries.values().flatten().map(Bytes::len).sum()
    }

    pub fn to_entries_change(&self) -> EntriesChange {
        let (entries, is_exhaustive) =
            (self.entries.values().flatten().cloned().collect(), self.is_exhaustive);
        if self.is_replacement {
            return EntriesChange::Replace { entries, is_exhaustive };
        }
        let deletions = self.entries.iter().filter(|(_, entry)| entry.is_none());
        let deleted_keys = deletions.map(|(key, _)| key.clone()).collect();
        EntriesChange::Delta { deleted_keys, entries, is_exhaustive }
    }
}
