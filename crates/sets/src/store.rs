//! The sets of one node, under a disk budget and a memory budget.

use std::io::ErrorKind;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use muster_protocol::{BucketMask, Digest, Sketch, SubscriptionId};
use muster_stream::{SetId, SetQuery, SetRecord};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use crate::SetError;
use crate::blobs::hash_content;
use crate::pack::FORMAT_VERSION;
use crate::stored_set::StoredSet;

const TEMPORARY_DIRECTORY: &str = "temporary";
/// A set that was built or sent this recently is not evicted, because its subscribers' senders may
/// not have attached to it yet.
const EVICTION_DELAY: Duration = Duration::from_secs(10);
/// All logs together may have this size, however small the memory budget is.
const LOG_BYTES_MIN: u64 = 16 << 20;

#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// The store owns everything in it.
    pub directory: PathBuf,
    pub disk_bytes_max: u64,
    /// For the logs and chunk indexes, and an eighth as much again for encoded messages.
    pub memory_bytes_max: u64,
    /// Each loaded set keeps one file open.
    pub set_count_max: usize,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct StoreStatistics {
    pub set_count: usize,
    pub memory_bytes: u64,
}

/// Clones share the store.
#[derive(Clone)]
pub struct SetStore(Arc<Shared>);

struct Shared {
    options: StoreOptions,
    table: Mutex<Table>,
    /// The bytes that the logs have got since their total was last measured.
    unmeasured_byte_count: AtomicU64,
    messages: Cache<MessageKey, EncodedMessage, MessageWeighter>,
}

#[derive(Default)]
struct Table {
    sets: HashMap<SetId, Arc<StoredSet>>,
    /// Those of the sets that are being loaded.
    loading_directories: HashSet<PathBuf>,
    /// The index of each snapshot whose base had a damaged or missing part.
    damaged_snapshots: HashMap<SetId, String>,
    /// Sets whose files could not be written. Restored, they would fail again without an error for devices.
    unwritable_sets: HashSet<SetId>,
    lost_sets: Vec<SetId>,
    /// A write has found the disk full since the last maintenance.
    is_disk_full: bool,
}

/// Names a manifest, a delta or an answer to a sketch, so that it is encoded once for all devices.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum MessageKey {
    Manifest { log_id: u64, base: Digest, id: SubscriptionId },
    Delta { log_id: u64, states: (u64, u64) },
    Chunk { log_id: u64, base: Digest, index: u32, sketch: Box<Sketch> },
}

pub(crate) type EncodedMessage = (BucketMask, Bytes);

#[derive(Clone)]
struct MessageWeighter;

impl Weighter<MessageKey, EncodedMessage> for MessageWeighter {
    fn weight(&self, _: &MessageKey, (_, bytes): &EncodedMessage) -> u64 {
        bytes.len() as u64 + 256
    }
}

impl SetStore {
    pub fn open(options: StoreOptions) -> Result<Self, SetError> {
        let temporary_directory = options.directory.join(TEMPORARY_DIRECTORY);
        if temporary_directory.exists() {
            std::fs::remove_dir_all(&temporary_directory)?;
        }
        // On a full disk the node still serves lists, and a build creates the directory later.
        std::fs::create_dir_all(&temporary_directory)
            .or_else(|error| if is_disk_full(&error) { Ok(()) } else { Err(error) })?;
        let cache_size = options.memory_bytes_max / 8;
        let messages =
            Cache::with_weighter((cache_size / 4096) as usize, cache_size, MessageWeighter);
        Ok(Self(Arc::new(Shared {
            options,
            table: Mutex::default(),
            unmeasured_byte_count: 0.into(),
            messages,
        })))
    }

    /// If `error` shows a full disk, the next maintenance evicts every unused set: the budget may be
    /// above what the disk holds.
    pub fn record_failure(&self, error: &SetError) {
        self.0.table.lock().is_disk_full |=
            matches!(error, SetError::Io(error) if is_disk_full(error));
    }

    /// Records of a set that the store has lost are dropped. So is a set whose log grows to half of
    /// the memory budget because compaction cannot keep up, and so are the sets with the largest logs
    /// if all of them exceed the budget by half.
    pub fn append_records(&self, set: &SetId, records: Vec<SetRecord>) {
        let Some(stored) = self.get_set(set) else { return };
        let mut content = stored.content.lock();
        let end = content.log.get_states().end;
        content.log.append(records);
        let added_size = content.log.get_byte_count(end);
        let size = content.log.get_byte_count(content.log.get_states().start);
        let size_max = (self.0.options.memory_bytes_max / 2).max(2 * content.get_log_size_max());
        drop(content);
        if size > size_max {
            self.discard_set(set, &stored, &SetError::TooDifferent);
        }
        let Shared { options, unmeasured_byte_count, .. } = &*self.0;
        let unmeasured_size = unmeasured_byte_count.fetch_add(added_size, Ordering::Relaxed);
        if unmeasured_size + added_size > options.memory_bytes_max / 16 {
            unmeasured_byte_count.store(0, Ordering::Relaxed);
            self.discard_largest_logs(LOG_BYTES_MIN.max(options.memory_bytes_max / 2 * 3));
        }
    }

    fn discard_largest_logs(&self, total_size_max: u64) {
        let sets = self.0.table.lock().sets.clone();
        let mut sets = Vec::from_iter(sets.into_iter().map(|(set, stored)| {
            let content = stored.content.lock();
            let size = content.log.get_byte_count(content.log.get_states().start);
            drop(content);
            (size, set, stored)
        }));
        sets.sort_unstable_by(|left, right| (left.0, &left.1).cmp(&(right.0, &right.1)));
        let mut total_size = 0;
        for (size, set, stored) in sets {
            total_size += size;
            if total_size > total_size_max {
                self.discard_set(&set, &stored, &SetError::TooDifferent);
            }
        }
    }

    /// The size to which each log is cut while the sets exceed the memory budget.
    fn get_log_share(&self) -> Option<u64> {
        let StoreStatistics { set_count, memory_bytes } = self.get_statistics();
        let budget = LOG_BYTES_MIN.max(self.0.options.memory_bytes_max);
        (memory_bytes > budget).then(|| budget / 2 / set_count as u64)
    }

    fn maintain_log(&self, stored: &StoredSet, share_bytes: u64) -> Result<(), SetError> {
        stored.compact(&self.get_temporary_directory(), share_bytes)?;
        stored.save_log(share_bytes)
    }

    /// Fetches the chunks that a restored set lacks, and calls `pause` between two parts. It blocks.
    /// After an error, which is one of the blob store, call it again.
    pub fn complete_download(&self, set: &SetId, mut pause: impl FnMut()) -> Result<(), SetError> {
        let Some(stored) = self.get_set(set) else { return Ok(()) };
        let pack = stored.content.lock().pack.clone();
        let Some(download) = pack.download.as_ref().filter(|download| !download.is_complete())
        else {
            return Ok(());
        };
        let fetch_part = |chunks| download.fetch_chunks(&pack, chunks).map(|()| pause());
        match download.iter_parts().try_for_each(fetch_part) {
            Err(error @ SetError::BlobStore(_)) => return Err(error),
            Err(error) => self.discard_set(set, &stored, &error),
            Ok(()) => {}
        }
        Ok(())
    }

    /// The size of the set's base, and the time since a connection last followed the set.
    pub fn get_usage(&self, set: &SetId) -> Option<(u64, Duration)> {
        let stored = self.get_set(set)?;
        let mut content = stored.content.lock();
        // The table and this function have one reference each.
        if Arc::strong_count(&stored) > 2 {
            content.used_at = Instant::now();
        }
        Some((content.pack.get_chunk_byte_count(), content.used_at.elapsed()))
    }

    /// Saves the logs, compacts and evicts. Call it about every second, on a thread that may block.
    /// Returns the sets that the store no longer has; the tracker must be told of each.
    pub fn run_maintenance(&self) -> Vec<SetId> {
        let sets: Vec<_> = self.0.table.lock().sets.clone().into_iter().collect();
        let share_bytes = self.get_log_share().unwrap_or(u64::MAX);
        for (set, stored) in sets {
            let save = || self.maintain_log(&stored, share_bytes);
            let saved = catch_unwind(AssertUnwindSafe(save))
                .unwrap_or_else(|_| Err(SetError::Corrupt("its maintenance panicked".into())));
            match saved.inspect_err(|error| self.record_failure(error)) {
                Ok(()) => {}
                // A full disk costs only the mirror, as long as the log stays within its limit.
                Err(error @ (SetError::Io(_) | SetError::BlobStore(_)))
                    if !stored.is_log_oversized() =>
                {
                    tracing::warn!(%error, "cannot save a large set");
                }
                Err(error) => self.discard_set(&set, &stored, &error),
            }
        }
        let is_disk_full = std::mem::take(&mut self.0.table.lock().is_disk_full);
        let evicted =
            if is_disk_full { self.evict_sets(0).map(drop) } else { self.enforce_budgets() };
        if let Err(error) = evicted {
            tracing::warn!(%error, "cannot evict large sets");
        }
        std::mem::take(&mut self.0.table.lock().lost_sets)
    }

    pub fn get_statistics(&self) -> StoreStatistics {
        let sets = Vec::from_iter(self.0.table.lock().sets.values().cloned());
        let sizes = sets.iter().map(|stored| stored.content.lock().get_memory_bytes());
        StoreStatistics { set_count: sets.len(), memory_bytes: sizes.sum() }
    }

    pub fn has_set(&self, set: &SetId) -> bool {
        self.0.table.lock().sets.contains_key(set)
    }

    pub(crate) fn get_set(&self, set: &SetId) -> Option<Arc<StoredSet>> {
        self.0.table.lock().sets.get(set).cloned()
    }

    pub(crate) fn get_temporary_directory(&self) -> PathBuf {
        self.0.options.directory.join(TEMPORARY_DIRECTORY)
    }

    pub(crate) fn get_or_encode_message(
        &self,
        key: &MessageKey,
        encode: impl FnOnce() -> Result<EncodedMessage, SetError>,
    ) -> Result<EncodedMessage, SetError> {
        self.0.messages.get_or_insert_with(key, encode)
    }

    pub(crate) fn set_loading(&self, directory: &Path, is_loading: bool) {
        let directories = &mut self.0.table.lock().loading_directories;
        match is_loading {
            true => directories.insert(directory.to_owned()),
            false => directories.remove(directory),
        };
    }

    /// Loads can be faster than the maintenance, so above the memory budget each cuts its own log.
    pub(crate) fn insert_set(&self, set: &SetId, stored: Arc<StoredSet>) {
        if let Some(Err(error)) =
            self.get_log_share().map(|log_share| self.maintain_log(&stored, log_share))
        {
            tracing::warn!(%error, "cannot compact a large set");
        }
        stored.content.lock().used_at = Instant::now();
        let mut table = self.0.table.lock();
        table.lost_sets.retain(|lost| lost != set);
        let replaced = table.sets.insert(set.clone(), stored);
        drop((table, replaced));
    }

    /// Fails if only a scan can end the set's last failure.
    pub(crate) fn check_snapshot(&self, set: &SetId, index_name: &str) -> Result<(), SetError> {
        let table = self.0.table.lock();
        if table.unwritable_sets.contains(set) {
            return Err(std::io::Error::other("the last attempt to write it failed").into());
        }
        match table.damaged_snapshots.get(set).is_some_and(|name| name == index_name) {
            true => Err(SetError::Corrupt(format!("index {index_name} names an unreadable part"))),
            false => Ok(()),
        }
    }

    pub(crate) fn forget_failures(&self, set: &SetId) {
        let mut table = self.0.table.lock();
        table.damaged_snapshots.remove(set);
        table.unwritable_sets.remove(set);
    }

    /// Forgets a set whose files cannot be used. Its next load replaces them.
    pub(crate) fn discard_set(&self, set: &SetId, stored: &Arc<StoredSet>, error: &SetError) {
        if !self.get_set(set).is_some_and(|current| Arc::ptr_eq(&current, stored)) {
            return;
        }
        self.record_failure(error);
        let pack = stored.content.lock().pack.clone();
        let is_removed = stored.remove_base().is_ok();
        tracing::warn!(query = %stored.plan.name, %error, is_removed, "rebuilding a large set");
        let mut table = self.0.table.lock();
        if let (SetError::Corrupt(_) | SetError::BlobStore(_), Some(download)) =
            (error, &pack.download)
        {
            table.damaged_snapshots.insert(set.clone(), download.index_name.clone());
        }
        table.unwritable_sets.extend(matches!(error, SetError::Io(_)).then(|| set.clone()));
        table.sets.remove(set);
        table.lost_sets.push(set.clone());
    }

    pub(crate) fn enforce_budgets(&self) -> Result<(), SetError> {
        let disk_bytes_max = self.0.options.disk_bytes_max;
        if self.evict_sets(disk_bytes_max)? > disk_bytes_max {
            return Err(SetError::OverBudget(disk_bytes_max));
        }
        Ok(())
    }

    /// Deletes the least recently changed sets that no device follows until `disk_bytes_max`, the
    /// memory budget and the limit of loaded sets hold. Returns the bytes that remain on the disk.
    fn evict_sets(&self, disk_bytes_max: u64) -> Result<u64, SetError> {
        let StoreOptions { directory, memory_bytes_max, set_count_max, .. } = &self.0.options;
        let mut directories = Vec::new();
        for entry in std::fs::read_dir(directory)? {
            let path = entry?.path();
            directories.push((measure_directory(&path), path));
        }
        directories.sort();
        let mut disk_bytes: u64 = directories.iter().map(|((_, size), _)| size).sum();
        for ((_, size), path) in directories {
            let is_over_disk_budget = disk_bytes > disk_bytes_max;
            if !is_over_disk_budget
                && self.0.table.lock().sets.len() <= *set_count_max
                && self.get_statistics().memory_bytes <= *memory_bytes_max
            {
                break;
            }
            if self.unload_unused_set(&path) && is_over_disk_budget {
                std::fs::remove_dir_all(&path)?;
                disk_bytes -= size;
            }
        }
        Ok(disk_bytes)
    }

    /// Returns whether nothing uses the directory now.
    fn unload_unused_set(&self, directory: &Path) -> bool {
        let mut table = self.0.table.lock();
        if directory.ends_with(TEMPORARY_DIRECTORY) || table.loading_directories.contains(directory)
        {
            return false;
        }
        let Some((set, stored)) =
            table.sets.iter().find(|(_, stored)| stored.directory == directory)
        else {
            return true;
        };
        if Arc::strong_count(stored) > 1 || stored.content.lock().used_at.elapsed() < EVICTION_DELAY
        {
            return false;
        }
        let set = set.clone();
        let removed = table.sets.remove(&set);
        table.lost_sets.push(set);
        drop((table, removed));
        true
    }

    pub(crate) fn get_directory(&self, query: &SetQuery) -> PathBuf {
        self.0.options.directory.join(hex::encode(get_storage_id(query)))
    }
}

/// Names a set on disk and in snapshots. It covers everything that the entries' bytes depend on.
pub fn get_storage_id(
    SetQuery { id: SetId(definition, parameters), plan, .. }: &SetQuery,
) -> [u8; 16] {
    let secret =
        plan.hashing.as_ref().and_then(|hashing| hashing.secret).map_or([0; 32], |item| item.0);
    hash_content(&[&FORMAT_VERSION.to_le_bytes()[..], &secret, &definition.0, parameters].concat())
}

fn is_disk_full(error: &std::io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// The last modification and the total size of a directory's files. Files may vanish meanwhile.
fn measure_directory(path: &Path) -> (SystemTime, u64) {
    let files = std::fs::read_dir(path).into_iter().flatten().flatten();
    files.filter_map(|file| file.metadata().ok()).fold(
        (SystemTime::UNIX_EPOCH, 0),
        |(time, size), file| {
            (file.modified().map_or(time, |modified| modified.max(time)), size + file.len())
        },
    )
}
