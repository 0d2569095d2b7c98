//! How often a device gets a checkpoint that it is not waiting for.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use crate::EngineOptions;

/// What a checkpoint would carry.
#[derive(Clone, Copy)]
pub(crate) enum ChangeScope {
    /// A change to a view that few devices have.
    Private,
    /// Changes to views that many devices have, and nothing else.
    Shared,
}

/// The sum of the engines' active sessions. Its clones share the count.
#[derive(Clone, Debug, Default)]
pub struct ActivityCounter(Arc<AtomicU32>);

/// Counts the sessions of an engine that got a checkpoint in this period and in the one before.
pub(crate) struct Activity {
    period_start: Duration,
    session_counts: [u32; 2],
    counter: ActivityCounter,
    /// This engine's part of `counter`.
    counted_sessions: u32,
}

impl Drop for Activity {
    fn drop(&mut self) {
        self.counter.0.fetch_sub(self.counted_sessions, Ordering::Relaxed);
    }
}

impl Activity {
    pub fn new(counter: ActivityCounter) -> Self {
        Self { period_start: Duration::ZERO, session_counts: [0; 2], counter, counted_sessions: 0 }
    }

    pub fn advance(&mut self, now: Duration, options: &EngineOptions) {
        if now >= self.period_start + options.shared_checkpoint_interval_max {
            (self.period_start, self.session_counts) = (now, [0, self.session_counts[0]]);
        }
        let count = self.session_counts[0].max(self.session_counts[1]);
        let change = count.wrapping_sub(std::mem::replace(&mut self.counted_sessions, count));
        if change != 0 {
            self.counter.0.fetch_add(change, Ordering::Relaxed);
        }
    }

    /// The maximum, or its half or quarter, so that the times of one phase stay the same under any load.
    fn get_shared_interval(&self, options: &EngineOptions) -> Option<Duration> {
        let total = options.shared_checkpoint_spacing * self.counter.0.load(Ordering::Relaxed);
        let mut intervals =
            [1, 2, 4].map(|divisor| options.shared_checkpoint_interval_max / divisor).into_iter();
        intervals.find(|interval| *interval <= total && !interval.is_zero())
    }
}

#[derive(Default)]
pub(crate) struct Pacer {
    last_sent_at: Option<Duration>,
    /// The time at which the checkpoints so far would have been sent without bursts.
    paced_until: Duration,
}

impl Pacer {
    pub fn has_sent(&self) -> bool {
        self.last_sent_at.is_some()
    }

    /// The sessions of one `phase` get their shared changes together, so they share a version and its delta.
    pub fn get_due_time(
        &self,
        (scope, phase): (ChangeScope, Duration),
        activity: &Activity,
        options: &EngineOptions,
    ) -> Duration {
        let Some(last_sent_at) = self.last_sent_at else { return Duration::ZERO };
        let burst_duration = options.checkpoint_interval * options.checkpoint_burst;
        let paced_at = self.paced_until.saturating_sub(burst_duration);
        match scope {
            // In a busy depot, shared changes keep the burst used up.
            ChangeScope::Private => {
                paced_at.min(last_sent_at + options.private_checkpoint_interval)
            }
            ChangeScope::Shared => {
                let Some(interval) = activity.get_shared_interval(options) else { return paced_at };
                let latest = last_sent_at + interval;
                let [latest_ns, phase_ns, interval_ns] =
                    [latest, phase, interval].map(|item| item.as_nanos());
                let excess_ns = (latest_ns + interval_ns - phase_ns % interval_ns) % interval_ns;
                paced_at.max(latest - Duration::from_nanos(excess_ns as u64))
            }
        }
    }

    pub fn record_checkpoint(
        &mut self,
        now: Duration,
        activity: &mut Activity,
        options: &EngineOptions,
    ) {
        if self.last_sent_at.replace(now).is_none_or(|time| time < activity.period_start) {
            activity.session_counts[0] += 1;
        }
        self.paced_until = (self.paced_until.max(now) + options.checkpoint_interval)
            .min(now + options.checkpoint_interval * (options.checkpoint_burst + 1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn private_change_does_not_wait_for_the_burst_that_shared_changes_used() {
        let (options, now) = (EngineOptions::default(), Duration::from_secs(10));
        let (mut pacer, mut activity) = (Pacer::default(), Activity::new(Default::default()));
        (0..10).for_each(|_| pacer.record_checkpoint(now, &mut activity, &options));
        let get_delay =
            |scope| pacer.get_due_time((scope, Duration::ZERO), &activity, &options) - now;
        assert_eq!(get_delay(ChangeScope::Shared), options.checkpoint_interval);
        assert_eq!(get_delay(ChangeScope::Private), options.private_checkpoint_interval);
    }

    #[test]
    fn shared_change_waits_for_its_phase_while_the_engines_together_are_busy() {
        let (options, now) = (EngineOptions::default(), Duration::from_millis(10_100));
        let counter = ActivityCounter::default();
        let mut activities = Vec::from_iter((0..4).map(|_| Activity::new(counter.clone())));
        let mut pacer = Pacer::default();
        for activity in &mut activities {
            activity.advance(now, &options);
            for _ in 0..200 {
                pacer = Pacer::default();
                pacer.record_checkpoint(now, activity, &options);
            }
            activity.advance(now, &options);
        }
        let get_due_ms = |scope, activity: &Activity| {
            pacer.get_due_time((scope, Duration::from_millis(1950)), activity, &options).as_millis()
        };
        assert_eq!(get_due_ms(ChangeScope::Shared, &activities[0]), 10_950);
        assert!(get_due_ms(ChangeScope::Private, &activities[0]) <= 10_100);
        activities.truncate(2);
        assert_eq!(get_due_ms(ChangeScope::Shared, &activities[0]), 10_450);
        activities.truncate(1);
        assert_eq!(get_due_ms(ChangeScope::Shared, &activities[0]), 10_200);
        activities[0].advance(now + Duration::from_secs(1), &options);
        activities[0].advance(now + Duration::from_secs(2), &options);
        assert!(get_due_ms(ChangeScope::Shared, &activities[0]) <= 10_100);
    }
}
