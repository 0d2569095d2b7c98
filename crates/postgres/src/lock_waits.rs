//! Makes the node's statements give way in a deadlock with a migration or the load of a dump.
//!
//! PostgreSQL aborts the transaction that finds the cycle when it has waited for `deadlock_timeout`, by
//! default 1 s. A statement that releases its locks well before that never costs the other transaction.

use std::time::Duration;

use tokio::time::Instant;

use crate::error::Error;

pub const LOCK_TIMEOUT_SQL: &str = "SET lock_timeout = '400ms'";
/// `NOWAIT` has the code of a lock timeout, and fails at once.
const ATTEMPT_INTERVAL_MIN: Duration = Duration::from_millis(100);

/// `run_transaction` must be one transaction on a session with [`LOCK_TIMEOUT_SQL`]. No attempt starts after `timeout`.
pub async fn repeat_after_lock_timeouts<T, F: Future<Output = Result<T, tokio_postgres::Error>>>(
    timeout: Duration,
    run_transaction: impl Fn() -> F,
) -> Result<T, Error> {
    let first_start_time = Instant::now();
    while first_start_time.elapsed() < timeout {
        let start_time = Instant::now();
        match run_transaction().await.map_err(Error::from) {
            Err(error) if error.is_lock_timeout() => {
                tokio::time::sleep_until(start_time + ATTEMPT_INTERVAL_MIN).await;
            }
            result => return result,
        }
    }
    Err(Error::Timeout { operation: "waiting for a lock", timeout })
}
