//! Barriers and heartbeats: transactional logical messages that a node sends to itself.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Buf;

use super::{Context, create_rate_limiter};
use crate::error::{Error, run_with_timeout};
use crate::pool::{CONTROL_TIMEOUT, Session};

pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The interval while the lag exceeds it, so that throttled pushes resume as soon as it falls.
const LAGGING_INTERVAL: Duration = Duration::from_millis(100);
/// The least mean interval between barriers. Each costs a flush on every server, and every node
/// decodes it.
const BARRIER_INTERVAL: Duration = Duration::from_millis(5);
/// The number is the version of the message's format.
pub(super) const MESSAGE_PREFIX: &str = "muster_barrier_1";

#[derive(Clone, Copy, Debug)]
pub(super) struct Barrier {
    pub node_id: u64,
    pub number: u64,
    /// Since the node's start.
    pub sent_time: Duration,
}

impl Barrier {
    fn encode(self) -> Vec<u8> {
        [self.node_id, self.number, self.sent_time.as_nanos() as u64].map(u64::to_be_bytes).concat()
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let mut read = || bytes.try_get_u64().ok();
        Some(Self { node_id: read()?, number: read()?, sent_time: Duration::from_nanos(read()?) })
    }
}

/// Measures how long this node's barriers take to get from one stage to another. A barrier is
/// identified by its `sent_time`.
#[derive(Default)]
pub(super) struct LagMeter {
    /// The barriers between the stages, oldest first, each with the time that it left the first.
    pending: VecDeque<(Duration, Instant)>,
    last_arrived: Duration,
    last_lag: Duration,
}

impl LagMeter {
    const PENDING_COUNT_MAX: usize = 10_000;

    /// The stream can carry a barrier before its commit returns, so this may follow the arrival.
    fn handle_departure(&mut self, barrier: Barrier) {
        if barrier.sent_time > self.last_arrived && self.pending.len() < Self::PENDING_COUNT_MAX {
            self.pending.push_back((barrier.sent_time, Instant::now()));
        }
    }

    pub fn handle_arrival(&mut self, barrier: Barrier) {
        self.last_arrived = self.last_arrived.max(barrier.sent_time);
        let count = self.pending.partition_point(|&(sent_time, _)| sent_time <= barrier.sent_time);
        let newest = self.pending.drain(..count).next_back();
        self.last_lag = newest.map_or(Duration::ZERO, |(_, time)| time.elapsed());
    }

    /// The time that the last barrier took, or the age of the oldest pending one if that is more.
    pub fn get_lag(&self) -> Duration {
        self.last_lag.max(self.pending.front().map_or(Duration::ZERO, |(_, time)| time.elapsed()))
    }
}

/// Commits the highest requested number at once, and again after each idle second. The requests
/// that arrive during a commit share the next one.
pub(super) async fn write_barriers(
    context: Arc<Context>,
    mut session: Session,
) -> Result<Infallible, Error> {
    let sql = format!("SELECT FROM pg_logical_emit_message(true, '{MESSAGE_PREFIX}', $1::bytea)");
    let statement =
        run_with_timeout("preparing a barrier", CONTROL_TIMEOUT, session.prepare(&sql)).await?;
    let mut numbers = context.barrier_number.subscribe();
    let rate_limiter = create_rate_limiter(BARRIER_INTERVAL);
    loop {
        rate_limiter.until_ready().await;
        let (number, sent_time) = (*numbers.borrow_and_update(), context.start_time.elapsed());
        let barrier = Barrier { node_id: context.node_id, number, sent_time };
        context.release_lag.lock().unwrap().handle_departure(barrier);
        let commit = async { session.get_client().execute(&statement, &[&barrier.encode()]).await };
        run_with_timeout("committing a barrier", CONTROL_TIMEOUT, commit).await?;
        context.decoding_lag.lock().unwrap().handle_departure(barrier);
        while tokio::time::timeout(LAGGING_INTERVAL, numbers.changed()).await.is_err()
            && context.release_lag.lock().unwrap().get_lag() < LAGGING_INTERVAL
            && context.start_time.elapsed() < sent_time + HEARTBEAT_INTERVAL
        {}
    }
}
