//! One file of the origin private file system, as SQLite uses it.

use js_sys::Reflect;
use sqlite_wasm_rs::vfs::{VfsError, VfsErrorCode, VfsResult};
use wasm_bindgen::JsValue;
use web_sys::{FileSystemReadWriteOptions, FileSystemSyncAccessHandle};

const BUFFER_SIZE_MAX: usize = 256 << 10;

/// A call into the browser costs more than copying a page, so consecutive writes can be combined.
///
/// Invariant: the content is that of `handle`, with `buffer` written at `buffer_offset`. So a
/// buffer that cannot be written stays, and is still read.
pub struct File {
    handle: FileSystemSyncAccessHandle,
    is_buffered: bool,
    buffer: Vec<u8>,
    buffer_offset: u64,
}

impl File {
    /// If `is_buffered`, a transaction whose commit failed can still reach the disk later.
    pub fn new(handle: FileSystemSyncAccessHandle, is_buffered: bool) -> Self {
        Self { handle, is_buffered, buffer: Vec::new(), buffer_offset: 0 }
    }

    pub fn get_size(&self) -> VfsResult<u64> {
        let size = self.handle.get_size().map_err(convert_error(VfsErrorCode::IoStat))? as u64;
        Ok(if self.buffer.is_empty() { size } else { size.max(self.get_buffer_end()) })
    }

    /// Returns the number of bytes read, which is smaller than `bytes` only at the end of the file.
    pub fn read(&self, bytes: &mut [u8], offset: u64) -> VfsResult<usize> {
        let result = self.handle.read_with_u8_array_and_options(bytes, &create_options(offset));
        let count = result.map_err(convert_error(VfsErrorCode::IoRead))? as usize;
        if self.buffer.is_empty() {
            return Ok(count);
        }
        bytes[count..].fill(0);
        let start = offset.max(self.buffer_offset);
        let end = (offset + bytes.len() as u64).min(self.get_buffer_end());
        if start < end {
            let get_range = |base: u64| (start - base) as usize..(end - base) as usize;
            bytes[get_range(offset)].copy_from_slice(&self.buffer[get_range(self.buffer_offset)]);
        }
        Ok(count.max(end.saturating_sub(offset) as usize))
    }

    pub fn write(&mut self, bytes: &[u8], offset: u64) -> VfsResult<()> {
        if !self.is_buffered {
            return self.write_to_handle(bytes, offset);
        }
        if offset != self.get_buffer_end() || self.buffer.len() >= BUFFER_SIZE_MAX {
            self.write_buffer()?;
            self.buffer_offset = offset;
        }
        self.buffer.extend_from_slice(bytes);
        Ok(())
    }

    pub fn write_buffer(&mut self) -> VfsResult<()> {
        if !self.buffer.is_empty() {
            self.write_to_handle(&self.buffer, self.buffer_offset)?;
            self.buffer.clear();
        }
        Ok(())
    }

    pub fn truncate(&mut self, size: u64) -> VfsResult<()> {
        let result = self.handle.truncate_with_f64(size as f64);
        result.map_err(convert_error(VfsErrorCode::IoTruncate))?;
        let end = size.clamp(self.buffer_offset, self.get_buffer_end());
        self.buffer.truncate((end - self.buffer_offset) as usize);
        Ok(())
    }

    pub fn flush(&mut self) -> VfsResult<()> {
        self.write_buffer()?;
        self.handle.flush().map_err(convert_error(VfsErrorCode::IoSync))
    }

    fn get_buffer_end(&self) -> u64 {
        self.buffer_offset + self.buffer.len() as u64
    }

    fn write_to_handle(&self, bytes: &[u8], offset: u64) -> VfsResult<()> {
        let result = self.handle.write_with_u8_array_and_options(bytes, &create_options(offset));
        let count = result.map_err(convert_error(VfsErrorCode::IoWrite))?;
        if count != bytes.len() as f64 {
            let message = format!("wrote {count} of {} bytes", bytes.len());
            return Err(VfsError::new(VfsErrorCode::IoWrite, message.into()));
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
        let is_full =
            Reflect::get(&error, &"name".into()).is_ok_and(|name| name == "QuotaExceededError");
        VfsError::new(if is_full { VfsErrorCode::Full } else { code }, format!("{error:?}").into())
    }
}
