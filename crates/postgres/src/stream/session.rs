//! One replication session: from finding the primary until a connection fails.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use muster_protocol::Position;
use pgwire_replication::{Lsn, ReplicationClient, ReplicationEvent};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;

use super::barrier::{self, Barrier};
use super::decoder::Decoder;
use super::gate::{Gate, QueuedTransaction};
use super::output::{Commit, DecodedTransaction, Output};
use super::{Context, maintenance, slot};
use crate::error::{Error, run_with_timeout};
use crate::pool::{CONTROL_TIMEOUT, DISABLE_TRANSACTION_TIMEOUT_SQL, Primary, Session};
use crate::schema::{INVALIDATION_PREFIX, PUBLICATION};
use crate::settings::{SlotKind, check_settings};

/// The bounds of the queue between the reader and the gate.
const QUEUE_LENGTH_MAX: usize = 8192;
const QUEUE_BYTES_MAX: usize = 16 << 20;
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// After this many sessions in a row in which the server refused to stream, the slot's position
/// is taken to be undecodable and the node starts from a new one.
const REFUSAL_COUNT_MAX: usize = 3;
/// The server ends the walsender of a paused or unreachable node, which frees a temporary slot.
const REPLICATION_SETTINGS: &str = "-c wal_sender_timeout=15s -c statement_timeout=0 \
    -c lock_timeout=0 -c idle_session_timeout=0 -c client_connection_check_interval=1s";

/// A replication connection whose socket closes when it is dropped.
struct Replication(ReplicationClient);

impl Drop for Replication {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// The state that one session leaves to the next.
pub(super) struct Follower {
    context: Arc<Context>,
    pub output: Output,
    pub slot_name: Option<String>,
    refusal_count: usize,
}

impl Follower {
    pub fn new(context: Arc<Context>, output: Output) -> Self {
        Self { context, output, slot_name: None, refusal_count: 0 }
    }

    pub async fn run_session(&mut self) -> Result<Infallible, Error> {
        let context = self.context.clone();
        let candidate = context.connector.find_primary().await?;
        let control = Session::new(candidate.connection, "").await?;
        let read_id = crate::schema::read_database_id(control.get_client());
        let database_id =
            run_with_timeout("reading the database id", CONTROL_TIMEOUT, read_id).await?;
        if database_id != context.primary.borrow().database_id {
            return Err(Error::Setting {
                problem: format!(
                    "{} has another database than this node has served",
                    candidate.endpoint
                ),
                fix: "correct the server, or restart the node to serve that database".into(),
            });
        }
        let release_count = self.output.release_count;
        let primary = Primary {
            endpoint: candidate.endpoint,
            database_id,
            epoch: control.epoch,
            generation: release_count,
        };
        context
            .primary
            .send_if_modified(|current| std::mem::replace(current, primary.clone()) != primary);
        tracing::debug!(endpoint = %primary.endpoint, primary.epoch, "following the primary");

        let promotion = maintenance::watch_for_promotion(
            context.clone(),
            primary.endpoint.clone(),
            candidate.timeline,
        );
        let Err(error) = tokio::select! {
            result = self.stream_changes(control, &primary) => result,
            result = promotion => result,
        };
        if self.output.release_count > release_count {
            self.refusal_count = 0;
        } else if matches!(&error, Error::Replication(error) if error.is_server()) {
            self.refusal_count += 1;
        }
        Err(error)
    }

    async fn stream_changes(
        &mut self,
        control: Session,
        primary: &Primary,
    ) -> Result<Infallible, Error> {
        let context = self.context.clone();
        let host_count = context.connector.endpoints.len();
        let check = check_settings(control.get_client(), host_count);
        let slot_kind = run_with_timeout("reading the settings", CONTROL_TIMEOUT, check).await?;
        let open = |settings| Session::open(&context.connector, primary, settings);
        let (barrier_session, gate_session, maintenance_session) =
            tokio::try_join!(open(""), open(""), open(maintenance::SESSION_SETTINGS),)?;

        // The barriers also detect a server that hangs while the slot is being created.
        let mut tasks = JoinSet::new();
        tasks.spawn(barrier::write_barriers(context.clone(), barrier_session));
        let (replication, slot_name, resume_commit) = tokio::select! {
            result = self.start_replication(&control, primary, slot_kind) => result?,
            error = wait_for_failure(&mut tasks) => return Err(error),
        };
        // A new slot starts after the barriers so far.
        context.request_heartbeat();

        let (sender, queue) = mpsc::channel(QUEUE_LENGTH_MAX);
        let reader = Reader { context: context.clone(), replication, control, sender };
        tasks.spawn(reader.read_transactions(resume_commit));
        tasks.spawn(maintenance::run_maintenance(context.clone(), maintenance_session, slot_name));
        for endpoint in &context.connector.endpoints {
            tasks.spawn(slot::drop_abandoned_slots(context.clone(), endpoint.clone()));
        }
        let gate = Gate::new(gate_session, host_count);
        tokio::select! {
            result = gate.release_transactions(queue, &mut self.output) => result,
            error = wait_for_failure(&mut tasks) => Err(error),
        }
    }

    /// Starts streaming from the last released commit, which it returns, or else from a new slot.
    async fn start_replication(
        &mut self,
        control: &Session,
        primary: &Primary,
        slot_kind: SlotKind,
    ) -> Result<(Replication, String, Option<Commit>), Error> {
        let client = control.get_client();
        let can_reuse_slots = self.refusal_count < REFUSAL_COUNT_MAX;
        let last_commit = self.context.progress.lock().unwrap().last_commit;
        if can_reuse_slots
            && let (Some(name), Some(commit)) = (self.slot_name.clone(), last_commit)
            && slot::can_resume(client, &name, commit.lsn).await?
        {
            let mut replication = self.connect_replication(primary, &name, commit.lsn).await?;
            self.output.resume(primary.epoch);
            replication.start().await?;
            return Ok((replication, name, Some(commit)));
        }

        let name = slot::create_slot_name();
        let mut replication = self.connect_replication(primary, &name, 0).await?;
        let source = slot::prepare_creation(client).await?.filter(|_| can_reuse_slots);
        if source.is_none() {
            tracing::info!("creating a replication slot, which waits for open transactions");
        }
        let lsn = slot::create_slot(client, &mut replication.0, &name, slot_kind, source).await?;
        self.output.reset(Position { epoch: primary.epoch, lsn });
        if let Some(previous_name) = self.slot_name.replace(name.clone()) {
            slot::drop_own_slot(client, &previous_name).await?;
        }
        replication.start().await?;
        Ok((replication, name, None))
    }

    async fn connect_replication(
        &self,
        primary: &Primary,
        slot_name: &str,
        start_lsn: u64,
    ) -> Result<Replication, Error> {
        let config = (self.context.connector)
            .create_replication_config(&primary.endpoint, slot_name, PUBLICATION)
            .with_start_lsn(Lsn(start_lsn))
            .with_ack_lsn(Lsn(0))
            .with_status_interval(STATUS_INTERVAL)
            .with_wakeup_interval(STATUS_INTERVAL)
            .with_buffer_size(1024)
            .with_binary(true)
            .with_options(REPLICATION_SETTINGS);
        let mut replication = Replication(ReplicationClient::connect_gated(config).await?);
        let disable = replication.0.simple_query(DISABLE_TRANSACTION_TIMEOUT_SQL);
        run_with_timeout("connecting for replication", CONTROL_TIMEOUT, disable).await?;
        let sql = format!("SELECT WHERE muster.get_epoch() = {}", primary.epoch);
        let query = replication.0.simple_query(&sql);
        if run_with_timeout("connecting for replication", CONTROL_TIMEOUT, query).await?.is_empty()
        {
            return Err(Error::Interrupted(format!("{} has restarted", primary.endpoint)));
        }
        Ok(replication)
    }
}

impl Replication {
    async fn start(&mut self) -> Result<(), Error> {
        self.0.start().await?;
        run_with_timeout("starting replication", CONTROL_TIMEOUT, self.0.wait_started()).await
    }
}

async fn wait_for_failure(tasks: &mut JoinSet<Result<Infallible, Error>>) -> Error {
    match tasks.join_next().await {
        Some(Ok(Err(error))) => error,
        Some(Err(error)) => Error::Interrupted(format!("a stream task failed: {error}")),
        None => std::future::pending().await,
    }
}

struct Reader {
    context: Arc<Context>,
    replication: Replication,
    control: Session,
    sender: mpsc::Sender<QueuedTransaction>,
}

impl Reader {
    /// The stream must begin with `resume_commit`, which was already released. That proves that
    /// the server has the same history up to it and that the slot has skipped nothing.
    async fn read_transactions(
        mut self,
        mut resume_commit: Option<Commit>,
    ) -> Result<Infallible, Error> {
        let context = &self.context;
        let budget = Arc::new(Semaphore::new(QUEUE_BYTES_MAX));
        let mut decoder = Decoder::new(context.options.transaction_bytes_max);
        let (mut xid, mut barrier) = (0, None);
        let create_end_error = || Error::Interrupted("the replication stream has ended".into());
        loop {
            match self.replication.0.recv().await?.ok_or_else(create_end_error)? {
                ReplicationEvent::Begin { xid: next_xid, .. } => (xid, barrier) = (next_xid, None),
                ReplicationEvent::XLogData { data, .. } => {
                    decoder.handle_message(&data, self.control.get_client()).await?;
                }
                ReplicationEvent::Message { transactional: true, prefix, content, .. }
                    if prefix == barrier::MESSAGE_PREFIX =>
                {
                    barrier = Barrier::decode(&content)
                        .filter(|barrier| barrier.node_id == context.node_id);
                }
                ReplicationEvent::Message { transactional: true, prefix, content, .. }
                    if prefix == INVALIDATION_PREFIX =>
                {
                    decoder.handle_invalidation(&content);
                }
                ReplicationEvent::Commit { lsn, end_lsn, commit_time_micros } => {
                    let commit = Commit { lsn: lsn.0, xid, time_microseconds: commit_time_micros };
                    let (changes, size_bytes) = decoder.finish_transaction();
                    if let Some(expected) = resume_commit.take() {
                        if commit == expected {
                            continue;
                        }
                        context.progress.lock().unwrap().last_commit = None;
                        return Err(Error::Interrupted(format!(
                            "the server's history has diverged: expected {expected:?}, found \
                             {commit:?}"
                        )));
                    }
                    let acknowledged_lsn = context.progress.lock().unwrap().acknowledged_lsn;
                    self.replication.0.update_applied_lsn(Lsn(acknowledged_lsn));
                    if let Some(barrier) = barrier {
                        context.decoding_lag.lock().unwrap().handle_arrival(barrier);
                    } else if changes.is_empty() {
                        // Another node's barrier is not worth a poll of the gate.
                        continue;
                    }
                    let end_lsn = end_lsn.0;
                    let transaction =
                        DecodedTransaction { commit, end_lsn, changes, size_bytes, barrier };
                    let share = size_bytes.min(QUEUE_BYTES_MAX) as u32;
                    let permit = budget.clone().acquire_many_owned(share).await;
                    let queued = (transaction, permit.map_err(|_| create_end_error())?);
                    self.sender.send(queued).await.map_err(|_| create_end_error())?;
                }
                _ => {}
            }
        }
    }
}
