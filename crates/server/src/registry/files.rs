//! The files in which a node keeps what a restore of the database must not undo.

use std::io::Write;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// A missing file has the default value.
pub(super) fn read_json_file<T: DeserializeOwned + Default>(path: &Path) -> std::io::Result<T> {
    match std::fs::read(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(T::default()),
        bytes => Ok(serde_json::from_slice(&bytes?)?),
    }
}

/// Replaces the file atomically and durably.
pub(super) fn write_json_file(path: &Path, value: &impl Serialize) -> std::io::Result<()> {
    let directory = path.parent().expect("the file is in the data directory");
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    file.write_all(&serde_json::to_vec(value)?)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    std::fs::File::open(directory)?.sync_all()
}
