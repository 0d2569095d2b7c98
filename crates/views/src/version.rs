//! Published memberships, and the changes between them.
//!
//! A version is an immutable list of pointers to entries. A delta is the difference between two
//! versions, so a view keeps no change log, and a row that changed a thousand times while a device
//! was away costs one change.

use std::cmp::Ordering;
use std::sync::{Arc, OnceLock};

use bytes::{Bytes, BytesMut};
use foldhash::HashMap;
use muster_plan::{DecodeError, QueryPlan};
use muster_protocol::{Digest, EntryChange, MembershipChange, get_short_hash};

use crate::row::KeyedRow;

/// The membership of a ready view. Only [`crate::view::View::publish`] creates one, and only
/// versions can be encoded into a checkpoint.
pub(crate) struct Version {
    pub entries: Box<[KeyedRow]>,
    pub is_exhaustive: bool,
    pub digest: Digest,
    /// The size of the entries.
    pub byte_count: usize,
    /// The size of all entries that its view's versions have added or removed, up to this one.
    changed_byte_count: usize,
    /// The memory of the entries.
    pub memory_bytes: usize,
    /// The memory of all entries that its view's versions have stopped pointing to, up to this one.
    pub released_bytes: usize,
    /// By entry. When a node dies, all subscribers of a shared view reconcile with one version.
    short_hashes: OnceLock<Box<[u32]>>,
}

/// What `Version::create_successor` finds.
pub(crate) enum Successor {
    Changed(Version),
    /// The memory of the version's entries of which the view has another copy.
    Unchanged {
        copied_bytes: usize,
    },
}

impl Version {
    pub fn create_empty(is_exhaustive: bool) -> Self {
        Self {
            entries: Box::default(),
            is_exhaustive,
            digest: Digest::new(is_exhaustive),
            byte_count: 0,
            changed_byte_count: 0,
            memory_bytes: 0,
            released_bytes: 0,
            short_hashes: OnceLock::new(),
        }
    }

    pub fn create_successor(&self, entries: &[KeyedRow], is_exhaustive: bool) -> Successor {
        let Difference { removed, added, copied_bytes } = compare_entries(&self.entries, entries);
        if removed.is_empty() && added.is_empty() && self.is_exhaustive == is_exhaustive {
            return Successor::Unchanged { copied_bytes };
        }
        let mut digest = self.digest;
        removed.iter().for_each(|entry| digest.remove_entry(entry.get_row()));
        added.iter().for_each(|entry| digest.add_entry(entry.get_row()));
        digest.change_exhaustive(self.is_exhaustive, is_exhaustive);
        let [removed_bytes, added_bytes] = [&removed, &added]
            .map(|entries| entries.iter().map(|entry| entry.get_row().len()).sum::<usize>());
        let [removed_memory, added_memory] = [&removed, &added]
            .map(|entries| entries.iter().map(|entry| entry.get_memory_bytes()).sum::<usize>());
        Successor::Changed(Self {
            entries: entries.into(),
            is_exhaustive,
            digest,
            byte_count: self.byte_count + added_bytes - removed_bytes,
            changed_byte_count: self.changed_byte_count + added_bytes + removed_bytes,
            memory_bytes: self.memory_bytes + added_memory - removed_memory,
            released_bytes: self.released_bytes + removed_memory + copied_bytes,
            short_hashes: OnceLock::new(),
        })
    }

    /// An upper bound of the memory that it does not share with `later`, a later version of its view.
    pub fn estimate_unshared_bytes(&self, later: &Self) -> usize {
        /// A pointer and a short hash.
        const ENTRY_BYTES: usize = 12;
        let row_bytes = later.released_bytes.abs_diff(self.released_bytes).min(self.memory_bytes);
        size_of::<Self>() + self.entries.len() * ENTRY_BYTES + row_bytes
    }

    /// An upper bound of the rows' bytes in the delta from `base`, an earlier version of its view.
    pub fn estimate_delta_size(&self, base: &Self) -> usize {
        let changed_byte_count = self.changed_byte_count.abs_diff(base.changed_byte_count);
        changed_byte_count.min(self.byte_count + base.byte_count)
    }

    pub fn create_delta(
        &self,
        plan: &QueryPlan,
        base: &Self,
    ) -> Result<MembershipChange, DecodeError> {
        Ok(MembershipChange::Delta { changes: create_changes(plan, base, self)? })
    }

    /// Whether sending every entry costs less than a round trip for the device's summary.
    pub fn is_small(&self) -> bool {
        const BYTE_COUNT_MAX: usize = 512;
        let mut byte_count = 0;
        self.entries.iter().all(|entry| {
            byte_count += entry.get_row().len();
            byte_count <= BYTE_COUNT_MAX
        })
    }

    pub fn create_replacement(&self) -> MembershipChange {
        MembershipChange::Replace(copy_rows(self.entries.iter().map(KeyedRow::get_row)))
    }

    /// The change from the entries that have `short_hashes`. A hash collision yields a digest
    /// mismatch on the device, which then asks for a replacement.
    pub fn create_reconciliation(&self, short_hashes: &[u32]) -> MembershipChange {
        let indexes: HashMap<u32, usize> = short_hashes.iter().copied().zip(0..).collect();
        let mut is_kept = vec![false; short_hashes.len()];
        let mut missing = Vec::new();
        let own_hashes = (self.short_hashes).get_or_init(|| {
            self.entries.iter().map(|entry| get_short_hash(entry.get_row())).collect()
        });
        for (entry, short_hash) in self.entries.iter().zip(own_hashes) {
            match indexes.get(short_hash) {
                Some(&index) if !is_kept[index] => is_kept[index] = true,
                _ => missing.push(entry.get_row()),
            }
        }
        MembershipChange::Reconcile {
            removed_indexes: (0..)
                .zip(is_kept)
                .filter(|(_, is_kept)| !is_kept)
                .map(|(i, _)| i)
                .collect(),
            entries: copy_rows(missing.into_iter()),
        }
    }
}

/// Copies the rows into one allocation.
fn copy_rows<'a>(rows: impl Iterator<Item = &'a [u8]> + Clone) -> Vec<Bytes> {
    let mut buffer = BytesMut::with_capacity(rows.clone().map(<[u8]>::len).sum());
    rows.map(|row| {
        buffer.extend_from_slice(row);
        buffer.split().freeze()
    })
    .collect()
}

#[derive(Default)]
struct Difference<'a> {
    removed: Vec<&'a KeyedRow>,
    added: Vec<&'a KeyedRow>,
    /// The memory of the entries that both lists have, in different allocations.
    copied_bytes: usize,
}

fn compare_entries<'a>(mut old: &'a [KeyedRow], mut new: &'a [KeyedRow]) -> Difference<'a> {
    let mut difference = Difference::default();
    while let ([left, old_rest @ ..], [right, new_rest @ ..]) = (old, new) {
        if left.has_same_allocation(right) {
            (old, new) = (old_rest, new_rest);
        } else if left.is_same(right) {
            difference.copied_bytes += left.get_memory_bytes();
            (old, new) = (old_rest, new_rest);
        } else if left.get_key().cmp(right.get_key()) == Ordering::Greater {
            difference.added.push(right);
            new = new_rest;
        } else {
            difference.removed.push(left);
            old = old_rest;
        }
    }
    difference.removed.extend(old);
    difference.added.extend(new);
    difference
}

fn create_changes(
    plan: &QueryPlan,
    base: &Version,
    target: &Version,
) -> Result<Vec<EntryChange>, DecodeError> {
    let Difference { removed, added, .. } = compare_entries(&base.entries, &target.entries);
    let mut removed_by_key = std::collections::BTreeMap::new();
    for entry in removed.into_iter().map(KeyedRow::get_row) {
        removed_by_key.insert(plan.get_entry_key(entry)?, entry);
    }
    let mut changes = Vec::with_capacity(added.len() + removed_by_key.len());
    for entry in added.into_iter().map(KeyedRow::get_row) {
        let key = plan.get_entry_key(entry)?;
        changes.push(match removed_by_key.remove(&key) {
            Some(old) => EntryChange::create_update(key, old, entry)?,
            None => EntryChange::Put(Bytes::copy_from_slice(entry)),
        });
    }
    changes.extend(removed_by_key.into_keys().map(|key| EntryChange::Delete(key.into())));
    Ok(changes)
}

/// The change between two versions, built by the first subscriber that needs it.
pub(crate) type SharedChange = Arc<OnceLock<MembershipChange>>;
