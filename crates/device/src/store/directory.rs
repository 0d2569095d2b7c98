//! The operations on a store's closed files that SQLite does not offer.

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::path::Path;

use super::append_suffix;
use crate::Error;

/// A driver with a file system of its own implements it, and calls [`set_directory`].
pub trait Directory {
    fn has_file(&self, path: &Path) -> io::Result<bool>;

    /// A missing file is no error.
    fn delete_file(&self, path: &Path) -> io::Result<()>;

    /// Moves `source` to `target`, and returns after the fsync. A crash leaves `target` whole, old or new.
    fn replace_file(&self, source: &Path, target: &Path) -> io::Result<()>;
}

struct NativeDirectory;

impl Directory for NativeDirectory {
    fn has_file(&self, path: &Path) -> io::Result<bool> {
        path.try_exists()
    }

    fn delete_file(&self, path: &Path) -> io::Result<()> {
        match std::fs::remove_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn replace_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        std::fs::rename(source, target)?;
        if cfg!(unix) {
            std::fs::File::open(target.with_file_name("."))?.sync_all()
        } else {
            Ok(())
        }
    }
}

thread_local! {
    static DIRECTORY: RefCell<Box<dyn Directory>> = RefCell::new(Box::new(NativeDirectory));
}

/// It applies to the stores of the calling thread.
pub fn set_directory(directory: impl Directory + 'static) {
    DIRECTORY.set(Box::new(directory));
}

/// `verb` names `operation` in the error.
fn access_file<T>(
    verb: &str,
    path: &Path,
    operation: impl FnOnce(&dyn Directory) -> io::Result<T>,
) -> Result<T, Error> {
    let result = DIRECTORY.with_borrow(|directory| operation(directory.as_ref()));
    result.map_err(|error| Error::Store(format!("cannot {verb} {}: {error}", path.display())))
}

/// Whether the file with the suffix `database` has a WAL.
pub(super) fn has_log(store_path: &Path, database: &str) -> Result<bool, Error> {
    let path = append_suffix(store_path, &format!("{database}-wal"));
    access_file("inspect", &path, |directory| directory.has_file(&path))
}

/// Deletes the file with the suffix `database`, and its logs.
pub(super) fn delete_database(store_path: &Path, database: &str) -> Result<(), Error> {
    ["-journal", "-wal", ""].into_iter().try_for_each(|suffix| {
        let path = append_suffix(store_path, &format!("{database}{suffix}"));
        access_file("delete", &path, |directory| directory.delete_file(&path))
    })
}

/// Moves the closed database with the suffix `replacement` to the suffix `database`.
pub(super) fn replace_database(
    store_path: &Path,
    database: &str,
    replacement: &str,
) -> Result<(), Error> {
    let [source, target] = [replacement, database].map(|suffix| append_suffix(store_path, suffix));
    access_file("replace", &target, |directory| directory.replace_file(&source, &target))
}
