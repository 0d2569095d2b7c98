//! P2, P3 and P4: what a device shows.
//!
//! The device's knowledge of rows that are not members is partial and may be stale, so the checks
//! are exact for members, and require a pending cause for every other difference.

use muster_device::{QueryStatus, Row};
use muster_plan::{Action, Output, QueryPlan, RowScope, Statement, Value, encode_row};
use muster_protocol::Position;
use muster_reference::{Database, ResultRow};

use super::observed::Shown;
use super::oracle::FreshRun;
use super::{Write, ensure};
use crate::database::Verdict;
use crate::push::get_sequence;
use crate::world::{Step, World};
use crate::{Branch, Promise, Violation};

/// A statement of a pending write.
struct Target<'a> {
    write: &'a Write,
    statement: &'a Statement,
    key: Vec<Value>,
}

impl Target<'_> {
    fn is_in_source(&self, plan: &QueryPlan, source: usize) -> bool {
        self.statement.rows[0].table.name == plan.sources[source].table.name
    }

    fn is_root_row(&self, plan: &QueryPlan, key: &[u8]) -> bool {
        self.is_in_source(plan, 0) && encode_row(&self.key) == key
    }

    /// Whether it changes anything that a predicate or an order may read.
    fn can_admit(&self) -> bool {
        self.statement.action == Action::Delete
            || self
                .statement
                .assignments
                .iter()
                .any(|(column, _)| &*self.statement.rows[0].table.columns[*column].name != "tag")
    }

    /// Applies the statement whether or not the rest of its mutation could run.
    fn apply(&self, tables: &mut Database) {
        let mut plan = muster_plan::MutationPlan::clone(&self.write.plan);
        plan.statements = vec![self.statement.clone()];
        tables.run_mutation(&plan, &self.write.parameters);
    }
}

fn get_targets<'a>(writes: &'a [Write], plan: &QueryPlan) -> Vec<Target<'a>> {
    let mut targets = Vec::new();
    for write in writes {
        for statement in &write.plan.statements {
            let scope = RowScope { row: &[], parameters: &write.parameters };
            let key = statement.rows[0]
                .key
                .iter()
                .map(|expr| expr.evaluate(&scope).expect("keys are parameters"))
                .collect();
            targets.push(Target { write, statement, key });
        }
    }
    targets
        .retain(|target| (0..plan.sources.len()).any(|source| target.is_in_source(plan, source)));
    targets
}

fn are_equal(rows: &[std::sync::Arc<Row>], expected: &[ResultRow]) -> bool {
    rows.iter()
        .map(|row| (row.get_values(), row.has_pending_writes()))
        .eq(expected.iter().map(|row| (&row.values[..], false)))
}

impl World {
    fn get_user_id(&self, device: usize, position: Position) -> Result<i64, Violation> {
        let user_id = self.oracle.user_ids.get(&(device, position)).copied();
        user_id.ok_or_else(|| {
            Violation::new(Promise::P2, format!("no node sent {position:?} to device {device}"))
        })
    }

    /// The writes after the watermark of `shown`, unless a failure may have rolled back one early.
    fn get_pending_writes(&self, device: usize, shown: &Shown) -> Option<&[Write]> {
        let observed = &self.devices[device].observed;
        let writes =
            &observed.writes[(shown.watermark as usize).min(shown.write_count)..shown.write_count];
        let has_rejection = || {
            let mut rejections = self
                .primary
                .iter_all_decisions()
                .filter(|decision| decision.verdict == Verdict::Rejected);
            rejections.any(|decision| writes.iter().any(|write| write.cursor == decision.cursor))
        };
        (self.profile.query_failure_probability == 0.0 || !has_rejection()).then_some(writes)
    }

    pub(super) fn check_result(&mut self, device: usize, shown: &Shown) -> Step {
        let describe = |problem: String| format!("device {device} shows {shown}; {problem}");
        let (plan, result) = (shown.plan, &shown.result);
        let Some(position) = shown.position else {
            let is_loading = result.rows.is_empty()
                && !result.is_complete
                && !matches!(result.status, QueryStatus::Current | QueryStatus::Stale { .. });
            return ensure(is_loading, Promise::P2, || describe("it has no membership".into()));
        };
        let user_id = self.get_user_id(device, position)?;
        let run = self.run_query(plan, user_id, position)?;
        let (log, state) = (self.get_log_until(position)?, &self.devices[device]);
        let tables = &log[log.len() - 1].tables;
        let is_reflected = |write: &&Write| {
            get_sequence(tables, state.device_id, write.cursor.stream_id) >= write.cursor.sequence
        };
        let watermark = state.observed.writes.iter().take_while(is_reflected).count() as u64;
        ensure(shown.watermark == watermark, Promise::P2, || {
            describe(format!("expected watermark {watermark}"))
        })?;
        ensure(
            result.status != QueryStatus::Current
                || user_id == state.user_id
                || plan.parameters.is_empty(),
            Promise::P2,
            || describe("the claims have changed".into()),
        )?;

        let Some(writes) = self.get_pending_writes(device, shown) else { return Ok(()) };
        let targets = get_targets(writes, plan);
        let outcome = if targets.is_empty() {
            let is_exact = are_equal(&result.rows, &run.result) && result.is_complete;
            if is_exact {
                Ok(false)
            } else {
                Err((Promise::P2, format!("expected {:?}", run.result)))
            }
        } else {
            check_overlay(shown, &run, &targets, tables, user_id)
        };
        let is_admitted =
            outcome.map_err(|(promise, problem)| Violation::new(promise, describe(problem)))?;
        self.coverage.record_if(is_admitted, Branch::PendingRowAdmitted);
        Ok(())
    }

    /// Compares two consecutive results of one query, across restarts and unsubscriptions too.
    pub(super) fn check_continuity(&self, device: usize, previous: &Shown, shown: &Shown) -> Step {
        let describe =
            |problem: &str| format!("device {device} shows {shown} after {previous}; {problem}");
        let Some(previous_position) = previous.result.position else { return Ok(()) };
        let Some(position) = shown.position else {
            return Err(Violation::new(Promise::P2, describe("the membership is gone")));
        };
        ensure(shown.watermark >= previous.watermark, Promise::P3, || {
            describe("the watermark moved backwards")
        })?;
        let is_comparable = previous.write_count == shown.write_count
            && matches!(shown.plan.output, Output::Rows { .. })
            && self.get_user_id(device, previous_position)?
                == self.get_user_id(device, position)?;
        let Some(writes) = self.get_pending_writes(device, shown).filter(|_| is_comparable) else {
            return Ok(());
        };
        let has_row = |shown: &Shown, target: &Target| {
            shown.result.rows.iter().any(|row| target.is_root_row(shown.plan, row.get_key()))
        };
        let has_flicker = get_targets(writes, shown.plan)
            .iter()
            .any(|target| has_row(previous, target) && !has_row(shown, target));
        ensure(!has_flicker, Promise::P3, || describe("a row with a pending write has left"))
    }

    /// Whether every write is decided and every query is current and equal to a fresh run.
    pub fn check_settled(&mut self) -> Step {
        let position = self.primary.get_last_position();
        for device in 0..self.devices.len() {
            self.check_decided(device)?;
            for name in self.devices[device].query_names.clone() {
                let state = &self.devices[device];
                let shown = state.observed.shown.get(&name).filter(|shown| shown.is_live).cloned();
                let shown = shown.ok_or_else(|| {
                    Violation::new(Promise::P4, format!("device {device} has no result of {name}"))
                })?;
                let is_current = shown.result.status == QueryStatus::Current
                    && shown.watermark == state.observed.writes.len() as u64;
                let run = self.run_query(shown.plan, state.user_id, position)?;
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

/// Checks a result whose tables have pending writes. Returns whether it shows a non-member.
fn check_overlay(
    shown: &Shown,
    run: &FreshRun,
    targets: &[Target],
    tables: &Database,
    user_id: i64,
) -> Result<bool, (Promise, String)> {
    let (plan, rows) = (shown.plan, &shown.result.rows);
    if let Output::Groups { .. } = plan.output {
        return check_count(shown, run, targets).map(|()| false);
    }
    let is_root_only = targets
        .iter()
        .all(|target| (1..plan.sources.len()).all(|source| !target.is_in_source(plan, source)));
    let is_written = |key: &[u8]| targets.iter().any(|target| target.is_root_row(plan, key));
    let find_member = |key: &[u8]| run.members.iter().find(|member| member.key == key);
    for row in rows.iter() {
        let is_explained = match find_member(row.get_key()) {
            Some(member) if !row.has_pending_writes() => {
                member.values == row.get_values() && !is_written(row.get_key())
            }
            Some(_) => !is_root_only || is_written(row.get_key()),
            None => {
                row.has_pending_writes()
                    && targets.iter().any(|target| {
                        target.can_admit()
                            && (!is_root_only || target.is_root_row(plan, row.get_key()))
                    })
            }
        };
        if !is_explained {
            return Err((
                Promise::P2,
                format!("neither a member nor a write explains {:?}", row.get_values()),
            ));
        }
    }

    // With one table, the fate of every member and of every inserted task follows from the writes.
    let mut predicted = Vec::new();
    if plan.sources.len() == 1 {
        let mut tables = tables.clone();
        targets.iter().for_each(|target| target.apply(&mut tables));
        predicted = tables
            .run_query(plan, &vec![Value::Int(user_id); plan.parameters.len()])
            .get_unlimited_result();
    }
    let is_inserted = |key: &[u8]| {
        targets.iter().any(|target| {
            target.statement.action == Action::Insert
                && target.statement.rows.len() == 1
                && target.is_root_row(plan, key)
        })
    };
    let is_predictable = |key: &[u8]| {
        plan.sources.len() == 1
            && is_written(key)
            && (find_member(key).is_some() || is_inserted(key))
    };
    for row in rows.iter().filter(|row| is_predictable(row.get_key())) {
        if !predicted
            .iter()
            .any(|expected| expected.key == row.get_key() && expected.values == row.get_values())
        {
            return Err((
                Promise::P3,
                format!("{:?} is not among {predicted:?}", row.get_values()),
            ));
        }
    }
    let untouched = run.members.iter().filter(|member| is_root_only && !is_written(&member.key));
    let mut required = untouched.map(|row| (Promise::P2, row)).chain(
        predicted.iter().filter(|row| is_predictable(&row.key)).map(|row| (Promise::P3, row)),
    );
    let is_full = plan.limit.is_some_and(|limit| rows.len() == limit as usize);
    match required
        .find(|(_, expected)| !is_full && rows.iter().all(|row| row.get_key() != expected.key))
    {
        Some((promise, expected)) => Err((promise, format!("{:?} is missing", expected.values))),
        None if run.is_exhaustive && !shown.result.is_complete => {
            Err((Promise::P2, "the membership is exhaustive".into()))
        }
        None => Ok(rows.iter().any(|row| find_member(row.get_key()).is_none())),
    }
}

/// Each written row changes the total by one at most.
fn check_count(shown: &Shown, run: &FreshRun, targets: &[Target]) -> Result<(), (Promise, String)> {
    let index = shown
        .plan
        .get_output_columns()
        .iter()
        .position(|(name, _)| &**name == "job_count")
        .expect("every count has this column");
    let get_count =
        |values: &[Value]| if let Value::Int(count) = values[index] { count } else { 0 };
    let total: i64 = shown.result.rows.iter().map(|row| get_count(row.get_values())).sum();
    let confirmed: i64 = run.result.iter().map(|row| get_count(&row.values)).sum();
    let keys: std::collections::HashSet<_> =
        targets.iter().filter(|target| target.can_admit()).map(|target| &target.key).collect();
    if total.abs_diff(confirmed) <= keys.len() as u64 {
        Ok(())
    } else {
        Err((Promise::P2, format!("the confirmed total is {confirmed}")))
    }
}
