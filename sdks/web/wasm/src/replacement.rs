//! Replaces a database in a file system that cannot rename.
//!
//! A trailer commits the source. Its stored bytes then overwrite the target, which needs neither a key nor space,
//! and is repeated after a crash. Both files must be unbuffered, and have the same cipher.

use muster_device::encryption::RandomAccess;
use sqlite_wasm_rs::vfs::VfsResult;

use crate::file::File;

/// A database is a multiple of this size, so only a trailer has the rest of a file.
const SECTOR_SIZE: u64 = 4096;
const TRAILER: &[u8] = b"This file replaces its Muster database";
const BUFFER_SIZE: u64 = 256 << 10;

pub fn commit_replacement(source: &mut File) -> VfsResult<()> {
    source.flush()?;
    source.handle.write_at(TRAILER, source.get_size()?)?;
    source.flush()
}

/// Moves `source` to `target` if it is committed, and otherwise does nothing.
pub fn finish_replacement(source: &mut File, target: &mut File) -> VfsResult<()> {
    let (size, mut trailer) = (source.get_size()? / SECTOR_SIZE * SECTOR_SIZE, [0; TRAILER.len()]);
    if size == 0 || source.handle.read_at(&mut trailer, size)? < TRAILER.len() || trailer != TRAILER
    {
        return Ok(());
    }
    let mut buffer = vec![0; BUFFER_SIZE as usize];
    for offset in (0..size).step_by(buffer.len()) {
        let bytes = &mut buffer[..BUFFER_SIZE.min(size - offset) as usize];
        source.handle.read_at(bytes, offset)?;
        target.handle.write_at(bytes, offset)?;
    }
    target.truncate(size)?;
    target.flush()?;
    source.truncate(0)?;
    source.flush()
}
