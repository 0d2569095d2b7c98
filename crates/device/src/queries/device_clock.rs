//! Advances the derived queries that read the time, with or without a connection.

use std::time::Duration;

use muster_plan::{DeviceClock, Parameter};

use super::Queries;
use crate::query::Query;
use crate::write_log::WriteLog;

const MINUTE_MS: u64 = 60_000;

fn reads_clock(query: &Query) -> bool {
    let derived = query.derived.iter().flat_map(|item| &item.binding.plan.parameters);
    let composed = query.composed.iter().flat_map(|item| &item.plan.parameters);
    derived.chain(composed).any(Parameter::is_clock)
}

impl Queries {
    pub(super) fn get_clock(&self) -> DeviceClock {
        DeviceClock { unix_minute: self.now.unix_ms / MINUTE_MS, time_zone: self.time_zone }
    }

    /// The next minute, even for a query of the date: the monotonic clock can stop while the device
    /// sleeps, and the time zone can change.
    pub(super) fn get_clock_deadline(&self) -> Option<Duration> {
        let delay = Duration::from_millis(MINUTE_MS - self.now.unix_ms % MINUTE_MS);
        self.by_id.values().any(reads_clock).then(|| self.now.monotonic + delay)
    }

    /// A value that is out of range at the new time stays as it was.
    pub(super) fn advance_clock(&mut self, log: &mut WriteLog) {
        let clock = self.get_clock();
        if std::mem::replace(&mut self.clock_minute, clock.unix_minute) == clock.unix_minute {
            return;
        }
        let ids = self.by_id.iter().filter(|(_, query)| reads_clock(query)).map(|(&id, _)| id);
        for id in Vec::from_iter(ids) {
            let query = self.get_query(id);
            query.composed.iter_mut().for_each(|composed| composed.set_clock(clock));
            let Some(derived) = &mut query.derived else { continue };
            let binding = derived.binding.clone().with_clock(clock).ok();
            let Some(binding) = binding.filter(|binding| *binding != derived.binding) else {
                continue;
            };
            let has_rows = derived.rows.0.is_some();
            query.target.iter_mut().for_each(|target| *target = binding.clone());
            derived.replace_binding(binding);
            self.has_set_work = true;
            // A result that is on the screen must not be `loading` in between.
            self.advance_scan_at_once(log, id, if has_rows { usize::MAX } else { 0 });
        }
    }
}
