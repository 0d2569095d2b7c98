//! The versions of one view: the latest, and those from which devices may resume.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use muster_protocol::Digest;

use crate::row::KeyedRow;
use crate::version::{SharedChange, Successor, Version};

/// How long a version outlasts the return of the last device that left this view with it. The
/// devices that left other nodes with it return at about the same time, and their number is unknown.
const RESUME_TIMEOUT: Duration = Duration::from_secs(300);
/// A view's retained versions may take this much, and twice the memory of its latest version.
const RETAINED_BYTES_MAX: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct VersionStore {
    latest: Option<Arc<Version>>,
    /// Earlier versions, oldest first. They live while a session or `retained` holds them.
    earlier: Vec<Weak<Version>>,
    /// Their memory, measured once after each change of the store. A session may have dropped one since.
    earlier_bytes: OnceCell<usize>,
    /// In the order of their last use.
    retained: VecDeque<RetainedVersion>,
    /// The changes from the last bases to `latest`, each shared by the subscribers that have that base.
    cached_deltas: Vec<(Digest, SharedChange)>,
    /// An upper bound of the memory of the entries that `latest` has and the view has dropped.
    outdated_bytes: usize,
}

struct RetainedVersion {
    version: Arc<Version>,
    /// The devices that have left with it, less those that have resumed from it.
    device_count: usize,
    used_at: Duration,
}

impl VersionStore {
    pub fn get_latest(&self) -> Option<&Arc<Version>> {
        self.latest.as_ref()
    }

    /// Makes `entries` the latest version, unless they already are.
    pub fn update(&mut self, entries: &[KeyedRow], is_exhaustive: bool) -> Arc<Version> {
        let empty = Version::create_empty(is_exhaustive);
        let previous = self.latest.as_deref().unwrap_or(&empty);
        let version = match previous.create_successor(entries, is_exhaustive) {
            Successor::Changed(version) => Arc::new(version),
            Successor::Unchanged { copied_bytes } => {
                self.outdated_bytes = copied_bytes;
                return self.latest.get_or_insert_with(|| empty.into()).clone();
            }
        };
        self.earlier.extend(self.latest.replace(version.clone()).as_ref().map(Arc::downgrade));
        self.prune_earlier_versions();
        self.cached_deltas.clear();
        self.outdated_bytes = 0;
        version
    }

    /// The view has dropped entries that took `memory_bytes`.
    pub fn record_removal(&mut self, memory_bytes: usize) {
        let bytes_max = self.latest.as_ref().map_or(0, |latest| latest.memory_bytes);
        self.outdated_bytes = (self.outdated_bytes + memory_bytes).min(bytes_max);
    }

    /// Finds the version that a reconnecting device has, and keeps it for the devices that follow.
    pub fn resume(
        &mut self,
        digest: Digest,
        count_max: usize,
        now: Duration,
    ) -> Option<Arc<Version>> {
        let retained = self.retained.iter().map(|retained| retained.version.clone());
        let earlier = self.earlier.iter().filter_map(Weak::upgrade);
        let mut versions = retained.chain(self.latest.clone()).chain(earlier);
        let version = versions.find(|version| version.digest == digest)?;
        self.add_devices(version.clone(), -1, count_max, now);
        Some(version)
    }

    /// Keeps `version` for a device that disconnected, among at most `count_max` distinct ones.
    pub fn retain(&mut self, version: Arc<Version>, count_max: usize, now: Duration) {
        self.add_devices(version, 1, count_max, now);
    }

    fn add_devices(
        &mut self,
        version: Arc<Version>,
        count: isize,
        count_max: usize,
        now: Duration,
    ) {
        let index = self.retained.iter().position(|other| other.version.digest == version.digest);
        let known = index.and_then(|index| self.retained.remove(index));
        let (version, device_count) =
            known.map_or((version, 0), |known| (known.version, known.device_count));
        let device_count = device_count.saturating_add_signed(count);
        self.retained.reserve_exact(1);
        self.retained.push_back(RetainedVersion { version, device_count, used_at: now });
        if index.is_some() {
            return;
        }
        let bytes_max =
            RETAINED_BYTES_MAX + self.latest.as_ref().map_or(0, |latest| 2 * latest.memory_bytes);
        while self.retained.len() > count_max
            || (self.retained.len() > 2 && self.measure_retained_versions() > bytes_max)
        {
            let unclaimed = self.retained.iter().position(|other| other.device_count == 0);
            self.retained.remove(unclaimed.unwrap_or(0));
            self.earlier_bytes.take();
        }
    }

    /// Forgets the versions that no device has resumed from for `RESUME_TIMEOUT`, and none has left with.
    pub fn release_expired(&mut self, now: Duration) {
        let count = self.retained.len();
        self.retained
            .retain(|other| other.device_count > 0 || now < other.used_at + RESUME_TIMEOUT);
        if self.retained.len() < count {
            self.prune_earlier_versions();
        }
    }

    /// Forgets the earlier versions that no session holds.
    pub fn release_unused(&mut self) {
        self.retained.clear();
        self.prune_earlier_versions();
    }

    fn prune_earlier_versions(&mut self) {
        self.earlier.retain(|version| version.strong_count() > 0);
        self.earlier_bytes.take();
    }

    /// An upper bound of the memory of the entries that only the latest version has.
    pub fn get_outdated_bytes(&self) -> usize {
        self.outdated_bytes
    }

    /// An upper bound of what the earlier versions add to the memory of the latest.
    pub fn get_memory_bytes(&self) -> usize {
        let earlier = self.earlier.iter().filter_map(Weak::upgrade);
        *self.earlier_bytes.get_or_init(|| self.measure_versions(earlier))
    }

    fn measure_retained_versions(&self) -> usize {
        let mut versions = Vec::from_iter(self.retained.iter().map(|other| other.version.clone()));
        versions.sort_unstable_by_key(|version| version.released_bytes);
        self.measure_versions(versions.into_iter())
    }

    /// `versions` are in the order of their creation. Each counts what the next one lacks.
    fn measure_versions(&self, versions: impl DoubleEndedIterator<Item = Arc<Version>>) -> usize {
        let Some(mut later) = self.latest.clone() else { return 0 };
        let sizes = versions.rev().map(|version| {
            let size = version.estimate_unshared_bytes(&later);
            later = version;
            size
        });
        sizes.sum()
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
