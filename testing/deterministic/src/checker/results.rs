//! P2, P3 and P4: which rows a result has.
//!
//! The device's knowledge of rows that are not members is partial and may be stale, so the checks
//! are exact without pending writes, and require a pending cause for every difference.

use std::collections::HashSet;

use muster_device::{QueryStatus, Row};
use muster_plan::{Action, Expr, GroupValue, Output, Value};
use muster_reference::ResultRow;

use super::ensure;
use super::observed::Shown;
use super::oracle::FreshRun;
use super::pending::{Target, create_reflection_test, list_targets};
use crate::database::Commit;
use crate::world::{Step, World};
use crate::{Branch, Promise, Violation};

fn are_equal(rows: &[std::sync::Arc<Row>], expected: &[ResultRow]) -> bool {
    rows.iter()
        .map(|row| (row.get_values(), row.has_pending_writes()))
        .eq(expected.iter().map(|row| (&row.values[..], false)))
}

fn is_server_value(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(Value::Unknown, _))
}

/// Whether the device says that it does not know, or only predicts, the value with this `index`.
pub(super) fn is_open_value(row: &Row, index: usize) -> bool {
    row.get_values()[index] == Value::Unknown
        || row.get_predicted_columns().any(|column| column == index)
}

/// A result whose tables have writes after its watermark.
pub(super) struct OverlaidResult<'a> {
    pub device: usize,
    pub shown: &'a Shown,
    pub run: &'a FreshRun,
    /// The statements of the writes that have no stored rejection.
    pub applied: Vec<Target<'a>>,
    pub rejected: Vec<Target<'a>>,
}

impl OverlaidResult<'_> {
    /// A wrong row that a rejected write can reach is taken for that write's effect.
    pub fn create_violation(&self, key: &[u8], promise: Promise, problem: String) -> Violation {
        let Self { device, shown, .. } = self;
        let promise = if self.is_rolled_back(key) { Promise::Rollback } else { promise };
        Violation::new(promise, format!("device {device} shows {shown}; {problem}"))
    }

    fn is_rolled_back(&self, key: &[u8]) -> bool {
        self.rejected.iter().any(|target| target.can_reach(self.shown.plan, key))
    }

    fn is_reached(&self, key: &[u8]) -> bool {
        self.applied.iter().any(|target| target.can_reach(self.shown.plan, key))
    }

    /// Whether a write assigns the root row `key` an expression with a part that `is_selected`.
    fn has_assignment(&self, key: &[u8], is_selected: fn(&Expr) -> bool) -> bool {
        let targets = self.applied.iter().filter(|target| target.is_root_row(self.shown.plan, key));
        let mut assignments = targets.flat_map(|target| &target.statement.assignments);
        assignments.any(|(_, expr)| expr.contains(is_selected))
    }

    /// Whether a conjunct of the root reads both a column that a write assigns in the row `key`, and
    /// one that is neither assigned nor selected.
    fn needs_unselected_column(&self, key: &[u8]) -> bool {
        let (plan, root) = (self.shown.plan, &self.shown.plan.sources[0]);
        let is_assigned = |expr: &Expr| {
            let Expr::Column(column) = expr else { return false };
            let name = &root.table.columns[column.column].name;
            self.applied
                .iter()
                .any(|item| item.is_root_row(plan, key) && item.find_assignment(name).is_some())
        };
        let is_missing = |expr: &Expr| {
            matches!(expr, Expr::Column(_))
                && !is_assigned(expr)
                && plan.fields.iter().all(|field| field.expr != *expr)
        };
        root.filter.iter().any(|item| item.contains(is_assigned) && item.contains(is_missing))
    }

    /// Only a row that a write can reach may exceed the LIMIT, or let another row exceed it.
    fn check_limit(&self) -> Step {
        let Self { device, shown, .. } = self;
        let keys = shown.result.rows.iter().map(|row| row.get_key());
        let mut unreached = keys.filter(|key| !self.is_reached(key) && !self.is_rolled_back(key));
        let excess = shown.plan.limit.and_then(|limit| unreached.nth(limit as usize));
        ensure(excess.is_none(), Promise::P2, || {
            format!("device {device} shows {shown}; no write lets {excess:?} exceed the LIMIT")
        })
    }

    /// Whether `row` continues the window without a gap. Another list has supplied it, with some of its columns.
    fn is_refilled(&self, row: &Row) -> bool {
        let matches = &self.run.unlimited_result;
        let Some(rank) = matches.iter().position(|expected| expected.key == row.get_key()) else {
            return false;
        };
        let is_accounted_for = |earlier: &ResultRow| {
            self.shown.has_row(&earlier.key)
                || self.is_reached(&earlier.key)
                || self.is_rolled_back(&earlier.key)
        };
        matches[..rank].iter().all(is_accounted_for)
            && row.get_values().iter().zip(&matches[rank].values).all(|(value, expected)| {
                value == expected || *value == Value::Unknown && row.has_pending_writes()
            })
    }

    fn is_written(&self, key: &[u8]) -> bool {
        self.applied.iter().any(|target| target.is_root_row(self.shown.plan, key))
    }
}

impl World {
    pub(super) fn check_result(&mut self, device: usize, shown: &Shown) -> Step {
        let describe = |problem: String| format!("device {device} shows {shown}; {problem}");
        let (plan, result) = (shown.plan, &shown.result);
        let Some(position) = shown.position else {
            let is_loading = result.rows.is_empty()
                && !result.is_complete
                && !matches!(result.status, QueryStatus::Current | QueryStatus::Stale { .. });
            return ensure(is_loading, Promise::P2, || describe("it has no membership".into()));
        };
        let log = self.get_log_until(position)?;
        let (commit, state) = (log[log.len() - 1].clone(), &self.devices[device]);
        let mut is_reflected = create_reflection_test(&commit.tables, state.device_id);
        let watermark = state.observed.writes.iter().take_while(|write| is_reflected(write));
        let watermark = watermark.count() as u64;
        ensure(shown.watermark == watermark, Promise::P2, || {
            describe(format!("expected watermark {watermark}"))
        })?;
        let is_bound = (shown.user_id == state.user_id
            || plan.parameters.iter().all(|parameter| !parameter.is_claim))
            && plan.id
                == self.application.versions[state.version].get_reference_plan(&plan.name).id;
        ensure(result.status != QueryStatus::Current || is_bound, Promise::P2, || {
            describe("the claims or the catalog have changed".into())
        })?;

        let run = self.run_query(plan, shown.user_id, &commit);
        let targets = list_targets(self.get_unreflected_writes(device, shown), plan);
        if targets.is_empty() {
            let is_exact = are_equal(&result.rows, &run.result)
                && result.is_complete
                && !result.is_awaiting_confirmation;
            return ensure(is_exact, Promise::P2, || {
                describe(format!("expected {:?}", run.result))
            });
        }
        let (rejected, applied) =
            targets.into_iter().partition(|target| target.write.reported_at.is_some());
        let overlaid = OverlaidResult { device, shown, run: &run, applied, rejected };
        let is_behind_rejection = !overlaid.rejected.is_empty();
        let outcome = match plan.output {
            Output::Groups { .. } => self.check_count(&overlaid),
            Output::Rows { .. } => (self.check_causes(&overlaid))
                .and_then(|()| overlaid.check_limit())
                .and_then(|()| self.check_values(&overlaid))
                .and_then(|()| self.check_completeness(device, shown))
                .and_then(|()| self.check_required_rows(&overlaid, &commit)),
        };
        let is_member = |key: &[u8]| run.members.iter().any(|member| member.key == key);
        let is_admitted = result.rows.iter().any(|row| !is_member(row.get_key()));
        self.coverage.record_if(is_admitted, Branch::PendingRowAdmitted);
        self.coverage.record_if(is_behind_rejection, Branch::ShownBehindRejection);
        outcome
    }

    /// The keys of the entries that the query has in some state after its own that the device knows.
    fn list_newer_keys(&self, overlaid: &OverlaidResult) -> HashSet<Vec<u8>> {
        let Shown { plan, user_id, .. } = *overlaid.shown;
        let states = self.list_newer_states(overlaid.device, overlaid.shown);
        let runs = states.iter().map(|commit| self.run_query(plan, user_id, commit));
        runs.flat_map(|run| run.entry_keys.clone()).collect()
    }

    /// Each row is a member as the database has it, or has a write as its cause.
    fn check_causes(&self, overlaid: &OverlaidResult) -> Step {
        for row in overlaid.shown.result.rows.iter() {
            let key = row.get_key();
            let member = overlaid.run.members.iter().find(|member| member.key == key);
            let is_explained = match member {
                _ if row.has_pending_writes() && overlaid.is_reached(key) => true,
                _ if overlaid.is_written(key) => false,
                // Newer confirmed data may stand in for a row that a rejected write has touched.
                _ if overlaid.is_rolled_back(key) => self.list_newer_keys(overlaid).contains(key),
                Some(member) => !row.has_pending_writes() && member.values == row.get_values(),
                None => overlaid.is_refilled(row),
            };
            if !is_explained {
                let problem =
                    format!("neither a member nor a write explains {:?}", row.get_values());
                return Err(overlaid.create_violation(key, Promise::P2, problem));
            }
        }
        Ok(())
    }

    /// A member that no write can reach is shown. With one table, so is every written member and
    /// inserted row that matches after the writes.
    fn check_required_rows(&self, overlaid: &OverlaidResult, commit: &Commit) -> Step {
        let OverlaidResult { device, shown, run, applied, .. } = overlaid;
        let (plan, result) = (shown.plan, &shown.result);
        let unreached = run.members.iter().filter(|member| !overlaid.is_reached(&member.key));
        let mut required: Vec<_> = unreached.map(|row| (Promise::P2, row.clone())).collect();
        // Behind a verdict, newer data about the row may replace the prediction.
        let is_undecided = shown.watermark >= self.devices[*device].observed.highest_watermark;
        if plan.sources.len() == 1 && is_undecided && overlaid.rejected.is_empty() {
            let is_predictable = |key: &[u8]| {
                let mut targets = applied.iter().filter(|target| target.is_root_row(plan, key));
                targets.next().is_some_and(|Target { statement, .. }| {
                    (statement.action == Action::Insert && statement.rows.len() == 1)
                        || run.members.iter().any(|member| member.key == key)
                })
            };
            let predicted = &self.predict_result(*device, shown, commit).unlimited_result;
            // The device may lack a value that the server computes, or that an assignment reads.
            let is_undecidable = |key: &[u8]| {
                result.is_awaiting_confirmation
                    && (overlaid.has_assignment(key, |expr| {
                        is_server_value(expr) || matches!(expr, Expr::Column(_))
                    }) || overlaid.needs_unselected_column(key)
                        && !shown.removed_keys.iter().any(|removed_key| removed_key == key))
            };
            for row in result.rows.iter().filter(|row| is_predictable(row.get_key())) {
                let key = row.get_key();
                if !predicted.iter().any(|other| other.key == key) {
                    ensure(result.is_awaiting_confirmation, Promise::Completeness, || {
                        format!(
                            "device {device} shows {shown}, as if {:?} still matched",
                            row.get_values()
                        )
                    })?;
                }
                let is_right =
                    predicted.iter().find(|other| other.key == key).is_none_or(|expected| {
                        expected.values.iter().zip(row.get_values()).enumerate().all(
                            |(index, (expected, actual))| {
                                expected == actual
                                    || (is_open_value(row, index)
                                        && overlaid.has_assignment(key, is_server_value))
                            },
                        )
                    });
                if !is_right {
                    let problem = format!("{:?} is not among {predicted:?}", row.get_values());
                    return Err(overlaid.create_violation(key, Promise::P3, problem));
                }
            }
            let predicted = predicted
                .iter()
                .filter(|row| is_predictable(&row.key) && !is_undecidable(&row.key));
            required.extend(predicted.map(|row| (Promise::P3, row.clone())));
        }
        let is_full = plan.limit.is_some_and(|limit| result.rows.len() >= limit as usize);
        for (promise, ResultRow { key, values }) in required {
            let is_omitted = overlaid.is_rolled_back(&key)
                && (!result.is_complete || self.is_changed_later(overlaid, &key));
            if !is_full && !is_omitted && !shown.has_row(&key) {
                let problem = format!("{values:?} is missing");
                return Err(overlaid.create_violation(&key, promise, problem));
            }
        }
        let is_known = run.is_exhaustive && overlaid.rejected.is_empty();
        ensure(result.is_complete || !is_known, Promise::P2, || {
            format!("device {device} shows {shown}; the membership is exhaustive")
        })
    }

    /// Whether the query lacks the entry `key` in a newer state that the device knows.
    fn is_changed_later(&self, overlaid: &OverlaidResult, key: &[u8]) -> bool {
        let Shown { plan, user_id, .. } = *overlaid.shown;
        let states = self.list_newer_states(overlaid.device, overlaid.shown);
        states.iter().any(|commit| !self.run_query(plan, user_id, commit).entry_keys.contains(key))
    }

    /// Each written row changes the total by one at most, and a rejected write adds nothing.
    fn check_count(&self, overlaid: &OverlaidResult) -> Step {
        let OverlaidResult { device, shown, run, applied, rejected } = overlaid;
        let plan = shown.plan;
        let Output::Groups { columns, limit: None, .. } = &plan.output else { return Ok(()) };
        let index = columns.iter().position(|column| column.value == GroupValue::Count);
        let mut targets = applied.iter().chain(rejected);
        let is_root_only = targets.all(|target| !target.can_reach(plan, &[]));
        let Some(index) = index.filter(|_| is_root_only) else { return Ok(()) };
        // A written row whose group is unknown makes the counts of the other groups unknown.
        let has_unknown_value = |is_count: bool| {
            let mut values =
                shown.result.rows.iter().flat_map(|row| row.get_values().iter().zip(0..));
            values.any(|(value, column)| *value == Value::Unknown && (column == index) == is_count)
        };
        let has_unknown_count = has_unknown_value(true);
        let may_be_unknown = shown.result.is_awaiting_confirmation
            && !applied.is_empty()
            && has_unknown_value(false);
        ensure(!has_unknown_count || may_be_unknown, Promise::P2, || {
            format!("device {device} shows {shown}; expected a known count")
        })?;
        let get_count =
            |row: &Row| if let Value::Int(count) = row.get_values()[index] { count } else { 0 };
        let total = shown.result.rows.iter().map(|row| get_count(row)).sum::<i64>() as usize;
        let written: HashSet<_> = applied.iter().map(|target| &target.key).collect();
        let rolled_back: HashSet<_> = rejected.iter().map(|target| &target.key).collect();
        let newer_keys = self.list_newer_keys(overlaid);
        let mut possible: HashSet<_> = run.entry_keys.iter().chain(written.clone()).collect();
        possible.extend(rolled_back.iter().filter(|key| newer_keys.contains(**key)));
        let is_certain = |key: &&Vec<u8>| {
            !written.contains(key)
                && (!rolled_back.contains(key)
                    || (shown.result.is_complete && !self.is_changed_later(overlaid, key)))
        };
        let certain_count = run.entry_keys.iter().filter(is_certain).count();
        let expected = if has_unknown_count { 0 } else { certain_count }..=possible.len();
        let promise = if rejected.is_empty() { Promise::P2 } else { Promise::Rollback };
        ensure(expected.contains(&total), promise, || {
            format!("device {device} shows {shown}; expected a total in {expected:?}")
        })
    }

    /// Whether every write is decided and every query is current and equal to a fresh run.
    pub fn check_settled(&mut self) -> Step {
        for device in 0..self.devices.len() {
            self.check_decided(device)?;
            let state = &self.devices[device];
            for name in state
                .query_names
                .iter()
                .flat_map(|name| self.application.list_subscribed_plans(name))
                .map(|plan| &plan.name)
            {
                let shown = state.observed.shown.get(name).filter(|shown| shown.is_live);
                let shown = shown.ok_or_else(|| {
                    Violation::new(Promise::P4, format!("device {device} has no result of {name}"))
                })?;
                let is_current = shown.result.status == QueryStatus::Current
                    && shown.watermark == state.observed.writes.len() as u64;
                let run = self.run_query(shown.plan, state.user_id, self.primary.get_last_commit());
                ensure(
                    is_current && are_equal(&shown.result.rows, &run.result),
                    Promise::P4,
                    || format!("device {device} shows {shown}; expected {:?}", run.result),
                )?;
            }
        }
        Ok(())
    }
}
