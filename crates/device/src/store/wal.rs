//! When SQLite copies a WAL into its file.
//!
//! A reconnect rewrites the same pages of the confirmed data many times, so a long WAL saves most of
//! these copies. A download writes each page once, and a long WAL would only make a write wait longer
//! (journal/device-cpu.md).
//!
//! SQLite's recovery takes a damaged frame for the end of the WAL, and drops the later transactions
//! without an error. So the queue leaves nothing in its WAL that a node cannot send again.

use rusqlite::wal::CheckpointMode;

use super::raw_file::RawFile;
use super::{ConfirmedStore, Queue};
use crate::Error;

const PAGE_SIZE: u64 = 4096;
pub(super) const SHORT_WAL_SIZE: u64 = 1 << 20;
const LONG_WAL_SIZE: u64 = 8 << 20;

pub(super) fn set_wal_size(connection: &rusqlite::Connection, size: u64) -> Result<(), Error> {
    connection.pragma_update(None, "wal_autocheckpoint", size / PAGE_SIZE)?;
    Ok(connection.pragma_update(None, "journal_size_limit", size)?)
}

/// Copies the WAL into its file, and frees its space. Returns whether it had a committed page.
pub(super) fn truncate_wal(connection: &rusqlite::Connection) -> Result<bool, Error> {
    let frame_count: i64 =
        connection.query_row("PRAGMA wal_checkpoint(PASSIVE)", [], |row| row.get(1))?;
    connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
    Ok(frame_count > 0)
}

/// Extends the file to the size that the open transaction gives it. A full disk then fails that
/// transaction, and not the copy of its frames, which would leave it only in the WAL.
pub(super) fn allocate_pages(connection: &rusqlite::Connection) -> Result<(), Error> {
    // The web SDK's VFS does it for each commit.
    if cfg!(target_arch = "wasm32") {
        return Ok(());
    }
    let sql = "SELECT page_count FROM pragma_page_count";
    let page_count: u64 = connection.prepare_cached(sql)?.query_row([], |row| row.get(0))?;
    RawFile::new(connection)?.extend_with_zeros(page_count * PAGE_SIZE)
}

/// Replaces the automatic checkpoint, which leaves the copied frames in the WAL. After damage to one
/// of them, a recovery would put the earlier ones over the newer pages of the file.
pub(super) fn truncate_wal_at_limit(connection: &mut rusqlite::Connection) -> Result<(), Error> {
    truncate_wal_of_page_size::<PAGE_SIZE>(connection)
}

/// [`truncate_wal_at_limit`] for a file whose pages have `SIZE` bytes.
pub(super) fn truncate_wal_of_page_size<const SIZE: u64>(
    connection: &mut rusqlite::Connection,
) -> Result<(), Error> {
    Ok(connection.wal_hook(Some(|wal: &mut rusqlite::hooks::Wal, page_count| {
        if page_count as u64 >= SHORT_WAL_SIZE / SIZE {
            // The transaction has committed, and the next one repeats this.
            let _ = wal.checkpoint_v2(CheckpointMode::TRUNCATE);
        }
        Ok(())
    }))?)
}

impl Queue {
    /// Moves the committed transactions into the file. If that fails, they are durable in the WAL.
    pub(super) fn flush_log(&self) {
        let _ = self.truncate_log();
        self.prepare_log();
    }

    /// SQLite syncs the header of an empty WAL before its first frame. With `prepares_log`, a
    /// transaction that changes nothing does that now, so that the next write waits for one fsync.
    pub fn prepare_log(&self) {
        if self.prepares_log {
            let _ = self.rewrite_version("NORMAL");
        }
    }

    /// A write appends to a few b-trees, so a light device reads little again.
    #[cfg(feature = "simulator")]
    pub fn shrink_cache(&self) -> Result<(), Error> {
        Ok(self.connection.pragma_update(None, "cache_size", 8)?)
    }

    /// See [`truncate_wal`].
    pub fn truncate_log(&self) -> Result<bool, Error> {
        truncate_wal(&self.connection)
    }
}

impl ConfirmedStore {
    /// See [`truncate_wal`].
    pub fn shrink_log(&self) -> Result<bool, Error> {
        truncate_wal(&self.connection)
    }

    #[cfg(feature = "simulator")]
    pub fn disable_wal(&self) -> Result<(), Error> {
        Ok(self.connection.pragma_update(None, "journal_mode", "MEMORY")?)
    }

    /// A store without a reserve may be short of resources, so its WAL and its cache stay small.
    pub fn adapt_wal_size(&self, reserved_size: u64) -> Result<(), Error> {
        let size = reserved_size.saturating_mul(2).clamp(SHORT_WAL_SIZE, LONG_WAL_SIZE);
        // A step of a download writes more pages than the least of these caches holds.
        self.connection.pragma_update(None, "cache_size", size / 8 / PAGE_SIZE)?;
        set_wal_size(&self.connection, size)
    }

    /// Copies the WAL once the data has grown by `SHORT_WAL_SIZE` beyond `base_size`, which it updates.
    pub fn copy_new_pages(&self, base_size: &mut Option<u64>) -> Result<(), Error> {
        let sql =
            "SELECT page_count - freelist_count FROM pragma_page_count, pragma_freelist_count";
        let page_count: u64 =
            self.connection.prepare_cached(sql)?.query_row([], |row| row.get(0))?;
        let size = page_count * PAGE_SIZE;
        let base_size = base_size.insert(base_size.map_or(size, |base_size| base_size.min(size)));
        if size >= *base_size + SHORT_WAL_SIZE {
            *base_size = size;
            self.connection.execute_batch("PRAGMA wal_checkpoint(PASSIVE)")?;
        }
        Ok(())
    }
}
