//! Admission control: what a node checks before it gives the engine or the database more work.

use std::num::NonZeroU32;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use governor::clock::Clock;
use governor::{DefaultKeyedRateLimiter, Quota};
use muster_protocol::{ErrorCode, WireError};
use muster_views::SetId;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::Limits;
use crate::engine_thread::EngineHandle;
use crate::error::{create_delayed_error, create_error};
use crate::session::lock;

/// The sessions that may wait for a turn, per session that may be opening. All devices of a dead
/// node arrive at once.
const WAITING_FACTOR: usize = 12;
/// A device gives up on a silent node after 5 s.
const WAIT_TIMEOUT: Duration = Duration::from_secs(4);
/// The sessions that waited for the change stream all arrive at its recovery, on every node. A
/// refusal would only send them to an equally busy node that may lack their views.
const RECOVERY_WAIT_TIMEOUT: Duration = Duration::from_secs(20);
/// The retry times of refused sessions are this far apart. A refusal costs a TLS handshake, so with
/// a constant delay thousands of waiting devices take the CPU that hydration needs.
const RETRY_SPACING: Duration = Duration::from_millis(4);
const RETRY_DELAY_MIN: Duration = Duration::from_secs(1);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(15);
/// The fetches that may be queued, per session that may be opening, before new sessions wait.
const PENDING_FETCH_FACTOR: usize = 8;
const UNAUTHENTICATED_FREE_SIZE: usize = 32 << 10;
const SUSPENSION_DURATION: Duration = Duration::from_secs(60);
const SET_QUOTA_PERIOD: Duration = Duration::from_secs(600);
const BURST_S: NonZeroU32 = NonZeroU32::new(20).unwrap();

pub(crate) struct Admission {
    /// Devices with a backlog have a queue of their own. After a node's restart they would otherwise
    /// wait behind the devices that it just served, whose lists are only seconds old.
    backlog_queue: SessionQueue,
    other_queue: SessionQueue,
    pending_fetch_count_max: usize,
    /// One permit per byte of the pushes that are not answered yet.
    pub push_memory: Arc<Semaphore>,
    unauthenticated_memory: Arc<Semaphore>,
    /// The subjects whose views took too much memory, with the error that they get until a time.
    suspensions: Mutex<HashMap<Arc<str>, (Instant, WireError)>>,
    pub subscription_rate: SubjectRate,
    pub mutation_rate: SubjectRate,
    pub message_rate: SubjectRate,
}

struct SessionQueue {
    opening: Arc<Semaphore>,
    waiting: Semaphore,
    /// The retry time of the latest refused session, before jitter.
    last_retry_at: Mutex<Instant>,
}

impl Admission {
    pub fn new(limits: &Limits) -> Self {
        let create_queue = || SessionQueue {
            opening: Semaphore::new(limits.opening_count_max).into(),
            waiting: Semaphore::new(limits.opening_count_max * WAITING_FACTOR),
            last_retry_at: Instant::now().into(),
        };
        Self {
            backlog_queue: create_queue(),
            other_queue: create_queue(),
            pending_fetch_count_max: limits.opening_count_max * PENDING_FETCH_FACTOR,
            push_memory: Semaphore::new(limits.push_memory_mb << 20).into(),
            unauthenticated_memory: Semaphore::new((limits.push_memory_mb << 20) / 2).into(),
            suspensions: Mutex::default(),
            subscription_rate: SubjectRate::new(
                "subscriptions",
                limits.subject_subscriptions_per_s,
            ),
            mutation_rate: SubjectRate::new("mutations", limits.subject_mutations_per_s),
            message_rate: SubjectRate::new("messages", limits.subject_messages_per_s),
        }
    }

    /// Admits sessions in arrival order, and only while hydration keeps up, so that the fetches of
    /// connected devices never queue behind an unbounded number of new ones.
    pub async fn admit_session(
        &self,
        engine: &EngineHandle,
        has_backlog: bool,
        has_waited_for_stream: bool,
    ) -> Result<OwnedSemaphorePermit, WireError> {
        let queue = if has_backlog { &self.backlog_queue } else { &self.other_queue };
        let get_fetch_count = || {
            let statistics = engine.get_statistics();
            if has_backlog { statistics.urgent_fetch_count } else { statistics.pending_fetch_count }
        };
        let refuse = || {
            let delay = reserve_retry_delay(&mut lock(&queue.last_retry_at), Instant::now());
            create_delayed_error(ErrorCode::Overloaded, "too many devices are connecting", delay)
        };
        let (_waiting, timeout) = if has_waited_for_stream {
            (None, RECOVERY_WAIT_TIMEOUT)
        } else {
            (Some(queue.waiting.try_acquire().map_err(|_| refuse())?), WAIT_TIMEOUT)
        };
        let wait_for_turn = async {
            let permit = queue.opening.clone().acquire_owned().await.ok()?;
            while get_fetch_count() > self.pending_fetch_count_max {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            Some(permit)
        };
        tokio::time::timeout(timeout, wait_for_turn).await.ok().flatten().ok_or_else(refuse)
    }

    pub fn create_unauthenticated_meter(&self) -> Arc<UnauthenticatedMeter> {
        let permit = self.unauthenticated_memory.clone().try_acquire_many_owned(0).ok();
        Arc::new(UnauthenticatedMeter {
            state: permit.map(|permit| (0, permit)).into(),
            exceeded: Notify::new(),
        })
    }

    /// Refuses the subject's connections for a while, and returns the error that they get.
    pub fn suspend_subject(&self, subject: Arc<str>, reason: String) -> WireError {
        let error = create_delayed_error(ErrorCode::LimitExceeded, reason, SUSPENSION_DURATION);
        let until = Instant::now() + SUSPENSION_DURATION;
        lock(&self.suspensions).insert(subject, (until, error.clone()));
        error
    }

    pub fn check_suspension(&self, subject: &str) -> Result<(), WireError> {
        lock(&self.suspensions).get(subject).map_or(Ok(()), |(_, error)| Err(error.clone()))
    }

    pub fn remove_idle_subjects(&self) {
        lock(&self.suspensions).retain(|_, (until, _)| Instant::now() < *until);
        for rate in [&self.subscription_rate, &self.mutation_rate, &self.message_rate] {
            rate.limiter.retain_recent();
        }
    }
}

fn reserve_retry_delay(last_retry_at: &mut Instant, now: Instant) -> Duration {
    let delay = (last_retry_at.saturating_duration_since(now) + RETRY_SPACING).min(RETRY_DELAY_MAX);
    *last_retry_at = now + delay;
    delay.max(RETRY_DELAY_MIN)
}

/// Counts what a connection sends before its token is verified against a budget of the whole node.
/// Its first `UNAUTHENTICATED_FREE_SIZE` bytes are free, so a flood refuses no other device.
pub(crate) struct UnauthenticatedMeter {
    /// The bytes so far and their permits; `None` after the verification.
    state: Mutex<Option<(usize, OwnedSemaphorePermit)>>,
    exceeded: Notify,
}

impl UnauthenticatedMeter {
    pub fn add_bytes(&self, count: usize) {
        let Some((byte_count, permit)) = &mut *lock(&self.state) else { return };
        *byte_count += count;
        if *byte_count > UNAUTHENTICATED_FREE_SIZE {
            match permit.semaphore().clone().try_acquire_many_owned(count as u32) {
                Ok(additional) => permit.merge(additional),
                Err(_) => self.exceeded.notify_one(),
            }
        }
    }

    pub fn release_memory(&self) {
        lock(&self.state).take();
    }

    pub async fn wait_until_exceeded(&self) -> WireError {
        self.exceeded.notified().await;
        create_error(ErrorCode::Overloaded, "too many large first frames are arriving")
    }
}

/// The large sets that each subject alone has recently caused to be built. A build scans a table,
/// so a device that varies a parameter could otherwise occupy the database and fill the disk.
pub(crate) struct SetBuildQuota {
    count_max: usize,
    builds: HashMap<Arc<str>, HashMap<SetId, Instant>>,
}

impl SetBuildQuota {
    pub fn new(limits: &Limits) -> Self {
        Self { count_max: limits.subject_set_count_max, builds: HashMap::default() }
    }

    /// Building the same set again, as after a failure, is free.
    pub fn record_build(&mut self, subject: Arc<str>, set: &SetId) -> Result<(), String> {
        self.builds.retain(|_, sets| {
            sets.retain(|_, built_at| built_at.elapsed() < SET_QUOTA_PERIOD);
            !sets.is_empty()
        });
        let sets = self.builds.entry(subject).or_default();
        if sets.len() >= self.count_max && !sets.contains_key(set) {
            let (count, period_s) = (self.count_max, SET_QUOTA_PERIOD.as_secs());
            return Err(format!(
                "the subject has asked for {count} new large sets in {period_s} s"
            ));
        }
        sets.insert(set.clone(), Instant::now());
        Ok(())
    }
}

/// A token bucket per subject, which outlives the subject's connections.
pub(crate) struct SubjectRate {
    unit: &'static str,
    per_s: NonZeroU32,
    limiter: DefaultKeyedRateLimiter<Arc<str>>,
}

impl SubjectRate {
    fn new(unit: &'static str, per_s: NonZeroU32) -> Self {
        let quota = Quota::per_second(per_s).allow_burst(per_s.saturating_mul(BURST_S));
        Self { unit, per_s, limiter: DefaultKeyedRateLimiter::keyed(quota) }
    }

    /// A `count` above the burst takes the whole burst, so that it succeeds after a pause.
    pub fn consume(&self, subject: &Arc<str>, count: usize) -> Result<(), WireError> {
        let count = count.min(self.per_s.saturating_mul(BURST_S).get() as usize);
        let Some(count) = NonZeroU32::new(count as u32) else { return Ok(()) };
        match self.limiter.check_key_n(subject, count) {
            Ok(Err(not_until)) => Err(create_delayed_error(
                ErrorCode::LimitExceeded,
                format!("the subject exceeds {} {} per second", self.per_s, self.unit),
                not_until.wait_time_from(self.limiter.clock().now()).max(Duration::from_secs(1)),
            )),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_delay_grows_with_the_refused_sessions_and_recovers() {
        let now = Instant::now();
        let mut last_retry_at = now;
        let delays =
            Vec::from_iter((0..10_000).map(|_| reserve_retry_delay(&mut last_retry_at, now)));
        let expected = [RETRY_DELAY_MIN, Duration::from_secs(10), RETRY_DELAY_MAX];
        assert_eq!([delays[0], delays[2_499], delays[9_999]], expected);
        assert_eq!(reserve_retry_delay(&mut last_retry_at, now + RETRY_DELAY_MAX), RETRY_DELAY_MIN);
    }
}
