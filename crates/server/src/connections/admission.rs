//! The quotas that a node checks before it gives a partition or the database more work.

use std::num::NonZeroU32;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use governor::clock::Clock;
use governor::{DefaultKeyedRateLimiter, Quota};
use muster_protocol::{ErrorCode, WireError};
use muster_stream::SetId;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::Limits;
use crate::connections::session::lock;
use crate::error::{create_delayed_error, create_error};

const UNAUTHENTICATED_FREE_SIZE: usize = 32 << 10;
const SUSPENSION_DURATION: Duration = Duration::from_secs(60);
const SET_QUOTA_PERIOD: Duration = Duration::from_secs(600);
const BURST_S: NonZeroU32 = NonZeroU32::new(20).unwrap();

pub(crate) struct Admission {
    /// One permit per byte of the pushes that are not answered yet.
    pub push_memory: Arc<Semaphore>,
    unauthenticated_memory: Arc<Semaphore>,
    /// The subjects whose views took too much memory, with the error that they get until a time.
    suspensions: Mutex<HashMap<Arc<str>, (Instant, WireError)>>,
    pub subscription_rate: SubjectRate,
    pub mutation_rate: SubjectRate,
    pub message_rate: SubjectRate,
}

impl Admission {
    pub fn new(limits: &Limits) -> Self {
        Self {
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

    /// Like [`Self::consume`], but it waits until the bucket has `count`.
    pub async fn wait_and_consume(&self, subject: &Arc<str>, count: usize) {
        while let Err(error) = self.consume(subject, count) {
            tokio::time::sleep(Duration::from_millis(error.retry_after_ms.into())).await;
        }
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
