//! Runs statements so that slow ones never hold more than a share of the connections.
//!
//! Each statement has a time slice. One that outlasts it, or that is blocked, as by a lock, continues only
//! if it serves one party and the slow share has room. Otherwise it is cancelled, and its caller runs
//! it again: first in parts, and then in [`SchedulingClass::Slow`] (journal/isolation.md).

use std::convert::Infallible;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::FutureExt;
use muster_stream::{Owner, SchedulingClass};
use tokio::time::{Instant, sleep};

use super::monitor::Activity;
use super::openings::SessionSource;
use super::queue::Share;
use super::{Class, IdleSession, Lease, Scheduler};
use crate::error::{Error, run_with_timeout};
use crate::pool::{CONTROL_TIMEOUT, DatabaseSession, Primary};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// Most retries block again, and the others wait behind them, so they are sampled early.
const FIRST_RETRY_SAMPLE_INTERVAL: Duration = Duration::from_millis(1);
const TIME_SLICE_MIN: Duration = Duration::from_millis(100);
/// A cold cache slows every statement, so a wait for a data file counts this many times less.
const READ_TIME_DIVISOR: u32 = 10;

/// Between the attempts to reach a server that is down.
const OPEN_INTERVAL: Duration = Duration::from_millis(250);

/// How a statement competes for a connection.
#[derive(Clone, Copy)]
pub(crate) struct Request<'a> {
    pub scheduling_class: SchedulingClass,
    /// The subject that is charged. Its reads can be preempted in any scheduling class, to take turns with others.
    pub owner: Option<&'a Owner>,
    /// Whether a connected device's results are stale until the statement ends.
    pub is_foreground: bool,
}

impl Request<'_> {
    pub fn new(scheduling_class: SchedulingClass) -> Self {
        Self { scheduling_class, owner: None, is_foreground: false }
    }
}

/// The scheduler's connections of one class, with the session settings of one kind of statement.
pub(crate) struct Pool {
    scheduler: Arc<Scheduler>,
    class: Class,
    settings: Arc<str>,
    /// Longer than the `statement_timeout` of `settings`.
    timeout: Duration,
}

impl Scheduler {
    pub fn create_pool(
        self: &Arc<Self>,
        class: Class,
        statement_timeout: Duration,
        settings: &str,
    ) -> Pool {
        let timeout_ms = statement_timeout.as_millis();
        Pool {
            scheduler: self.clone(),
            class,
            settings: format!("SET statement_timeout = {timeout_ms}; {settings}").into(),
            timeout: statement_timeout + CONTROL_TIMEOUT,
        }
    }
}

impl Pool {
    /// The connections that the node may use now. It changes with the number of nodes.
    pub fn get_size(&self) -> usize {
        self.scheduler.lock_class(self.class).queue.get_limits().size
    }

    /// [`Self::run_statement`] without an owner, so a statement in [`SchedulingClass::Slow`] runs to its end.
    pub async fn run<T>(
        &self,
        scheduling_class: SchedulingClass,
        operation: impl AsyncFnOnce(&mut DatabaseSession, &Lease) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.run_statement(Request::new(scheduling_class), operation).await
    }

    /// Waits for a session and runs `operation` on it, which can fail with [`Error::Preempted`]. A change
    /// of primary or a lost connection ends the operation. A panic becomes an error.
    pub async fn run_statement<T>(
        &self,
        request: Request<'_>,
        operation: impl AsyncFnOnce(&mut DatabaseSession, &Lease) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let share = match request.scheduling_class {
            SchedulingClass::Shared | SchedulingClass::Single => Share::Quick,
            SchedulingClass::Retry => Share::Limited,
            SchedulingClass::Slow => Share::Slow,
        };
        let is_time_sliced = self.class == Class::Read && request.owner.is_some();
        let supervise = async move |session: &mut DatabaseSession, lease: &Lease| {
            let (process_id, mut is_reusable) = (session.process_id, true);
            let mut work = Box::pin(operation(session, lease));
            let result = loop {
                tokio::select! {
                    biased;
                    result = &mut work => break result,
                    () = self.wait_until_preempted(process_id, lease, is_time_sliced) => {}
                }
                // The session is not reused before the signal is sent, so that hits no other statement.
                let is_cancelled = self.scheduler.monitor.cancel_statement(process_id).await;
                is_reusable &= is_cancelled.is_some();
                lease.is_preempted.fetch_or(is_cancelled == Some(true), Ordering::Relaxed);
                // A signal can fall between two statements of an evaluation's pipeline.
                if !is_time_sliced {
                    break work.as_mut().await;
                }
            };
            drop(work);
            session.is_reusable &= is_reusable;
            let is_preempted = lease.is_preempted.load(Ordering::Relaxed);
            result.map_err(|error| if is_preempted { Error::Preempted } else { error })
        };
        self.run_in_share(share, request, supervise).await
    }

    /// For Muster's own statements, whose cost is bounded. They have no time slice, and at most half of
    /// the connections.
    pub async fn run_bounded<T>(
        &self,
        is_foreground: bool,
        operation: impl AsyncFnOnce(&mut DatabaseSession) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let request = Request { is_foreground, ..Request::new(SchedulingClass::Retry) };
        let operation =
            async move |session: &mut DatabaseSession, _: &Lease| operation(session).await;
        self.run_in_share(Share::Limited, request, operation).await
    }

    async fn run_in_share<T>(
        &self,
        share: Share,
        request: Request<'_>,
        operation: impl AsyncFnOnce(&mut DatabaseSession, &Lease) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let scheduler = &self.scheduler;
        let mut changes = scheduler.primary.clone();
        let (lease, mut own) = loop {
            let lease = scheduler.acquire_lease(self.class, share, request).await;
            let primary = changes.borrow_and_update().clone();
            let result = tokio::select! {
                result = self.get_session(&lease, primary) => result,
                _ = changes.changed() => continue,
            };
            match result {
                Ok(session) => break (lease, session),
                Err(error) if scheduler.restrict_to_open_sessions(self.class) => {
                    tracing::debug!(%error, "waiting for an open connection");
                }
                Err(error) if lease.record_open_failure(&error) => {
                    let _ = tokio::time::timeout(OPEN_INTERVAL, changes.changed()).await;
                }
                Err(error) => return Err(error),
            }
        };
        let loss = scheduler.monitor.wait_until_lost(&own.session);
        let work = async {
            if !Arc::ptr_eq(&own.settings, &self.settings) {
                own.session.replace_settings(&self.settings).await?;
                own.settings = self.settings.clone();
            }
            let result = AssertUnwindSafe(operation(&mut own.session, &lease)).catch_unwind().await;
            result.map_err(|_| Error::Panicked)
        };
        let result = tokio::select! {
            biased;
            result = run_with_timeout("a statement", self.timeout, work) => result?,
            _ = changes.changed() => {
                return Err(Error::Interrupted("the node has reconnected to the database".into()));
            }
            error = loss => {
                scheduler.close_idle_sessions();
                return Err(error);
            }
        };
        if own.session.is_reusable {
            lease.return_session(own);
            if self.class == Class::Read {
                scheduler.read_openings.notify_idle_session();
            }
        }
        result
    }

    async fn get_session(&self, lease: &Lease, primary: Primary) -> Result<IdleSession, Error> {
        let take_idle_session = || lease.take_idle_session(&primary, &self.settings);
        let source = match self.class {
            Class::Read => self.scheduler.read_openings.wait_for_session(take_idle_session).await,
            _ => take_idle_session().map_or(SessionSource::New(None), SessionSource::Idle),
        };
        let _turn = match source {
            SessionSource::Idle(session) => return Ok(session),
            SessionSource::New(turn) => turn,
        };
        let session = self.scheduler.open_session(self.class, &primary, &self.settings).await?;
        lease.set_has_session(&mut lease.lock_class(), true);
        Ok(IdleSession { primary, settings: self.settings.clone(), session })
    }

    /// Returns when the statement must give up its connection.
    async fn wait_until_preempted(&self, process_id: i32, lease: &Lease, is_time_sliced: bool) {
        self.wait_until_slow(process_id, lease).await;
        if !lease.try_extend() {
            return;
        }
        if !is_time_sliced {
            return std::future::pending().await;
        }
        while !lease.lock_class().queue.is_time_slice_over(lease.id, std::time::Instant::now()) {
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    /// Returns when the backend has used up its time slice, or is blocked in two samples in a row.
    async fn wait_until_slow(&self, process_id: i32, lease: &Lease) {
        let (mut used_time, mut blocked_count) = (Duration::ZERO, 0);
        let mut interval = if lease.scheduling_class == SchedulingClass::Retry {
            FIRST_RETRY_SAMPLE_INTERVAL
        } else {
            SAMPLE_INTERVAL
        };
        let get_time_slice = || Duration::from_micros(lease.time_slice_us.load(Ordering::Relaxed));
        while used_time < get_time_slice().max(TIME_SLICE_MIN) && blocked_count < 2 {
            sleep(interval).await;
            let since = Instant::now() - interval / 2;
            let activity = self.scheduler.monitor.get_activity(process_id, since).await;
            used_time += match activity {
                None | Some(Activity::Idle | Activity::Delayed) => Duration::ZERO,
                Some(Activity::Reading) => interval / READ_TIME_DIVISOR,
                Some(Activity::Blocked | Activity::Working) => interval,
            };
            blocked_count = if activity == Some(Activity::Blocked) { blocked_count + 1 } else { 0 };
            interval = SAMPLE_INTERVAL.min(2 * interval);
        }
    }

    /// Returns when the backend has neither worked nor read in two samples in a row.
    pub async fn wait_until_blocked(&self, process_id: i32) {
        let mut blocked_count = 0;
        while blocked_count < 2 {
            sleep(SAMPLE_INTERVAL).await;
            let since = Instant::now() - SAMPLE_INTERVAL / 2;
            blocked_count = match self.scheduler.monitor.get_activity(process_id, since).await {
                Some(Activity::Working | Activity::Reading) => 0,
                _ => blocked_count + 1,
            };
        }
    }

    /// Runs `statement`, and estimates for how long the backend has executed it. An interval counts only if a sample
    /// finds the backend active, so neither a paused server nor a slow link adds to the time.
    pub async fn measure_execution<T>(
        &self,
        process_id: i32,
        statement: impl Future<Output = T>,
    ) -> (T, Duration) {
        let (started_at, mut active_time) = (Instant::now(), SAMPLE_INTERVAL);
        let sample = async {
            loop {
                sleep(SAMPLE_INTERVAL).await;
                let since = Instant::now() - SAMPLE_INTERVAL / 2;
                let activity = self.scheduler.monitor.get_activity(process_id, since).await;
                if !matches!(activity, Some(Activity::Idle | Activity::Delayed)) {
                    active_time += SAMPLE_INTERVAL;
                }
            }
        };
        let result = tokio::select! {
            biased;
            result = statement => result,
            result = sample => result,
        };
        (result, active_time.min(started_at.elapsed()))
    }

    /// Cancels the backend's statement whenever it has waited `timeout` for a lock.
    pub async fn cancel_lock_waits(&self, process_id: i32, timeout: Duration) -> Infallible {
        loop {
            self.cancel_next_lock_wait(process_id, timeout).await;
        }
    }

    /// Returns when it has done that once.
    pub async fn cancel_next_lock_wait(&self, process_id: i32, timeout: Duration) {
        sleep(SAMPLE_INTERVAL).await;
        while !self.scheduler.monitor.cancel_lock_wait(process_id, timeout).await {
            sleep(SAMPLE_INTERVAL).await;
        }
    }
}
