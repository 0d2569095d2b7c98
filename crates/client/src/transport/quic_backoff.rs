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
    pub network: Arc<Network>,
    pub read_time: Arc<ReadTime>,
}

impl Drop for SilenceMonitor {
    fn drop(&mut self) {
        let mut state = self.network.quic_backoff.0.lock().unwrap_or_else(PoisonError::into_inner);
        let is_silent = self.read_time.get_instant().elapsed() >= SILENCE_DURATION_MIN;
        *state = is_silent.then(|| (state.map_or(1, |(count, _)| count + 1), Instant::now()));
    }
}
