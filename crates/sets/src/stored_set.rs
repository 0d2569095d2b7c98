//! One set's base and log, and their upkeep.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use muster_plan::QueryPlan;
use muster_protocol::Digest;
use muster_stream::SetRecord;
use parking_lot::Mutex;
use tempfile::TempPath;

use crate::SetError;
use crate::log::Log;
use crate::pack::{Pack, PackWriter};
use crate::state::{StateReader, group_changes};

const BASE_FILE: &str = "base";
const LOG_FILE: &str = "log";

pub(crate) struct StoredSet {
    pub plan: Arc<QueryPlan>,
    pub directory: PathBuf,
    /// Never held during I/O or encoding, because the tracker and the connections take it.
    pub content: Mutex<Content>,
    /// Held while a file is written, and taken before `content`.
    file_lock: Mutex<()>,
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
    fn new(pack: Arc<Pack>, log: Option<Log>) -> Self {
        static NEXT_LOG_ID: AtomicU64 = AtomicU64::new(0);
        let digest = pack.index.digest;
        let found = log.and_then(|log| Some((log.find_state(digest, u64::MAX)?, log)));
        let (base_state, log) = found.unwrap_or_else(|| (0, Log::new(digest)));
        Self {
            log_id: NEXT_LOG_ID.fetch_add(1, Ordering::Relaxed),
            pack,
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

    /// The newest state with `digest`, unless it precedes the base.
    pub fn find_readable_state(&self, digest: Digest) -> Option<u64> {
        self.log.find_state(digest, u64::MAX).filter(|state| *state >= self.base_state)
    }

    pub fn get_memory_bytes(&self) -> u64 {
        const CHUNK_BYTES: u64 = 120;
        self.log.get_byte_count(self.log.get_states().start)
            + self.pack.index.chunks.len() as u64 * CHUNK_BYTES
    }
}

impl StoredSet {
    /// Opens the files that an earlier run left. Their content may be outdated.
    pub fn open(plan: Arc<QueryPlan>, directory: &Path) -> Result<Self, SetError> {
        let pack = Pack::open(&directory.join(BASE_FILE))?;
        let log = std::fs::read(directory.join(LOG_FILE)).ok();
        Ok(Self::new(plan, directory, pack, log.and_then(|bytes| Log::decode_file(&bytes))))
    }

    pub fn create(
        plan: Arc<QueryPlan>,
        directory: &Path,
        (pack, path): (Pack, TempPath),
        log: Option<Log>,
    ) -> Result<Self, SetError> {
        let stored = Self::new(plan, directory, pack, log);
        stored.move_base(path).map(|()| stored)
    }

    fn new(plan: Arc<QueryPlan>, directory: &Path, pack: Pack, log: Option<Log>) -> Self {
        let content = Content::new(pack.into(), log).into();
        Self { plan, directory: directory.to_owned(), content, file_lock: Mutex::default() }
    }

    fn move_base(&self, path: TempPath) -> Result<(), SetError> {
        std::fs::create_dir_all(&self.directory)?;
        Ok(path.persist(self.directory.join(BASE_FILE)).map_err(|error| error.error)?)
    }

    /// Keeps a later load from opening the files.
    pub fn remove_base(&self) -> std::io::Result<()> {
        std::fs::remove_file(self.directory.join(BASE_FILE))
    }

    /// Makes `pack` the base, after `records` that lead from the head to it.
    pub fn replace_base(
        &self,
        (pack, path): (Pack, TempPath),
        records: Vec<SetRecord>,
    ) -> Result<(), SetError> {
        let _file_lock = self.file_lock.lock();
        self.move_base(path)?;
        self.content.lock().log.append(records);
        let state = self.content.lock().log.get_states().end;
        self.set_base(pack, state);
        Ok(())
    }

    fn set_base(&self, pack: Pack, state: u64) {
        let mut content = self.content.lock();
        content.base_state = state;
        let old_pack = std::mem::replace(&mut content.pack, pack.into());
        // Closing a deleted file frees its blocks, which takes time.
        drop((content, old_pack));
    }

    /// Makes `digest` the newest state.
    pub fn truncate_log(&self, digest: Digest) -> Result<(), SetError> {
        let _file_lock = self.file_lock.lock();
        let content = self.content.lock();
        let state = content.find_readable_state(digest).ok_or(SetError::MissingState)?;
        let states = content.log.get_states();
        if state < states.end {
            let (pack, run) = (content.pack.clone(), content.log.copy_records(states.start..state));
            drop(content);
            let mut truncated = Content::new(pack, Some(run.into_log()));
            std::mem::swap(&mut *self.content.lock(), &mut truncated);
        }
        Ok(())
    }

    /// A reader of the newest state with `digest`, and that state's number.
    pub fn read_state(&self, digest: Digest) -> Result<(StateReader, u64), SetError> {
        let content = self.content.lock();
        let state = content.find_readable_state(digest).ok_or(SetError::MissingState)?;
        let (pack, run) =
            (content.pack.clone(), content.log.copy_records(content.base_state..state));
        drop(content);
        Ok((StateReader::new(self.plan.clone(), pack, &run.records)?, state))
    }

    /// The set keys that the log changes after the state `digest`, in order.
    pub fn list_keys_changed_after(&self, digest: Digest) -> Result<Vec<Vec<u8>>, SetError> {
        let content = self.content.lock();
        let state = content.find_readable_state(digest).ok_or(SetError::MissingState)?;
        let run = content.log.copy_records(state..content.log.get_states().end);
        drop(content);
        Ok(group_changes(&self.plan, &run.records)?.into_keys().collect())
    }

    /// Writes a new base once the records after the old one are half of the log's limit, which is at
    /// most `share_bytes`.
    pub fn compact(&self, temporary_directory: &Path, share_bytes: u64) -> Result<(), SetError> {
        let _file_lock = self.file_lock.lock();
        let content = self.content.lock();
        let size_max = content.get_log_size_max().min(share_bytes);
        if content.log.get_byte_count(content.base_state) <= size_max / 2 {
            return Ok(());
        }
        let digest = content.get_head();
        drop(content);
        let (reader, state) = self.read_state(digest)?;
        let mut writer = PackWriter::create(temporary_directory)?;
        reader.copy_entries(&mut writer)?;
        let (pack, path) = writer.finish()?;
        if pack.index.digest != digest {
            return Err(SetError::Corrupt(
                "the base and the log do not give the log's digest".into(),
            ));
        }
        self.move_base(path).map(|()| self.set_base(pack, state))
    }

    pub fn is_log_oversized(&self) -> bool {
        let content = self.content.lock();
        content.log.get_byte_count(content.base_state) > content.get_log_size_max()
    }

    /// Trims the log to its limit, which is at most `share_bytes`, and brings its file up to date.
    pub fn save_log(&self, share_bytes: u64) -> Result<(), SetError> {
        let _file_lock = self.file_lock.lock();
        let mut content = self.content.lock();
        let (size_max, mut states) =
            (content.get_log_size_max().min(share_bytes), content.log.get_states());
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
        let run = content.log.copy_records(saved_end.unwrap_or(states.start)..states.end);
        drop(content);
        let bytes = run.encode(saved_end.is_none());
        let mut options = std::fs::File::options();
        options.create(true).write(true).append(saved_end.is_some()).truncate(saved_end.is_none());
        let result =
            options.open(self.directory.join(LOG_FILE)).and_then(|mut file| file.write_all(&bytes));
        Ok(result.inspect_err(|_| self.content.lock().saved_states = None)?)
    }
}
