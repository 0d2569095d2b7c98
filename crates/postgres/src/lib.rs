//! The PostgreSQL side of a Muster node: migrations, the change stream, fetches and pushes.

use std::sync::Arc;
use std::time::Duration;

use muster_plan::{Catalog, MutationPlan, Value};
use muster_protocol::{DeviceId, StreamCursor, StreamId};
use muster_views::{FetchError, FetchRequest, FetchResult, StreamEvent};
use tokio::sync::{mpsc, watch};
pub use tokio_postgres::Client;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Postgres(#[from] tokio_postgres::Error),
    #[error("not implemented")]
    NotImplemented,
}

/// Connects to the primary among the hosts of `url`.
pub async fn connect(url: &str) -> Result<Client, Error> {
    let (client, connection) = tokio_postgres::connect(url, tokio_postgres::NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

/// Creates or upgrades the `muster` schema. Concurrent calls are safe.
pub async fn migrate(_client: &mut Client) -> Result<(), Error> {
    Err(Error::NotImplemented)
}

/// Migrates, stores `catalog` as the newest, publishes its tables and creates its push functions.
pub async fn deploy_catalog(_client: &mut Client, _catalog: &Catalog) -> Result<(), Error> {
    Err(Error::NotImplemented)
}

/// Every deployed catalog, oldest first.
pub async fn load_catalogs(_client: &Client) -> Result<Vec<Arc<Catalog>>, Error> {
    Err(Error::NotImplemented)
}

#[derive(Clone, Debug)]
pub struct Options {
    /// A connection URL with one or more hosts.
    pub url: String,
    pub fetch_connection_count: usize,
    pub push_connection_count: usize,
    #[cfg(feature = "test-faults")]
    pub faults: Faults,
}

#[cfg(feature = "test-faults")]
#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    /// Runs a pushed mutation again although its sequence was already decided.
    pub skip_deduplication: bool,
}

impl Options {
    pub fn new(url: &str) -> Self {
        Self {
            url: url.to_owned(),
            fetch_connection_count: 8,
            push_connection_count: 8,
            #[cfg(feature = "test-faults")]
            faults: Faults::default(),
        }
    }
}

/// Consecutive mutations of one write stream, any number of them.
#[derive(Clone, Debug)]
pub struct PushRequest {
    pub subject: Arc<str>,
    pub device_id: DeviceId,
    /// Pushes with equal keys tend to lock the same rows, so one node runs them one at a time.
    pub contention_key: u64,
    pub stream_id: StreamId,
    pub previous: Option<StreamCursor>,
    pub first_sequence: u64,
    pub mutations: Vec<Mutation>,
}

#[derive(Clone, Debug)]
pub enum Mutation {
    /// `parameters` has every parameter of `plan`, type-checked.
    Run { plan: Arc<MutationPlan>, parameters: Vec<Value> },
    /// The node has decided to reject it. `call` is recorded with the rejection if it is known.
    Reject { code: String, reason: String, call: Option<(Arc<MutationPlan>, Vec<Value>)> },
    /// Only advances the sequence.
    Tombstone,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PushOutcome {
    /// Every mutation is decided; the stream is at this sequence or later.
    Committed(StreamCursor),
    /// The push left a gap in its own stream or the previous one, which is only at this sequence.
    Behind(StreamCursor),
    /// A prefix of the push may be decided. Pushing it again is safe.
    Retry(String),
}

#[derive(Clone, Debug, Default)]
pub struct Statistics {
    /// The time that the last heartbeat took from its commit to its release.
    pub stream_lag: Duration,
    pub queued_mutation_count: usize,
}

/// One node's connections to a shard. Clones share them.
#[derive(Clone)]
pub struct Database {
    catalogs: watch::Receiver<Vec<Arc<Catalog>>>,
}

impl Database {
    /// Connects, migrates, refuses unsafe settings and starts the change stream, whose first event
    /// is `Reset`. The stream reconnects by itself.
    pub async fn open(_options: Options) -> Result<(Self, mpsc::Receiver<StreamEvent>), Error> {
        Err(Error::NotImplemented)
    }

    /// The deployed catalogs, oldest first. The value changes soon after a deployment.
    pub fn watch_catalogs(&self) -> watch::Receiver<Vec<Arc<Catalog>>> {
        self.catalogs.clone()
    }

    /// Commits a barrier with this number or a higher one, retrying until the stream carries it.
    pub fn request_barrier(&self, _number: u64) {}

    pub async fn fetch(&self, _request: FetchRequest) -> Result<FetchResult, FetchError> {
        Err(FetchError::Transient(Error::NotImplemented.to_string()))
    }

    /// Queues `request` before it returns, so pushes of one device run in call order and the caller
    /// need not await one before it submits the next. Dropping the future does not cancel the push.
    pub fn push(&self, _request: PushRequest) -> impl Future<Output = PushOutcome> + Send + use<> {
        std::future::ready(PushOutcome::Retry(Error::NotImplemented.to_string()))
    }

    pub fn get_statistics(&self) -> Statistics {
        Statistics::default()
    }

    /// Stops the change stream and drops its replication slot.
    pub async fn close(&self) {}
}
