//! Decides when a partition takes on a session or a prefetch. Nothing is refused; it waits here.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::{Engine, Priority};

/// A job is admitted if its fetches are predicted to wait less than this.
pub(crate) const QUEUEING_DELAY_MAX: Duration = Duration::from_millis(250);

/// The jobs that wait for an engine, in the order of their [`Priority`]'s deadlines.
///
/// The slices ahead of a job, divided by the recent throughput, predict its queueing delay.
pub struct AdmissionQueue<Job> {
    /// Each job with its arrival time.
    queues: BTreeMap<Priority, VecDeque<(Duration, Job)>>,
    /// The engine's count of fetched slices at several times. Only the first is older than
    /// `QUEUEING_DELAY_MAX`.
    samples: VecDeque<(Duration, u64)>,
}

impl<Job> Default for AdmissionQueue<Job> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), samples: VecDeque::new() }
    }
}

impl<Job> AdmissionQueue<Job> {
    pub fn push_job(&mut self, job: Job, priority: Priority, now: Duration) {
        self.queues.entry(priority).or_default().push_back((now, job));
    }

    pub fn retain_jobs(&mut self, mut is_needed: impl FnMut(&Job) -> bool) {
        self.queues.values_mut().for_each(|queue| queue.retain(|(_, job)| is_needed(job)));
    }

    pub fn get_job_count(&self) -> usize {
        self.queues.values().map(VecDeque::len).sum()
    }

    /// The next job, which the driver runs on `engine` before it polls again. Poll after every input
    /// to the engine.
    pub fn poll_job(&mut self, engine: &Engine, now: Duration) -> Option<Job> {
        let recent_count = self.count_recent_slices(engine, now) as usize;
        let slice_count_max = recent_count.max(engine.options.admitted_slice_count_min);
        let admissible = self.queues.iter().filter_map(|(&priority, queue)| {
            let deadline = priority.get_deadline(queue.front()?.0);
            (engine.maintainer.count_slices_ahead(priority, now) <= slice_count_max)
                .then_some((deadline, priority))
        });
        let (_, priority) = admissible.min()?;
        self.queues.get_mut(&priority)?.pop_front().map(|(_, job)| job)
    }

    /// The slices that `engine` has fetched in the last `QUEUEING_DELAY_MAX`.
    fn count_recent_slices(&mut self, engine: &Engine, now: Duration) -> u64 {
        let total = engine.maintainer.registry.scheduler.fetched_slice_count;
        if self.samples.back().is_none_or(|&(_, count)| count != total) {
            self.samples.push_back((now, total));
        }
        while self.samples.get(1).is_some_and(|&(time, _)| time + QUEUEING_DELAY_MAX <= now) {
            self.samples.pop_front();
        }
        total - self.samples[0].1
    }
}

impl Priority {
    /// Jobs are admitted in the order of their deadlines, so urgent ones cannot starve the others.
    fn get_deadline(self, arrived_at: Duration) -> Duration {
        match self {
            Self::Update | Self::Urgent => arrived_at,
            Self::Normal => arrived_at + Duration::from_secs(10),
            Self::Prefetch => arrived_at + Duration::from_secs(60),
        }
    }
}
