//! Bounds the memory of the large frames that are being encoded or sent.
//!
//! Equal frames are kept once. Beyond the memory budget they are kept in files, so a slow link
//! makes no other device wait.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use foldhash::HashMap;
use muster_protocol::{ErrorCode, StoredFrame, WireError};
use tempfile::{NamedTempFile, TempPath};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Config;
use crate::connections::session::lock;
use crate::error::create_error;

/// A smaller frame counts as part of its connection.
const STORED_SIZE_MIN: usize = 16 << 10;
/// Small and large frames have separate budgets, so the large ones cannot delay the small ones.
const SMALL_SIZE_MAX: usize = 2 << 20;
/// For small and for large frames, the bytes of rows that are encoded at a time. Encoding takes up
/// to four times as much memory.
const ENCODING_BYTES_MAX: [usize; 2] = [16 << 20, 64 << 20];
/// For small and for large frames.
const MEMORY_BYTES_MAX: [usize; 2] = [64 << 20, 128 << 20];
/// The files may take `limits.set_disk_mb` divided by this.
const DISK_DIVISOR: u64 = 4;

type FrameTable = Mutex<HashMap<blake3::Hash, Weak<Frame>>>;

pub(crate) struct FrameStore {
    frames: Arc<FrameTable>,
    directory: PathBuf,
    encoding_permits: [Arc<Semaphore>; 2],
    memory_permits: [Arc<Semaphore>; 2],
    disk_permits: Arc<Semaphore>,
}

struct Frame {
    hash: blake3::Hash,
    content: Content,
    table: Arc<FrameTable>,
    _permit: OwnedSemaphorePermit,
}

enum Content {
    Memory(Bytes),
    /// It is opened for each read, so that it takes no file descriptor meanwhile.
    File(TempPath),
}

impl FrameStore {
    /// Deletes the files of an earlier run.
    pub fn new(config: &Config, data_directory: &Path) -> Self {
        let directory = data_directory.join("transfers");
        let _ = std::fs::remove_dir_all(&directory);
        let disk_bytes_max = (config.limits.set_disk_mb << 20) / DISK_DIVISOR;
        Self::with_directory(directory, disk_bytes_max as usize)
    }

    fn with_directory(directory: PathBuf, disk_bytes_max: usize) -> Self {
        let create_permits = |count| Arc::new(Semaphore::new(count));
        Self {
            frames: Arc::default(),
            directory,
            encoding_permits: ENCODING_BYTES_MAX.map(create_permits),
            memory_permits: MEMORY_BYTES_MAX.map(create_permits),
            disk_permits: create_permits(disk_bytes_max),
        }
    }

    /// Waits until rows of `size` bytes may be encoded.
    pub async fn acquire_encoding_permit(&self, size: usize) -> OwnedSemaphorePermit {
        let index = get_budget_index(size);
        let count = size.min(ENCODING_BYTES_MAX[index]) as u32;
        let permit = self.encoding_permits[index].clone().acquire_many_owned(count).await;
        permit.expect("the semaphore is never closed")
    }

    fn reserve_memory(&self, size: usize) -> Result<OwnedSemaphorePermit, WireError> {
        let index = get_budget_index(size);
        try_acquire(&self.memory_permits[index], size.min(MEMORY_BYTES_MAX[index]))
    }

    /// Returns `None` for a frame that is too small to be stored. It can block on the disk.
    pub fn store_frame(&self, bytes: &Bytes) -> Result<Option<Arc<dyn StoredFrame>>, WireError> {
        if bytes.len() < STORED_SIZE_MIN {
            return Ok(None);
        }
        let hash = blake3::hash(bytes);
        let known = lock(&self.frames).get(&hash).and_then(Weak::upgrade);
        if let Some(frame) = known {
            return Ok(Some(frame));
        }
        let (content, _permit) = match self.reserve_memory(bytes.len()) {
            // The encoder's buffer can have twice the capacity.
            Ok(permit) => (Content::Memory(Bytes::copy_from_slice(bytes)), permit),
            Err(_) => {
                let permit = try_acquire(&self.disk_permits, bytes.len())?;
                let path = self.write_file(bytes).map_err(|error| {
                    tracing::warn!(%error, "cannot keep a transfer in a file");
                    create_overload_error()
                })?;
                (Content::File(path), permit)
            }
        };
        let frame = Arc::new(Frame { hash, content, table: self.frames.clone(), _permit });
        lock(&self.frames).insert(hash, Arc::downgrade(&frame));
        Ok(Some(frame))
    }

    fn write_file(&self, bytes: &[u8]) -> std::io::Result<TempPath> {
        std::fs::create_dir_all(&self.directory)?;
        let mut file = NamedTempFile::with_prefix_in("muster-transfer-", &self.directory)?;
        file.write_all(bytes).map(|()| file.into_temp_path())
    }
}

fn get_budget_index(size: usize) -> usize {
    usize::from(size > SMALL_SIZE_MAX)
}

fn try_acquire(permits: &Arc<Semaphore>, size: usize) -> Result<OwnedSemaphorePermit, WireError> {
    let count = size.try_into().unwrap_or(u32::MAX);
    permits.clone().try_acquire_many_owned(count).map_err(|_| create_overload_error())
}

fn create_overload_error() -> WireError {
    create_error(ErrorCode::Overloaded, "the node has no room for another large transfer")
}

impl Frame {
    /// Keeps later transfers from sharing the frame.
    fn leave_table(&self) {
        let mut table = lock(&self.table);
        if table.get(&self.hash).is_some_and(|frame| std::ptr::eq(frame.as_ptr(), self)) {
            table.remove(&self.hash);
        }
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        self.leave_table();
    }
}

impl StoredFrame for Frame {
    fn read_bytes(&self, range: Range<usize>) -> Option<Bytes> {
        let path = match &self.content {
            Content::Memory(bytes) => return Some(bytes.slice(range)),
            Content::File(path) => path,
        };
        let mut bytes = vec![0; range.len()];
        let result = File::open(path).and_then(|mut file| {
            file.seek(SeekFrom::Start(range.start as u64))?;
            file.read_exact(&mut bytes)
        });
        if let Err(error) = result {
            tracing::warn!(%error, "cannot read a transfer from its file");
            self.leave_table();
            return None;
        }
        Some(bytes.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_are_shared_then_kept_in_files_and_then_refused() {
        const SIZE: usize = MEMORY_BYTES_MAX[1] / 4;
        let directory = tempfile::tempdir().unwrap();
        let store = FrameStore::with_directory(directory.path().to_owned(), 2 * SIZE);
        let store_frame = |byte: u8| store.store_frame(&vec![byte; SIZE].into());
        let list_files = || {
            Vec::from_iter(std::fs::read_dir(&directory).unwrap().map(|file| file.unwrap().path()))
        };
        let bytes = [0, 0, 1, 2, 3, 4, 4, 5];
        let mut frames = Vec::from(bytes.map(|byte| store_frame(byte).unwrap().unwrap()));
        assert_eq!(list_files().len(), 2);
        for (frame, byte) in frames.iter().zip(bytes) {
            assert_eq!(frame.read_bytes(SIZE - 2..SIZE).unwrap(), vec![byte; 2]);
        }
        assert_eq!(store_frame(6).err().unwrap().code, ErrorCode::Overloaded);
        assert!(store.store_frame(&vec![0; SMALL_SIZE_MAX].into()).unwrap().is_some());

        frames.pop();
        let [path] = list_files().try_into().unwrap();
        std::fs::remove_file(path).unwrap();
        assert_eq!(frames[5].read_bytes(0..1), None);
        assert_eq!(store_frame(4).unwrap().unwrap().read_bytes(0..1).unwrap(), vec![4]);
        frames.clear();
        assert!(lock(&store.frames).is_empty() && list_files().is_empty());
    }
}
