//! Runs the node's statements on Muster's own tables, on the connections for reads.

use std::sync::Arc;
use std::time::Duration;

use tokio_postgres::Row;
use tokio_postgres::types::{ToSql, Type};

use super::Database;
use crate::error::Error;
use crate::pool::DatabaseSession;
use crate::scheduler::{Class, Pool, Scheduler};

const STATEMENT_TIMEOUT: Duration = Duration::from_secs(4);

/// How [`Database::query`] runs a statement.
#[derive(Clone, Copy, Debug)]
pub struct PooledStatement {
    /// Whether a connected device's results are stale until it ends.
    pub is_foreground: bool,
    /// Whether its commit waits for the disk and the standbys.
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
            let settings = format!("SET plan_cache_mode = auto; SET synchronous_commit = {mode}");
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
            let result = session.get_client().query_typed(sql, parameters).await;
            // The cause may be a setting of this session, such as `default_transaction_read_only`.
            session.is_reusable = result.is_ok();
            Ok(result?)
        };
        let pool = &self.inner.statement_pools.0[usize::from(statement.is_durable)];
        pool.run_bounded(statement.is_foreground, operation).await
    }
}
