//! SQLite's VFS over a fixed set of files, which the worker acquires while the module compiles.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::rc::Rc;

use muster_device::encryption::{
    ENCRYPTED_SUFFIXES, EncryptionKey, StoreFiles, check_subject, convert_store, find_store_key,
};
use muster_device::{Directory, Error, set_directory};
use sqlite_wasm_rs::WasmOsCallback;
use sqlite_wasm_rs::vfs::{
    AccessMode, LockLevel, OpenOptions, OpenRequest, OpenedFile, SQLiteIoMethods, SQLiteVfs,
    SyncOptions, VfsError, VfsErrorCode, VfsFile, VfsResult, VfsStore, register_vfs,
};
use wasm_bindgen::prelude::*;
use web_sys::FileSystemSyncAccessHandle;

use crate::file::File;
use crate::replacement::{commit_replacement, finish_replacement};

/// The device's confirmed data. A failed write to its queue must stay failed, so that is unbuffered.
const BUFFERED_PREFIX: &str = "store-confirmed";
const CACHED_NAME: &str = "store-confirmed-wal";
const ATTACHMENTS_NAME: &str = "store-attachments";
/// The database that is to replace a damaged one of attachments, whose ciphers it has.
const SALVAGE_NAME: &str = "store-salvage";

/// Proves that OPFS is SQLite's default VFS. Until then the default is in memory.
///
/// An empty file counts as missing, as it does in SQLite's Unix VFS.
#[wasm_bindgen]
#[derive(Clone)]
pub struct FileSystem(BTreeMap<String, Rc<RefCell<File>>>);

#[wasm_bindgen]
impl FileSystem {
    /// `handles` belong to the files `names`, in the same order.
    #[wasm_bindgen(constructor)]
    pub fn install(
        names: Vec<String>,
        handles: Vec<FileSystemSyncAccessHandle>,
    ) -> Result<FileSystem, JsError> {
        std::panic::set_hook(Box::new(|info| wasm_bindgen::throw_str(&info.to_string())));
        let files = names.into_iter().zip(handles).map(|(name, handle)| {
            let file = File::new(handle, name.starts_with(BUFFERED_PREFIX), name == CACHED_NAME);
            (name, Rc::new(RefCell::new(file)))
        });
        let file_system = Self(files.collect());
        // SAFETY: the module has one thread, and all callbacks are the library's defaults.
        #[allow(unsafe_code)]
        let registration = unsafe { register_vfs::<Self, Self>("opfs", file_system.clone(), true) };
        registration?.into_raw();
        set_directory(file_system.clone());
        Ok(file_system)
    }

    /// Makes the unflushed transactions survive the tab. SQLite gets an error at its next flush.
    pub(crate) fn write_buffers(&self) {
        for file in self.0.values() {
            file.borrow_mut().write_buffer().ok();
        }
    }

    /// Call it once, before the device opens. It fails before a conversion if the store does not accept `token`.
    pub(crate) fn unlock_store(
        &mut self,
        key: Option<EncryptionKey>,
        previous_key: Option<EncryptionKey>,
        token: Option<&str>,
    ) -> Result<(), Error> {
        let (key, previous_key) = (key.as_ref(), previous_key.as_ref());
        // A conversion would omit what an interrupted salvage has left.
        for suffix in ["", "-wal", "-journal"] {
            let name = format!("{SALVAGE_NAME}{suffix}");
            self.empty_file(&name).map_err(|error| convert_error(&name, error))?;
        }
        let stored_key = find_store_key(self, key, previous_key)?;
        if let Some(token) = token.filter(|_| stored_key != key) {
            self.set_ciphers(stored_key)?;
            check_subject("store".as_ref(), token)?;
            self.set_ciphers(None)?;
        }
        convert_store(self, key, previous_key)?;
        self.set_ciphers(key)
    }

    fn set_ciphers(&self, key: Option<&EncryptionKey>) -> Result<(), Error> {
        for (index, suffix) in ENCRYPTED_SUFFIXES.into_iter().enumerate() {
            let name = format!("store{suffix}");
            for name in [name.replace(ATTACHMENTS_NAME, SALVAGE_NAME), name] {
                let file = self.get_file(&name).map_err(|error| convert_error(&name, error))?;
                file.borrow_mut().set_cipher(key.map(|key| key.create_cipher(index)));
            }
        }
        Ok(())
    }

    fn update_file<T>(
        &self,
        suffix: &str,
        update: impl FnOnce(&mut File) -> VfsResult<T>,
    ) -> Result<T, Error> {
        let name = format!("store{suffix}");
        let result = self.get_file(&name).and_then(|file| update(&mut file.borrow_mut()));
        result.map_err(|error| convert_error(&name, error))
    }

    /// It precedes each use of the file `name`, because a failure can have interrupted its replacement.
    fn finish_salvage(&self, name: &str) -> VfsResult<()> {
        if ![SALVAGE_NAME, ATTACHMENTS_NAME].contains(&name) {
            return Ok(());
        }
        let (source, target) = (self.get_file(SALVAGE_NAME)?, self.get_file(ATTACHMENTS_NAME)?);
        finish_replacement(&mut source.borrow_mut(), &mut target.borrow_mut())
    }

    /// It does not flush a file that is empty already.
    fn empty_file(&self, name: &str) -> VfsResult<()> {
        self.finish_salvage(name)?;
        match Self::access(self, name, AccessMode::Exists)? {
            true => <Self as VfsStore>::delete_file(self, name, true),
            false => Ok(()),
        }
    }

    fn get_file(&self, name: &str) -> VfsResult<&Rc<RefCell<File>>> {
        self.0.get(name).ok_or_else(|| {
            VfsError::new(VfsErrorCode::CantOpen, format!("no file {name:?} is acquired").into())
        })
    }
}

fn convert_error(name: &str, error: VfsError) -> Error {
    match error.code() {
        VfsErrorCode::Full => Error::StoreFull,
        _ => Error::Store(format!("cannot access the file {name}: {error:?}")),
    }
}

fn convert_to_io_error(error: VfsError) -> io::Error {
    io::Error::other(format!("{error:?}"))
}

impl Directory for FileSystem {
    fn has_file(&self, path: &Path) -> io::Result<bool> {
        Self::access(self, &path.to_string_lossy(), AccessMode::Exists).map_err(convert_to_io_error)
    }

    fn delete_file(&self, path: &Path) -> io::Result<()> {
        self.empty_file(&path.to_string_lossy()).map_err(convert_to_io_error)
    }

    fn replace_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        assert_eq!([source, target], [SALVAGE_NAME, ATTACHMENTS_NAME].map(Path::new));
        (self.get_file(SALVAGE_NAME).and_then(|file| commit_replacement(&mut file.borrow_mut())))
            .and_then(|()| self.finish_salvage(SALVAGE_NAME))
            .map_err(convert_to_io_error)
    }
}

impl StoreFiles for FileSystem {
    fn read_at(&mut self, suffix: &str, bytes: &mut [u8], offset: u64) -> Result<usize, Error> {
        self.update_file(suffix, |file| file.read(bytes, offset))
    }

    fn write_durably(&mut self, suffix: &str, bytes: &[u8], offset: u64) -> Result<(), Error> {
        self.update_file(suffix, |file| file.write(bytes, offset).and_then(|()| file.flush()))
    }

    fn truncate_file(&mut self, suffix: &str, size: u64) -> Result<(), Error> {
        self.update_file(suffix, |file| file.truncate(size))
    }
}

impl SQLiteIoMethods for FileSystem {
    type Store = Self;
}

impl SQLiteVfs<Self> for FileSystem {
    type Os = WasmOsCallback;

    fn os(_: &Self) -> &WasmOsCallback {
        &WasmOsCallback
    }
}

impl VfsStore for FileSystem {
    type File = OpenFile;
    type AppData = Self;

    /// SQLite is built to keep its temporary files, which have no name, in memory.
    fn open_file(data: &Self, request: OpenRequest<'_>) -> VfsResult<OpenedFile<OpenFile>> {
        let name = request.filename.map_or("", |name| name.path());
        data.finish_salvage(name)?;
        let database = name.strip_suffix("-wal").and_then(|prefix| data.0.get(prefix));
        let file = OpenFile(data.get_file(name)?.clone(), database.cloned());
        Ok(OpenedFile { file, access: request.options.access() })
    }

    fn close_file(_: &Self, _: Option<&str>, file: OpenFile, _: OpenOptions) -> VfsResult<()> {
        file.0.borrow_mut().write_buffer()
    }

    fn access(data: &Self, name: &str, _: AccessMode) -> VfsResult<bool> {
        data.0.get(name).map_or(Ok(false), |file| Ok(file.borrow().get_size()? > 0))
    }

    fn full_pathname(_: &Self, name: &str) -> VfsResult<String> {
        Ok(name.into())
    }

    fn delete_file(data: &Self, name: &str, _: bool) -> VfsResult<()> {
        let mut file = data.get_file(name)?.borrow_mut();
        file.truncate(0)?;
        file.flush()
    }
}

/// It needs no locks: an access handle excludes other workers, and a database has one connection.
/// A WAL also has its database.
pub struct OpenFile(Rc<RefCell<File>>, Option<Rc<RefCell<File>>>);

impl VfsFile for OpenFile {
    fn read(&mut self, bytes: &mut [u8], offset: u64) -> VfsResult<usize> {
        self.0.borrow().read(bytes, offset)
    }

    fn write(&mut self, bytes: &[u8], offset: u64) -> VfsResult<()> {
        if let Some(database) = &self.1 {
            allocate_committed_pages(&mut database.borrow_mut(), bytes, offset)?;
        }
        self.0.borrow_mut().write(bytes, offset)
    }

    fn truncate(&mut self, size: u64) -> VfsResult<()> {
        self.0.borrow_mut().truncate(size)
    }

    fn sync(&mut self, _: SyncOptions) -> VfsResult<()> {
        self.0.borrow_mut().flush()
    }

    fn size(&self) -> VfsResult<u64> {
        self.0.borrow().get_size()
    }

    fn lock(&mut self, _: LockLevel) -> VfsResult<()> {
        Ok(())
    }

    fn unlock(&mut self, _: LockLevel) -> VfsResult<()> {
        Ok(())
    }

    fn check_reserved_lock(&self) -> VfsResult<bool> {
        Ok(false)
    }
}

/// If `bytes` at `offset` of a WAL are the header of a commit frame, extends `database` to its new
/// size. Chromium grows a file only if its quota can double, so a WAL with further pages might never
/// be copied, and then no data could be deleted. The format is that of sqlite.org/fileformat.html.
fn allocate_committed_pages(database: &mut File, bytes: &[u8], offset: u64) -> VfsResult<()> {
    const WAL_HEADER_SIZE: u64 = 32;
    const FRAME_HEADER_SIZE: u64 = 24;
    const PAGE_SIZE_OFFSET: u64 = 16;
    let (&[_, page_count, _, _, _, _], []) = bytes.as_chunks() else { return Ok(()) };
    let page_count = u64::from(u32::from_be_bytes(page_count));
    if page_count == 0 {
        return Ok(());
    }
    let mut page_size = [0; 2];
    database.read(&mut page_size, PAGE_SIZE_OFFSET)?;
    let page_size = u64::from(u16::from_be_bytes(page_size));
    let is_header = offset % (FRAME_HEADER_SIZE + page_size) == WAL_HEADER_SIZE;
    if is_header && database.get_size()? < page_count * page_size {
        database.truncate(page_count * page_size)?;
    }
    Ok(())
}
