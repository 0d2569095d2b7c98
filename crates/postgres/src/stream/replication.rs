//! A replication connection, which also gets past a transaction that it cannot receive.
//!
//! The server fails at a row that has no binary format, and the client at one that is too large. Such
//! a transaction becomes an invalidation of tables, so the node keeps its slot.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use pgwire_replication::{
    Lsn, PgWireError, ReplicationClient, ReplicationConfig, ReplicationEvent,
};
use tokio::task::JoinSet;

use super::context::{Slot, Upstream};
use super::event::{Commit, Event};
use super::pgoutput::replace_row_with_truncation;
use super::{barrier, slot};
use crate::error::{Error, run_with_timeout};
use crate::pool::{CONTROL_TIMEOUT, DISABLE_TRANSACTION_TIMEOUT_SQL, Primary};
use crate::schema::{INVALIDATION_PREFIX, PUBLICATION};

const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// The messages that the client reads ahead.
const MESSAGE_COUNT_MAX: usize = 2;
/// A message has the old and the new version of a row, and a large set's row may have 64 MB.
const MESSAGE_SIZE_MAX: usize = 130 << 20;
/// The server ends the walsender of a paused or unreachable node, which frees a temporary slot.
const REPLICATION_SETTINGS: &str = "-c wal_sender_timeout=15s -c statement_timeout=0 \
    -c lock_timeout=0 -c idle_session_timeout=0 -c client_connection_check_interval=1s";

/// The content of an invalidation message for each table that the stream can carry.
const INVALIDATIONS_SQL: &str = "
    SELECT convert_to(schema_name, 'UTF8') || '\\x00'::bytea || convert_to(table_name, 'UTF8')
    FROM (SELECT schema_name, table_name FROM muster.tables
          UNION SELECT schemaname::text, tablename::text FROM pg_publication_tables WHERE pubname = $1) AS tables";

/// Its socket closes when it is dropped.
pub(super) struct Replication {
    pub client: ReplicationClient,
    pub slot_maintenance: JoinSet<Infallible>,
    slot_name: String,
    /// That of the transaction whose rows are being read.
    commit: Option<Commit>,
    /// The connection is in text format for one transaction, only to learn which tables that changes.
    is_text: bool,
    /// What replaces a transaction that was skipped.
    substitutes: VecDeque<Event>,
}

impl Drop for Replication {
    fn drop(&mut self) {
        self.client.abort();
    }
}

/// Whether `error` is about the slot or the WAL at its position, so that it would occur again.
pub(super) fn is_decoding_error(error: &Error) -> bool {
    /// Connection, rollback, resources other than memory, a slot in use, a lock, and intervention.
    const TRANSIENT_STATES: [&str; 8] = ["08", "40", "530", "531", "533", "55006", "55P03", "57"];
    match error {
        // The library keeps only the text.
        Error::Replication(PgWireError::Server(text)) => {
            let state = text.rsplit_once("(SQLSTATE ").map_or("", |(_, state)| state);
            !TRANSIENT_STATES.iter().any(|start| state.starts_with(start))
        }
        Error::Replication(PgWireError::Protocol(_) | PgWireError::MessageTooLarge { .. }) => true,
        _ => false,
    }
}

impl Replication {
    pub async fn start(&mut self) -> Result<(), Error> {
        self.client.start().await?;
        run_with_timeout("starting replication", CONTROL_TIMEOUT, self.client.wait_started()).await
    }

    /// The connection is unusable after an error, or after this future is cancelled.
    pub async fn read_event(&mut self, upstream: &Upstream) -> Result<Event, Error> {
        loop {
            if let Some(event) = self.substitutes.pop_front() {
                return Ok(event);
            }
            match (self.receive_event().await, self.commit) {
                (Ok(Event::Data(data)), _) if self.is_text => {
                    return Ok(Event::Data(replace_row_with_truncation(data)));
                }
                (Ok(event @ Event::Commit { commit, .. }), _) if self.is_text => {
                    let error =
                        Error::Interrupted("the replication slot is no longer valid".into());
                    Box::pin(self.reconnect(upstream, commit, false, error)).await?;
                    return Ok(event);
                }
                (Err(error), Some(commit)) if is_decoding_error(&error) => {
                    Box::pin(self.recover_transaction(upstream, commit, error)).await?;
                }
                (result, _) => return result,
            }
        }
    }

    async fn receive_event(&mut self) -> Result<Event, Error> {
        let create_end_error = || Error::Interrupted("the replication stream has ended".into());
        loop {
            match self.client.recv().await?.ok_or_else(create_end_error)? {
                ReplicationEvent::Begin { final_lsn, xid, commit_time_micros } => {
                    self.commit = Some(Commit {
                        lsn: final_lsn.0,
                        xid,
                        time_microseconds: commit_time_micros,
                    });
                }
                ReplicationEvent::XLogData { data, .. } => return Ok(Event::Data(data)),
                ReplicationEvent::Message { transactional: true, prefix, content, .. } => {
                    match prefix.as_str() {
                        barrier::MESSAGE_PREFIX => return Ok(Event::Barrier(content)),
                        INVALIDATION_PREFIX => return Ok(Event::Invalidation(content)),
                        _ => {}
                    }
                }
                ReplicationEvent::Commit { end_lsn, .. } => {
                    let create_error =
                        || Error::Interrupted("a commit has no begin message".into());
                    let commit = self.commit.take().ok_or_else(create_error)?;
                    return Ok(Event::Commit { commit, end_lsn: end_lsn.0 });
                }
                _ => {}
            }
        }
    }

    /// Reads the transaction again in text format. If that cannot help, skips it and invalidates
    /// every table. An invalidation also discards the rows that were read before `error`.
    async fn recover_transaction(
        &mut self,
        upstream: &Upstream,
        commit: Commit,
        error: Error,
    ) -> Result<(), Error> {
        let is_text = !self.is_text && matches!(error, Error::Replication(PgWireError::Server(_)));
        tracing::warn!(
            %error,
            commit.xid,
            tables = if is_text { "those that it changes" } else { "all" },
            "cannot receive the rows of a transaction, so the views of tables are fetched again"
        );
        self.reconnect(upstream, commit, is_text, error).await?;
        if !is_text {
            let query = upstream.control.get_client().query(INVALIDATIONS_SQL, &[&PUBLICATION]);
            for row in run_with_timeout("listing the tables", CONTROL_TIMEOUT, query).await? {
                self.substitutes.push_back(Event::Invalidation(row.get::<_, Vec<u8>>(0).into()));
            }
            // No other commit's record ends before this one's does.
            self.substitutes.push_back(Event::Commit { commit, end_lsn: commit.lsn + 1 });
        }
        Ok(())
    }

    /// Continues with `commit` in text format, or after it in binary format. Fails with `error` if the
    /// slot has ended with its connection.
    async fn reconnect(
        &mut self,
        upstream: &Upstream,
        commit: Commit,
        is_text: bool,
        error: Error,
    ) -> Result<(), Error> {
        self.client.abort();
        let slot = Slot { name: self.slot_name.clone(), is_own: true };
        let check = slot::can_resume(upstream.control.get_client(), &slot, commit.lsn);
        if !run_with_timeout("releasing the slot", CONTROL_TIMEOUT, check).await? {
            return Err(error);
        }
        let start_lsn = commit.lsn + u64::from(!is_text);
        self.client = upstream.connect_client(&self.slot_name, start_lsn, is_text).await?;
        (self.commit, self.is_text) = (None, is_text);
        self.start().await
    }
}

impl Upstream {
    pub async fn connect_replication(
        &self,
        slot_name: &str,
        start_lsn: u64,
    ) -> Result<Replication, Error> {
        Ok(Replication {
            client: self.connect_client(slot_name, start_lsn, false).await?,
            slot_maintenance: JoinSet::new(),
            slot_name: slot_name.to_owned(),
            commit: None,
            is_text: false,
            substitutes: VecDeque::new(),
        })
    }

    /// No error of it is a decoding error, because it has not used the slot.
    async fn connect_client(
        &self,
        slot_name: &str,
        start_lsn: u64,
        is_text: bool,
    ) -> Result<ReplicationClient, Error> {
        let config = (self.context.connector)
            .create_replication_config(
                &self.primary.endpoint,
                slot_name,
                PUBLICATION,
                REPLICATION_SETTINGS,
            )
            .with_start_lsn(Lsn(start_lsn))
            .with_ack_lsn(Lsn(0))
            .with_status_interval(STATUS_INTERVAL)
            .with_wakeup_interval(STATUS_INTERVAL)
            .with_buffer_size(MESSAGE_COUNT_MAX)
            .with_max_message_size(MESSAGE_SIZE_MAX)
            .with_binary(!is_text);
        // The library does not normalize a password. SCRAM needs that, and no other method allows it.
        let password = stringprep::saslprep(&config.password).ok();
        if let Some(password) = password.filter(|own| *own != config.password) {
            let mut normalized = config.clone();
            normalized.password = password.into_owned();
            if let Ok(client) = self.open_client(normalized).await {
                return Ok(client);
            }
        }
        (self.open_client(config).await)
            .map_err(|error| Error::Interrupted(format!("cannot connect for replication: {error}")))
    }

    async fn open_client(&self, config: ReplicationConfig) -> Result<ReplicationClient, Error> {
        let Primary { endpoint, epoch, .. } = &self.primary;
        let config = self.context.connector.prepare_replication(endpoint, config).await?;
        let mut client = ReplicationClient::connect_gated(config).await?;
        let check = async {
            client.simple_query(DISABLE_TRANSACTION_TIMEOUT_SQL).await?;
            let sql = format!("SELECT WHERE muster.get_epoch() = {epoch}");
            match client.simple_query(&sql).await?.is_empty() {
                true => Err(Error::Interrupted(format!("{endpoint} has restarted"))),
                false => Ok(()),
            }
        };
        match run_with_timeout("connecting for replication", CONTROL_TIMEOUT, check).await {
            Ok(()) => Ok(client),
            Err(error) => {
                client.abort();
                Err(error)
            }
        }
    }
}
