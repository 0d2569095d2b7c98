//! The last write that each query has shown.
//!
//! A shown row leaves only on a proof, so a result depends on the one before it. A query that opens
//! first computes the result that it last showed, and then applies the later writes to that.

use muster_overlay::ShownWrites;
use rusqlite::{Connection, OptionalExtension};
use xxhash_rust::xxh3::xxh3_64;

use super::Queue;
use crate::{Error, MutationId};

/// `shown_id` is NULL while the query is open, so that a write updates no row. `was_open` says that
/// the store was closed, or crashed, before the query was.
pub(super) const MIGRATION: &str = "CREATE TABLE shown_writes (
    key_hash INTEGER PRIMARY KEY, shown_id INTEGER, was_open INTEGER NOT NULL)";

const CLOSED_QUERY_COUNT_MAX: u64 = 2000;

impl Queue {
    /// Returns `None` if the query `key` was never shown. A crash can follow the commit of the write
    /// `last_id` and precede that of its retained rows, so those of an open query count as one write behind.
    pub fn load_shown_writes(
        &self,
        key: &str,
        last_id: MutationId,
    ) -> Result<Option<ShownWrites>, Error> {
        let sql = "SELECT coalesce(shown_id, ?), was_open FROM shown_writes WHERE key_hash = ?";
        let decided_id = self.interrupted_queries.get(&hash_key(key)).copied().unwrap_or(0);
        let read_row = |row: &rusqlite::Row| {
            let last_id: MutationId = row.get(0)?;
            Ok(ShownWrites {
                last_id,
                retained_id: last_id.saturating_sub(row.get(1)?),
                decided_id,
            })
        };
        let values = (last_id, hash_key(key));
        Ok(self.connection.prepare_cached(sql)?.query_row(values, read_row).optional()?)
    }

    /// `shown_id` is `None` for a query that shows every write from now on.
    pub fn save_shown_id(&mut self, key: &str, shown_id: Option<MutationId>) -> Result<(), Error> {
        self.execute_without_sync(
            "REPLACE INTO shown_writes VALUES (?1, ?2, ?2 IS NULL)",
            (hash_key(key), shown_id),
        )
    }

    /// Closes the queries that were open when the store was last used.
    pub fn close_shown_queries(
        &mut self,
        last_id: MutationId,
        decided_id: MutationId,
    ) -> Result<(), Error> {
        let sql = "SELECT key_hash FROM shown_writes WHERE shown_id IS NULL";
        self.interrupted_queries = (self.connection.prepare(sql)?)
            .query_map([], |row| Ok((row.get(0)?, decided_id)))?
            .collect::<Result<_, _>>()?;
        let sql = "UPDATE shown_writes SET shown_id = ? WHERE shown_id IS NULL";
        self.execute_without_sync(sql, [last_id])
    }

    /// The fsync of the next write makes the change durable.
    fn execute_without_sync(
        &mut self,
        sql: &str,
        values: impl rusqlite::Params,
    ) -> Result<(), Error> {
        self.connection.execute_batch("PRAGMA synchronous = NORMAL")?;
        let result = self.connection.execute(sql, values);
        self.connection
            .execute_batch("PRAGMA synchronous = FULL")
            .expect("the same pragma has just succeeded, and it does no I/O");
        Ok(result.map(drop)?)
    }
}

pub(super) fn delete_oldest(transaction: &Connection) -> Result<(), Error> {
    let sql = "DELETE FROM shown_writes WHERE key_hash IN (
        SELECT key_hash FROM shown_writes WHERE shown_id IS NOT NULL ORDER BY shown_id DESC LIMIT -1 OFFSET ?)";
    Ok(transaction.execute(sql, [CLOSED_QUERY_COUNT_MAX]).map(drop)?)
}

pub(super) fn hash_key(key: &str) -> i64 {
    xxh3_64(key.as_bytes()).cast_signed()
}
