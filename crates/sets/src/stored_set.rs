//! One set's base and log, and their upkeep.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use muster_plan::QueryPlan;
use muster_protocol::Digest;
use muster_views::SetRecord;
use parking_lot::Mutex;
use tempfile::TempPath;

use crate::SetError;
use crate::log::Log;
use crate::pack::{Pack, PackWriter};
use crate::state::StateReader;

const BASE_FILE: &str = "base";
const LOG_FILE: &str = "log";

pub(crate) struct StoredSet {
    pub plan: Arc<QueryPlan>,
    pub directory: PathBuf,
    pub content: Mutex<Content>,
}

/// Invariant: `log` has the state `base_state`, whose digest is that of `pack`.
pub(crate) struct Content {
    /// Changes whenever the log's states are numbered anew. No two logs share one.
    pub log_id: u64,
    pub pack: Arc<Pack>,
    pub log: Log,
    pub used_at: Instant,
    base_state: u64,
    /// The states that the log file has, or `None` if it must be written anew.
    saved_states: Option<std::ops::Range<u64>>,
}

impl Content {
    fn new(pack: Pack, log: Option<Log>) -> Self {
        static NEXT_LOG_ID: AtomicU64 = AtomicU64::new(0);
        let digest = pack.index.digest;
        let found = log.and_then(|log| Some((log.find_state(digest, u64::MAX)?, log)));
        let (base_state, log) = found.unwrap_or_else(|| (0, Log::new(digest)));
        Self {
            log_id: NEXT_LOG_ID.fetch_add(1, Ordering::Relaxed),
            pack: Arc::new(pack),
            log,
            used_at: Instant::now(),
            base_state,
            saved_states: None,
        }
    }

    /// The size to which the log is trimmed. Beyond it, reconciling costs a device less than deltas.
    pub fn get_log_size_max(&self) -> u64 {
        (self.pack.index.entry_byte_count / 2).clamp(1 << 20, 32 << 20)
    }

    pub fn get_head(&self) -> Digest {
        self.log.get_digest(self.log.get_states().end)
    }

    pub fn get_memory_bytes(&self) -> u64 {
        const CHUNK_BYTES: u64 = 100;
        self.log.get_byte_count(self.log.get_states().start)
            + self.pack.index.chunks.len() as u64 * CHUNK_BYTES
    }
}

impl StoredSet {
    /// Opens the files that an earlier run left. Their content may be outdated.
    pub fn open(plan: Arc<QueryPlan>, directory: &Path) -> Result<Self, SetError> {
        let pack = Pack::open(&directory.join(BASE_FILE))?;
        let log = std::fs::read(directory.join(LOG_FILE)).ok();
        let content = Content::new(pack, log.and_then(|bytes| Log::decode_file(&bytes)));
        Ok(Self { plan, directory: directory.to_owned(), content: content.into() })
    }

    pub fn create(
        plan: Arc<QueryPlan>,
        directory: &Path,
        (pack, path): (Pack, TempPath),
    ) -> Result<Self, SetError> {
        std::fs::create_dir_all(directory)?;
        path.persist(directory.join(BASE_FILE)).map_err(|error| error.error)?;
        Ok(Self { plan, directory: directory.to_owned(), content: Content::new(pack, None).into() })
    }

    /// Makes `pack` the base, after `records` that lead from the head to it.
    pub fn replace_base(
        &self,
        (pack, path): (Pack, TempPath),
        records: Vec<SetRecord>,
    ) -> Result<(), SetError> {
        let mut content = self.content.lock();
        path.persist(self.directory.join(BASE_FILE)).map_err(|error| error.error)?;
        content.log.append(records);
        (content.pack, content.base_state) = (Arc::new(pack), content.log.get_states().end);
        Ok(())
    }

    /// A reader of the newest state, with that state's number and digest.
    pub fn read_head(&self) -> Result<(StateReader, u64, Digest), SetError> {
        let content = self.content.lock();
        let (pack, state, digest) =
            (content.pack.clone(), content.log.get_states().end, content.get_head());
        let records: Vec<_> = content.log.get_records(content.base_state..state).cloned().collect();
        drop(content);
        Ok((StateReader::new(self.plan.clone(), pack, &records)?, state, digest))
    }

    /// Writes a new base once the records after the old one are half of the log's limit.
    pub fn compact(&self, temporary_directory: &Path) -> Result<(), SetError> {
        let content = self.content.lock();
        if content.log.get_byte_count(content.base_state) < content.get_log_size_max() / 2 {
            return Ok(());
        }
        let old_pack = content.pack.clone();
        drop(content);
        let (mut reader, state, digest) = self.read_head()?;
        let mut writer = PackWriter::create(temporary_directory)?;
        while let Some((set_key, entry)) = reader.read_entry(None)? {
            writer.add_entry(&set_key, &entry)?;
        }
        let (pack, path) = writer.finish()?;
        if pack.index.digest != digest {
            return Err(SetError::Corrupt(
                "the base and the log do not give the log's digest".into(),
            ));
        }
        let mut content = self.content.lock();
        if Arc::ptr_eq(&content.pack, &old_pack) {
            path.persist(self.directory.join(BASE_FILE)).map_err(|error| error.error)?;
            (content.pack, content.base_state) = (Arc::new(pack), state);
        }
        Ok(())
    }

    pub fn is_log_oversized(&self) -> bool {
        let content = self.content.lock();
        content.log.get_byte_count(content.base_state) > content.get_log_size_max()
    }

    /// Trims the log and brings its file up to date.
    pub fn save_log(&self) -> Result<(), SetError> {
        let mut content = self.content.lock();
        let (size_max, mut states) = (content.get_log_size_max(), content.log.get_states());
        // Trimming rewrites the file, so it leaves room for many appends.
        if content.log.get_byte_count(states.start) > size_max {
            while states.start < content.base_state
                && content.log.get_byte_count(states.start) > size_max * 3 / 4
            {
                content.log.drop_oldest();
                states.start += 1;
            }
        }
        let saved = content.saved_states.replace(states.clone());
        let saved_end = saved.filter(|saved| saved.start == states.start).map(|saved| saved.end);
        if saved_end == Some(states.end) {
            return Ok(());
        }
        let bytes = content.log.encode_file(saved_end);
        drop(content);
        let mut options = std::fs::File::options();
        options.create(true).write(true).append(saved_end.is_some()).truncate(saved_end.is_none());
        let result =
            options.open(self.directory.join(LOG_FILE)).and_then(|mut file| file.write_all(&bytes));
        Ok(result.inspect_err(|_| self.content.lock().saved_states = None)?)
    }
}
