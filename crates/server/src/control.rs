//! A database connection for short statements about the cluster, reopened after a failure.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use muster_postgres::{Client, Database, LOCK_TIMEOUT_SQL, repeat_after_lock_timeouts};
use tokio::runtime::Handle;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{Row, Statement};
use tokio_util::task::AbortOnDropHandle;

use crate::ServerError;

const TIMEOUT: Duration = Duration::from_secs(5);
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(4);
const START_STEP_TIMEOUT: Duration = Duration::from_secs(30);
const SETTINGS: &str = "SET idle_session_timeout = 0; SET jit = off";

pub(crate) type Parameters<'a> = [(&'a (dyn ToSql + Sync), Type)];

#[derive(Clone, Copy)]
pub(crate) enum Durability {
    /// Commits do not wait for the disk or the standbys.
    Disposable,
    Replicated,
}

/// Repeats a step of a node's start until the database answers it: a node may start in a failover.
pub(crate) async fn retry_until_available<T, F: Future<Output = Result<T, ServerError>>>(
    run_step: impl Fn() -> F,
) -> Result<T, ServerError> {
    loop {
        let result = tokio::time::timeout(START_STEP_TIMEOUT, run_step()).await;
        match result.unwrap_or(Err(ServerError::DatabaseTimeout(START_STEP_TIMEOUT))) {
            Err(ServerError::Database(error)) if error.is_lock_timeout() => {
                tracing::warn!(%error, "waiting for a lock")
            }
            Err(error) if error.is_transient() => {
                tracing::warn!(%error, "waiting for the database")
            }
            result => return result,
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

enum Target {
    /// Whichever host of this URL is the primary.
    Url(String),
    /// The server that the node's change stream follows. Another host may be a deposed primary.
    Followed(Database),
}

struct ControlSession {
    client: Client,
    /// By SQL.
    statements: Mutex<HashMap<&'static str, Statement>>,
}

pub(crate) struct ControlConnection {
    target: Target,
    durability: Durability,
    /// Runs the connection to a followed server, in place of the first caller's runtime.
    runtime: Option<Handle>,
    /// With the URL or the address at which it was opened.
    client: tokio::sync::Mutex<Option<(String, Arc<ControlSession>)>>,
}

impl ControlConnection {
    pub fn new(url: &str, durability: Durability) -> Self {
        Self { target: Target::Url(url.to_owned()), durability, runtime: None, client: None.into() }
    }

    pub fn follow_stream(database: &Database, durability: Durability) -> Self {
        Self {
            target: Target::Followed(database.clone()),
            durability,
            runtime: None,
            client: None.into(),
        }
    }

    pub fn with_runtime(self, runtime: &Handle) -> Self {
        Self { runtime: Some(runtime.clone()), ..self }
    }

    /// Concurrent calls are pipelined, and each is a transaction of its own.
    pub async fn query(
        &self,
        sql: &str,
        parameters: &Parameters<'_>,
    ) -> Result<Vec<Row>, ServerError> {
        let query = async {
            let session = self.get_session().await?;
            Ok(repeat_after_lock_timeouts(STATEMENT_TIMEOUT, || {
                session.client.query_typed(sql, parameters)
            })
            .await?)
        };
        self.run_query(query).await
    }

    /// As [`Self::query`], for a statement that runs for every device. The session keeps its plan.
    pub async fn query_prepared(
        &self,
        sql: &'static str,
        parameters: &Parameters<'_>,
    ) -> Result<Vec<Row>, ServerError> {
        let query = async {
            let session = self.get_session().await?;
            let (values, types): (Vec<_>, Vec<_>) = parameters.iter().cloned().unzip();
            let cached = session.statements.lock().unwrap().get(sql).cloned();
            let statement = match cached {
                Some(statement) => statement,
                None => {
                    repeat_after_lock_timeouts(STATEMENT_TIMEOUT, || {
                        session.client.prepare_typed(sql, &types)
                    })
                    .await?
                }
            };
            session.statements.lock().unwrap().entry(sql).or_insert_with(|| statement.clone());
            Ok(repeat_after_lock_timeouts(STATEMENT_TIMEOUT, || {
                session.client.query(&statement, &values)
            })
            .await?)
        };
        self.run_query(query).await
    }

    async fn run_query(
        &self,
        query: impl Future<Output = Result<Vec<Row>, ServerError>>,
    ) -> Result<Vec<Row>, ServerError> {
        let result = tokio::time::timeout(TIMEOUT, query).await;
        // The cause may be a setting of this session, such as `default_transaction_read_only`.
        result
            .unwrap_or(Err(ServerError::DatabaseTimeout(TIMEOUT)))
            .inspect_err(|_| self.disconnect())
    }

    /// Makes the next statement look for the primary again.
    pub fn disconnect(&self) {
        if let Ok(mut client) = self.client.try_lock() {
            *client = None;
        }
    }

    async fn get_session(&self) -> Result<Arc<ControlSession>, ServerError> {
        let mut cached = self.client.lock().await;
        let address = match &self.target {
            Target::Url(url) => url.clone(),
            Target::Followed(database) => database.get_primary_address(),
        };
        if let Some((_, session)) = cached
            .as_ref()
            .filter(|(candidate, session)| *candidate == address && !session.client.is_closed())
        {
            return Ok(session.clone());
        }
        let client = match &self.target {
            Target::Url(url) => muster_postgres::connect(url).await?,
            Target::Followed(database) => {
                let (database, runtime) =
                    (database.clone(), self.runtime.clone().unwrap_or_else(Handle::current));
                let task =
                    AbortOnDropHandle::new(runtime.spawn(async move { database.connect().await }));
                task.await.or(Err(ServerError::StreamEnded))??
            }
        };
        let commit_mode = match self.durability {
            Durability::Disposable => "off",
            Durability::Replicated => "on",
        };
        let lock_sql =
            if matches!(self.target, Target::Followed(_)) { LOCK_TIMEOUT_SQL } else { "" };
        let sql = format!(
            "{SETTINGS}; SET statement_timeout = {}; SET synchronous_commit = {commit_mode}; {lock_sql}",
            STATEMENT_TIMEOUT.as_millis()
        );
        client.batch_execute(&sql).await?;
        let session = ControlSession { client, statements: Mutex::default() };
        Ok(cached.insert((address, session.into())).1.clone())
    }
}
