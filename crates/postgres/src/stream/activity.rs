//! Tells a stream that lags from one that is lost.
//!
//! Heartbeats queue behind a bulk transaction, even one on a table that is not published. No other
//! node would get them sooner, so the devices stay connected, and their results become stale.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio_postgres::types::Type;

use super::barrier::HEARTBEAT_INTERVAL;
use super::context::{Context, Upstream};
use crate::error::{Error, run_with_timeout};
use crate::pool::CONTROL_TIMEOUT;

/// A walsender that works answers a status message at least every 7.5 s, half of its `wal_sender_timeout`.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);

/// A walsender that has caught up, or whose client does not read, waits for that client or for WAL.
const IS_DECODING_SQL: &str = "
    SELECT FROM pg_replication_slots, pg_stat_get_activity(active_pid)
    WHERE slot_name = $1 AND active AND state IS NOT NULL
      AND coalesce(wait_event_type, '') NOT IN ('Client', 'Activity', 'Lock')";

/// Calls `report` after each interval in which the stream has worked without completing a
/// transaction.
pub(super) async fn watch_activity(
    upstream: Arc<Upstream>,
    report: impl Fn(),
) -> Result<Infallible, Error> {
    let context = &upstream.context;
    loop {
        let [event_count, queued_count] = context.activity.get_counts();
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        let [new_event_count, new_queued_count] = context.activity.get_counts();
        if new_queued_count != queued_count {
            continue;
        }
        if new_event_count != event_count || is_server_decoding(&upstream).await? {
            report();
        }
    }
}

/// Fails when the reader has waited for the node's own walsender, and that has sent no byte. The timeout
/// doubles until the stream advances, because PostgreSQL skips the rows of a rewritten table without answering.
pub(super) async fn detect_silent_walsender(upstream: Arc<Upstream>) -> Result<Infallible, Error> {
    let Context { activity, source_waits, .. } = &*upstream.context;
    let mut silence = Duration::ZERO;
    loop {
        let (byte_count, wait_time) =
            (activity.traffic.get_received_count(), source_waits.get_total());
        // It counts samples, so a pause of this process is no silence.
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        let is_silent = upstream.context.get_slot().is_some_and(|slot| slot.is_own)
            && activity.traffic.get_received_count() == byte_count
            && source_waits.get_total() >= wait_time + HEARTBEAT_INTERVAL / 2;
        silence = if is_silent { silence + HEARTBEAT_INTERVAL } else { Duration::ZERO };
        let factor = 2u32.saturating_pow(activity.silence_count.load(Ordering::Relaxed));
        if silence >= SILENCE_TIMEOUT * factor {
            activity.silence_count.fetch_add(1, Ordering::Relaxed);
            return Err(Error::Interrupted(format!(
                "the walsender has sent nothing for {silence:?}"
            )));
        }
    }
}

/// Whether the walsender of the slot that the node reads is working at this moment.
pub(super) async fn is_server_decoding(upstream: &Upstream) -> Result<bool, Error> {
    let name = upstream.context.get_slot().map(|slot| slot.name);
    let parameters = [(&name as _, Type::TEXT)];
    let query = upstream.control.get_client().query_typed(IS_DECODING_SQL, &parameters);
    let rows = run_with_timeout("reading the walsender's state", CONTROL_TIMEOUT, query).await?;
    Ok(!rows.is_empty())
}
