//! The engine's side of large sets. The node's set tracker follows them; an engine asks for those
//! that its devices need, and tells it at which position each device should have them.
//!
//! Only a set with parts that PostgreSQL evaluates is maintained here, and the tracker gets a copy.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use muster_stream::{FetchError, SetCommand, SetId, SetProgress, SetQuery, SetReport};

use crate::error::ViewError;
use crate::ids::ViewId;
use crate::progress::StreamProgress;
use crate::registry::Registry;

/// An engine that is more reports behind the tracker skips some.
const REPORT_COUNT_MAX: usize = 64;
const TIME_COUNT_MAX: usize = 4096;
/// A change wakes at most this many subscribers. More find it in their own rounds, one phase at a time.
const WOKEN_SUBSCRIBER_COUNT_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct Sets {
    pub commands: Vec<SetCommand>,
    /// The views whose sets have been asked for. Some may no longer exist.
    views: BTreeMap<SetId, ViewId>,
    /// Those that the engine's position has not reached.
    reports: VecDeque<Arc<SetProgress>>,
    /// LSNs since the last report, each with a time before which it includes every commit.
    times: VecDeque<(u64, Duration)>,
}

impl Sets {
    pub fn handle_report(&mut self, report: SetReport, registry: &mut Registry) {
        let (set, error) = match report {
            SetReport::Progress(progress) => {
                self.reports.truncate(REPORT_COUNT_MAX - 1);
                return self.reports.push_back(progress);
            }
            SetReport::AllLost => {
                let views = std::mem::take(&mut self.views);
                return views.into_values().for_each(|id| registry.reload_view(id));
            }
            SetReport::Failed(set, FetchError::Query(message)) => {
                (set, Some(ViewError::Query(message)))
            }
            SetReport::Failed(set, FetchError::Outdated) => (set, Some(ViewError::Outdated)),
            SetReport::Lost(set) | SetReport::Failed(set, _) => (set, None),
        };
        let Some(id) = self.views.remove(&set) else { return };
        match error {
            Some(error) => registry.fail_view(id, &error),
            None => registry.reload_view(id),
        }
    }

    pub fn find_view(&self, set: &SetId) -> Option<ViewId> {
        self.views.get(set).copied()
    }

    /// The stream may continue at a lower LSN.
    pub fn handle_reset(&mut self) {
        self.times.clear();
    }

    /// Call it after the registry's flush.
    pub fn advance(&mut self, progress: StreamProgress, registry: &mut Registry) {
        let StreamProgress { position, time } = progress;
        if self.times.back().is_none_or(|(_, last_time)| *last_time < time) {
            self.times.truncate(TIME_COUNT_MAX - 1);
            self.times.push_back((position.lsn, time));
        }
        for id in std::mem::take(&mut registry.flushed_sets) {
            if let Some(set) = registry.get_view(id).and_then(|view| view.get_set())
                && let Some(records) = set.take_records(position.lsn)
            {
                self.commands.push(SetCommand::Append(set.id.clone(), records));
            }
        }
        self.reports.retain(|report| report.position.epoch == position.epoch);
        let is_reached = |report: &mut Arc<SetProgress>| report.position.lsn <= position.lsn;
        if let Some(report) = std::iter::from_fn(|| self.reports.pop_front_if(is_reached)).last() {
            self.apply_report(&report, progress, registry);
        }
        self.request_sets(position.lsn, registry);
    }

    /// A set without subscribers is asked for only while no other is being loaded.
    fn request_sets(&mut self, lsn: u64, registry: &mut Registry) {
        let mut is_loading = None;
        for id in std::mem::take(&mut registry.requested_sets) {
            if registry.get_subscribers(id).is_empty()
                && *is_loading.get_or_insert_with(|| self.is_loading(registry))
            {
                registry.requested_sets.insert(id);
                continue;
            }
            let Some(view) = registry.get_view(id).filter(|view| view.is_loaded()) else {
                continue;
            };
            let Some(set) = view.get_set().map(|set| set.id.clone()) else { continue };
            let (plan, parameters) = (view.program.plan.clone(), view.parameters.clone());
            let query = SetQuery { id: set.clone(), plan, parameters };
            let command = match view.is_scanned() {
                true => Some(SetCommand::Load(query)),
                false => view.start_copy(lsn).map(|entries| SetCommand::Copy(query, entries)),
            };
            if let Some(command) = command {
                view.get_set().into_iter().for_each(|set| set.is_requested = true);
                self.commands.push(command);
                self.views.insert(set, id);
                is_loading = Some(true);
            }
        }
    }

    fn is_loading(&self, registry: &mut Registry) -> bool {
        self.views.values().any(|&id| {
            registry
                .get_view(id)
                .and_then(|view| view.get_set())
                .is_some_and(|set| set.is_loading())
        })
    }

    fn apply_report(
        &mut self,
        report: &SetProgress,
        progress: StreamProgress,
        registry: &mut Registry,
    ) {
        let count = self.times.partition_point(|(lsn, _)| *lsn <= report.position.lsn);
        let time = count.checked_sub(1).map_or(Duration::ZERO, |index| self.times[index].1);
        self.times.drain(..count.saturating_sub(1));
        self.views.retain(|set_id, &mut id| {
            let Some(view) = registry.get_view(id) else { return false };
            let (is_scanned, is_current) = (view.is_scanned(), view.can_evaluate());
            let (Some(set), Some(&status)) = (view.get_set(), report.sets.get(set_id)) else {
                return true;
            };
            let update = match is_scanned {
                _ if !is_current || !set.is_requested => None,
                true => Some((status, (report.position.lsn, time))),
                false => set
                    .get_copy_status(status.generation)
                    .zip(Some((progress.position.lsn, progress.time))),
            };
            let Some((status, end)) = update else { return true };
            let is_new = set.generation != Some(status.generation);
            let has_changed = set.apply_status(status, end);
            let has_few_subscribers =
                registry.get_subscribers(id).len() <= WOKEN_SUBSCRIBER_COUNT_MAX;
            if is_new || (has_changed && has_few_subscribers) {
                registry.wake_subscribers(id);
            }
            if is_new {
                registry.update_view(id, |_, _| Ok(true));
            }
            true
        });
    }
}
