//! The bytes of a database, read through SQLite's VFS.
//!
//! No safe call does that. A browser has no `std::fs`, closing a second descriptor would release the
//! process's POSIX locks on the file, and SQLite opens no table, not even `sqlite_dbpage`, behind a damaged header.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::marker::PhantomData;

use rusqlite::{Connection, ffi};

use crate::Error;

/// It bypasses the connection's cache and WAL.
pub(super) struct RawFile<'a> {
    file: *mut ffi::sqlite3_file,
    methods: &'a ffi::sqlite3_io_methods,
    /// It keeps the file open.
    connection: PhantomData<&'a Connection>,
}

fn check_code(code: c_int) -> Result<(), Error> {
    match code {
        ffi::SQLITE_OK => Ok(()),
        _ => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None).into()),
    }
}

/// A negative size would make the VFS access memory beyond the buffer.
const fn convert_size(size: usize) -> c_int {
    assert!(size <= 65_536, "a VFS reads and writes at most one page of 65,536 bytes");
    size as c_int
}

/// Calls a method of version 1, which every VFS has.
macro_rules! call_method {
    ($raw:ident.$method:ident($($argument:expr),*)) => {{
        let method = $raw.methods.$method.expect("the VFS has each method of version 1");
        // SAFETY: the file is open, and each pointer argument is valid for the size that goes with it.
        check_code(unsafe { method($raw.file, $($argument),*) })
    }};
}

impl<'a> RawFile<'a> {
    pub fn new(connection: &'a Connection) -> Result<Self, Error> {
        let mut file: *mut ffi::sqlite3_file = std::ptr::null_mut();
        let (operation, output) = (ffi::SQLITE_FCNTL_FILE_POINTER, (&raw mut file).cast());
        // SAFETY: the operation stores one pointer, which is valid until the connection closes.
        let methods = unsafe {
            check_code(ffi::sqlite3_file_control(
                connection.handle(),
                c"main".as_ptr(),
                operation,
                output,
            ))?;
            (*file).pMethods.as_ref()
        };
        let methods = methods.ok_or_else(|| Error::Store("the store's file is not open".into()))?;
        Ok(Self { file, methods, connection: PhantomData })
    }

    /// Excludes other connections until this one closes. It must not have read the database.
    pub fn lock_exclusively(&self) -> Result<(), Error> {
        [ffi::SQLITE_LOCK_SHARED, ffi::SQLITE_LOCK_RESERVED, ffi::SQLITE_LOCK_EXCLUSIVE]
            .into_iter()
            .try_for_each(|level| call_method!(self.xLock(level)))
    }

    pub fn get_size(&self) -> Result<u64, Error> {
        let mut size = 0;
        call_method!(self.xFileSize(&raw mut size)).map(|()| size.cast_unsigned())
    }

    /// The range must be within the file.
    pub fn read_bytes<const SIZE: usize>(&self, offset: u64) -> Result<[u8; SIZE], Error> {
        let mut bytes = [0; SIZE];
        let size = const { convert_size(SIZE) };
        call_method!(self.xRead(bytes.as_mut_ptr().cast(), size, offset.cast_signed()))?;
        Ok(bytes)
    }

    /// Makes the file at least `size` bytes long, without an fsync. Truncating would allocate no blocks.
    pub fn extend_with_zeros(&self, size: u64) -> Result<(), Error> {
        const ZEROS: &[u8] = &[0; 4096];
        for offset in (self.get_size()?..size).step_by(ZEROS.len()) {
            let count = convert_size((size - offset).min(ZEROS.len() as u64) as usize);
            call_method!(self.xWrite(ZEROS.as_ptr().cast(), count, offset.cast_signed()))?;
        }
        Ok(())
    }

    /// Returns after the fsync.
    pub fn write_bytes<const SIZE: usize>(
        &self,
        bytes: &[u8; SIZE],
        offset: u64,
    ) -> Result<(), Error> {
        let size = const { convert_size(SIZE) };
        call_method!(self.xWrite(bytes.as_ptr().cast(), size, offset.cast_signed()))?;
        call_method!(self.xSync(ffi::SQLITE_SYNC_FULL))
    }
}
