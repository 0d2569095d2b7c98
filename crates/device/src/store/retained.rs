//! The written rows that a result keeps although its stored membership no longer has them.

use rusqlite::OptionalExtension;

use super::{ConfirmedStore, RecordId};
use crate::{Error, MutationId};

/// `query_id` is the record of the query `key`, or of its parent if it is derived.
pub(super) const MIGRATION: &str = "
    ALTER TABLE queries DROP COLUMN rolled_back_id;
    CREATE TABLE retained_rows (
        key TEXT PRIMARY KEY, query_id INTEGER NOT NULL, rows BLOB NOT NULL, shown_id INTEGER NOT NULL);
";

impl ConfirmedStore {
    /// Also returns the last write that the rows reflect. They are empty if none are stored for
    /// record `id`: those of another version of the query have another format.
    pub fn load_retained_rows(
        &self,
        key: &str,
        id: Option<RecordId>,
    ) -> Result<(Vec<u8>, MutationId), Error> {
        let sql = "SELECT rows, shown_id FROM retained_rows WHERE key = ? AND query_id = ?";
        let row = self.connection.prepare_cached(sql)?.query_row((key, id), |row| row.try_into());
        Ok(row.optional()?.unwrap_or_default())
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
        match rows {
            [] => self.connection.execute(
                "UPDATE retained_rows SET query_id = ?, rows = x'', shown_id = ? WHERE key = ?",
                (id, shown_id, key),
            )?,
            _ => self.connection.execute(
                "REPLACE INTO retained_rows VALUES (?, ?, ?, ?)",
                (key, id, rows, shown_id),
            )?,
        };
        Ok(())
    }
}
