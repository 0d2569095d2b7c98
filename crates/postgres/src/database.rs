//! The handle through which a node uses its shard.

mod evaluation;
mod statements;

use std::sync::Arc;
use std::time::Duration;

use muster_plan::{Catalog, Value};
use muster_protocol::{Commit, DatabaseId};
use muster_stream::{
    EvaluationRequest, FetchError, FetchRequest, FetchResult, Owner, SchedulingClass, StreamEvent,
};
use tokio::sync::{mpsc, watch};
use tokio_postgres::Client;

use self::evaluation::Evaluator;
pub use self::statements::PooledStatement;
use self::statements::StatementPools;
use crate::adaptation::{Adaptations, Deployments};
use crate::connection::Connector;
use crate::fetch::Fetcher;
use crate::fetch::batches::FetchBatches;
use crate::pool::{DatabaseSession, Primary};
use crate::push::{Pusher, read_key_count_max};
use crate::scheduler::{Scheduler, ShardSize};
use crate::schema::read_database_id;
use crate::settings::{Topology, check_initial_settings, check_standby_settings};
use crate::stream::{ChangeStream, HistoryMonitor, Relay, ReleasedHistory};
use crate::{Error, Options, PushOutcome, PushRequest, SetDatabase, migrate};

#[derive(Clone, Debug, Default)]
pub struct Statistics {
    /// The time that the last barrier took from its commit to its release, or the age of the oldest
    /// unreleased one if that is more.
    pub stream_lag: Duration,
    /// Whether this node's connection to the server causes that lag, so that another node may have less.
    pub is_stream_connection_slow: bool,
    /// Whether a probe has found that this node's statements wait for its link to the server.
    pub is_link_slow: bool,
    pub queued_mutation_count: usize,
    /// How often a push has had to wait for its turn because the stream lagged.
    pub throttled_push_count: u64,
}

/// One node's connections to a shard. Clones share them.
#[derive(Clone)]
pub struct Database {
    inner: Arc<Inner>,
}

struct Inner {
    connector: Arc<Connector>,
    primary: watch::Receiver<Primary>,
    deployments: Arc<Deployments>,
    history: Arc<HistoryMonitor>,
    topology: Topology,
    stream: ChangeStream,
    fetcher: Fetcher,
    fetch_batches: FetchBatches,
    sets: SetDatabase,
    scheduler: Arc<Scheduler>,
    statement_pools: StatementPools,
    evaluator: Evaluator,
    pusher: Pusher,
}

impl Database {
    /// Connects, refuses unsafe settings, migrates and starts the change stream, whose first event
    /// is `Reset`. The stream reconnects by itself.
    pub async fn open(options: Options) -> Result<(Self, mpsc::Receiver<StreamEvent>), Error> {
        let connector = Arc::new(Connector::parse(&options.url)?);
        let mut candidate = connector.find_primary().await?;
        let address = options.relay_address.unwrap_or((candidate.connection.local_ip, 0).into());
        let relay = if options.has_relay { Some(Relay::bind(address).await?) } else { None };
        let client = &mut candidate.connection.client;
        let topology = Topology::new(&connector, &options);
        check_initial_settings(client, topology).await?;
        check_standby_settings(&connector, &candidate.endpoint).await?;
        migrate(client).await?;
        let deployments = Arc::new(Deployments::default());
        deployments.refresh(client).await?;
        let database_id = read_database_id(client).await?;
        let key_count_max = read_key_count_max(client).await?;
        let session = DatabaseSession::new(candidate.connection, "").await?;
        let epoch = session.epoch;
        let history = Arc::new(HistoryMonitor::new(database_id, options.released_history));
        history.check_primary(session.get_client(), epoch, candidate.timeline).await?;
        let (primary_sender, primary) = watch::channel(Primary {
            endpoint: candidate.endpoint,
            database_id,
            epoch,
            generation: 0,
        });
        let scheduler = Scheduler::new(connector.clone(), primary.clone(), &options);
        let (stream, events) = ChangeStream::start(
            connector.clone(),
            scheduler.clone(),
            &options,
            relay,
            primary_sender,
            deployments.clone(),
            history.clone(),
        );
        let fetcher = Fetcher::new(&scheduler, deployments.adaptations.subscribe());
        let sets = SetDatabase::new(
            connector.clone(),
            scheduler.clone(),
            primary.clone(),
            deployments.adaptations.subscribe(),
        );
        let evaluator = Evaluator::new(&scheduler);
        let statement_pools = StatementPools::new(&scheduler);
        let pusher = Pusher::start(
            &scheduler,
            primary.clone(),
            stream.get_handle(),
            deployments.catalogs.subscribe(),
            &options,
            key_count_max,
        );
        let inner = Inner {
            connector,
            primary,
            deployments,
            history,
            topology,
            stream,
            fetcher,
            fetch_batches: FetchBatches::new(options.fetch_connection_count),
            sets,
            scheduler,
            statement_pools,
            evaluator,
            pusher,
        };
        Ok((Self { inner: Arc::new(inner) }, events))
    }

    pub fn get_database_id(&self) -> DatabaseId {
        self.inner.primary.borrow().database_id
    }

    /// The epoch of the server that the change stream follows.
    pub fn get_epoch(&self) -> u64 {
        self.inner.primary.borrow().epoch
    }

    /// The host and port of the server that the change stream follows.
    pub fn get_primary_address(&self) -> String {
        self.inner.primary.borrow().endpoint.to_string()
    }

    /// Opens a connection to the server that the change stream follows, unless it is now a standby.
    pub async fn connect(&self) -> Result<Client, Error> {
        let endpoint = self.inner.primary.borrow().endpoint.clone();
        let candidate = self.inner.connector.probe(&endpoint).await?;
        let candidate =
            candidate.ok_or_else(|| Error::NoPrimary(format!("{endpoint} is a standby")))?;
        Ok(candidate.connection.into_client())
    }

    /// Sets the node's part of the shard's connections. Call it periodically.
    pub fn set_shard_size(&self, shard: ShardSize) {
        self.inner.scheduler.set_shard_size(shard);
    }

    /// Sets the number of connected devices, for which push connections are kept ready.
    pub fn set_device_count(&self, count: usize) {
        self.inner.pusher.set_device_count(count);
    }

    /// Chooses the runtime that does the I/O of the connections for reads. Only the first call counts.
    pub fn set_read_runtime(&self, runtime: &tokio::runtime::Handle) {
        let _ = self.inner.scheduler.read_runtime.set(runtime.clone());
    }

    /// The deployed catalogs, oldest first. The value changes within a second of a deployment.
    pub fn watch_catalogs(&self) -> watch::Receiver<Vec<Arc<Catalog>>> {
        self.inner.deployments.catalogs.subscribe()
    }

    /// The result is another `Arc` within a second of a deployment or a change of the schema.
    pub fn get_adaptations(&self) -> Arc<Adaptations> {
        self.inner.deployments.adaptations.borrow().clone()
    }

    /// The catalogs and adaptations have every commit before these Unix microseconds of the database's clock.
    pub fn get_schema_read_time(&self) -> i64 {
        self.inner.deployments.read_at_us.load(std::sync::atomic::Ordering::Acquire)
    }

    /// Commits a barrier with this number or a higher one, retrying until the stream carries it.
    pub fn request_barrier(&self, number: u64) {
        self.inner.stream.request_barrier(number);
    }

    /// Whether the stream is silent for a reason that holds on every node: the shard has no primary,
    /// or has only just got one. Pushes wait meanwhile.
    pub fn is_failing_over(&self) -> bool {
        self.inner.stream.get_handle().is_failing_over()
    }

    /// The value of [`Options::released_history`] for the node's next start.
    pub fn get_released_history(&self) -> ReleasedHistory {
        self.inner.history.get_released_history()
    }

    /// The last commit of `epoch` and of each epoch that has followed it. No released position is later.
    pub fn list_last_commits(&self, epoch: u64) -> Vec<Commit> {
        self.inner.history.list_last_commits(epoch)
    }

    /// Whether a restore is known to have been declared after `time_us`, in Unix microseconds.
    pub fn is_restore_declared(&self, time_us: i64) -> bool {
        self.inner.history.get_declaration_time() > Some(time_us)
    }

    /// Whether the database lacks commits that some node has released, and no restore is declared.
    pub fn has_undeclared_restore(&self) -> bool {
        self.inner.history.get_loss_time().is_some()
    }

    /// Present while the node must serve no rows and run no write, because an election may have lost
    /// commits without an operator's knowledge. A declaration after these Unix microseconds ends that.
    pub fn get_hold_time(&self) -> Option<i64> {
        self.inner.history.get_loss_time().filter(|_| self.inner.topology.has_standbys())
    }

    /// Commits a transaction that the stream carries.
    pub fn request_heartbeat(&self) {
        self.inner.stream.get_handle().request_flush();
    }

    /// Keeps the slot from advancing beyond `lsn`, until the next call or for a few seconds. A node
    /// that starts from a copy of the slot then gets every commit after `lsn`.
    pub fn hold_wal(&self, lsn: u64) {
        self.inner.stream.hold_wal(lsn);
    }

    pub async fn fetch(&self, request: FetchRequest) -> Result<FetchResult, FetchError> {
        self.inner.fetcher.fetch(request, None, None).await
    }

    /// Like [`Self::fetch`], but within the share of `owner`. Dropping the future ends the statement.
    /// A hydration waits for a slot. While the node has backlogs, a small fetch also waits for others with its statement.
    pub async fn fetch_for_owner(
        &self,
        request: FetchRequest,
        owner: &Owner,
    ) -> Result<FetchResult, FetchError> {
        let Inner { fetcher, fetch_batches, pusher, .. } = &*self.inner;
        let run_fetch = |request, owner, slot| Box::pin(fetcher.fetch(request, owner, slot));
        fetch_batches.fetch((request, owner), pusher.has_backlogs(), run_fetch).await
    }

    /// Runs a re-executed query within the share of `owner`. It also returns the time that PostgreSQL has spent on it.
    pub async fn reexecute(
        &self,
        request: FetchRequest,
        owner: &Owner,
    ) -> (Result<FetchResult, FetchError>, std::time::Duration) {
        self.inner.fetcher.reexecute(request, owner).await
    }

    /// Whether the query of `search` returns its hash. It runs within the share of `owner`.
    pub async fn find_attachment(
        &self,
        search: &crate::AttachmentSearch,
        scheduling_class: SchedulingClass,
        owner: &Owner,
    ) -> Result<bool, FetchError> {
        self.inner.fetcher.find_attachment(search, scheduling_class, owner).await
    }

    /// Returns one value per row of `request`.
    pub async fn evaluate(&self, request: EvaluationRequest) -> Result<Vec<Value>, FetchError> {
        self.inner.evaluator.evaluate(request, SchedulingClass::Slow, None).await
    }

    /// Like [`Self::evaluate`], but within the share of `owner`. Dropping the future ends the statement.
    pub async fn evaluate_for_owner(
        &self,
        request: EvaluationRequest,
        scheduling_class: SchedulingClass,
        owner: &Owner,
    ) -> Result<Vec<Value>, FetchError> {
        self.inner.evaluator.evaluate(request, scheduling_class, Some(owner)).await
    }

    pub fn get_sets(&self) -> &SetDatabase {
        &self.inner.sets
    }

    /// Queues `request` before it returns, so pushes of one device run in call order and the caller
    /// need not await one before it submits the next. Dropping the future does not cancel the push.
    pub fn push(&self, request: PushRequest) -> impl Future<Output = PushOutcome> + Send + use<> {
        self.inner.pusher.push(request)
    }

    pub fn get_statistics(&self) -> Statistics {
        Statistics {
            stream_lag: self.inner.stream.get_handle().get_release_lag(),
            is_stream_connection_slow: self.inner.stream.get_handle().is_connection_slow(),
            is_link_slow: self.inner.scheduler.monitor.link_probe.is_link_slow(),
            queued_mutation_count: self.inner.pusher.get_queued_mutation_count(),
            throttled_push_count: self.inner.pusher.get_throttled_push_count(),
        }
    }

    /// Stops the change stream and drops its replication slots, within 4 s.
    pub async fn close(&self) {
        self.inner.stream.close().await;
    }
}
