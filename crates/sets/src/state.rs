//! Reads a set's entries in key order, as its base and the records after it give them.

use std::collections::{BTreeMap, btree_map};
use std::iter::Peekable;
use std::sync::Arc;

use bytes::Bytes;
use muster_plan::QueryPlan;
use muster_protocol::{EntryChange, SetKeyEncoder, apply_patch, decode_chunk, decode_items};
use muster_views::SetRecord;

use crate::SetError;
use crate::pack::Pack;

/// A set key and an entry.
pub(crate) type KeyedEntry = (Vec<u8>, Bytes);

pub(crate) struct StateReader {
    plan: Arc<QueryPlan>,
    keys: SetKeyEncoder,
    pack: Arc<Pack>,
    next_chunk: usize,
    chunk: Peekable<std::vec::IntoIter<KeyedEntry>>,
    changes: Peekable<btree_map::IntoIter<Vec<u8>, Vec<EntryChange>>>,
}

impl StateReader {
    pub fn new(
        plan: Arc<QueryPlan>,
        pack: Arc<Pack>,
        records: &[SetRecord],
    ) -> Result<Self, SetError> {
        let keys = SetKeyEncoder::new(&plan);
        let mut changes: BTreeMap<Vec<u8>, Vec<EntryChange>> = BTreeMap::new();
        for record in records {
            for change in decode_items(&record.changes)? {
                let set_key = match &change {
                    EntryChange::Put(entry) => keys.encode_entry(&plan, entry)?,
                    EntryChange::Patch { key, .. } | EntryChange::Delete(key) => {
                        keys.encode_entry_key(key)?
                    }
                };
                changes.entry(set_key).or_default().push(change);
            }
        }
        let (chunk, changes) = (Vec::new().into_iter().peekable(), changes.into_iter().peekable());
        Ok(Self { plan, keys, pack, next_chunk: 0, chunk, changes })
    }

    pub fn read_entry(&mut self) -> Result<Option<KeyedEntry>, SetError> {
        loop {
            if self.chunk.peek().is_none() && self.next_chunk < self.pack.index.chunks.len() {
                self.chunk = read_keyed_chunk(&self.plan, &self.keys, &self.pack, self.next_chunk)?
                    .into_iter()
                    .peekable();
                self.next_chunk += 1;
            }
            let next_key = self.chunk.peek().map(|(key, _)| key);
            let Some((key, changes)) =
                self.changes.next_if(|(key, _)| next_key.is_none_or(|next_key| key <= next_key))
            else {
                return Ok(self.chunk.next());
            };
            let mut entry = self.chunk.next_if(|(other, _)| *other == key).map(|(_, entry)| entry);
            for change in changes {
                entry = match (change, entry) {
                    (EntryChange::Put(entry), _) => Some(entry),
                    (EntryChange::Delete(_), _) => None,
                    (EntryChange::Patch { patch, .. }, Some(old)) => {
                        Some(apply_patch(&old, &patch)?.into())
                    }
                    (EntryChange::Patch { .. }, None) => {
                        return Err(SetError::Corrupt("a patch has no entry".into()));
                    }
                };
            }
            if let Some(entry) = entry {
                return Ok(Some((key, entry)));
            }
        }
    }
}

pub(crate) fn read_keyed_chunk(
    plan: &QueryPlan,
    keys: &SetKeyEncoder,
    pack: &Pack,
    index: usize,
) -> Result<Vec<KeyedEntry>, SetError> {
    let entries = decode_chunk(&pack.read_chunk(index)?)?;
    entries.into_iter().map(|entry| Ok((keys.encode_entry(plan, &entry)?, entry))).collect()
}
