//! Published memberships, and the changes between them.
//!
//! A version is an immutable list of pointers to entries. A delta is the difference between two
//! versions, so a view keeps no change log, and a row that changed a thousand times while a device
//! was away costs one change.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock, Weak};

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
    /// By entry. When a node dies, all subscribers of a shared view reconcile with one version.
    short_hashes: OnceLock<Box<[u32]>>,
}

#[derive(Default)]
pub(crate) struct VersionStore {
    latest: Option<Arc<Version>>,
    /// Earlier versions, which live while a session or `retained` holds them.
    earlier: Vec<Weak<Version>>,
    /// Versions with the number of disconnected devices that may resume from each, oldest first.
    retained: VecDeque<(Arc<Version>, usize)>,
    /// The changes from the last bases to `latest`, each shared by the subscribers that have that base.
    cached_deltas: Vec<(Digest, SharedChange)>,
}

impl VersionStore {
    pub fn get_latest(&self) -> Option<&Arc<Version>> {
        self.latest.as_ref()
    }

    /// Makes `entries` the latest version, unless they already are.
    pub fn update(&mut self, entries: &[KeyedRow], is_exhaustive: bool) -> Arc<Version> {
        let (previous, was_exhaustive, mut digest) = match &self.latest {
            Some(latest) => (&*latest.entries, latest.is_exhaustive, latest.digest),
            None => (&[][..], is_exhaustive, Digest::new(is_exhaustive)),
        };
        let (removed, added) = compare_entries(previous, entries);
        if let Some(latest) = &self.latest
            && removed.is_empty()
            && added.is_empty()
            && was_exhaustive == is_exhaustive
        {
            return latest.clone();
        }
        removed.iter().for_each(|entry| digest.remove_entry(entry));
        added.iter().for_each(|entry| digest.add_entry(entry));
        digest.change_exhaustive(was_exhaustive, is_exhaustive);
        let [removed_bytes, added_bytes] =
            [removed, added].map(|entries| entries.iter().map(|entry| entry.len()).sum::<usize>());
        let (byte_count, changed_byte_count) = self
            .latest
            .as_ref()
            .map_or((0, 0), |latest| (latest.byte_count, latest.changed_byte_count));
        let version = Arc::new(Version {
            byte_count: byte_count + added_bytes - removed_bytes,
            changed_byte_count: changed_byte_count + added_bytes + removed_bytes,
            entries: entries.into(),
            is_exhaustive,
            digest,
            short_hashes: OnceLock::new(),
        });
        if let Some(previous) = self.latest.replace(version.clone()) {
            self.earlier.retain(|version| version.strong_count() > 0);
            self.earlier.push(Arc::downgrade(&previous));
        }
        self.cached_deltas.clear();
        version
    }

    /// Finds the version that a reconnecting device has, and ends its retention for that device.
    pub fn resume(&mut self, digest: Digest) -> Option<Arc<Version>> {
        if let Some(index) = self.find_retained_index(digest) {
            let (version, device_count) = &mut self.retained[index];
            *device_count -= 1;
            return match device_count {
                0 => self.retained.remove(index).map(|(version, _)| version),
                _ => Some(version.clone()),
            };
        }
        let earlier = self.earlier.iter().filter_map(Weak::upgrade);
        self.latest.clone().into_iter().chain(earlier).find(|version| version.digest == digest)
    }

    /// Keeps `version` for a device that disconnected, among at most `count_max` distinct ones.
    pub fn retain(&mut self, version: Arc<Version>, count_max: usize) {
        if let Some(index) = self.find_retained_index(version.digest) {
            self.retained[index].1 += 1;
            return;
        }
        self.retained.reserve_exact(1);
        self.retained.push_back((version, 1));
        if self.retained.len() > count_max {
            self.retained.pop_front();
        }
    }

    fn find_retained_index(&self, digest: Digest) -> Option<usize> {
        self.retained.iter().position(|(version, _)| version.digest == digest)
    }

    /// Forgets the earlier versions that no session holds.
    pub fn release_unused(&mut self) {
        self.retained.clear();
        self.earlier.retain(|version| version.strong_count() > 0);
    }

    /// An estimate that assumes an eighth of each earlier version's entries to be outdated.
    pub fn get_memory_bytes(&self) -> usize {
        self.earlier.len() * self.latest.as_ref().map_or(0, |latest| latest.entries.len() * 32)
    }

    /// The change from the version with `base_digest` to the latest one.
    pub fn share_change(&mut self, base_digest: Digest) -> SharedChange {
        const DELTA_COUNT_MAX: usize = 4;
        let index = self.cached_deltas.iter().position(|(digest, _)| *digest == base_digest);
        let change = index.map(|index| self.cached_deltas.remove(index).1).unwrap_or_default();
        self.cached_deltas.truncate(DELTA_COUNT_MAX - 1);
        self.cached_deltas.reserve_exact(1);
        self.cached_deltas.insert(0, (base_digest, change.clone()));
        change
    }
}

impl Version {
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

/// The encoded entries that are only in `old`, and those that are only in `new`.
fn compare_entries<'a>(
    mut old: &'a [KeyedRow],
    mut new: &'a [KeyedRow],
) -> (Vec<&'a [u8]>, Vec<&'a [u8]>) {
    let (mut removed, mut added) = (Vec::new(), Vec::new());
    while let ([left, old_rest @ ..], [right, new_rest @ ..]) = (old, new) {
        if left.is_same(right) {
            (old, new) = (old_rest, new_rest);
        } else if left.get_key().cmp(right.get_key()) == Ordering::Greater {
            added.push(right.get_row());
            new = new_rest;
        } else {
            removed.push(left.get_row());
            old = old_rest;
        }
    }
    removed.extend(old.iter().map(KeyedRow::get_row));
    added.extend(new.iter().map(KeyedRow::get_row));
    (removed, added)
}

fn create_changes(
    plan: &QueryPlan,
    base: &Version,
    target: &Version,
) -> Result<Vec<EntryChange>, DecodeError> {
    let (removed, added) = compare_entries(&base.entries, &target.entries);
    let mut removed_by_key = std::collections::BTreeMap::new();
    for entry in removed {
        removed_by_key.insert(plan.get_entry_key(entry)?, entry);
    }
    let mut changes = Vec::with_capacity(added.len() + removed_by_key.len());
    for entry in added {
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
