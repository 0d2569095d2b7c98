//! Runs the node's statements on Muster's own tables, on the connections for reads.

use std::sync::Arc;
use std::time::Duration;

use tokio_postgres::Row;
use tokio_postgres::types::{PgLsn, ToSql, Type};

use super::Database;
use crate::error::{Error, run_with_timeout};
use crate::lock_waits::{LOCK_TIMEOUT_SQL, repeat_after_lock_timeouts};
use crate::pool::DatabaseSession;
use crate::scheduler::{Class, Pool, Scheduler};

const STATEMENT_TIMEOUT: Duration = Duration::from_secs(4);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// How [`Database::query`] runs a statement.
#[derive(Clone, Copy, Debug)]
pub struct PooledStatement {
    /// Whether a connected device's results are stale until it ends.
    pub is_foreground: bool,
    /// Whether it succeeds only when the disk and the standbys have its commit.
    pub is_durable: bool,
}

impl PooledStatement {
    pub const FOREGROUND: Self = Self { is_foreground: true, is_durable: false };
    pub const BACKGROUND: Self = Self { is_foreground: false, is_durable: false };
}

/// Indexed by [`PooledStatement::is_durable`].
pub(super) struct StatementPools([Pool; 2]);

impl StatementPools {
    pub fn new(scheduler: &Arc<Scheduler>) -> Self {
        Self(["off", "on"].map(|mode| {
            let settings = format!(
                "{LOCK_TIMEOUT_SQL}; SET plan_cache_mode = auto; SET synchronous_commit = {mode}"
            );
            scheduler.create_pool(Class::Read, STATEMENT_TIMEOUT, &settings)
        }))
    }
}

impl Database {
    /// Runs `sql` as a transaction of its own, for at most 4 s. Only `pg_catalog` is on the search path.
    pub async fn query(
        &self,
        statement: PooledStatement,
        sql: &str,
        parameters: &[(&(dyn ToSql + Sync), Type)],
    ) -> Result<Vec<Row>, Error> {
        let operation = async move |session: &mut DatabaseSession| {
            let client = session.get_client();
            let query = || client.query_typed(sql, parameters);
            let result = repeat_after_lock_timeouts(STATEMENT_TIMEOUT, query).await;
            // The cause may be a setting of this session, such as `default_transaction_read_only`.
            session.is_reusable = result.is_ok();
            let (rows, mut commit) = (result?, None);
            if statement.is_durable {
                let sql = "SELECT pg_current_wal_flush_lsn()";
                let lsn: PgLsn = session.get_client().query_typed_one(sql, &[]).await?.get(0);
                commit = Some((session.epoch, lsn.into()));
            }
            Ok((rows, commit))
        };
        let pool = &self.inner.statement_pools.0[usize::from(statement.is_durable)];
        let (rows, commit) = pool.run_bounded(statement.is_foreground, operation).await?;
        if let Some((epoch, lsn)) = commit {
            let release = self.wait_for_release(epoch, lsn);
            run_with_timeout("waiting for the standbys", RELEASE_TIMEOUT, release).await?;
        }
        Ok(rows)
    }

    /// A commit whose wait for the standbys is cancelled succeeds too. The change stream releases only
    /// what they have flushed.
    async fn wait_for_release(&self, epoch: u64, lsn: u64) -> Result<(), Error> {
        self.request_heartbeat();
        loop {
            let released = self.get_released_history().get_position();
            if released.epoch == epoch && released.lsn >= lsn {
                return Ok(());
            } else if self.get_epoch() != epoch {
                return Err(Error::Interrupted("the database has another epoch".into()));
            }
            tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
        }
    }
}
