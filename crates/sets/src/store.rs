//! The sets of one node, under a disk budget and a memory budget.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use foldhash::HashMap;
use muster_plan::{QueryPlan, Value};
use muster_protocol::{BucketMask, Digest, Sketch};
use muster_views::{SetId, SetRecord};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tempfile::TempPath;

use crate::pack::Pack;
use crate::stored_set::StoredSet;
use crate::{SetBuilder, SetError};

const TEMPORARY_DIRECTORY: &str = "temporary";
/// A set that was built or sent this recently is not evicted, because its subscribers' senders may
/// not have attached to it yet.
const EVICTION_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub struct StoreOptions {
    /// The store owns everything in it.
    pub directory: PathBuf,
    pub disk_bytes_max: u64,
    /// For the logs and chunk indexes, and an eighth as much again for encoded messages.
    pub memory_bytes_max: u64,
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
    messages: Cache<MessageKey, EncodedMessage, MessageWeighter>,
}

#[derive(Default)]
struct Table {
    sets: HashMap<SetId, Arc<StoredSet>>,
    /// The newest build of each set that is being built.
    builds: HashMap<SetId, u64>,
    lost_sets: Vec<SetId>,
    /// A write has found the disk full since the last maintenance.
    is_disk_full: bool,
}

/// Names a delta or an answer to a sketch, so that it is encoded once for all devices.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum MessageKey {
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
        Ok(Self(Arc::new(Shared { options, table: Mutex::default(), messages })))
    }

    /// Supersedes the set's earlier builds. It does not block, and must be called in command order.
    pub fn register_build(&self, set: &SetId, build_id: u64) {
        self.0.table.lock().builds.insert(set.clone(), build_id);
    }

    /// Forgets a build that has ended, however it ended.
    pub fn end_build(&self, set: &SetId, build_id: u64) {
        let mut table = self.0.table.lock();
        if table.builds.get(set) == Some(&build_id) {
            table.builds.remove(set);
        }
    }

    /// If `error` shows a full disk, the next maintenance evicts every unused set: the budget may be
    /// above what the disk holds.
    pub fn record_failure(&self, error: &SetError) {
        self.0.table.lock().is_disk_full |=
            matches!(error, SetError::Io(error) if is_disk_full(error));
    }

    /// Blocks while it reads the set's files from an earlier run.
    pub fn start_build(
        &self,
        set: SetId,
        build_id: u64,
        plan: Arc<QueryPlan>,
        parameters: Arc<[Value]>,
    ) -> Result<SetBuilder, SetError> {
        self.check_build(&set, build_id)?;
        std::fs::create_dir_all(self.get_temporary_directory())?;
        self.enforce_budgets()?;
        let open_files =
            || StoredSet::open(plan.clone(), &self.get_directory(&set)).ok().map(Arc::new);
        let stored = self.get_set(&set).or_else(open_files);
        SetBuilder::new(self.clone(), (set, build_id), plan, parameters, stored)
    }

    /// It does not block. Records of a set that the store has lost are dropped.
    pub fn append_records(&self, set: &SetId, records: Vec<SetRecord>) {
        if let Some(stored) = self.get_set(set) {
            stored.content.lock().log.append(records);
        }
    }

    /// Saves the logs, compacts and evicts. Call it about every second, on a thread that may block.
    /// Returns the sets that the store no longer has; the engine must be told of each.
    pub fn run_maintenance(&self) -> Vec<SetId> {
        let sets: Vec<_> = self.0.table.lock().sets.clone().into_iter().collect();
        for (set, stored) in sets {
            let saved =
                stored.compact(&self.get_temporary_directory()).and_then(|()| stored.save_log());
            match saved.inspect_err(|error| self.record_failure(error)) {
                Ok(()) => {}
                // A full disk costs only the mirror, as long as the log stays within its limit.
                Err(SetError::Io(error)) if !stored.is_log_oversized() => {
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
        let table = self.0.table.lock();
        let sizes = table.sets.values().map(|stored| stored.content.lock().get_memory_bytes());
        StoreStatistics { set_count: table.sets.len(), memory_bytes: sizes.sum() }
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

    pub(crate) fn check_build(&self, set: &SetId, build_id: u64) -> Result<(), SetError> {
        self.0.table.lock().check_build(set, build_id)
    }

    pub(crate) fn commit_build(
        &self,
        set: &SetId,
        build_id: u64,
        plan: Arc<QueryPlan>,
        pack: (Pack, TempPath),
        difference: Option<(Arc<StoredSet>, Vec<SetRecord>)>,
    ) -> Result<(), SetError> {
        let mut table = self.0.table.lock();
        table.check_build(set, build_id)?;
        let stored = match difference {
            Some((stored, records)) => stored.replace_base(pack, records).map(|()| stored)?,
            None => Arc::new(StoredSet::create(plan, &self.get_directory(set), pack)?),
        };
        table.sets.insert(set.clone(), stored);
        table.lost_sets.retain(|lost| lost != set);
        Ok(())
    }

    /// Forgets a set whose files cannot be read. Its next build replaces them.
    pub(crate) fn discard_set(&self, set: &SetId, stored: &Arc<StoredSet>, error: &SetError) {
        let mut table = self.0.table.lock();
        if table.sets.get(set).is_some_and(|current| Arc::ptr_eq(current, stored)) {
            tracing::warn!(query = %stored.plan.name, %error, "rebuilding a large set");
            table.sets.remove(set);
            table.lost_sets.push(set.clone());
        }
    }

    pub(crate) fn enforce_budgets(&self) -> Result<(), SetError> {
        let disk_bytes_max = self.0.options.disk_bytes_max;
        if self.evict_sets(disk_bytes_max)? > disk_bytes_max {
            return Err(SetError::OverBudget(disk_bytes_max));
        }
        Ok(())
    }

    /// Deletes the least recently changed sets that no device follows until `disk_bytes_max` and the
    /// memory budget hold. Returns the bytes that remain on the disk.
    fn evict_sets(&self, disk_bytes_max: u64) -> Result<u64, SetError> {
        let StoreOptions { directory, memory_bytes_max, .. } = &self.0.options;
        let mut directories = Vec::new();
        for entry in std::fs::read_dir(directory)? {
            let path = entry?.path();
            directories.push((measure_directory(&path), path));
        }
        directories.sort();
        let mut disk_bytes: u64 = directories.iter().map(|((_, size), _)| size).sum();
        for ((_, size), path) in directories {
            let is_over_disk_budget = disk_bytes > disk_bytes_max;
            if !is_over_disk_budget && self.get_statistics().memory_bytes <= *memory_bytes_max {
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
        if directory.ends_with(TEMPORARY_DIRECTORY)
            || table.builds.keys().any(|set| self.get_directory(set) == directory)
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
        table.sets.remove(&set);
        table.lost_sets.push(set);
        true
    }

    fn get_directory(&self, SetId(definition, parameters): &SetId) -> PathBuf {
        let hash = blake3::Hasher::new().update(&definition.0).update(parameters).finalize();
        self.0.options.directory.join(&hash.to_hex()[..32])
    }
}

impl Table {
    fn check_build(&self, set: &SetId, build_id: u64) -> Result<(), SetError> {
        if self.builds.get(set) == Some(&build_id) { Ok(()) } else { Err(SetError::Superseded) }
    }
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
