//! The change stream: a replication slot, followed across restarts and failovers.
//!
//! A *replication session* lasts as long as its connections to one primary. Within it, the reader
//! decodes transactions, the monitor releases those that are durable, the barrier writer commits
//! heartbeats, and maintenance acknowledges WAL and looks for DDL and deployments.

mod activity;
mod barrier;
mod barrier_writer;
mod context;
mod decoder;
mod durability_monitor;
mod event;
mod failover;
mod failover_slot;
mod history;
mod maintenance;
mod open_transactions;
mod output;
mod own_slots;
mod pgoutput;
mod reader;
mod relay;
mod replication;
mod retention;
mod rewrites;
mod session;
mod slot;
mod slow_source;
mod source;
mod types;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use muster_stream::StreamEvent;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use self::context::{Activity, Context, Progress};
pub(crate) use self::failover_slot::drop_standby_slot;
pub(crate) use self::history::HistoryMonitor;
pub use self::history::ReleasedHistory;
use self::output::Output;
pub(crate) use self::relay::Relay;
use self::session::Follower;
pub(crate) use self::slot::drop_unused_slots;
use crate::Options;
use crate::adaptation::Deployments;
use crate::connection::Connector;
use crate::pool::Primary;
use crate::scheduler::{Scheduler, probe_link};

const EVENT_COUNT_MAX: usize = 64;
const RETRY_DELAY_MIN: Duration = Duration::from_millis(50);
const RETRY_DELAY_MAX: Duration = Duration::from_millis(500);
const HOLD_TIMEOUT: Duration = Duration::from_secs(5);

/// What pushes need from the stream.
pub(crate) struct StreamHandle(Arc<Context>);

impl StreamHandle {
    pub fn get_release_lag(&self) -> Duration {
        self.0.release_lag.lock().unwrap().get_lag()
    }

    pub fn get_decoding_lag(&self) -> Duration {
        self.0.decoding_lag.lock().unwrap().get_lag()
    }

    /// Whether the stream lags because of its connection to the server. A slow relay is replaced instead.
    pub fn is_connection_slow(&self) -> bool {
        let own_name = self.0.get_slot().filter(|slot| slot.is_own).map(|slot| slot.name);
        own_name.is_some() && *self.0.slow_slot_name.borrow() == own_name
    }

    /// Whether the stream is silent because the shard has no primary, or has only just got one.
    pub fn is_failing_over(&self) -> bool {
        let deadline = *self.0.failover_deadline.lock().unwrap();
        deadline.is_some_and(|(deadline, _)| Instant::now() < deadline)
    }

    /// Whether the shard fails over, and the node has not found the new primary yet.
    pub fn is_primary_missing(&self) -> bool {
        let (deadline, epoch) =
            (*self.0.failover_deadline.lock().unwrap(), self.0.primary.borrow().epoch);
        deadline
            .is_some_and(|(deadline, lost_epoch)| Instant::now() < deadline && epoch == lost_epoch)
    }

    /// Makes the server flush the WAL that it has, without waiting for that.
    pub fn request_flush(&self) {
        self.0.request_heartbeat();
    }
}

pub(crate) struct ChangeStream {
    context: Arc<Context>,
    stop: CancellationToken,
    task: tokio::sync::Mutex<Option<AbortOnDropHandle<()>>>,
}

impl ChangeStream {
    pub fn start(
        connector: Arc<Connector>,
        scheduler: Arc<Scheduler>,
        options: &Options,
        relay: Option<Relay>,
        primary: watch::Sender<Primary>,
        deployments: Arc<Deployments>,
        history: Arc<HistoryMonitor>,
    ) -> (Self, mpsc::Receiver<StreamEvent>) {
        let context = Arc::new(Context {
            connector,
            scheduler,
            options: options.clone(),
            node_id: rand::random(),
            start_time: Instant::now(),
            barrier_number: watch::Sender::new(0),
            primary,
            deployments,
            history,
            progress: Mutex::new(Progress::new()),
            held_wal: Mutex::default(),
            activity: Activity::default(),
            failover_deadline: Mutex::default(),
            slot: Mutex::default(),
            own_slots: Mutex::default(),
            reserve: Mutex::default(),
            relay: relay.map(Arc::new),
            release_lag: Mutex::default(),
            decoding_lag: Mutex::default(),
            source_waits: Default::default(),
            slow_slot_name: watch::Sender::new(None),
        });
        let (sender, events) = mpsc::channel(EVENT_COUNT_MAX);
        let stop = CancellationToken::new();
        let task = tokio::spawn(follow_primary(context.clone(), sender, stop.clone()));
        (Self { context, stop, task: Some(AbortOnDropHandle::new(task)).into() }, events)
    }

    pub fn request_barrier(&self, number: u64) {
        self.context.barrier_number.send_if_modified(|highest| {
            let is_higher = number > *highest;
            *highest = number.max(*highest);
            is_higher
        });
    }

    pub fn hold_wal(&self, lsn: u64) {
        *self.context.held_wal.lock().unwrap() = Some((lsn, Instant::now() + HOLD_TIMEOUT));
    }

    pub fn get_handle(&self) -> StreamHandle {
        StreamHandle(self.context.clone())
    }

    pub async fn close(&self) {
        self.stop.cancel();
        if let Some(task) = self.task.lock().await.take()
            && let Err(error) = task.await
        {
            tracing::error!(%error, "the change stream's task failed");
        }
    }
}

async fn follow_primary(
    context: Arc<Context>,
    sender: mpsc::Sender<StreamEvent>,
    stop: CancellationToken,
) {
    let mut follower = Follower::new(context.clone(), Output::new(context.clone(), sender));
    let _detector =
        AbortOnDropHandle::new(tokio::spawn(failover::detect_failovers(context.clone())));
    let _probe = AbortOnDropHandle::new(tokio::spawn(probe_link(context.scheduler.clone())));
    stop.run_until_cancelled(async {
        let (mut delay, mut last_message) = (RETRY_DELAY_MIN, String::new());
        loop {
            let Err(error) = follower.run_session().await;
            let message = error.to_string();
            if follower.output.interrupt().await {
                (delay, last_message) = (RETRY_DELAY_MIN, String::new());
            }
            if message != last_message {
                tracing::warn!(error = %message, "the change stream is reconnecting");
                last_message = message;
            }
            tokio::time::sleep(delay).await;
            delay = (2 * delay).min(RETRY_DELAY_MAX);
        }
    })
    .await;
    context.reserve.lock().unwrap().take();
    own_slots::drop_all_slots(&context).await;
}
