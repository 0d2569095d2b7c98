//! The written rows that a result keeps although its stored membership no longer has them.

use rusqlite::OptionalExtension;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{ConfirmedStore, RecordId, has_checksum};
use crate::{Error, MutationId};

/// `query_id` is the record of the query `key`, or of its parent if it is derived.
pub(super) const MIGRATION: &str = "
    ALTER TABLE queries DROP COLUMN rolled_back_id;
    CREATE TABLE retained_rows (
        key TEXT PRIMARY KEY, query_id INTEGER NOT NULL, rows BLOB NOT NULL, shown_id INTEGER NOT NULL);
";

pub(super) const CHECKSUM_MIGRATION: &str = "ALTER TABLE retained_rows ADD checksum INTEGER";

fn compute_checksum(rows: &[u8], shown_id: MutationId) -> i64 {
    xxh3_64_with_seed(rows, shown_id).cast_signed()
}

impl ConfirmedStore {
    /// Also returns the last write that the rows reflect. They are empty if they are damaged, or if none
    /// are stored for record `id`: those of another version of the query have another format.
    pub fn load_retained_rows(
        &self,
        key: &str,
        id: Option<RecordId>,
    ) -> Result<(Vec<u8>, MutationId), Error> {
        let sql =
            "SELECT rows, shown_id, checksum FROM retained_rows WHERE key = ? AND query_id = ?";
        let read_row = |row: &rusqlite::Row| {
            let (rows, shown_id): (Vec<u8>, MutationId) = (row.get(0).ok()?, row.get(1).ok()?);
            has_checksum(row.get_ref(2).ok()?, compute_checksum(&rows, shown_id))
                .then_some((rows, shown_id))
        };
        let row =
            self.connection.prepare_cached(sql)?.query_row((key, id), |row| Ok(read_row(row)));
        Ok(row.optional()?.flatten().unwrap_or_default())
    }

    /// It is a part of the open transaction, if there is one. Empty `rows` keep their `shown_id`, or a restart
    /// would replay the result before that write without the rows that it had.
    pub fn save_retained_rows(
        &self,
        key: &str,
        id: RecordId,
        rows: &[u8],
        shown_id: MutationId,
    ) -> Result<(), Error> {
        let checksum = compute_checksum(rows, shown_id);
        match rows {
            [] => self.connection.execute(
                "UPDATE retained_rows SET query_id = ?, rows = x'', shown_id = ?, checksum = ? WHERE key = ?",
                (id, shown_id, checksum, key),
            )?,
            _ => self.connection.execute(
                "REPLACE INTO retained_rows VALUES (?, ?, ?, ?, ?)",
                (key, id, rows, shown_id, checksum),
            )?,
        };
        Ok(())
    }
}
