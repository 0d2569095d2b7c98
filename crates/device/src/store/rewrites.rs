//! Changes many stored mutations on a disk that may be full.

use rusqlite::Connection;

use super::Queue;
use super::wal::truncate_wal;
use crate::{Error, MutationId};

/// One transaction's part of the log stays far below the reserve.
const TRANSACTION_SIZE_MAX: usize = 128 << 10;

impl Queue {
    /// Calls `update` for each mutation that meets the SQL `condition`, in small transactions, because
    /// SQLite writes a row whose size changes with all its bytes. `update` returns the changed row count.
    pub(super) fn rewrite_mutations(
        &mut self,
        condition: &str,
        update: impl Fn(&Connection, MutationId) -> rusqlite::Result<usize>,
    ) -> Result<(), Error> {
        let sql = format!(
            "SELECT id, length(parameters) + length(images) FROM mutations WHERE {condition}"
        );
        let rows: Vec<(MutationId, usize)> = self
            .connection
            .prepare(&sql)?
            .query_map([], |row| row.try_into())?
            .collect::<Result<_, _>>()?;
        let mut rows = rows.into_iter().peekable();
        while rows.peek().is_some() {
            truncate_wal(&self.connection)?;
            let (transaction, mut size) = (self.connection.transaction()?, 0);
            while let Some((id, row_size)) = rows.next_if(|_| size < TRANSACTION_SIZE_MAX) {
                size += row_size * update(&transaction, id)?;
            }
            transaction.commit()?;
        }
        Ok(())
    }
}
