//! The index segments of large sets, in the batches of their pages.

use rusqlite::OptionalExtension;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{ConfirmedStore, has_checksum, hash_values};
use crate::Error;
use crate::sets::{PageId, SLOT_COUNT_MAX, Segment};

/// A segment that no page refers to has the `index_id` 0 until its blocks are deleted.
pub(super) const MIGRATION: &str = "
    CREATE TABLE segments (
        id INTEGER PRIMARY KEY AUTOINCREMENT, index_id INTEGER NOT NULL,
        bit_count INTEGER NOT NULL, width INTEGER NOT NULL);
    CREATE TABLE segment_blocks (
        id INTEGER PRIMARY KEY, checksum INTEGER NOT NULL, slices BLOB NOT NULL);
";

fn get_block_id(segment_id: i64, index: usize) -> i64 {
    segment_id << 16 | index as i64
}

fn compute_checksum(block_id: i64, slices: &[u8]) -> i64 {
    xxh3_64_with_seed(slices, block_id.cast_unsigned()).cast_signed()
}

impl ConfirmedStore {
    /// The segments of every set with this index definition, in the order of their ids.
    pub fn load_segments(&self, index_id: u64) -> Result<Vec<Segment>, Error> {
        let mut statement = self.connection.prepare_cached(
            "SELECT id, bit_count, width, checksum FROM segments
             WHERE index_id = ? AND bit_count > 0 AND width BETWEEN 1 AND ? / 8 ORDER BY id",
        )?;
        let segments = statement.query_map((index_id.cast_signed(), SLOT_COUNT_MAX), |row| {
            let segment = Segment { id: row.get(0)?, bit_count: row.get(1)?, width: row.get(2)? };
            let checksum = hash_values(&(index_id.cast_signed(), segment.bit_count, segment.width));
            // The pages of a damaged segment are indexed again.
            Ok(has_checksum(row.get_ref(3)?, checksum).then_some(segment))
        })?;
        Ok(segments.filter_map(Result::transpose).collect::<Result<_, _>>()?)
    }

    /// Returns the id of the segment.
    pub fn insert_segment(
        &mut self,
        index_id: u64,
        bit_count: usize,
        width: usize,
    ) -> Result<i64, Error> {
        let values = (index_id.cast_signed(), bit_count, width);
        let values = (values.0, bit_count, width, hash_values(&values));
        self.execute_in_batch("INSERT INTO segments VALUES (NULL, ?, ?, ?, ?)", values)?;
        (self.has_unused_space, self.has_unused_segments) = (true, true);
        Ok(self.connection.last_insert_rowid())
    }

    pub fn insert_block(
        &mut self,
        segment_id: i64,
        index: usize,
        slices: &[u8],
    ) -> Result<(), Error> {
        let id = get_block_id(segment_id, index);
        let values = (id, compute_checksum(id, slices), slices);
        self.execute_in_batch("INSERT INTO segment_blocks VALUES (?, ?, ?)", values).map(drop)
    }

    /// Calls `visit` with the block, unless it is missing or damaged.
    pub fn read_block(
        &self,
        segment_id: i64,
        index: usize,
        visit: impl FnOnce(&[u8]),
    ) -> Result<(), Error> {
        let id = get_block_id(segment_id, index);
        let sql = "SELECT checksum, slices FROM segment_blocks WHERE id = ?";
        let visit_row = |row: &rusqlite::Row| {
            let (checksum, slices) = (row.get_ref(0)?.as_i64(), row.get_ref(1)?.as_blob());
            let is_intact =
                |slices: &&[u8]| checksum.is_ok_and(|sum| sum == compute_checksum(id, slices));
            Ok(slices.ok().filter(is_intact).map(visit))
        };
        self.connection.prepare_cached(sql)?.query_row([id], visit_row).optional()?;
        Ok(())
    }

    pub fn save_document(&mut self, page_id: PageId, index_id: u64, id: i64) -> Result<(), Error> {
        let sql =
            "UPDATE pages SET index_id = ?, document_id = ?, document_checksum = ? WHERE id = ?";
        self.execute_in_batch(
            sql,
            (index_id.cast_signed(), id, hash_values(&(index_id, id)), page_id),
        )
        .map(drop)
    }

    /// Deletes a few blocks of a segment that no page refers to. Returns whether there is one.
    pub(super) fn delete_unused_blocks(&mut self) -> Result<bool, Error> {
        let find_id = |store: &Self, sql| {
            store.connection.prepare_cached(sql)?.query_row([], |row| row.get(0)).optional()
        };
        if std::mem::take(&mut self.has_unused_segments)
            && find_id(self, "SELECT id FROM segments")?.is_some()
        {
            self.execute_in_batch(
                "UPDATE segments SET index_id = 0
                 WHERE id NOT IN (SELECT DISTINCT document_id / ? FROM pages)",
                [SLOT_COUNT_MAX],
            )?;
        }
        let Some(id) = find_id(self, "SELECT id FROM segments WHERE index_id = 0")? else {
            return Ok(false);
        };
        let deleted_count = self.execute_in_batch(
            "DELETE FROM segment_blocks WHERE id IN
                 (SELECT id FROM segment_blocks WHERE id >= ? AND id < ? LIMIT 64)",
            (get_block_id(id, 0), get_block_id(id + 1, 0)),
        )?;
        if deleted_count == 0 {
            self.execute_in_batch("DELETE FROM segments WHERE id = ?", [id])?;
        }
        Ok(true)
    }
}
