//! Avoids QUIC on a path that carries its handshake and then drops its datagrams. QUIC would win
//! every race with TCP there.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::time::Instant;

use super::{Network, ReadTime};

/// The shortest time for which a device waits for an answer.
const SILENCE_DURATION_MIN: Duration = Duration::from_millis(2500);
/// Any outage ends one connection in silence.
const SILENT_CONNECTION_COUNT_MAX: u32 = 2;
/// A node's transport acknowledges data at once, even if the node is too busy to read it. This must
/// end before the 5 s after which the device replaces a connection whose heartbeat has no answer.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_millis(2500);
const BACKOFF_DURATION: Duration = Duration::from_secs(600);

/// How many consecutive QUIC connections have ended in silence, and when the last one did.
#[derive(Default)]
pub(super) struct QuicBackoff(Mutex<Option<(u32, Instant)>>);

impl QuicBackoff {
    pub fn is_active(&self) -> bool {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).is_some_and(|(count, ended_at)| {
            count >= SILENT_CONNECTION_COUNT_MAX && ended_at.elapsed() < BACKOFF_DURATION
        })
    }
}

/// Dropping it records the end of a QUIC connection.
pub(super) struct SilenceMonitor {
    network: Arc<Network>,
    read_time: Arc<ReadTime>,
    connection: quinn::Connection,
    /// At the first read after the last acknowledgement.
    acknowledged_stats: quinn::ConnectionStats,
    /// The first read at which later data had no acknowledgement.
    unacknowledged_at: Option<Instant>,
    is_upstream_lost: bool,
}

impl SilenceMonitor {
    pub fn new(
        network: Arc<Network>,
        read_time: Arc<ReadTime>,
        connection: quinn::Connection,
    ) -> Self {
        let (acknowledged_stats, unacknowledged_at, is_upstream_lost) = Default::default();
        Self {
            network,
            read_time,
            connection,
            acknowledged_stats,
            unacknowledged_at,
            is_upstream_lost,
        }
    }

    /// Closes the connection if the node's datagrams keep arriving, and the device's do not.
    pub fn record_read(&mut self) {
        let stats = self.connection.stats();
        // A node repeats old acknowledgements in every packet. Only a new one changes this estimate.
        if stats.path.rtt != self.acknowledged_stats.path.rtt {
            (self.acknowledged_stats, self.unacknowledged_at) = (stats, None);
        } else if stats.frame_tx.stream > self.acknowledged_stats.frame_tx.stream
            && self.unacknowledged_at.get_or_insert_with(Instant::now).elapsed()
                >= ACKNOWLEDGEMENT_TIMEOUT
        {
            self.is_upstream_lost = true;
            self.connection.close(0u8.into(), b"no acknowledgement");
        }
    }
}

impl Drop for SilenceMonitor {
    fn drop(&mut self) {
        let mut state = self.network.quic_backoff.0.lock().unwrap_or_else(PoisonError::into_inner);
        // If reads are rare, the device can end the connection before `record_read` does.
        let silent_since = self.unacknowledged_at.unwrap_or_else(|| self.read_time.get_instant());
        let is_silent = silent_since.elapsed() >= SILENCE_DURATION_MIN;
        *state = match self.is_upstream_lost {
            true => Some((SILENT_CONNECTION_COUNT_MAX, Instant::now())),
            false => is_silent.then(|| (state.map_or(1, |(count, _)| count + 1), Instant::now())),
        };
    }
}
