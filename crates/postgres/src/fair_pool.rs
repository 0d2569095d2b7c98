//! A pool in which slow statements never hold more than a share of the connections.
//!
//! Each statement has a time slice. One that outlasts it, or that is blocked, as by a lock, continues only
//! if it serves one party and a slow permit is free. Otherwise it is cancelled, and its caller runs
//! it again: first in parts, and then in [`Lane::Slow`] (journal/isolation.md). One owner never has
//! all slow permits, and the statements of several owners take turns on the last one.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use muster_stream::{Lane, Owner};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::SemaphoreMap;
use crate::error::Error;
use crate::pool::{DatabaseSession, Pool};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// Most retries block again, and the others wait behind them, so they are sampled early.
const FIRST_RETRY_SAMPLE_INTERVAL: Duration = Duration::from_millis(1);
const TIME_SLICE_MIN: Duration = Duration::from_millis(100);
/// An owner's turn on the last slow permit, while others wait for one.
const SLOW_TIME_SLICE: Duration = Duration::from_secs(5);

/// A cold cache slows every statement, so a wait for a data file counts this many times less.
const READ_TIME_DIVISOR: u32 = 10;

/// Has a row unless the backend waits for something that delays every statement alike: the WAL, the
/// standbys, this node, or the keys of another node's push.
const ACTIVITY_SQL: &str = "
    FROM pg_stat_get_activity($1)
    WHERE state = 'active' AND coalesce(wait_event, '') !~* '^(wal|syncrep|client|advisory|extend)'";

pub(crate) struct FairPool {
    pool: Pool,
    /// The connection that observes and cancels the statements of `pool`.
    monitor: Arc<Pool>,
    retry_permits: Arc<Semaphore>,
    slow_permits: Arc<Semaphore>,
    owner_permits: SemaphoreMap<Owner>,
    /// For the slow statements of owners that run to their end. It has fewer permits than `slow_permits`.
    long_permits: Semaphore,
    /// The statements that wait for one of `slow_permits`.
    waiting_count: AtomicUsize,
}

/// A running statement's claim to its connection.
pub(crate) struct Turn {
    lane: Lane,
    time_slice_us: AtomicU64,
    /// The owner's if it has one, and the pool's. A slow statement has a permit of each.
    semaphores: Vec<Arc<Semaphore>>,
    slow_permit: OnceLock<Vec<OwnedSemaphorePermit>>,
    /// Released once `slow_permit` is set, so that no retry waits for a slow statement.
    retry_permit: Mutex<Option<OwnedSemaphorePermit>>,
}

struct WaitGuard<'a>(&'a AtomicUsize);

impl<'a> WaitGuard<'a> {
    fn new(count: &'a AtomicUsize) -> Self {
        count.fetch_add(1, Ordering::Relaxed);
        Self(count)
    }
}

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Turn {
    /// Values below 100 ms have no effect.
    pub fn set_time_slice(&self, time_slice: Duration) {
        self.time_slice_us.store(time_slice.as_micros() as u64, Ordering::Relaxed);
    }

    fn get_time_slice(&self) -> Duration {
        Duration::from_micros(self.time_slice_us.load(Ordering::Relaxed)).max(TIME_SLICE_MIN)
    }

    /// Takes a slow permit if it can, and returns whether the statement may run to its end.
    pub fn try_extend(&self) -> bool {
        if self.lane != Lane::Shared
            && self.slow_permit.get().is_none()
            && let Ok(permits) =
                self.semaphores.iter().map(|own| own.clone().try_acquire_owned()).collect()
        {
            let _ = self.slow_permit.set(permits);
            *self.retry_permit.lock().unwrap() = None;
        }
        self.slow_permit.get().is_some()
    }
}

impl FairPool {
    pub fn new(pool: Pool) -> Self {
        Self::with_slow_count(Lane::get_slow_count_max(pool.size), pool)
    }

    pub fn with_slow_count(slow_count_max: usize, pool: Pool) -> Self {
        Self {
            monitor: pool.create_monitor().into(),
            retry_permits: Semaphore::new(Lane::get_retry_count_max(pool.size)).into(),
            slow_permits: Semaphore::new(slow_count_max).into(),
            owner_permits: SemaphoreMap::new(Lane::get_owner_count_max(slow_count_max)),
            long_permits: Semaphore::new(Lane::get_owner_count_max(slow_count_max)),
            waiting_count: 0.into(),
            pool,
        }
    }

    /// Like [`Pool::run`], but can fail with [`Error::Preempted`] unless `lane` is [`Lane::Slow`].
    pub async fn run<T>(
        &self,
        lane: Lane,
        operation: impl AsyncFnOnce(&mut DatabaseSession, &Turn) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.run_for_owner(lane, None, operation).await
    }

    /// Like [`Self::run`], but within the share of `owner`, whose statement can be preempted in any lane.
    pub async fn run_for_owner<T>(
        &self,
        lane: Lane,
        owner: Option<&Owner>,
        operation: impl AsyncFnOnce(&mut DatabaseSession, &Turn) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut semaphores = Vec::from_iter(owner.map(|own| self.owner_permits.get_semaphore(own)));
        semaphores.push(self.slow_permits.clone());
        let retry_permit = Mutex::new(match lane {
            Lane::Retry => self.retry_permits.clone().acquire_owned().await.ok(),
            _ => None,
        });
        let slow_permit = OnceLock::new();
        let turn = Turn { lane, time_slice_us: 0.into(), semaphores, slow_permit, retry_permit };
        if lane == Lane::Slow {
            let mut permits = Vec::new();
            for semaphore in &turn.semaphores {
                let is_shared = Arc::ptr_eq(semaphore, &self.slow_permits);
                let _guard = is_shared.then(|| WaitGuard::new(&self.waiting_count));
                let permit = semaphore.clone().acquire_owned().await;
                permits.push(permit.expect("the semaphore is never closed"));
            }
            let _ = turn.slow_permit.set(permits);
        }
        let supervise = async move |session: &mut DatabaseSession| {
            let process_id = session.process_id;
            let mut work = std::pin::pin!(operation(session, &turn));
            let mut is_cancelled = false;
            let result = loop {
                tokio::select! {
                    biased;
                    result = &mut work => break result,
                    () = self.wait_until_preempted(process_id, &turn, owner.is_some()) => {}
                }
                // The session is not reused before the signal is sent, so that hits no other statement.
                is_cancelled |=
                    self.query_backend("pg_cancel_backend(pid)", process_id).await.is_some();
                // A signal can fall between two statements of an evaluation's pipeline.
                if owner.is_none() {
                    break work.await;
                }
            };
            result.map_err(|error| if is_cancelled { Error::Preempted } else { error })
        };
        self.pool.run(supervise).await
    }

    /// Returns when the statement must give up its connection.
    async fn wait_until_preempted(&self, process_id: i32, turn: &Turn, has_owner: bool) {
        self.wait_until_slow(process_id, turn).await;
        if !turn.try_extend() {
            return;
        }
        if !has_owner {
            return std::future::pending().await;
        }
        let end_turn = async {
            tokio::time::sleep(SLOW_TIME_SLICE).await;
            while self.waiting_count.load(Ordering::Relaxed) == 0 {
                tokio::time::sleep(SAMPLE_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            _permit = self.long_permits.acquire() => std::future::pending().await,
            () = end_turn => {}
        }
    }

    /// Returns when the backend has used up its time slice, or is blocked in two samples in a row.
    async fn wait_until_slow(&self, process_id: i32, turn: &Turn) {
        let (mut used_time, mut blocked_count) = (Duration::ZERO, 0);
        let mut interval =
            if turn.lane == Lane::Retry { FIRST_RETRY_SAMPLE_INTERVAL } else { SAMPLE_INTERVAL };
        while used_time < turn.get_time_slice() && blocked_count < 2 {
            tokio::time::sleep(interval).await;
            let wait_type = self.query_backend("wait_event_type", process_id).await;
            let (sample_time, is_blocked) = match wait_type.as_deref() {
                None => (Duration::ZERO, false),
                Some("IO") => (interval / READ_TIME_DIVISOR, false),
                Some(wait_type) => {
                    (interval, matches!(wait_type, "Lock" | "Timeout" | "Extension"))
                }
            };
            used_time += sample_time;
            blocked_count = if is_blocked { blocked_count + 1 } else { 0 };
            interval = SAMPLE_INTERVAL.min(2 * interval);
        }
    }

    /// The text of `expression` for the backend's row of [`ACTIVITY_SQL`], if it has one.
    async fn query_backend(&self, expression: &str, process_id: i32) -> Option<String> {
        self.query_monitor(format!("SELECT concat({expression}) {ACTIVITY_SQL}"), process_id).await
    }

    /// Cancels the backend's statement whenever it has waited `timeout` for a lock.
    pub async fn cancel_lock_waits(&self, process_id: i32, timeout: Duration) -> Infallible {
        let sql = format!(
            "SELECT pg_cancel_backend(pid)::text FROM pg_locks
             WHERE pid = $1 AND waitstart < clock_timestamp() - interval '{} ms' LIMIT 1",
            timeout.as_millis()
        );
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            self.query_monitor(sql.clone(), process_id).await;
        }
    }

    /// `sql` has `process_id` as its parameter, and selects at most one text.
    async fn query_monitor(&self, sql: String, process_id: i32) -> Option<String> {
        let query = async move |session: &mut DatabaseSession| {
            let statement = session.prepare(&sql).await?;
            Ok(session.get_client().query_opt(&statement, &[&process_id]).await?)
        };
        // The statement can end meanwhile, and dropping the query would close its connection.
        let monitor = self.monitor.clone();
        let result = tokio::spawn(async move { monitor.run(query).await }).await.ok()?;
        let row = result.inspect_err(|error| tracing::debug!(%error, "cannot monitor a statement"));
        Some(row.ok()??.get(0))
    }
}
