//! A node's partitions. Each is a whole view engine on its own thread, and owns whole devices.

mod driver;
mod liveness;
mod stream;

use std::sync::{Arc, Mutex};

use muster_postgres::Database;
use muster_protocol::{ListTransferEvent, SubscriptionId};
use muster_stream::StreamEvent;
use muster_views::{Engine, EngineOptions, Priority, Statistics};
use rand::seq::IndexedRandom;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use self::liveness::StreamLiveness;
use self::stream::{SharedStream, distribute_events, take_snapshots};
use crate::connections::admission::SetBuildQuota;
use crate::connections::session::{Session, lock};
use crate::definitions::BoundSubscription;
use crate::metrics::Metrics;
use crate::process::dedicated_runtime::DedicatedRuntime;
use crate::process::watchdog::Watchdog;
use crate::sets::Sets;
use crate::{Config, NodeThread, ServerError};

const COMMAND_QUEUE_SIZE: usize = 4096;
/// A partition may lag behind the fastest one by `limits.view_memory_mb` divided by this.
const LAG_MEMORY_DIVISOR: usize = 16;

pub(crate) enum Command {
    /// Runs once the partition admits it.
    Enqueue(Priority, Job),
    Subscribe(u64, Vec<BoundSubscription>),
    Unsubscribe(u64, Vec<SubscriptionId>),
    Summary(u64, SubscriptionId, Vec<u32>),
    Acknowledge(u64),
    ListTransfer(u64, ListTransferEvent),
    Close(u64),
    Call(Call),
}

type Call = Box<dyn FnOnce(&mut Engine) + Send>;

pub(crate) enum Job {
    /// The sender reports the admission. The job is dropped if nobody waits for that any more.
    Open(Box<SessionStart>, oneshot::Sender<()>),
    Call(Call),
}

pub(crate) struct SessionStart {
    pub session: Arc<Session>,
    pub hello_received_at: Instant,
    pub known_epoch: Option<u64>,
    pub subscriptions: Vec<BoundSubscription>,
}

/// What the partitions of a node share.
struct Context {
    options: EngineOptions,
    started_at: Instant,
    /// For fetches, and for the partitions' timers.
    runtime: DedicatedRuntime,
    database: Database,
    stream: SharedStream,
    sets: Arc<Sets>,
    set_quota: Mutex<SetBuildQuota>,
    /// By partition.
    statistics: Mutex<Vec<Statistics>>,
    metrics: Arc<Metrics>,
    /// By partition.
    watchdogs: Vec<Watchdog>,
}

impl Context {
    fn get_statistics(&self) -> Statistics {
        lock(&self.statistics).iter().fold(Statistics::default(), |sum, item| Statistics {
            view_count: sum.view_count + item.view_count,
            session_count: sum.session_count + item.session_count,
            memory_bytes: sum.memory_bytes + item.memory_bytes,
            subscribed_bytes: sum.subscribed_bytes + item.subscribed_bytes,
            pending_fetch_count: sum.pending_fetch_count + item.pending_fetch_count,
            position: sum.position.or(item.position),
        })
    }
}

/// A partition's thread stops when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Partition(mpsc::Sender<Command>);

impl Partition {
    /// Waits while the queue is full.
    pub async fn send_command(&self, command: Command) {
        let _ = self.0.send(command).await;
    }

    /// Waits for the session's admission, however long that takes.
    pub async fn open_session(&self, start: SessionStart) -> Result<(), ServerError> {
        let (sender, admission) = oneshot::channel();
        let priority = Priority::for_streams(&start.session.streams);
        self.send_command(Command::Enqueue(priority, Job::Open(start.into(), sender))).await;
        admission.await.or(Err(ServerError::PartitionFailed))
    }

    /// Runs `function` on the partition's thread.
    pub async fn call_engine<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Engine) -> T + Send + 'static,
    ) -> Result<T, ServerError> {
        self.send_call(function, Command::Call).await
    }

    /// Like [`Self::call_engine`], but after an admission with `priority`.
    pub async fn schedule_call<T: Send + 'static>(
        &self,
        priority: Priority,
        function: impl FnOnce(&mut Engine) -> T + Send + 'static,
    ) -> Result<T, ServerError> {
        self.send_call(function, |call| Command::Enqueue(priority, Job::Call(call))).await
    }

    async fn send_call<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Engine) -> T + Send + 'static,
        create_command: impl FnOnce(Call) -> Command,
    ) -> Result<T, ServerError> {
        let (sender, receiver) = oneshot::channel();
        let command = create_command(Box::new(|engine| drop(sender.send(function(engine)))));
        self.send_command(command).await;
        receiver.await.or(Err(ServerError::PartitionFailed))
    }
}

pub(crate) struct Partitions {
    partitions: Vec<Partition>,
    context: Arc<Context>,
}

impl Partitions {
    pub fn start(
        config: &Config,
        options: EngineOptions,
        database: Database,
        sets: Arc<Sets>,
        metrics: Arc<Metrics>,
    ) -> Self {
        let count = config.limits.get_partition_count();
        let create_watchdog =
            |index| Watchdog::new(NodeThread::Partition(index), config.step_hook.clone());
        let context = Arc::new(Context {
            stream: SharedStream::new(count, options.memory_bytes_max / LAG_MEMORY_DIVISOR),
            options,
            started_at: Instant::now(),
            runtime: DedicatedRuntime::start("fetch", count.max(2)),
            database,
            sets,
            set_quota: SetBuildQuota::new(&config.limits).into(),
            statistics: vec![Statistics::default(); count].into(),
            metrics,
            watchdogs: (0..count).map(create_watchdog).collect(),
        });
        context.database.set_read_runtime(context.runtime.get_handle());
        let start_partition = |index| {
            let ((sender, commands), context) =
                (mpsc::channel(COMMAND_QUEUE_SIZE), context.clone());
            std::thread::Builder::new()
                .name(format!("partition-{index}"))
                .spawn(move || driver::run_partition(index, &context, commands))
                .expect("cannot start a partition's thread");
            Partition(sender)
        };
        let partitions = (0..count).map(start_partition).collect();
        Self { partitions, context }
    }

    /// Returns when the change stream ends. `inspect_event` sees each event before the views do.
    pub fn follow_stream<F: Fn(&StreamEvent) + Send + Sync>(
        &self,
        events: mpsc::Receiver<StreamEvent>,
        inspect_event: F,
    ) -> impl Future<Output = ()> + use<F> {
        let context = self.context.clone();
        async move {
            tokio::select! {
                () = distribute_events(&context, events, inspect_event) => {}
                () = take_snapshots(&context) => {}
            }
        }
    }

    /// A random view of the node, as its partition and its offset for [`Engine::list_views`].
    pub fn choose_view(&self) -> Option<(&Partition, usize)> {
        let statistics = lock(&self.context.statistics).clone();
        let pairs = Vec::from_iter(self.iter().zip(statistics));
        let (partition, own) =
            pairs.choose_weighted(&mut rand::rng(), |(_, item)| item.view_count).ok()?;
        Some((partition, rand::random_range(0..own.view_count)))
    }

    /// By partition.
    pub fn get_watchdogs(&self) -> &[Watchdog] {
        &self.context.watchdogs
    }

    pub fn get_liveness(&self) -> &StreamLiveness {
        &self.context.stream.liveness
    }

    /// The sums over all partitions, with the position of any one.
    pub fn get_statistics(&self) -> Statistics {
        self.context.get_statistics()
    }
}

impl std::ops::Deref for Partitions {
    type Target = [Partition];

    fn deref(&self) -> &[Partition] {
        &self.partitions
    }
}
