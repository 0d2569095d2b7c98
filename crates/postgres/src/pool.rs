//! Sessions on the primary, and their settings. The scheduler pools them.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use muster_protocol::DatabaseId;
use tokio_postgres::{Client, Statement};

use crate::connection::{Connection, Connector, Endpoint};
use crate::error::{Error, run_with_timeout};
use crate::lock_waits::{LOCK_TIMEOUT_SQL, repeat_after_lock_timeouts};

/// The timeout of statements that do no real work; only a hung server or link exceeds it.
pub(crate) const CONTROL_TIMEOUT: Duration = Duration::from_secs(15);
/// The statement cache of a connection is emptied when it reaches this size.
const STATEMENT_COUNT_MAX: usize = 1024;

/// Settings that the SQL of this crate depends on, whatever the database's defaults are. Only
/// pushes wait for the standbys: such a wait has no timeout, and the monitor does it for barriers.
const SESSION_SETTINGS: &str = "
    SET search_path = pg_catalog, pg_temp;
    SET standard_conforming_strings = on;
    SET array_nulls = on;
    SET idle_session_timeout = 0;
    SET statement_timeout = 0;
    SET lock_timeout = 0;
    SET default_transaction_isolation = 'read committed';
    SET synchronous_commit = local;
    SET tcp_keepalives_idle = 30;
    SET tcp_keepalives_interval = 10;
    SET jit = off;
    SET max_parallel_workers_per_gather = 0;
    SET plan_cache_mode = force_generic_plan;";
/// Gives a session the schemas in which the deployments resolved names, those of the newest first.
/// The body of a function, `IS DISTINCT FROM` and `nullif` find their operators there.
pub(crate) const APPLICATION_PATH_SQL: &str = "
    SELECT pg_catalog.set_config('search_path', pg_catalog.concat_ws(', ', 'pg_catalog', (
        SELECT pg_catalog.string_agg(pg_catalog.quote_ident(name), ', ' ORDER BY deployment DESC, number)
        FROM (SELECT DISTINCT ON (name) name, deployment, number
              FROM muster.catalogs, pg_catalog.unnest(search_path) WITH ORDINALITY AS path (name, number)
              ORDER BY name, deployment DESC) AS schemas), 'pg_temp'), false)";
/// The settings that a session for writes must get back after each reset, and the database's default isolation level.
/// Only the first reset sets `muster.column_version`: no function of the application has run before,
/// so each new session can apply one write.
const WRITE_SETTINGS_SQL: &str = "
    SELECT set_config('muster.session_settings', (settings || jsonb_build_object(
               'muster.epochs_id', coalesce(current_setting('muster.epochs_id', true), ''),
               'muster.column_version', muster.read_column_version(), 'muster.write_isolation', isolation))::text, false),
           set_config('muster.write_isolation', isolation, false)
    FROM (SELECT jsonb_object_agg(name, setting) FILTER (WHERE source = 'session'),
                 min(replace(reset_val, 'read uncommitted', 'read committed')) FILTER (WHERE name = 'default_transaction_isolation')
          FROM pg_settings) AS own (settings, isolation)";
const RESET_SQL: &str = "SELECT muster.clean_session($1)";
/// For statements whose futures may be dropped. The server ends them when their connection closes.
pub(crate) const CONNECTION_CHECK_SQL: &str = "SET client_connection_check_interval = '1s'";
/// The setting exists from PostgreSQL 17 on. It also ends a walsender in a long transaction.
pub(crate) const DISABLE_TRANSACTION_TIMEOUT_SQL: &str = "
    SELECT pg_catalog.set_config('transaction_timeout', '0', false)
    WHERE pg_catalog.current_setting('transaction_timeout', true) IS NOT NULL";

/// The server that the change stream follows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Primary {
    pub endpoint: Endpoint,
    /// Never changes: a node does not follow a server that has another database.
    pub database_id: DatabaseId,
    pub epoch: u64,
    /// Grows when the stream loses its connections, since the pools' may be half-open too.
    pub generation: u64,
}

/// A connection to a primary. The epoch cannot change while it is open: a restart closes it, and
/// a standby is never accepted.
pub(crate) struct DatabaseSession {
    connection: Arc<Connection>,
    pub epoch: u64,
    /// That of the backend.
    pub process_id: i32,
    /// The writes that pushes have offered to it.
    pub write_count: usize,
    /// False once a result is abandoned, since the next statement would wait for the rest of it.
    pub is_reusable: bool,
    statements: HashMap<String, Statement>,
    has_application_path: bool,
    /// A write on this session can fail to serialize.
    pub has_snapshot_isolation: bool,
    /// The argument of `muster.reset_session`, from [`Self::prepare_for_writes`] on.
    write_settings: Option<String>,
}

impl DatabaseSession {
    pub async fn new(connection: Connection, settings: &str) -> Result<Self, Error> {
        let client = &connection.client;
        let first_settings = format!("{SESSION_SETTINGS} {LOCK_TIMEOUT_SQL}");
        let read_epoch = repeat_after_lock_timeouts(CONTROL_TIMEOUT, || async {
            let (_, _, row, ..) = tokio::try_join!(
                biased;
                client.batch_execute(DISABLE_TRANSACTION_TIMEOUT_SQL),
                client.batch_execute(&first_settings),
                client.query_typed_one("SELECT muster.get_epoch(), pg_backend_pid()", &[]),
                client.batch_execute("SET lock_timeout = 0"),
                client.batch_execute(settings),
            )?;
            Ok(row)
        });
        let row = run_with_timeout("reading the epoch", CONTROL_TIMEOUT, read_epoch).await?;
        let (epoch, process_id) = (row.get::<_, i64>(0).cast_unsigned(), row.get(1));
        Ok(Self {
            write_settings: None,
            connection: connection.into(),
            epoch,
            process_id,
            write_count: 0,
            is_reusable: true,
            statements: HashMap::default(),
            has_application_path: false,
            has_snapshot_isolation: false,
        })
    }

    /// Fails unless the server at `primary.endpoint` is still in `primary.epoch`.
    pub async fn open(
        connector: &Connector,
        primary: &Primary,
        settings: &str,
    ) -> Result<Self, Error> {
        let connection = connector.open_with_default_isolation(&primary.endpoint).await?;
        let session = Self::new(connection, settings).await?;
        if session.epoch != primary.epoch {
            return Err(Error::Interrupted(format!("{} has restarted", primary.endpoint)));
        }
        Ok(session)
    }

    pub fn get_client(&self) -> &Client {
        &self.connection.client
    }

    pub fn get_connection(&self) -> &Arc<Connection> {
        &self.connection
    }

    /// Another handle of the same connection, whose statements are pipelined with this one's. Neither
    /// may begin a transaction or change a setting.
    pub fn share_connection(&self) -> Self {
        Self {
            connection: self.connection.clone(),
            statements: HashMap::default(),
            write_settings: None,
            ..*self
        }
    }

    /// Prepares a session that has only read for another kind of read.
    pub async fn replace_settings(&mut self, settings: &str) -> Result<(), Error> {
        self.set_row_size_max(usize::MAX);
        self.has_application_path = false;
        let sql = format!(
            "RESET row_security; RESET client_connection_check_interval; {SESSION_SETTINGS} {settings}"
        );
        Ok(self.get_client().batch_execute(&sql).await?)
    }

    /// Undoes whatever the application's SQL has done to the session since [`Self::prepare_for_writes`].
    pub async fn reset_state(&self) -> Result<(), Error> {
        self.get_client().execute(&self.statements[RESET_SQL], &[&self.write_settings]).await?;
        Ok(())
    }

    pub async fn prepare_for_writes(&mut self) -> Result<(), Error> {
        if self.write_settings.is_none() {
            let row = self.get_client().query_typed_one(WRITE_SETTINGS_SQL, &[]).await?;
            self.has_snapshot_isolation = row.get::<_, &str>(1) != "read committed";
            self.write_settings = Some(row.get(0));
        }
        self.prepare(RESET_SQL).await?;
        Ok(())
    }

    /// A larger row ends the connection before it is read, which [`Self::explain_error`] reports.
    pub fn set_row_size_max(&self, size_max: usize) {
        /// Above the server's other messages.
        const SIZE_MAX_MIN: usize = 1 << 20;
        self.connection.message_limit.set_size_max(size_max.max(SIZE_MAX_MIN));
    }

    pub fn explain_error(&self, error: Error) -> Error {
        if self.connection.message_limit.is_exceeded() { Error::ResultTooLarge } else { error }
    }

    /// Prepares `sql` once per connection.
    pub async fn prepare(&mut self, sql: &str) -> Result<Statement, Error> {
        self.reset_search_path().await?;
        if let Some(statement) = self.statements.get(sql) {
            return Ok(statement.clone());
        }
        if self.statements.len() >= STATEMENT_COUNT_MAX {
            self.statements.clear();
        }
        let statement = self.connection.client.prepare(sql).await?;
        self.statements.insert(sql.to_owned(), statement.clone());
        Ok(statement)
    }

    /// For `sql` that calls an application's functions. A cached plan keeps the constant result of a
    /// function that an inlined function calls, even after that is redefined.
    ///
    /// The session has the application's search path until the next call of [`Self::prepare`] or
    /// [`Self::reset_search_path`].
    pub async fn prepare_uncached(&mut self, sql: &str) -> Result<Statement, Error> {
        self.has_application_path = true;
        let client = &self.connection.client;
        let set_path = client.batch_execute(APPLICATION_PATH_SQL);
        Ok(tokio::try_join!(biased; set_path, client.prepare(sql))?.1)
    }

    pub async fn reset_search_path(&mut self) -> Result<(), Error> {
        if self.has_application_path {
            self.get_client().batch_execute("SET search_path = pg_catalog, pg_temp").await?;
            self.has_application_path = false;
        }
        Ok(())
    }

    pub fn discard_statement(&mut self, sql: &str) {
        self.statements.remove(sql);
    }
}
