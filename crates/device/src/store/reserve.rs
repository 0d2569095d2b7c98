//! A file that only occupies disk space, so that writes and lists have room when the disk fills.
//!
//! It is a SQLite file because a browser offers no other kind to this crate. Without a journal on
//! disk, shrinking it needs no free space.

use std::path::PathBuf;

use rusqlite::Connection;

use super::{open_connection, reset_file};
use crate::Error;

/// The file grows by one block at a time, so that no other work waits long.
const BLOCK_SIZE: u64 = 256 << 10;

/// What may take the half of the reserve that new writes leave.
#[derive(Clone, Copy)]
pub(crate) enum ReserveShare {
    /// They leave an eighth for the verdicts.
    Lists,
    /// Also the claims, the catalog and an erasure. Without them the device would stop.
    Verdicts,
}

pub(crate) struct Reserve {
    path: PathBuf,
    block_count_max: u64,
    /// Whether the file is known to have `block_count_max` blocks.
    is_full: bool,
    /// The file has at most this many blocks.
    block_count_bound: u64,
    /// The blocks that [`Self::lend_blocks`] has deleted, and that are not back yet.
    lent_count: u64,
}

impl Reserve {
    pub fn new(path: PathBuf, size: u64) -> Self {
        let block_count_max = size.div_ceil(BLOCK_SIZE);
        let is_full = block_count_max == 0;
        Self { path, block_count_max, is_full, block_count_bound: u64::MAX, lent_count: 0 }
    }

    pub fn is_full(&self) -> bool {
        self.is_full
    }

    pub fn get_size_max(&self) -> u64 {
        self.block_count_max * BLOCK_SIZE
    }

    /// Adds a block, and returns false if none was missing.
    pub fn add_block(&mut self) -> Result<bool, Error> {
        if !self.is_full {
            self.block_count_bound = u64::MAX;
            // Random bytes take their space also on a file system that compresses.
            let sql =
                "INSERT INTO blocks SELECT randomblob(?) WHERE (SELECT count(*) FROM blocks) < ?";
            self.is_full = self.execute(sql, (BLOCK_SIZE, self.block_count_max))? == 0;
        }
        Ok(!self.is_full)
    }

    /// Frees a quarter of the reserve, unless less than half would be left. Returns whether it did.
    pub fn release_part(&mut self) -> Result<bool, Error> {
        let sql = "DELETE FROM blocks WHERE rowid > max(?, (SELECT max(rowid) FROM blocks) - ?)";
        self.release_blocks(sql, (self.block_count_max / 2, self.block_count_max.div_ceil(4)))
    }

    /// Frees all that `share` may take. Returns whether there was any.
    pub fn release_share(&mut self, share: ReserveShare) -> Result<bool, Error> {
        let kept_count = self.count_kept_blocks(share);
        let is_released =
            self.release_blocks("DELETE FROM blocks WHERE rowid > ?", [kept_count])?;
        self.block_count_bound = self.block_count_bound.min(kept_count);
        Ok(is_released)
    }

    /// Whether `share` was released, and no block has been added since.
    pub fn is_released(&self, share: ReserveShare) -> bool {
        self.block_count_bound <= self.count_kept_blocks(share)
    }

    fn count_kept_blocks(&self, share: ReserveShare) -> u64 {
        match share {
            ReserveShare::Lists => self.block_count_max.div_ceil(8),
            ReserveShare::Verdicts => 0,
        }
    }

    pub fn release_all(&mut self) -> Result<bool, Error> {
        self.release_blocks("DELETE FROM blocks", [])
    }

    /// Frees every block until [`Self::restore_blocks`], which leaves the file as large as it was.
    /// So another `Reserve` of the same path stays valid.
    pub fn lend_blocks(&mut self) -> Result<(), Error> {
        if self.block_count_max > 0 {
            self.is_full = false;
            self.lent_count += self.execute("DELETE FROM blocks", [])? as u64;
        }
        Ok(())
    }

    pub fn restore_blocks(&mut self) -> Result<(), Error> {
        while self.lent_count > 0 {
            self.lent_count = if self.add_block()? { self.lent_count - 1 } else { 0 };
        }
        Ok(())
    }

    fn release_blocks(&mut self, sql: &str, values: impl rusqlite::Params) -> Result<bool, Error> {
        if self.block_count_max == 0 {
            return Ok(false);
        }
        self.is_full = false;
        Ok(self.execute(sql, values)? > 0)
    }

    fn execute(&self, sql: &str, values: impl rusqlite::Params) -> Result<usize, Error> {
        let connection = open_connection(&self.path)?;
        let result =
            prepare_blocks(&connection).and_then(|()| Ok(connection.execute(sql, values)?));
        match result {
            // A crash can damage a file that has no journal.
            Err(error) if matches!(error, Error::StoreCorrupt(_)) || error.is_read_failure() => {
                reset_file(&connection)?;
                prepare_blocks(&connection)?;
                Ok(1)
            }
            result => result,
        }
    }
}

fn prepare_blocks(connection: &Connection) -> Result<(), Error> {
    Ok(connection.execute_batch(
        "PRAGMA journal_mode = MEMORY;
         PRAGMA synchronous = OFF;
         PRAGMA auto_vacuum = FULL;
         CREATE TABLE IF NOT EXISTS blocks (bytes BLOB NOT NULL);",
    )?)
}
