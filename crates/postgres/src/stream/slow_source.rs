//! Detects a source that is slower than both the server and this node (journal/slow-failures.md).
//!
//! Lag alone proves nothing about the source: behind a bulk transaction or a busy engine, another
//! source would lag as much, and the primary would decode the same WAL once more.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use super::activity::is_server_decoding;
use super::context::{Context, Upstream};
use crate::error::Error;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// A source is slow once it has been the bottleneck for this time and this many consecutive samples.
/// On a slow link, each sample also takes a round trip.
const DURATION_MIN: Duration = Duration::from_secs(1);
const SAMPLE_COUNT_MIN: usize = 3;
const LAG_MIN: Duration = Duration::from_millis(500);
/// The part of a sample's interval that the reader must have spent waiting for the source.
const WAIT_FRACTION_MIN: f64 = 0.75;

/// Sums the time for which futures are pending, one at a time.
#[derive(Default)]
pub(super) struct WaitMeter {
    /// The time of the completed waits, and the start of the current one.
    state: Mutex<(Duration, Option<Instant>)>,
}

struct Wait<'a>(&'a WaitMeter);

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        let (total, start_time) = &mut *self.0.state.lock().unwrap();
        *total += start_time.take().map_or(Duration::ZERO, |time| time.elapsed());
    }
}

impl WaitMeter {
    /// Costs nothing if `future` is ready.
    pub async fn measure_wait<T>(&self, future: impl Future<Output = T>) -> T {
        let (mut future, mut wait) = (pin!(future), None);
        poll_fn(|context| {
            let poll = future.as_mut().poll(context);
            if poll.is_pending() && wait.is_none() {
                self.state.lock().unwrap().1 = Some(Instant::now());
                wait = Some(Wait(self));
            }
            poll
        })
        .await
    }

    pub fn get_total(&self) -> Duration {
        let (total, start_time) = *self.state.lock().unwrap();
        total + start_time.map_or(Duration::ZERO, |time| time.elapsed())
    }
}

/// Sets `context.slow_slot_name` while barriers are late although the reader waits for its source
/// and the slot's walsender has nothing to decode or cannot send.
pub(super) async fn detect_slow_source(upstream: Arc<Upstream>) -> Result<Infallible, Error> {
    let Context { source_waits, decoding_lag, slow_slot_name, .. } = &*upstream.context;
    let (mut slot, mut sample_count, mut normal_at) = (None, 0, Instant::now());
    loop {
        let is_slow = sample_count >= SAMPLE_COUNT_MIN && normal_at.elapsed() >= DURATION_MIN;
        let name = slot.clone().filter(|_| is_slow);
        slow_slot_name.send_if_modified(|old| std::mem::replace(old, name.clone()) != name);
        let (start_time, start_total) = (Instant::now(), source_waits.get_total());
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let wait_time = source_waits.get_total().saturating_sub(start_total);
        let current_slot = upstream.context.get_slot().map(|slot| slot.name);
        let is_bottleneck = std::mem::replace(&mut slot, current_slot) == slot
            && wait_time >= start_time.elapsed().mul_f64(WAIT_FRACTION_MIN)
            && decoding_lag.lock().unwrap().get_lag() >= LAG_MIN
            && !is_server_decoding(&upstream).await?;
        (sample_count, normal_at) =
            if is_bottleneck { (sample_count + 1, normal_at) } else { (0, Instant::now()) };
    }
}
