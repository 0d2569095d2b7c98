//! How often a device gets a checkpoint that it is not waiting for.

use std::time::Duration;

use crate::EngineOptions;

/// What a checkpoint would carry.
#[derive(Clone, Copy)]
pub(crate) enum News {
    /// Anything, while the device's backlog is undecided.
    DuringBacklog,
    /// A change to a view that few devices have.
    Private,
    /// Changes to views that many devices have, and nothing else.
    Shared,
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

    /// `waiting_count` is the number of the node's sessions whose checkpoints are delayed.
    pub fn get_due_time(
        &self,
        news: News,
        waiting_count: usize,
        options: &EngineOptions,
    ) -> Duration {
        let Some(last_sent_at) = self.last_sent_at else { return Duration::ZERO };
        let interval = match news {
            News::DuringBacklog => options.backlog_checkpoint_interval,
            News::Private => Duration::ZERO,
            News::Shared => (options.shared_checkpoint_spacing * waiting_count as u32)
                .min(options.shared_checkpoint_interval_max),
        };
        let burst_duration = options.checkpoint_interval * options.checkpoint_burst;
        self.paced_until.saturating_sub(burst_duration).max(last_sent_at + interval)
    }

    pub fn record_checkpoint(&mut self, now: Duration, options: &EngineOptions) {
        self.last_sent_at = Some(now);
        self.paced_until = (self.paced_until.max(now) + options.checkpoint_interval)
            .min(now + options.checkpoint_interval * (options.checkpoint_burst + 1));
    }
}
