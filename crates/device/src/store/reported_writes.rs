//! Which mutations have had a rejection report, also after its dismissal and the mutation's expiry.

use rusqlite::{Connection, OptionalExtension};

use super::Queue;
use crate::{Error, MutationId};

/// `reported` has a bit per sequence. Earlier versions kept no record up to `unknown_report_id`.
pub(super) const MIGRATION: &str = "
    ALTER TABLE streams ADD reported BLOB;
    ALTER TABLE device ADD unknown_report_id INTEGER NOT NULL DEFAULT 0;
    UPDATE device SET unknown_report_id = coalesce(
        (SELECT max(id) FROM mutations WHERE is_rejected), (SELECT min(id) - 1 FROM mutations), decided_id);";

/// The first mutation of the stream that contains `id`, and its bitmap.
fn read_bitmap(
    connection: &Connection,
    id: MutationId,
) -> Result<Option<(MutationId, Vec<u8>)>, Error> {
    let sql = "SELECT first_mutation_id, CAST(coalesce(reported, x'') AS BLOB) FROM streams
               WHERE first_mutation_id <= ? ORDER BY first_mutation_id DESC LIMIT 1";
    Ok(connection.prepare_cached(sql)?.query_row([id], |row| row.try_into()).optional()?)
}

/// The index of the byte and the mask of the bit at `offset`.
fn locate_bit(offset: u64) -> (usize, u8) {
    ((offset / 8) as usize, 1 << (offset % 8))
}

pub(super) fn set_reported(
    connection: &Connection,
    id: MutationId,
    is_reported: bool,
) -> Result<(), Error> {
    let Some((first_id, mut bitmap)) = read_bitmap(connection, id)? else { return Ok(()) };
    let (index, mask) = locate_bit(id - first_id);
    bitmap.resize(bitmap.len().max(index + 1), 0);
    bitmap[index] = if is_reported { bitmap[index] | mask } else { bitmap[index] & !mask };
    let sql = "UPDATE streams SET reported = ? WHERE first_mutation_id = ?";
    connection.prepare_cached(sql)?.execute((bitmap, first_id))?;
    Ok(())
}

impl Queue {
    /// Whether it is certain that no rejection of mutation `id` was reported.
    pub fn is_unreported(&self, id: MutationId) -> Result<bool, Error> {
        let Some((first_id, bitmap)) = read_bitmap(&self.connection, id)? else { return Ok(false) };
        let (index, mask) = locate_bit(id - first_id);
        let mut statement =
            self.connection.prepare_cached("SELECT ? > unknown_report_id FROM device")?;
        Ok(bitmap.get(index).is_none_or(|byte| byte & mask == 0)
            && statement.query_row([id], |row| row.get(0))?)
    }
}
