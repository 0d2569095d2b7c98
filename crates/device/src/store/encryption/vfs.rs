//! Two VFSs around SQLite's default one. Both repeat a failed read, and never report it as corruption.
//! One also passes the reads and writes through a [`FileCipher`].
//!
//! SQLite's locks, syncs and temporary files stay those of the default VFS, which only its C
//! interface can wrap. The contracts are those of sqlite.org/c3ref/vfs.html and io_methods.html.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CStr, c_int, c_void};
use std::path::Path;
use std::sync::{Arc, Once};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_vfs};
use rusqlite::{Connection, OpenFlags};

use super::{EncryptionKey, FileCipher, RandomAccess, UnlockedStore};

const PLAIN_NAME: &CStr = c"muster-plain";
const ENCRYPTED_NAME: &CStr = c"muster-encrypted";
const READ_ATTEMPT_COUNT: u32 = 3;

/// A store, and the index of one of its databases.
type Database = (Arc<UnlockedStore>, usize);

thread_local! {
    /// The database that this thread is opening. `xOpen` has no argument for it.
    static OPENING: Cell<Option<Database>> = const { Cell::new(None) };
}

/// SQLite allocates it, followed by the default VFS's file.
#[repr(C, align(8))]
struct EncryptedFile {
    base: sqlite3_file,
    /// `None` for a file of a plain store.
    cipher: Option<FileCipher>,
    /// `None` for a log or a temporary file.
    database: Option<Database>,
}

const _: () = assert!(align_of::<EncryptedFile>() == 8, "SQLite aligns a file to only 8 bytes");

/// The default VFS with another `xOpen`. Its other methods get the `pAppData` that they expect.
#[repr(C)]
struct EncryptedVfs {
    base: sqlite3_vfs,
    inner: *mut sqlite3_vfs,
}

/// `database` is `None` for a plain file.
pub(super) fn open_connection(
    path: &Path,
    flags: OpenFlags,
    database: Option<Database>,
) -> rusqlite::Result<Connection> {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| [PLAIN_NAME, ENCRYPTED_NAME].into_iter().for_each(register_vfs));
    let name = if database.is_some() { ENCRYPTED_NAME } else { PLAIN_NAME };
    OPENING.set(database);
    let result = Connection::open_with_flags_and_vfs(path, flags, name);
    OPENING.take();
    result
}

/// After a failure, no connection finds the VFS.
fn register_vfs(name: &'static CStr) {
    // SAFETY: SQLite's own VFS is static, and the new one is never freed.
    unsafe {
        let inner = ffi::sqlite3_vfs_find(std::ptr::null());
        let Some(&default) = inner.as_ref() else { return };
        let base = sqlite3_vfs {
            szOsFile: size_of::<EncryptedFile>() as c_int + default.szOsFile,
            pNext: std::ptr::null_mut(),
            zName: name.as_ptr(),
            xOpen: Some(open_file),
            ..default
        };
        ffi::sqlite3_vfs_register(Box::into_raw(Box::new(EncryptedVfs { base, inner })).cast(), 0);
    }
}

/// Calls a method of version 1 on the default VFS's part of an open [`EncryptedFile`].
macro_rules! call_inner {
    ($file:expr, $method:ident($($argument:expr),*)) => {{
        let inner = get_inner_file($file);
        let method = (*(*inner).pMethods).$method.expect("the VFS has each method of version 1");
        method(inner, $($argument),*)
    }};
}

fn get_inner_file(file: *mut sqlite3_file) -> *mut sqlite3_file {
    file.cast::<EncryptedFile>().wrapping_add(1).cast()
}

/// A temporary file is never opened again, so its key is random.
fn create_temporary_cipher() -> Option<FileCipher> {
    let mut bytes = [0u8; 32];
    // SAFETY: the size is that of the buffer.
    unsafe { ffi::sqlite3_randomness(bytes.len() as c_int, bytes.as_mut_ptr().cast()) };
    Some(EncryptionKey::from_bytes(&bytes).ok()?.create_cipher(0))
}

unsafe extern "C" fn open_file(
    vfs: *mut sqlite3_vfs,
    name: ffi::sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: `vfs` is the registered one, and `file` has `szOsFile` bytes. The name of a WAL or of a
    // main journal leads to its database, which is open and of the same VFS.
    unsafe {
        (*file).pMethods = std::ptr::null();
        let create_log_cipher = |index_offset: usize| {
            let database = &*ffi::sqlite3_database_file_object(name).cast::<EncryptedFile>();
            let (store, file_index) = database.database.as_ref()?;
            Some(store.key.create_cipher(file_index + index_offset))
        };
        let database = if flags & ffi::SQLITE_OPEN_MAIN_DB == 0 { None } else { OPENING.take() };
        let is_plain = CStr::from_ptr((*vfs).zName) == PLAIN_NAME;
        let cipher = match &database {
            _ if is_plain => None,
            Some((store, file_index)) => Some(store.key.create_cipher(*file_index)),
            None if name.is_null() => create_temporary_cipher(),
            None if flags & ffi::SQLITE_OPEN_WAL != 0 => create_log_cipher(1),
            None if flags & ffi::SQLITE_OPEN_MAIN_JOURNAL != 0 => create_log_cipher(2),
            None => None,
        };
        if cipher.is_none() && !is_plain {
            return ffi::SQLITE_CANTOPEN;
        }
        let (inner_vfs, inner) = ((*vfs.cast::<EncryptedVfs>()).inner, get_inner_file(file));
        (*inner).pMethods = std::ptr::null();
        let open = (*inner_vfs).xOpen.expect("every VFS has xOpen");
        let code = open(inner_vfs, name, inner, flags, output_flags);
        // With methods, a file is closed even if its opening has failed.
        if !(*inner).pMethods.is_null() {
            let base = sqlite3_file { pMethods: &METHODS };
            file.cast::<EncryptedFile>().write(EncryptedFile { base, cipher, database });
        }
        code
    }
}

/// The stored bytes of an open [`EncryptedFile`].
struct InnerFile(*mut sqlite3_file);

fn check_code(code: c_int) -> Result<(), c_int> {
    if code == ffi::SQLITE_OK { Ok(()) } else { Err(code) }
}

impl InnerFile {
    /// The default VFS reports `EIO` as `SQLITE_IOERR_CORRUPTFS`, which a statement turns into
    /// `SQLITE_CORRUPT`, although the file may be intact.
    fn read_with_retries(&self, bytes: &mut [u8], offset: u64) -> c_int {
        let Ok(size) = c_int::try_from(bytes.len()) else { return ffi::SQLITE_IOERR_READ };
        // SAFETY: the file is open, and `size` is that of the buffer.
        let read = |_| unsafe {
            call_inner!(self.0, xRead(bytes.as_mut_ptr().cast(), size, offset.cast_signed()))
        };
        (0..READ_ATTEMPT_COUNT)
            .map(read)
            .find(|code| ![ffi::SQLITE_IOERR_READ, ffi::SQLITE_IOERR_CORRUPTFS].contains(code))
            .unwrap_or(ffi::SQLITE_IOERR_READ)
    }
}

/// A size is one that SQLite has passed, plus less than two sectors.
impl RandomAccess for InnerFile {
    type Error = c_int;

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<usize, c_int> {
        let code = self.read_with_retries(bytes, offset);
        if code != ffi::SQLITE_IOERR_SHORT_READ {
            return check_code(code).map(|()| bytes.len());
        }
        let mut file_size = 0;
        // SAFETY: the file is open.
        check_code(unsafe { call_inner!(self.0, xFileSize(&raw mut file_size)) })?;
        Ok(file_size.cast_unsigned().saturating_sub(offset).min(bytes.len() as u64) as usize)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> Result<(), c_int> {
        let size = c_int::try_from(bytes.len()).map_err(|_| ffi::SQLITE_IOERR_WRITE)?;
        // SAFETY: the file is open, and `size` is that of the buffer.
        check_code(unsafe {
            call_inner!(self.0, xWrite(bytes.as_ptr().cast(), size, offset.cast_signed()))
        })
    }
}

unsafe extern "C" fn read_file(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    size: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes an open file, and a buffer of `size` bytes that may be uninitialized.
    let (cipher, bytes) = unsafe {
        buffer.cast::<u8>().write_bytes(0, size as usize);
        let bytes = std::slice::from_raw_parts_mut(buffer.cast::<u8>(), size as usize);
        (&(*file.cast::<EncryptedFile>()).cipher, bytes)
    };
    let Some(cipher) = cipher else {
        return InnerFile(file).read_with_retries(bytes, offset.cast_unsigned());
    };
    match cipher.read_at(&InnerFile(file), bytes, offset.cast_unsigned()) {
        Ok(count) if count == bytes.len() => ffi::SQLITE_OK,
        Ok(_) => ffi::SQLITE_IOERR_SHORT_READ,
        Err(code) => code,
    }
}

unsafe extern "C" fn write_file(
    file: *mut sqlite3_file,
    buffer: *const c_void,
    size: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: SQLite passes an open file, and a buffer of `size` bytes.
    let (cipher, bytes) = unsafe {
        let bytes = std::slice::from_raw_parts(buffer.cast::<u8>(), size as usize);
        (&(*file.cast::<EncryptedFile>()).cipher, bytes)
    };
    let result = match cipher {
        Some(cipher) => cipher.write_at(&InnerFile(file), bytes, offset.cast_unsigned()),
        None => InnerFile(file).write_at(bytes, offset.cast_unsigned()),
    };
    result.err().unwrap_or(ffi::SQLITE_OK)
}

unsafe extern "C" fn truncate_file(file: *mut sqlite3_file, size: i64) -> c_int {
    let rounded_size = FileCipher::round_size(size.cast_unsigned()).cast_signed();
    // SAFETY: SQLite passes an open file.
    unsafe {
        let is_plain = (*file.cast::<EncryptedFile>()).cipher.is_none();
        call_inner!(file, xTruncate(if is_plain { size } else { rounded_size }))
    }
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    // SAFETY: SQLite closes an open file once, and does not use it afterwards.
    unsafe {
        let code = call_inner!(file, xClose());
        file.cast::<EncryptedFile>().drop_in_place();
        code
    }
}

macro_rules! forward_method {
    ($method:ident($($name:ident: $type:ty),*)) => {{
        unsafe extern "C" fn forward_call(file: *mut sqlite3_file, $($name: $type),*) -> c_int {
            // SAFETY: SQLite passes an open file, and arguments that are valid for this method.
            unsafe { call_inner!(file, $method($($name),*)) }
        }
        Some(forward_call)
    }};
}

/// Version 1 has no shared memory and no memory mapping, which would bypass the cipher.
static METHODS: ffi::sqlite3_io_methods = ffi::sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close_file),
    xRead: Some(read_file),
    xWrite: Some(write_file),
    xTruncate: Some(truncate_file),
    xSync: forward_method!(xSync(flags: c_int)),
    xFileSize: forward_method!(xFileSize(size: *mut i64)),
    xLock: forward_method!(xLock(level: c_int)),
    xUnlock: forward_method!(xUnlock(level: c_int)),
    xCheckReservedLock: forward_method!(xCheckReservedLock(result: *mut c_int)),
    xFileControl: forward_method!(xFileControl(operation: c_int, argument: *mut c_void)),
    xSectorSize: forward_method!(xSectorSize()),
    xDeviceCharacteristics: forward_method!(xDeviceCharacteristics()),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};
