//! Detects a thread of the node that does not finish its step.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use crate::ServerError;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Twice the age at which a result is stale, so another node probably serves the devices sooner.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A thread cannot be stopped, and it keeps its locks and its memory, so the node ends.
const HANG_TIMEOUT: Duration = Duration::from_secs(60);

/// Below the age at which a result is stale.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(2);

/// A thread that works in steps.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NodeThread {
    /// With its index.
    Partition(usize),
    SetTracker,
}

/// Runs at the start of each step of the set tracker, and of a partition that serves a device. Fault tests
/// panic or block in it.
pub type StepHook = Arc<dyn Fn(NodeThread) + Send + Sync>;

/// It counts checks and reads no clock, so a pause of the whole process is no stall.
///
/// Its thread writes to it for every changed row, so it shares no cache line with another one.
#[repr(align(128))]
pub(crate) struct Watchdog {
    thread: NodeThread,
    hook: Option<StepHook>,
    /// 0 between steps, and otherwise 1 plus the checks since the step's last progress.
    step_age: AtomicU32,
    /// 0 while the thread has caught up with its inputs, and otherwise 1 plus the checks since then.
    backlog_age: AtomicU32,
}

/// Dropping it ends the step.
pub(crate) struct StepGuard<'a>(&'a Watchdog);

impl Drop for StepGuard<'_> {
    fn drop(&mut self) {
        self.0.step_age.store(0, Ordering::Relaxed);
    }
}

impl Watchdog {
    pub fn new(thread: NodeThread, hook: Option<StepHook>) -> Self {
        Self { thread, hook, step_age: 0.into(), backlog_age: 0.into() }
    }

    pub fn start_step(&self) -> StepGuard<'_> {
        self.step_age.store(1, Ordering::Relaxed);
        StepGuard(self)
    }

    /// Call it during a step.
    pub fn run_hook(&self) {
        self.hook.iter().for_each(|hook| hook(self.thread));
    }

    /// Call it during a step. A step that makes progress is neither a stall nor a hang.
    pub fn record_progress(&self) {
        self.step_age.store(1, Ordering::Relaxed);
    }

    pub fn start_backlog(&self) {
        self.backlog_age.fetch_max(1, Ordering::Relaxed);
    }

    pub fn end_backlog(&self) {
        self.backlog_age.store(0, Ordering::Relaxed);
    }

    /// Whether the backlog has lasted for `BACKLOG_TIMEOUT`.
    pub fn is_overloaded(&self) -> bool {
        get_duration(&self.backlog_age) >= BACKLOG_TIMEOUT
    }

    pub fn is_stalled(&self) -> bool {
        get_duration(&self.step_age) >= STALL_TIMEOUT
    }

    fn check_step(&self) -> Result<(), ServerError> {
        let increment = |age| (age > 0).then_some(age + 1);
        for age in [&self.step_age, &self.backlog_age] {
            let _ = age.fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment);
        }
        let (thread, duration) = (self.thread, get_duration(&self.step_age));
        if duration == STALL_TIMEOUT {
            tracing::error!(?thread, ?duration, "a thread has not finished its step");
        }
        if duration < HANG_TIMEOUT {
            Ok(())
        } else {
            Err(ServerError::ThreadHung(thread, duration))
        }
    }
}

fn get_duration(age: &AtomicU32) -> Duration {
    CHECK_INTERVAL * age.load(Ordering::Relaxed).saturating_sub(1)
}

/// Returns when one of the threads has hung.
pub(crate) async fn watch_threads(watchdogs: Vec<&Watchdog>) -> ServerError {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if let Err(error) = watchdogs.iter().try_for_each(|watchdog| watchdog.check_step()) {
            return error;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_for(watchdog: &Watchdog, duration: Duration) -> Result<(), ServerError> {
        (0..duration.as_millis() / CHECK_INTERVAL.as_millis())
            .try_for_each(|_| watchdog.check_step())
    }

    #[test]
    fn long_step_with_progress_is_an_overload_and_no_stall() {
        let watchdog = Watchdog::new(NodeThread::Partition(0), None);
        let _step = watchdog.start_step();
        for _ in 0..100 {
            watchdog.start_backlog();
            watchdog.record_progress();
            check_for(&watchdog, BACKLOG_TIMEOUT).unwrap();
            assert!(watchdog.is_overloaded() && !watchdog.is_stalled());
        }
        watchdog.end_backlog();
        assert!(!watchdog.is_overloaded());
    }

    #[test]
    fn only_one_long_step_is_a_stall_and_then_a_hang() {
        let watchdog = Watchdog::new(NodeThread::Partition(3), None);
        check_for(&watchdog, 2 * HANG_TIMEOUT).unwrap();
        for _ in 0..20 {
            let _step = watchdog.start_step();
            check_for(&watchdog, STALL_TIMEOUT - CHECK_INTERVAL).unwrap();
            assert!(!watchdog.is_stalled());
        }
        let step = watchdog.start_step();
        check_for(&watchdog, STALL_TIMEOUT).unwrap();
        assert!(watchdog.is_stalled());
        let error = check_for(&watchdog, HANG_TIMEOUT - STALL_TIMEOUT).unwrap_err();
        assert!(matches!(error, ServerError::ThreadHung(NodeThread::Partition(3), _)));
        drop(step);
        assert!(!watchdog.is_stalled());
    }
}
