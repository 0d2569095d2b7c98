//! Compares consecutive results of one query, across restarts and unsubscriptions too.

use muster_plan::Output;

use super::ensure;
use super::observed::Shown;
use super::oracle::FreshRun;
use super::pending::{Target, list_targets};
use crate::world::{Step, World};
use crate::{Promise, Violation};

impl World {
    pub(super) fn check_continuity(&self, device: usize, previous: &Shown, shown: &Shown) -> Step {
        let describe =
            |problem: &str| format!("device {device} shows {shown} after {previous}; {problem}");
        if previous.position.is_none() {
            return Ok(());
        }
        ensure(shown.position.is_some(), Promise::P2, || describe("the membership is gone"))?;
        ensure(shown.watermark >= previous.watermark, Promise::P3, || {
            describe("the watermark moved backwards")
        })?;
        let targets = list_targets(self.get_unreflected_writes(device, shown), shown.plan);
        let rejected = || targets.iter().filter(|target| target.write.reported_at.is_some());
        let keys = previous.result.rows.iter().map(|row| row.get_key());
        for key in keys.filter(|key| !shown.has_row(key) && previous.user_id == shown.user_id) {
            // A query that is behind a rejection cannot know the row, and says so.
            let is_grouped = matches!(shown.plan.output, Output::Groups { .. });
            if !shown.result.is_complete
                && rejected().any(|target| is_grouped || target.can_reach(shown.plan, key))
            {
                continue;
            }
            // A query that advances can be held instead. A rollback cannot wait.
            let could_hold = previous.position != shown.position
                && previous.reported_count == shown.reported_count
                && previous.is_live
                && previous.plan.id == shown.plan.id;
            if self.is_returned_throughout(device, previous, shown, key)
                && !(shown.result.is_awaiting_confirmation
                    && !could_hold
                    && self.is_forbidden_in_twin(device, previous, shown, key))
            {
                let problem = format!("the database returns the row {key:?} throughout");
                return Err(Violation::new(Promise::NoFlicker, describe(&problem)));
            }
            let is_only_confirmed_change = previous.write_count == shown.write_count
                && previous.reported_count == shown.reported_count
                && previous.plan.id == shown.plan.id
                && shown.position == self.devices[device].observed.highest_position;
            let is_full =
                shown.plan.limit.is_some_and(|limit| shown.result.rows.len() >= limit as usize);
            let is_written = targets.iter().any(|target| {
                target.write.reported_at.is_none() && target.is_root_row(shown.plan, key)
            });
            ensure(
                !(is_written && is_only_confirmed_change) || is_grouped || is_full,
                Promise::NoFlicker,
                || describe("a row with a pending write has left"),
            )?;
        }
        Ok(())
    }

    /// A result that lacks a row which its writes bring in says that it is incomplete, or that it
    /// awaits confirmation.
    pub(super) fn check_completeness(&self, device: usize, shown: &Shown) -> Step {
        let result = &shown.result;
        let Some(position) =
            shown.position.filter(|_| result.is_complete && !result.is_awaiting_confirmation)
        else {
            return Ok(());
        };
        let log = self.get_log_until(position)?;
        for row in &self.predict_result(device, shown, &log[log.len() - 1]).result {
            let is_right = shown.has_row(&row.key)
                || !self.is_returned_throughout(device, shown, shown, &row.key);
            ensure(is_right, Promise::Completeness, || {
                format!("device {device} shows {shown}, as if {:?} could not match", row.values)
            })?;
        }
        Ok(())
    }

    /// Whether a place within the LIMIT is taken by a copy of a row that the database lacks. The device
    /// cannot know that, and rightly shows its insert.
    fn has_failing_insert(&self, device: usize, shown: &Shown) -> bool {
        let log = shown.position.and_then(|position| self.primary.get_log_until(position));
        let Some(commit) = log.and_then(<[_]>::last).filter(|_| shown.plan.limit.is_some()) else {
            return false;
        };
        let writes = self.get_unreflected_writes(device, shown);
        let run = self.predict_result(device, shown, commit);
        list_targets(writes, shown.plan).iter().any(|Target { statement, key, .. }| {
            statement.rows.len() > 1 && shown.has_row(key) && !run.entry_keys.contains(key)
        })
    }

    /// Whether the query returns `key` in every state that either result can rest on, with the writes
    /// that the device had at any time between them.
    fn is_returned_throughout(
        &self,
        device: usize,
        previous: &Shown,
        shown: &Shown,
        key: &[u8],
    ) -> bool {
        let observed = &self.devices[device].observed;
        if self.has_failing_insert(device, shown) {
            return false;
        }
        // An older state excuses only a row that was not shown, or that an old image may push out.
        let mut states = match previous.has_row(key) && shown.plan.limit.is_none() {
            true => [previous, shown].map(|item| self.list_newer_states(device, item)).concat(),
            false => self.list_states_of_both(device, previous, shown),
        };
        // The newest state is the most likely to lack the row.
        states.reverse();
        let mut plans = vec![shown.plan, previous.plan];
        plans.dedup_by_key(|plan| plan.id);
        let write_counts = (previous.write_count..=shown.write_count).rev();
        let reported_counts = (previous.reported_count..=shown.reported_count).rev();
        // A group stays because of one of its rows. The device may be unable to count the others.
        let log = previous.position.and_then(|position| self.primary.get_log_until(position));
        let confirmed = log
            .and_then(<[_]>::last)
            .map(|commit| self.run_query(previous.plan, previous.user_id, commit));
        let mut counted = Vec::from_iter(
            confirmed.iter().flat_map(|run| &run.grouped_keys).filter(|(group, _)| group == key),
        );
        let is_grouped = matches!(shown.plan.output, Output::Groups { .. });
        states.iter().all(|commit| {
            write_counts.clone().all(|write_count| {
                reported_counts.clone().all(|reported_count| {
                    let reported = &observed.reported_cursors[..reported_count];
                    let writes = observed.writes[..write_count].iter().filter(|write| {
                        write.reported_at.is_none() || !reported.contains(&write.cursor)
                    });
                    let tables = self.apply_writes(device, &commit.tables, writes);
                    plans.iter().all(|plan| {
                        let run = FreshRun::new(plan, shown.user_id, &tables);
                        counted.retain(|&keys| run.grouped_keys.contains(keys));
                        run.result.iter().any(|row| row.key == key)
                            && (!is_grouped || !counted.is_empty())
                    })
                })
            })
        })
    }
}
