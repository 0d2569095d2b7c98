//! Reads a set's entries in key order, as its base and the records after it give them.

use std::collections::{BTreeMap, btree_map};
use std::iter::Peekable;
use std::sync::Arc;

use bytes::Bytes;
use muster_plan::QueryPlan;
use muster_protocol::{
    ChunkInfo, EntryChange, SetKeyEncoder, apply_patch, decode_chunk, decode_items,
};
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

    /// Skips the next entries and returns them compressed, if they are exactly the chunk `info`.
    pub fn skip_equal_chunk(&mut self, info: &ChunkInfo) -> Result<Option<Bytes>, SetError> {
        if self.chunk.peek().is_some()
            || self.pack.index.chunks.get(self.next_chunk) != Some(info)
            || self.changes.peek().is_some_and(|(key, _)| key[..] <= info.last_key[..])
        {
            return Ok(None);
        }
        self.next_chunk += 1;
        self.pack.read_chunk(self.next_chunk - 1).map(Some)
    }

    /// The next entry, unless its set key is above `key_max`.
    pub fn read_entry(&mut self, key_max: Option<&[u8]>) -> Result<Option<KeyedEntry>, SetError> {
        let is_in_range = |key: &[u8]| key_max.is_none_or(|key_max| key <= key_max);
        loop {
            let (read_chunks, unread_chunks) = self.pack.index.chunks.split_at(self.next_chunk);
            let has_read_range = (read_chunks.last().zip(key_max))
                .is_some_and(|(chunk, key_max)| key_max <= chunk.last_key);
            if self.chunk.peek().is_none() && !unread_chunks.is_empty() && !has_read_range {
                self.chunk = read_keyed_chunk(&self.plan, &self.keys, &self.pack, self.next_chunk)?
                    .into_iter()
                    .peekable();
                self.next_chunk += 1;
            }
            let next_key = self.chunk.peek().map(|(key, _)| key);
            let Some((key, changes)) = self.changes.next_if(|(key, _)| {
                is_in_range(key) && next_key.is_none_or(|next_key| key <= next_key)
            }) else {
                return Ok(self.chunk.next_if(|(key, _)| is_in_range(key)));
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
