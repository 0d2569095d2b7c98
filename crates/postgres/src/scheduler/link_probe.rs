//! Measures the node's own link to the database, after a statement has waited for it (journal/slow-failures.md).
//!
//! A duration does not tell a slow link from a busy node or server. Their arrival does: a process that
//! lacks a core handles all waiting replies when it gets one, and a slow link delivers them one by one.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Scheduler;
use crate::error::{Error, run_with_timeout};
use crate::pool::CONTROL_TIMEOUT;

/// A probe sends 512 kB each way.
const ECHO_COUNT: usize = 128;
const ECHO_SIZE: usize = 4 << 10;
/// The link is slow if the echoes arrive in this many intervals, which is below about 2.5 Mbit/s.
const SLOW_INTERVAL_COUNT: usize = 9;
const ARRIVAL_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct LinkProbe {
    request: Notify,
    is_slow: AtomicBool,
}

impl LinkProbe {
    pub(super) fn request_probe(&self) {
        self.request.notify_one();
    }

    pub fn is_link_slow(&self) -> bool {
        self.is_slow.load(Ordering::Relaxed)
    }
}

/// Probes on request, and for as long as the link is slow.
pub(crate) async fn probe_link(scheduler: Arc<Scheduler>) -> Infallible {
    let probe = &scheduler.monitor.link_probe;
    loop {
        if !probe.is_link_slow() {
            probe.request.notified().await;
        }
        match run_with_timeout("probing the link", CONTROL_TIMEOUT, run_probe(&scheduler)).await {
            Ok(is_slow) if is_slow == probe.is_slow.swap(is_slow, Ordering::Relaxed) => {}
            Ok(true) => tracing::warn!("the link to the database is slow"),
            Ok(false) => tracing::info!("the link to the database is no longer slow"),
            Err(error) => tracing::debug!(%error, "cannot probe the link to the database"),
        }
        tokio::time::sleep(PROBE_DELAY).await;
    }
}

/// Returns whether the link is slow. It has a connection of its own, whose end discards the remaining echoes.
async fn run_probe(scheduler: &Scheduler) -> Result<bool, Error> {
    let endpoint = scheduler.primary.borrow().endpoint.clone();
    let connection = scheduler.connector.open(&endpoint).await?;
    let (client, payload) = (&connection.client, vec![0u8; ECHO_SIZE]);
    let statement = client.prepare("SELECT $1::bytea").await?;
    let run_echo = |_| async { client.execute(&statement, &[&payload]).await };
    let mut echoes = FuturesUnordered::from_iter((0..ECHO_COUNT).map(run_echo));
    let (mut interval_count, mut interval_end) = (0, Instant::now());
    while interval_count < SLOW_INTERVAL_COUNT && echoes.next().await.transpose()?.is_some() {
        if interval_end <= Instant::now() {
            (interval_count, interval_end) =
                (interval_count + 1, Instant::now() + ARRIVAL_INTERVAL);
        }
    }
    Ok(interval_count == SLOW_INTERVAL_COUNT)
}
