//! A replication connection, which also gets past a transaction that it cannot receive.
//!
//! The server fails at a row that has no binary format, and the client at one that is too large. Such
//! a transaction becomes an invalidation of tables, so the node keeps its slot.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use pgwire_replication::{Lsn, PgWireError};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::context::{Context, Upstream};
use super::event::{Commit, Event};
use super::open_transactions::OpenTransactions;
use super::pgoutput::{Envelope, create_truncation, get_changed_relation, parse_envelope};
use super::{barrier, slot};
use crate::connection::ReplicationConnection;
use crate::error::{Error, run_with_timeout};
use crate::lock_waits::{LOCK_TIMEOUT_SQL, repeat_after_lock_timeouts};
use crate::pool::{CONTROL_TIMEOUT, DISABLE_TRANSACTION_TIMEOUT_SQL, Primary};
use crate::schema::{INVALIDATION_PREFIX, PUBLICATION};

/// How long [`Mode::Whole`] waits for a commit that may never come.
const WHOLE_MODE_TIMEOUT: Duration = Duration::from_secs(600);
/// A transaction or block with this many messages is read with pauses. A pause costs a smaller one more than it saves.
const BULK_MESSAGE_COUNT_MIN: usize = 5000;
/// The server ends the walsender of a paused or unreachable node, which frees a temporary slot.
const REPLICATION_SETTINGS: &str = "-c wal_sender_timeout=15s -c statement_timeout=0 \
    -c lock_timeout=0 -c idle_session_timeout=0 -c client_connection_check_interval=1s";

/// The content of an invalidation message for each table that the stream can carry.
const INVALIDATIONS_SQL: &str = "
    SELECT convert_to(schema_name, 'UTF8') || '\\x00'::bytea || convert_to(table_name, 'UTF8')
    FROM (SELECT schema_name, table_name FROM muster.tables
          UNION SELECT schemaname::text, tablename::text FROM pg_publication_tables WHERE pubname = $1) AS tables";

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    /// The server sends a large transaction in blocks, while it is open.
    Blocks,
    /// A block has failed. Only a transaction that is sent whole, after its commit, can be skipped.
    Whole { deadline: Instant },
    /// For one transaction, only to learn which tables that changes.
    Text,
}

/// Its socket closes when it is dropped.
pub(super) struct Replication {
    pub connection: ReplicationConnection,
    pub slot_maintenance: JoinSet<Infallible>,
    /// The connection continues with the first commit record that starts here or later.
    pub next_lsn: u64,
    slot_name: String,
    mode: Mode,
    /// That of the transaction whose rows are being read.
    commit: Option<Commit>,
    /// The open transaction whose block is being read.
    block_xid: Option<u32>,
    /// The messages of the transaction or block that is being read.
    message_count: usize,
    open_transactions: OpenTransactions,
    /// The rest of a transaction that was sent in blocks, or what replaces one that was skipped.
    queued_events: VecDeque<Event>,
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

fn create_logical_event(prefix: &[u8], content: Bytes) -> Option<Event> {
    match std::str::from_utf8(prefix).ok()? {
        barrier::MESSAGE_PREFIX => Some(Event::Barrier(content)),
        INVALIDATION_PREFIX => Some(Event::Invalidation(content)),
        _ => None,
    }
}

impl Replication {
    pub async fn start(&mut self) -> Result<(), Error> {
        let command = format!(
            "START_REPLICATION SLOT {} LOGICAL {} (proto_version '2', publication_names '{PUBLICATION}', \
             messages 'true', binary '{}', streaming '{}')",
            self.slot_name,
            Lsn(self.next_lsn),
            self.mode != Mode::Text,
            self.mode == Mode::Blocks,
        );
        let start = self.connection.start_replication(&command);
        run_with_timeout("starting replication", CONTROL_TIMEOUT, start).await
    }

    /// The connection is unusable after an error, or after this future is cancelled.
    pub async fn read_event(&mut self, upstream: &Upstream) -> Result<Event, Error> {
        loop {
            // One read of the socket, or one commit, can have thousands of events.
            tokio::task::coop::consume_budget().await;
            if let Some(event) = self.queued_events.pop_front() {
                upstream.context.activity.record_event();
                return Ok(event);
            }
            let has_ended = match self.mode {
                Mode::Blocks => false,
                Mode::Whole { deadline } => deadline < Instant::now(),
                Mode::Text => true,
            };
            match (self.receive_event(upstream).await, self.commit) {
                (Ok(None), _) => {}
                (Ok(Some(Event::Data(data))), _) if self.mode == Mode::Text => {
                    return Ok(Event::Data(
                        get_changed_relation(&data).map_or(data, create_truncation),
                    ));
                }
                (Ok(Some(event @ Event::Commit { .. })), _) if has_ended => {
                    let error =
                        Error::Interrupted("the replication slot is no longer valid".into());
                    Box::pin(self.reconnect(upstream, Mode::Blocks, error)).await?;
                    return Ok(event);
                }
                (Ok(Some(event)), _) => return Ok(event),
                (Err(error), Some(commit)) if is_decoding_error(&error) => {
                    Box::pin(self.recover_transaction(upstream, commit, error)).await?;
                }
                (Err(error), None) if self.block_xid.is_some() && is_decoding_error(&error) => {
                    tracing::warn!(%error, self.block_xid, "cannot receive an open transaction");
                    let mode = Mode::Whole { deadline: Instant::now() + WHOLE_MODE_TIMEOUT };
                    Box::pin(self.reconnect(upstream, mode, error)).await?;
                }
                (Err(error), _) => return Err(error),
            }
        }
    }

    /// Reads one message, which may have no event or add to `queued_events`.
    async fn receive_event(&mut self, upstream: &Upstream) -> Result<Option<Event>, Error> {
        let create_error = || Error::Interrupted("malformed or misplaced pgoutput message".into());
        self.message_count = match (self.commit, self.block_xid) {
            (None, None) => 0,
            _ => self.message_count + 1,
        };
        if self.message_count >= BULK_MESSAGE_COUNT_MIN {
            self.connection.pause_reading().await;
        }
        let read = self.connection.read_data();
        let data = upstream.context.source_waits.measure_wait(read).await?;
        upstream.context.activity.record_event();
        let envelope = parse_envelope(data, self.block_xid.is_some()).ok_or_else(create_error)?;
        match (envelope, self.block_xid) {
            (Envelope::Begin(commit), None) => self.commit = Some(commit),
            (Envelope::Data { message, .. }, None) => {
                self.open_transactions.inspect_committed_message(&message);
                return Ok(Some(Event::Data(message)));
            }
            (Envelope::Logical { prefix, content }, None) => {
                return Ok(create_logical_event(&prefix, content));
            }
            (Envelope::Commit { end_lsn }, None) => {
                let commit = self.commit.take().ok_or_else(create_error)?;
                self.next_lsn = commit.lsn + 1;
                return Ok(Some(Event::Commit { commit, end_lsn }));
            }
            (Envelope::BlockStart(xid), None) => self.block_xid = Some(xid),
            (Envelope::Data { xid: Some(subtransaction_xid), message }, Some(xid)) => {
                self.open_transactions.add_message(xid, subtransaction_xid, message)?;
            }
            (Envelope::Logical { prefix, content }, Some(xid)) => {
                let event = create_logical_event(&prefix, content);
                self.open_transactions.add_logical_message(xid, event);
            }
            (Envelope::BlockEnd, Some(_)) => {
                self.block_xid = None;
                self.open_transactions.finish_block();
            }
            (Envelope::BlockCommit { commit, end_lsn }, None) => {
                let client = upstream.control.get_client();
                let events = self.open_transactions.commit_transaction(commit, end_lsn, client);
                (self.queued_events, self.next_lsn) = (Box::pin(events).await?, commit.lsn + 1);
            }
            (Envelope::BlockAbort(xid), None) => self.open_transactions.abort_transaction(xid),
            (Envelope::Other, _) => {}
            _ => return Err(create_error()),
        }
        Ok(None)
    }

    /// Reads the transaction again in text format. If that cannot help, skips it and invalidates
    /// every table. An invalidation also discards the rows that were read before `error`.
    async fn recover_transaction(
        &mut self,
        upstream: &Upstream,
        commit: Commit,
        error: Error,
    ) -> Result<(), Error> {
        let is_text =
            self.mode != Mode::Text && matches!(error, Error::Replication(PgWireError::Server(_)));
        tracing::warn!(
            %error,
            commit.xid,
            tables = if is_text { "those that it changes" } else { "all" },
            "cannot receive the rows of a transaction, so the views of tables are fetched again"
        );
        self.next_lsn = commit.lsn + u64::from(!is_text);
        self.reconnect(upstream, if is_text { Mode::Text } else { Mode::Blocks }, error).await?;
        if !is_text {
            let client = upstream.control.get_client();
            let query = repeat_after_lock_timeouts(CONTROL_TIMEOUT, || {
                client.query(INVALIDATIONS_SQL, &[&PUBLICATION])
            });
            for row in run_with_timeout("listing the tables", CONTROL_TIMEOUT, query).await? {
                self.queued_events.push_back(Event::Invalidation(row.get::<_, Vec<u8>>(0).into()));
            }
            // No other commit's record ends before this one's does.
            self.queued_events.push_back(Event::Commit { commit, end_lsn: commit.lsn + 1 });
        }
        Ok(())
    }

    /// Continues at `next_lsn`, and the server sends the open transactions again. Fails with `error`
    /// if the slot has ended with its connection.
    async fn reconnect(
        &mut self,
        upstream: &Upstream,
        mode: Mode,
        error: Error,
    ) -> Result<(), Error> {
        self.connection.close();
        let (client, name) = (upstream.control.get_client(), &self.slot_name);
        let check = async {
            slot::release_own_slot(client, name).await?;
            slot::can_resume(client, name, self.next_lsn).await
        };
        if !run_with_timeout("releasing the slot", CONTROL_TIMEOUT, check).await? {
            return Err(error);
        }
        self.connection = upstream.open_replication().await?;
        (self.mode, self.commit, self.block_xid) = (mode, None, None);
        self.open_transactions =
            OpenTransactions::new(upstream.context.options.transaction_bytes_max);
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
            connection: self.open_replication().await?,
            slot_maintenance: JoinSet::new(),
            next_lsn: start_lsn,
            slot_name: slot_name.to_owned(),
            mode: Mode::Blocks,
            commit: None,
            block_xid: None,
            message_count: 0,
            open_transactions: OpenTransactions::new(self.context.options.transaction_bytes_max),
            queued_events: VecDeque::new(),
        })
    }

    /// No error of it is a decoding error, because it has not used the slot.
    async fn open_replication(&self) -> Result<ReplicationConnection, Error> {
        let Primary { endpoint, epoch, .. } = &self.primary;
        let block_kb = self.context.options.block_bytes >> 10;
        let settings = format!("{REPLICATION_SETTINGS} -c logical_decoding_work_mem={block_kb}kB");
        let open = async {
            let Context { connector, activity, .. } = &*self.context;
            let mut connection =
                connector.open_replication(endpoint, &settings, &activity.traffic).await?;
            let check = async {
                connection.run_query(DISABLE_TRANSACTION_TIMEOUT_SQL).await?;
                let sql = format!(
                    "{LOCK_TIMEOUT_SQL}; SELECT WHERE muster.get_epoch() = {epoch}; RESET lock_timeout"
                );
                connection.run_query(&sql).await
            };
            match run_with_timeout("reading the epoch", CONTROL_TIMEOUT, check).await? {
                0 => Err(Error::Interrupted(format!("{endpoint} has restarted"))),
                _ => Ok(connection),
            }
        };
        open.await.map_err(|error: Error| {
            Error::Interrupted(format!("cannot connect for replication: {error}"))
        })
    }
}
