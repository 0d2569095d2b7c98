//! Barriers and heartbeats: transactional logical messages that a node sends to itself.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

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

/// Measures how long this node's barriers take from their commit to their release.
#[derive(Default)]
pub(super) struct LagMeter {
    /// When the unreleased barriers were sent, oldest first; a sample of them if there are many.
    sent_times: VecDeque<Duration>,
    last_lag: Duration,
}

impl LagMeter {
    const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
    const SAMPLE_COUNT_MAX: usize = 10_000;

    fn handle_send(&mut self, now: Duration) {
        if self.sent_times.len() < Self::SAMPLE_COUNT_MAX
            && self.sent_times.back().is_none_or(|&time| now >= time + Self::SAMPLE_INTERVAL)
        {
            self.sent_times.push_back(now);
        }
    }

    pub fn handle_release(&mut self, barrier: Barrier, now: Duration) {
        self.last_lag = now.saturating_sub(barrier.sent_time);
        self.sent_times.drain(..self.sent_times.partition_point(|&time| time <= barrier.sent_time));
    }

    pub fn get_lag(&self, now: Duration) -> Duration {
        self.last_lag
            .max(self.sent_times.front().map_or(Duration::ZERO, |&time| now.saturating_sub(time)))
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
        let message = Barrier { node_id: context.node_id, number, sent_time }.encode();
        context.lag_meter.lock().unwrap().handle_send(sent_time);
        let commit = async { session.get_client().execute(&statement, &[&message]).await };
        run_with_timeout("committing a barrier", CONTROL_TIMEOUT, commit).await?;
        while tokio::time::timeout(LAGGING_INTERVAL, numbers.changed()).await.is_err()
            && context.get_lag() < LAGGING_INTERVAL
            && context.start_time.elapsed() < sent_time + HEARTBEAT_INTERVAL
        {}
    }
}
