//! Commits the barriers that the engines request, and heartbeats between them.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use super::barrier::{Barrier, HEARTBEAT_INTERVAL, MESSAGE_PREFIX, create_rate_limiter};
use super::context::Upstream;
use crate::error::{Error, run_with_timeout};
use crate::pool::{CONTROL_TIMEOUT, DatabaseSession};
use tokio::time::{Instant, timeout_at};

/// The interval while the lag exceeds it, so that throttled pushes resume as soon as it falls.
const LAGGING_INTERVAL: Duration = Duration::from_millis(100);

/// The least mean interval between barriers. Each costs a flush on every server, and every node
/// decodes it.
const BARRIER_INTERVAL: Duration = Duration::from_millis(5);

/// Commits the highest requested number at once, and again after each idle second. The requests
/// that arrive during a commit share the next one, those of the relay's subscribers too.
///
/// A subscriber commits only its heartbeats, and while the lag exceeds `LAGGING_INTERVAL`. Those
/// commits also replace a request that its relay has lost.
pub(super) async fn write_barriers(
    upstream: Arc<Upstream>,
    mut session: DatabaseSession,
) -> Result<Infallible, Error> {
    let Upstream { context, shared_work, .. } = &*upstream;
    let sql = format!("SELECT FROM pg_logical_emit_message(true, '{MESSAGE_PREFIX}', $1::bytea)");
    let statement =
        run_with_timeout("preparing a barrier", CONTROL_TIMEOUT, session.prepare(&sql)).await?;
    let mut numbers = context.barrier_number.subscribe();
    let rate_limiter = create_rate_limiter(BARRIER_INTERVAL);
    let start_barrier = |number, is_delegated| {
        let sent_time = context.start_time.elapsed();
        let barrier = Barrier { node_id: context.node_id, number, sent_time, is_delegated };
        context.release_lag.lock().unwrap().handle_departure(barrier);
        barrier
    };
    loop {
        rate_limiter.until_ready().await;
        let number = *numbers.borrow_and_update();
        let barrier = start_barrier(number, false);
        let others = std::mem::take(&mut *shared_work.subscriber_barriers.lock().unwrap());
        let barriers = std::iter::once(barrier).chain(others.into_values());
        let content = Vec::from_iter(barriers.flat_map(Barrier::encode));
        let commit = async { session.get_client().execute(&statement, &[&content]).await };
        run_with_timeout("committing a barrier", CONTROL_TIMEOUT, commit).await?;
        context.decoding_lag.lock().unwrap().handle_departure(barrier);
        let mut deadline = Instant::now() + LAGGING_INTERVAL;
        loop {
            if timeout_at(deadline, numbers.changed()).await.is_ok() {
                if shared_work.relayed_durable_lsn.borrow().is_none() {
                    break;
                }
                let number = *numbers.borrow_and_update();
                shared_work.delegated_barrier.send_replace(Some(start_barrier(number, true)));
            }
            if Instant::now() < deadline {
                continue;
            }
            if context.release_lag.lock().unwrap().get_lag() >= LAGGING_INTERVAL
                || context.start_time.elapsed() >= barrier.sent_time + HEARTBEAT_INTERVAL
            {
                break;
            }
            deadline = Instant::now() + LAGGING_INTERVAL;
        }
    }
}
