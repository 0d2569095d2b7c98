//! One file of the origin private file system, as SQLite uses it.

use std::collections::BTreeMap;
use std::ops::Range;

use js_sys::Reflect;
use muster_device::encryption::{FileCipher, RandomAccess};
use sqlite_wasm_rs::vfs::{VfsError, VfsErrorCode, VfsResult};
use wasm_bindgen::JsValue;
use web_sys::{FileSystemReadWriteOptions, FileSystemSyncAccessHandle};

const BUFFERED_SIZE_MAX: usize = 512 << 10;
/// A download's WAL is copied into its database before it has this size.
const CACHED_SIZE_MAX: usize = 2 << 20;
/// Firefox throws the second from `truncate`.
const FULL_DISK_ERROR_NAMES: [&str; 2] = ["QuotaExceededError", "NS_ERROR_FILE_NO_DEVICE_SPACE"];

/// A call into the browser costs more than copying a page, so adjacent writes can be combined.
///
/// Invariant: the content is that of `handle` with `writes` applied, and those do not overlap. So
/// writes that the browser refuses stay, and are still read.
pub struct File {
    pub handle: Handle,
    /// It is below `writes`, so that combined writes are encrypted together.
    cipher: Option<FileCipher>,
    is_buffered: bool,
    /// By offset.
    writes: BTreeMap<u64, Vec<u8>>,
    buffered_size: usize,
    /// The plaintext of the first bytes of `handle`, so that copying a WAL needs no decryption.
    cache: Option<Vec<u8>>,
}

impl File {
    /// If `is_buffered`, a transaction whose commit failed can still reach the disk later.
    pub fn new(handle: FileSystemSyncAccessHandle, is_buffered: bool, is_cached: bool) -> Self {
        Self {
            handle: Handle(handle),
            cipher: None,
            is_buffered,
            writes: BTreeMap::new(),
            buffered_size: 0,
            cache: is_cached.then(Vec::new),
        }
    }

    /// The buffer must be empty. What was written until now, by a conversion, is ciphertext.
    pub fn set_cipher(&mut self, cipher: Option<FileCipher>) {
        self.cipher = cipher;
        self.cache.iter_mut().for_each(Vec::clear);
    }

    pub fn get_size(&self) -> VfsResult<u64> {
        let size = self.handle.0.get_size().map_err(convert_error(VfsErrorCode::IoStat))?;
        Ok(self.get_buffered_end().max(size as u64))
    }

    /// Returns the number of bytes read, which is smaller than `bytes` only at the end of the file.
    pub fn read(&self, bytes: &mut [u8], offset: u64) -> VfsResult<usize> {
        let cached = self
            .cache
            .as_ref()
            .and_then(|cache| cache.get(usize::try_from(offset).ok()?..)?.get(..bytes.len()));
        let count = match (cached, &self.cipher) {
            (Some(cached), _) => {
                bytes.copy_from_slice(cached);
                bytes.len()
            }
            (None, Some(cipher)) => cipher.read_at(&self.handle, bytes, offset)?,
            (None, None) => self.handle.read_at(bytes, offset)?,
        };
        bytes[count..].fill(0);
        let end = offset + bytes.len() as u64;
        for (&write_offset, written) in self.find_writes(offset..end) {
            let target = &mut bytes[write_offset.saturating_sub(offset) as usize..];
            let source = &written[offset.saturating_sub(write_offset) as usize..];
            let size = target.len().min(source.len());
            target[..size].copy_from_slice(&source[..size]);
        }
        Ok(count.max((self.get_buffered_end().clamp(offset, end) - offset) as usize))
    }

    pub fn write(&mut self, bytes: &[u8], offset: u64) -> VfsResult<()> {
        if !self.is_buffered {
            return self.write_to_handle(bytes, offset);
        }
        let is_overlapping = self.find_writes(offset..offset + bytes.len() as u64).next().is_some();
        if is_overlapping || self.buffered_size >= BUFFERED_SIZE_MAX {
            self.write_buffer()?;
        }
        self.writes.insert(offset, bytes.to_vec());
        self.buffered_size += bytes.len();
        Ok(())
    }

    pub fn write_buffer(&mut self) -> VfsResult<()> {
        let mut combined = Vec::with_capacity(self.buffered_size);
        let writes = std::mem::take(&mut self.writes);
        let result = writes.iter().try_for_each(|(offset, bytes)| {
            combined.extend_from_slice(bytes);
            let end = offset + bytes.len() as u64;
            if !writes.contains_key(&end) {
                self.write_to_handle(&combined, end - combined.len() as u64)?;
                combined.clear();
            }
            Ok(())
        });
        if result.is_err() {
            self.writes = writes;
            return result;
        }
        self.buffered_size = 0;
        Ok(())
    }

    pub fn truncate(&mut self, size: u64) -> VfsResult<()> {
        self.cache
            .iter_mut()
            .for_each(|cache| cache.truncate(size.min(CACHED_SIZE_MAX as u64) as usize));
        let stored_size = if self.cipher.is_some() { FileCipher::round_size(size) } else { size };
        let result = self.handle.0.truncate_with_f64(stored_size as f64);
        result.map_err(convert_error(VfsErrorCode::IoTruncate))?;
        self.writes.retain(|&offset, bytes| {
            bytes.truncate(size.saturating_sub(offset).min(bytes.len() as u64) as usize);
            !bytes.is_empty()
        });
        Ok(())
    }

    pub fn flush(&mut self) -> VfsResult<()> {
        self.write_buffer()?;
        self.handle.0.flush().map_err(convert_error(VfsErrorCode::IoSync))
    }

    fn find_writes(&self, range: Range<u64>) -> impl Iterator<Item = (&u64, &Vec<u8>)> {
        let writes = self.writes.range(..range.end).rev();
        writes.take_while(move |(offset, bytes)| **offset + bytes.len() as u64 > range.start)
    }

    fn get_buffered_end(&self) -> u64 {
        self.writes.last_key_value().map_or(0, |(offset, bytes)| offset + bytes.len() as u64)
    }

    fn write_to_handle(&mut self, bytes: &[u8], offset: u64) -> VfsResult<()> {
        let result = match &self.cipher {
            Some(cipher) => cipher.write_at(&self.handle, bytes, offset),
            None => self.handle.write_at(bytes, offset),
        };
        if let Some(cache) = self.cache.as_mut().filter(|cache| offset <= cache.len() as u64) {
            let range = offset as usize..offset as usize + bytes.len();
            if result.is_ok() && range.end <= CACHED_SIZE_MAX {
                cache.resize(cache.len().max(range.end), 0);
                cache[range].copy_from_slice(bytes);
            } else {
                cache.truncate(range.start);
            }
        }
        result
    }
}

/// The stored bytes, which may be ciphertext.
pub struct Handle(FileSystemSyncAccessHandle);

impl RandomAccess for Handle {
    type Error = VfsError;

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> VfsResult<usize> {
        let result = self.0.read_with_u8_array_and_options(bytes, &create_options(offset));
        Ok(result.map_err(convert_error(VfsErrorCode::IoRead))? as usize)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> VfsResult<()> {
        let result = self.0.write_with_u8_array_and_options(bytes, &create_options(offset));
        let count = result.map_err(convert_error(VfsErrorCode::IoWrite))?;
        // Firefox reports a full quota, and Chromium a full disk, by a short write.
        if count != bytes.len() as f64 {
            let message = format!("wrote {count} of {} bytes", bytes.len());
            return Err(VfsError::new(VfsErrorCode::Full, message.into()));
        }
        Ok(())
    }
}

fn create_options(offset: u64) -> FileSystemReadWriteOptions {
    let options = FileSystemReadWriteOptions::new();
    options.set_at(offset as f64);
    options
}

fn convert_error(code: VfsErrorCode) -> impl Fn(JsValue) -> VfsError {
    move |error| {
        let is_full = Reflect::get(&error, &"name".into()).is_ok_and(|name| {
            FULL_DISK_ERROR_NAMES.iter().any(|full_disk_error_name| name == *full_disk_error_name)
        });
        VfsError::new(if is_full { VfsErrorCode::Full } else { code }, format!("{error:?}").into())
    }
}
