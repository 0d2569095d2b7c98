//! The node's large sets. They have their own threads and connections, and no call here blocks, so
//! lists never wait for them.

mod blobs;
mod loading;
mod publishing;
mod scanning;
mod sending;
mod tracking;
mod workers;

use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use foldhash::HashSet;
use muster_plan::QualifiedName;
use muster_postgres::{Database, SemaphoreMap};
use muster_protocol::Digest;
use muster_sets::{SetStore, SetTracker, StoreOptions};
use muster_stream::{SchedulingClass, SetCommand, SetId, SetReport};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, oneshot};

use self::blobs::BlobBackend;
pub(crate) use self::sending::{SetInput, send_sets};
use self::tracking::Input;
use crate::connections::session::lock;
use crate::metrics::Metrics;
use crate::node::Node;
use crate::process::file_limits::get_file_limits;
use crate::process::watchdog::Watchdog;
use crate::{Config, NodeThread, ServerError};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// Loads that have a thread. Most of them wait for a connection or for another node.
const LOAD_COUNT_MAX: usize = 64;

/// Where the sets are kept. It is opened before the database, so that a wrong setting fails at once.
pub(crate) struct SetStorage {
    store: SetStore,
    blobs: BlobBackend,
}

pub(crate) struct Sets {
    pub store: SetStore,
    /// That of the tracker's thread.
    pub watchdog: Watchdog,
    blobs: BlobBackend,
    snapshot_bytes_max: u64,
    memory_bytes_max: usize,
    database: Database,
    runtime: Handle,
    metrics: Arc<Metrics>,
    inputs: std::sync::mpsc::Sender<Input>,
    /// Taken by the tracker's thread.
    input_receiver: Mutex<Option<std::sync::mpsc::Receiver<Input>>>,
    /// The size of the transactions in `inputs`.
    queued_byte_count: AtomicUsize,
    report_senders: Mutex<Vec<mpsc::UnboundedSender<SetReport>>>,
    load_permits: Semaphore,
    /// A load takes its table's permit before one of the node's, so no table has all of those.
    table_load_permits: SemaphoreMap<QualifiedName>,
    table_scan_permits: SemaphoreMap<QualifiedName>,
    /// Bases are downloaded one at a time.
    download_permit: Semaphore,
    /// Sets that differed from their SQL, whose next load relies on no earlier state.
    distrusted_sets: Mutex<HashSet<SetId>>,
    /// Sets that were scanned, whose snapshots this node now replaces.
    scanned_sets: Mutex<HashSet<SetId>>,
}

impl SetStorage {
    pub fn open(config: &Config, data_directory: &std::path::Path) -> Result<Self, ServerError> {
        let store = SetStore::open(StoreOptions {
            directory: data_directory.join("sets"),
            disk_bytes_max: config.limits.set_disk_mb << 20,
            memory_bytes_max: config.limits.set_memory_mb << 20,
            set_count_max: get_file_limits().set_count,
        })?;
        Ok(Self { store, blobs: BlobBackend::open(&config.set_snapshots)? })
    }
}

impl Sets {
    /// Inputs wait until [`run_sets`] starts.
    pub fn new(
        config: &Config,
        storage: SetStorage,
        database: Database,
        metrics: Arc<Metrics>,
    ) -> Self {
        // The other nodes of a shard that restarts copy this one's slot, and need its start too.
        database.hold_wal(0);
        let (inputs, input_receiver) = std::sync::mpsc::channel();
        Self {
            store: storage.store,
            watchdog: Watchdog::new(NodeThread::SetTracker, config.step_hook.clone()),
            blobs: storage.blobs,
            snapshot_bytes_max: config.set_snapshots.size_mb << 20,
            memory_bytes_max: (config.limits.set_memory_mb << 20) as usize,
            database,
            runtime: Handle::current(),
            metrics,
            inputs,
            input_receiver: Some(input_receiver).into(),
            queued_byte_count: 0.into(),
            report_senders: Mutex::default(),
            load_permits: Semaphore::new(LOAD_COUNT_MAX),
            table_load_permits: SemaphoreMap::new(LOAD_COUNT_MAX / 2),
            table_scan_permits: SemaphoreMap::new(SchedulingClass::get_owner_count_max(
                config.limits.set_build_count,
            )),
            download_permit: Semaphore::new(1),
            distrusted_sets: Mutex::default(),
            scanned_sets: Mutex::default(),
        }
    }

    /// The reports that one engine must get.
    pub fn subscribe(&self) -> mpsc::UnboundedReceiver<SetReport> {
        let (sender, receiver) = mpsc::unbounded_channel();
        lock(&self.report_senders).push(sender);
        receiver
    }

    pub fn send_command(&self, command: SetCommand) {
        self.send_input(Input::Command(command));
    }

    /// The digest of a ready set, after every stream event that an engine has seen.
    pub async fn get_digest(&self, set: SetId) -> Option<Digest> {
        Some(self.call_tracker(move |tracker| tracker.get_anchor(&set)).await??.version.digest)
    }

    /// Scans the set again, and replaces its snapshot.
    pub fn rebuild_set(&self, set: SetId) {
        lock(&self.distrusted_sets).insert(set.clone());
        self.update_tracker(move |tracker| tracker.handle_loss(&set));
    }

    fn update_tracker(&self, function: impl FnOnce(&mut SetTracker) + Send + 'static) {
        self.send_input(Input::Call(Box::new(function)));
    }

    /// `None` if the node is stopping, or if `function` panics.
    async fn call_tracker<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut SetTracker) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        self.update_tracker(|tracker| drop(sender.send(function(tracker))));
        receiver.await.ok()
    }

    /// The tracker's thread ends only with the node.
    fn send_input(&self, input: Input) {
        let _ = self.inputs.send(input);
    }
}

/// Tracks, compacts and publishes the node's sets until the future is dropped.
pub(crate) async fn run_sets(node: Arc<Node>) {
    let sets = node.sets.clone();
    let tracker = tracking::run_tracker(sets.clone(), move |delivery, digest| {
        if let Some(session) = node.sessions.get_session(delivery.session) {
            session.send_set_input(SetInput::Target(delivery, digest));
        }
    });
    tokio::join!(tracker, maintain_store(&sets), publishing::publish_snapshots(sets.clone()));
}

async fn maintain_store(sets: &Arc<Sets>) {
    loop {
        tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        let lost_sets = sets.run_worker(|sets| Ok(sets.store.run_maintenance())).await;
        for set in lost_sets.unwrap_or_default() {
            sets.update_tracker(move |tracker| tracker.handle_loss(&set));
        }
    }
}
