//! Turns the results on a device's screen into observations, and checks each against the last.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::freshness::check_stale_time;
use super::{Observation, Overlay, Position, Reader, Snapshot, Step, Subscription};
use crate::interface::Rule;
use crate::log::{Status, SubscriptionId};

impl Reader<'_> {
    /// Returns `None` for a result without a membership.
    pub(super) fn create_snapshot(&self, subscription: &Subscription) -> Option<Snapshot> {
        let result = subscription.last_result.as_ref()?;
        let position = result.position?;
        Some(Snapshot {
            view: subscription.view.clone(),
            lsn: position.lsn,
            state: self.shard.history.get_state(position),
            watermark: result.watermark,
            is_complete: result.is_complete,
            has_more_rows: result.has_more_rows,
            is_awaiting_confirmation: result.is_awaiting_confirmation,
            digest: result.digest,
            rows: subscription.rows.clone(),
            last_id: self.store.writes.last().map_or(0, |write| write.local_id),
            decided_id: self.store.decided_id,
            checkpoint_count: self.store.checkpoint_count,
        })
    }

    pub(super) fn create_observation(
        &self,
        result: Arc<Snapshot>,
        previous: Option<Arc<Snapshot>>,
        is_logged: bool,
    ) -> Observation {
        let (device, time_us) = (self.output.start.device, self.time_us);
        Observation {
            device,
            time_us,
            result,
            previous,
            is_first: false,
            ordinal: 0,
            overlay: None,
            is_logged,
        }
    }

    /// Observes the results `logged_ids`, and those that their step left unchanged.
    pub(super) fn observe_results(&mut self, logged_ids: &[SubscriptionId]) {
        let mut ids = BTreeSet::from_iter(std::mem::take(&mut self.unobserved_ids).into_keys());
        ids.extend(logged_ids);
        let mut observations = Vec::new();
        for id in ids {
            let is_logged = logged_ids.contains(&id);
            let Some(subscription) = self.subscriptions.get(&id) else { continue };
            let Some(result) = self.create_snapshot(subscription).map(Arc::new) else {
                if is_logged {
                    self.check_unconfirmed(id);
                }
                continue;
            };
            let last_result = subscription.last_result.as_ref().filter(|_| is_logged);
            if let Some(confirmed_at_us) = last_result.and_then(|result| result.confirmed_at_us)
                && (result.rows.is_some() || result.view.query.is_row_local)
            {
                let history = &self.shard.history;
                check_stale_time(history, self.time_us, &result, confirmed_at_us, &mut self.output);
            }
            let subscription = self.subscriptions.get_mut(&id).expect("it was just read");
            let is_first = subscription.snapshot.replace(result.clone()).is_none();
            let previous = self.store.snapshots.insert(result.view.id, result.clone());
            self.store.confirmed_view_ids.insert(result.view.id);
            self.record_step(&result);
            let observation = self.create_observation(result, previous, is_logged);
            observations.push(Observation { is_first, ..observation });
        }
        // An overlay refers to the other results of the same step.
        for observation in observations {
            self.add_observation(observation);
        }
    }

    fn record_step(&mut self, result: &Snapshot) {
        let source = result.view.parent.as_ref().unwrap_or(&result.view);
        let steps = self.store.steps.entry(source.id).or_default();
        if steps.last().is_none_or(|last| last.position.state < result.state) {
            if result.watermark >= result.last_id {
                steps.clear();
            }
            steps.push(Step { position: result.get_position(), last_id: result.last_id });
        }
    }

    fn add_observation(&mut self, mut observation: Observation) {
        let (result, is_first) = (observation.result.clone(), observation.is_first);
        let unreflected = self.store.get_writes_after(result.watermark);
        let has_writes = unreflected.iter().any(|write| write.affects_query(&result.view.query));
        let is_unchanged = (observation.previous.as_ref().filter(|_| !is_first))
            .is_some_and(|previous| self.has_same_inputs(previous, &result));
        let problem = self.find_problem(&observation, has_writes, is_unchanged);
        let has_same_rows =
            observation.previous.as_ref().is_some_and(|p| p.digest == result.digest);
        let is_needed = observation.is_logged || !is_unchanged || !has_same_rows;
        if has_writes && result.rows.is_some() && is_needed {
            observation.overlay = Some(self.create_overlay(&observation));
        }
        if let Some((rule, problem)) = problem {
            self.add_violation(rule, format!("{}: {problem}", observation.describe()));
        }
        let is_large_set = result.digest.is_some() && result.view.query.is_row_local;
        if is_needed && (result.rows.is_some() || (is_large_set && !has_writes)) {
            let count = self.observation_counts.entry(result.view.id).or_default();
            observation.ordinal = std::mem::replace(count, *count + 1);
            self.output.observations.push(observation);
        }
    }

    /// Whether both have the same membership, the same writes and the same verdicts on them.
    fn has_same_inputs(&self, previous: &Snapshot, result: &Snapshot) -> bool {
        let get_inputs = |r: &Snapshot| {
            (r.view.get_version(r.state), r.watermark, r.last_id, r.decided_id.max(r.watermark))
        };
        get_inputs(previous) == get_inputs(result)
    }

    fn find_problem(
        &self,
        Observation { result, previous, is_logged, .. }: &Observation,
        has_writes: bool,
        is_unchanged: bool,
    ) -> Option<(Rule, String)> {
        let view = &result.view;
        if let Some(previous) = previous {
            if view.get_version(result.state) < view.get_version(previous.state) {
                return Some((Rule::Progress, "it moved back to an earlier position".into()));
            }
            // A result with writes may follow what other queries confirm about their rows.
            let has_newer_data = has_writes && previous.checkpoint_count < result.checkpoint_count;
            if is_unchanged
                && !has_newer_data
                && previous.state == result.state
                && previous.digest != result.digest
            {
                let rule = if has_writes { Rule::Flicker } else { Rule::Membership };
                let problem = "its rows changed with neither a new membership nor a new write";
                return Some((rule, problem.into()));
            }
        }
        if result.is_awaiting_confirmation && !has_writes {
            return Some((Rule::Flags, "it awaits confirmation without a write".into()));
        }
        // A checkpoint's own watermark has been checked already.
        let problem = self.store.find_watermark_problem(result.get_position());
        problem.filter(|_| *is_logged).map(|problem| (Rule::Watermark, format!("it {problem}")))
    }

    fn create_overlay(&mut self, observation: &Observation) -> Overlay {
        let result = &observation.result;
        let parent = result.view.parent.as_ref();
        let parent = parent.filter(|_| !observation.list_new_pending_keys().is_empty());
        let steps = parent.into_iter().flat_map(|parent| &self.store.steps[&parent.id]);
        let parent_steps =
            steps.filter(|step| step.position.state <= result.state).copied().collect();
        let unreflected = self.store.get_writes_after(result.watermark);
        let (decided, undecided) =
            unreflected.split_at(unreflected.partition_point(|w| w.local_id <= result.decided_id));
        let pending = decided.iter().filter(|write| !write.is_rejected()).chain(undecided);
        if !pending.clone().map(Arc::as_ptr).eq(self.pending.iter().map(Arc::as_ptr)) {
            self.pending = pending.cloned().collect();
        }
        let rejected = decided.iter().filter(|write| write.is_rejected());
        let verdict_states = rejected.map(|write| write.decided_state);
        let mut positions = BTreeSet::from([self.store.newest_position]);
        positions.extend(
            verdict_states
                .map(|state| Position { state, watermark: self.store.get_watermark(state) }),
        );
        positions.extend(self.store.snapshots.values().map(|other| other.get_position()));
        let peers = self.subscriptions.values().filter_map(|other| other.snapshot.as_ref());
        let peers = peers.filter(|other| {
            other.view.id != result.view.id
                && other.view.query.get_root_table() == result.view.query.get_root_table()
                && other.state >= result.state
                && other.rows.is_some()
        });
        let older_results = self.store.snapshots.values().filter(|other| {
            other.view.query.get_root_table() == result.view.query.get_root_table()
                && other.state < result.state
                && !result.view.query.is_count()
        });
        Overlay {
            older_positions: older_results.map(|other| other.get_position()).collect(),
            pending: self.pending.clone(),
            last_write: unreflected.last().expect("an overlay has a write").clone(),
            newer_positions: positions.into_iter().filter(|p| p.state > result.state).collect(),
            peers: peers.cloned().collect(),
            parent_steps,
        }
    }

    /// Checks a result that has no membership.
    fn check_unconfirmed(&mut self, id: SubscriptionId) {
        let Subscription { view, last_result: Some(result), rows, .. } = &self.subscriptions[&id]
        else {
            return;
        };
        // A new subscription to a derived query is loading while it scans its parent.
        let is_lost = self.store.confirmed_view_ids.remove(&view.id)
            && (view.parent.is_none() || self.subscriptions[&id].snapshot.is_some());
        let problem = if is_lost {
            Some("has lost its confirmed membership")
        } else if result.is_complete || matches!(result.status, Status::Current | Status::Stale) {
            Some("was never confirmed, but claims to be complete or confirmed")
        } else {
            let mut rows = rows.iter().flat_map(|rows| rows.iter());
            (rows.any(|row| !row.content.has_pending_writes))
                .then_some("was never confirmed, but shows a row without pending writes")
        };
        self.output.report.results_checked += 1;
        if let Some(problem) = problem {
            self.add_violation(Rule::Membership, format!("{view} {problem}"));
        }
    }
}
