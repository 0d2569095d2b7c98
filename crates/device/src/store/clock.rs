//! A time that is not later than the true one, by which retention periods end. The wall clock alone
//! could end one at once, by being wrong when the period starts or when it is checked.

use rusqlite::OptionalExtension;

use super::ConfirmedStore;
use crate::Error;

/// `receipt_time_ms` is the database's time by which `time_ms` was last set.
pub(super) const MIGRATION: &str = "CREATE TABLE retention_clock (
    id INTEGER PRIMARY KEY CHECK (id = 1), time_ms INTEGER NOT NULL, receipt_time_ms INTEGER NOT NULL)";

impl ConfirmedStore {
    /// Returns the clock's time. It starts at `wall_time_ms`, advances by the running time
    /// `elapsed_ms`, and is set by each new `receipt_time_ms`.
    pub fn advance_clock(
        &self,
        wall_time_ms: u64,
        elapsed_ms: u64,
        receipt_time_ms: u64,
    ) -> Result<u64, Error> {
        let sql = "SELECT time_ms, receipt_time_ms FROM retention_clock";
        let stored: Option<(u64, u64)> =
            self.connection.query_row(sql, [], |row| row.try_into()).optional()?;
        let time_ms = match stored.unwrap_or((wall_time_ms, 0)) {
            (time_ms, known_ms) if known_ms == receipt_time_ms => {
                time_ms.saturating_add(elapsed_ms)
            }
            _ => receipt_time_ms,
        };
        if stored != Some((time_ms, receipt_time_ms)) {
            self.connection.execute(
                "REPLACE INTO retention_clock VALUES (1, ?, ?)",
                (time_ms, receipt_time_ms),
            )?;
        }
        Ok(time_ms)
    }
}
