//! One replication session: from finding the primary until a connection fails.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use muster_protocol::Position;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_postgres::Client;

use super::context::{Context, Slot, Upstream};
use super::durability_monitor::DurabilityMonitor;
use super::event::Commit;
use super::output::Output;
use super::reader::Reader;
use super::replication::is_decoding_error;
use super::rewrites::RewriteMonitor;
use super::source::Source;
use super::{activity, barrier_writer, maintenance, own_slots, retention, slot, slow_source};
use crate::error::{Error, run_with_timeout};
use crate::lock_waits::LOCK_TIMEOUT_SQL;
use crate::pool::{CONTROL_TIMEOUT, DatabaseSession, Primary};
use crate::settings::{SlotKind, Topology, check_settings};

const MIGRATION_TIMEOUT: Duration = Duration::from_secs(120);
/// The bound of the queue between the reader and the monitor.
const QUEUE_LENGTH_MAX: usize = 8192;
/// After this many decoding errors or crashes of the server without a release, the slot's position is
/// taken to be undecodable and the node starts from a new one.
const REFUSAL_COUNT_MAX: usize = 3;

/// The state that one session leaves to the next.
pub(super) struct Follower {
    context: Arc<Context>,
    pub output: Output,
    refusal_count: usize,
    /// The library version of each collation on the server with which the views were built.
    collation_versions: HashMap<u32, Option<String>>,
    rewrites: RewriteMonitor,
}

impl Follower {
    pub fn new(context: Arc<Context>, output: Output) -> Self {
        Self {
            context,
            output,
            refusal_count: 0,
            collation_versions: HashMap::default(),
            rewrites: RewriteMonitor::default(),
        }
    }

    pub async fn run_session(&mut self) -> Result<Infallible, Error> {
        let context = self.context.clone();
        let candidate = context.connector.find_primary().await?;
        let control = DatabaseSession::new(candidate.connection, LOCK_TIMEOUT_SQL).await?;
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
        if control.epoch != context.primary.borrow().epoch {
            let check = crate::schema::is_complete_old_backup(control.get_client());
            if run_with_timeout("reading the schema's version", CONTROL_TIMEOUT, check).await? {
                let mut connection = context.connector.open(&candidate.endpoint).await?;
                let migration = crate::schema::migrate(&mut connection.client);
                run_with_timeout("migrating a restored database", MIGRATION_TIMEOUT, migration)
                    .await?;
            }
            let check = context.history.check_primary(
                control.get_client(),
                control.epoch,
                candidate.timeline,
            );
            run_with_timeout("checking the server's history", CONTROL_TIMEOUT, check).await?;
        }
        let release_count = self.output.release_count;
        let primary = Primary {
            endpoint: candidate.endpoint,
            database_id,
            epoch: control.epoch,
            generation: release_count,
        };
        let has_restarted = context.primary.borrow().epoch != primary.epoch;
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
        } else if is_decoding_error(&error)
            || (has_restarted && matches!(error, Error::Replication(_)))
        {
            self.refusal_count += 1;
        }
        Err(error)
    }

    async fn stream_changes(
        &mut self,
        control: DatabaseSession,
        primary: &Primary,
    ) -> Result<Infallible, Error> {
        let context = self.context.clone();
        let topology = Topology::new(&context.connector, &context.options);
        let check = check_settings(control.get_client(), topology);
        let slot_kind = run_with_timeout("reading the settings", CONTROL_TIMEOUT, check).await?;
        let open = |settings| DatabaseSession::open(&context.connector, primary, settings);
        let (barrier_session, maintenance_session) =
            tokio::try_join!(open(""), open(LOCK_TIMEOUT_SQL))?;
        let monitor_session = control.share_connection();
        context.scheduler.monitor.set_session(&control);

        // The barriers also detect a server that hangs while the slot is being created.
        let mut tasks = JoinSet::new();
        let upstream = Arc::new(Upstream {
            context: context.clone(),
            control,
            primary: primary.clone(),
            slot_kind,
            shared_work: Default::default(),
        });
        tasks.spawn(barrier_writer::write_barriers(upstream.clone(), barrier_session));
        if slot_kind == SlotKind::Temporary {
            tasks.spawn(retention::limit_retained_wal(upstream.clone()));
        }
        let (source, resume_commit) = tokio::select! {
            result = self.start_replication(&upstream) => result?,
            error = wait_for_failure(&mut tasks) => return Err(error),
        };
        // A new slot starts after the barriers so far.
        context.request_heartbeat();

        let (sender, queue) = mpsc::channel(QUEUE_LENGTH_MAX);
        tasks.spawn(slow_source::detect_slow_source(upstream.clone()));
        tasks.spawn(activity::detect_silent_walsender(upstream.clone()));
        tasks.spawn(own_slots::drop_former_slots_periodically(upstream.clone()));
        let monitor = DurabilityMonitor::new(upstream.clone(), monitor_session, topology);
        let reader = Reader { upstream, source, candidate: None };
        tasks.spawn(reader.read_transactions(resume_commit, sender));
        tasks.spawn(maintenance::run_maintenance(context.clone(), maintenance_session));
        for endpoint in &context.connector.endpoints {
            tasks.spawn(slot::drop_abandoned_slots(context.clone(), endpoint.clone()));
        }
        tokio::select! {
            result = monitor.release_transactions(queue, &mut self.output, &mut self.rewrites) => result,
            error = wait_for_failure(&mut tasks) => Err(error),
        }
    }

    /// Starts streaming from the last released commit, which it returns, or else from a new slot.
    async fn start_replication(
        &mut self,
        upstream: &Arc<Upstream>,
    ) -> Result<(Source, Option<Commit>), Error> {
        let (client, epoch) = (upstream.control.get_client(), upstream.primary.epoch);
        let can_reuse_slots = self.refusal_count < REFUSAL_COUNT_MAX;
        let last_commit = self.context.progress.lock().unwrap().last_commit;
        let read_versions = read_collation_versions(client);
        let versions =
            run_with_timeout("reading the collations", CONTROL_TIMEOUT, read_versions).await?;
        // Another release of ICU or libc can order the same texts differently.
        let has_same_order = (versions.iter())
            .all(|(id, version)| self.collation_versions.get(id).is_none_or(|old| old == version));
        if let Some(commit) = last_commit.filter(|_| can_reuse_slots && has_same_order)
            && let Some(source) = upstream.resume_source(commit).await?
        {
            self.collation_versions = versions;
            self.output.resume(epoch);
            return Ok((source, Some(commit)));
        }

        let name = slot::create_slot_name();
        let mut replication = upstream.connect_replication(&name, 0).await?;
        let source = slot::prepare_creation(client).await?.filter(|_| can_reuse_slots);
        if source.is_none() {
            tracing::info!("creating a replication slot, which waits for open transactions");
        }
        let lsn = slot::create_slot(upstream, &mut replication.connection, &name, source).await?;
        replication.next_lsn = lsn;
        self.collation_versions = versions;
        self.output.reset(Position { epoch, lsn });
        self.context.set_slot(Slot { name: name.clone(), is_own: true });
        Ok((upstream.start_source(replication, name).await?, None))
    }
}

/// The default collation has the id 0.
async fn read_collation_versions(client: &Client) -> Result<HashMap<u32, Option<String>>, Error> {
    let sql =
        "SELECT oid, pg_collation_actual_version(oid) FROM pg_collation WHERE collprovider <> 'd'
        UNION ALL SELECT 0, pg_database_collation_actual_version(oid) FROM pg_database
        WHERE datname = current_database()";
    Ok(client.query_typed(sql, &[]).await?.iter().map(|row| (row.get(0), row.get(1))).collect())
}

async fn wait_for_failure(tasks: &mut JoinSet<Result<Infallible, Error>>) -> Error {
    match tasks.join_next().await {
        Some(Ok(Err(error))) => error,
        Some(Err(error)) => Error::Interrupted(format!("a stream task failed: {error}")),
        None => std::future::pending().await,
    }
}
