//! Admission control: what a node checks before it gives the engine or the database more work.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use governor::clock::Clock;
use governor::{DefaultKeyedRateLimiter, Quota};
use muster_protocol::{ErrorCode, WireError};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Limits;
use crate::engine_thread::EngineHandle;
use crate::error::{create_delayed_error, create_error};

/// The sessions that may wait for a turn, per session that may be opening.
const WAITING_FACTOR: usize = 4;
const WAIT_TIMEOUT: Duration = Duration::from_secs(3);
/// The fetches that may be queued, per session that may be opening, before new sessions wait.
const PENDING_FETCH_FACTOR: usize = 8;
const BURST_S: NonZeroU32 = NonZeroU32::new(20).unwrap();

pub(crate) struct Admission {
    opening: Arc<Semaphore>,
    waiting: Semaphore,
    pending_fetch_count_max: usize,
    /// One permit per byte of the pushes that are not answered yet.
    pub push_memory: Arc<Semaphore>,
    pub subscription_rate: SubjectRate,
    pub mutation_rate: SubjectRate,
    pub message_rate: SubjectRate,
}

impl Admission {
    pub fn new(limits: &Limits) -> Self {
        Self {
            opening: Semaphore::new(limits.opening_count_max).into(),
            waiting: Semaphore::new(limits.opening_count_max * WAITING_FACTOR),
            pending_fetch_count_max: limits.opening_count_max * PENDING_FETCH_FACTOR,
            push_memory: Semaphore::new(limits.push_memory_mb << 20).into(),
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
    ) -> Result<OwnedSemaphorePermit, WireError> {
        let refuse = || create_error(ErrorCode::Overloaded, "too many devices are connecting");
        let _waiting = self.waiting.try_acquire().map_err(|_| refuse())?;
        let wait_for_turn = async {
            let permit = self.opening.clone().acquire_owned().await.ok()?;
            while engine.get_statistics().pending_fetch_count > self.pending_fetch_count_max {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            Some(permit)
        };
        tokio::time::timeout(WAIT_TIMEOUT, wait_for_turn).await.ok().flatten().ok_or_else(refuse)
    }

    pub fn remove_idle_subjects(&self) {
        for rate in [&self.subscription_rate, &self.mutation_rate, &self.message_rate] {
            rate.limiter.retain_recent();
        }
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
