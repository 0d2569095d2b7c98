//! What one device has told its application.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use muster_device::{
    AppliedCheckpoint, Event, MutationId, Output, QueryId, QueryResult, QueryStatus, SavedWrite,
};
use muster_plan::{
    MutationPlan, Name, QueryPlan, TransactionCall, Value, bind_parameters, parse_arguments,
};
use muster_protocol::{Position, StreamCursor};

use super::ensure;
use crate::application::create_claims;
use crate::world::{Step, World};
use crate::{Branch, Promise, Violation};

#[derive(Clone)]
pub(crate) struct Write {
    pub cursor: StreamCursor,
    pub plan: Arc<MutationPlan>,
    /// Each statement of `plan` as a mutation of its own.
    pub statement_plans: Rc<[MutationPlan]>,
    pub parameters: Vec<Value>,
    /// When the store first reported its rejection. A restore of the device can take this back.
    pub reported_at: Option<std::time::Duration>,
    /// The positions of the data from which the device may have taken its rows.
    pub known_positions: Vec<Position>,
    /// The last checkpoint before it. Its rows may come from any write that was pending there.
    pub made_after: Position,
}

/// The last result of a query, with the position that later checkpoints have given it.
#[derive(Clone)]
pub(crate) struct Shown {
    /// For a derived query, the equivalent query on the tables.
    pub plan: &'static QueryPlan,
    /// The claim with which the membership was confirmed.
    pub user_id: i64,
    pub result: Arc<QueryResult>,
    pub position: Option<Position>,
    pub watermark: MutationId,
    /// For each pending row, the position from which it has been on the screen as such.
    pub retained_since: Rc<BTreeMap<Vec<u8>, Position>>,
    /// The rows of the previous result that this one lacks.
    pub removed_keys: Rc<[Vec<u8>]>,
    /// The number of writes that were saved when the rows were shown.
    pub write_count: usize,
    /// The length of [`Observed::reported_cursors`] at that time.
    pub reported_count: usize,
    /// False after a restart or an unsubscription, until the query shows a result again.
    pub is_live: bool,
    /// The device may have been revoked since, so the next result need not continue this one.
    pub may_be_wiped: bool,
    /// The position, watermark, claim and plan of a checkpoint whose notification may still follow.
    pub next: Option<(Position, MutationId, i64, &'static QueryPlan)>,
}

impl Shown {
    pub fn has_row(&self, key: &[u8]) -> bool {
        self.result.rows.iter().any(|row| row.get_key() == key)
    }

    pub fn is_current(&self) -> bool {
        self.is_live && self.result.status == QueryStatus::Current
    }
}

#[derive(Clone, Default)]
pub(crate) struct Observed {
    /// The write with id `n` has index `n - 1`.
    pub writes: Vec<Write>,
    pub unacknowledged_ids: BTreeSet<MutationId>,
    /// A revocation erases the accepted writes, so a restore of the database can lose them.
    pub was_revoked: bool,
    pub(super) shown: BTreeMap<Name, Shown>,
    /// Every write that the application was told is rejected, before a restore too.
    pub(super) reported_cursors: Vec<StreamCursor>,
    pub(super) highest_position: Option<Position>,
    pub highest_watermark: MutationId,
}

impl Observed {
    pub fn iter_shown(&self) -> impl Iterator<Item = (&QueryPlan, &QueryResult)> {
        self.shown.values().filter(|shown| shown.is_live).map(|shown| (shown.plan, &*shown.result))
    }

    /// The queries that are large sets after `outputs`.
    fn find_set_ids(&self, outputs: &[Output]) -> BTreeSet<QueryId> {
        let changes = outputs.iter().flat_map(|output| match output {
            Output::Event(Event::Notification(changes)) => &changes[..],
            _ => &[],
        });
        let results = self
            .iter_shown()
            .map(|(_, result)| result)
            .chain(changes.map(|change| &*change.result));
        let latest = BTreeMap::from_iter(results.map(|result| (result.query_id, result.large_set)));
        latest.into_iter().filter_map(|(id, set)| set.map(|_| id)).collect()
    }

    pub fn record_progress(&mut self, position: Option<Position>, watermark: MutationId) {
        self.highest_watermark = self.highest_watermark.max(watermark);
        let positions = self.highest_position.into_iter().chain(position);
        self.highest_position = positions.max_by_key(|position| (position.epoch, position.lsn));
    }

    pub fn handle_restart(&mut self) {
        self.shown.values_mut().for_each(|shown| shown.is_live = false);
        self.unacknowledged_ids.clear();
    }

    pub fn expect_wipe(&mut self) {
        self.shown.values_mut().for_each(|shown| shown.may_be_wiped = true);
    }

    pub fn handle_unsubscription(&mut self, name: &Name) {
        self.shown.entry(name.clone()).and_modify(|shown| shown.is_live = false);
    }

    pub fn forget_memberships(&mut self) {
        self.shown.clear();
    }

    /// Returns to what a backup has. Its reports stay known.
    pub fn restore_backup(&mut self, backup: Observed) {
        *self = Self {
            reported_cursors: std::mem::take(&mut self.reported_cursors),
            was_revoked: self.was_revoked,
            ..backup
        };
        self.expect_wipe();
    }
}

impl World {
    pub fn record_write(&mut self, device: usize, write: SavedWrite) -> Step {
        let state = &mut self.devices[device];
        let (catalog, claims) = (self.application.get_catalog(), create_claims(state.user_id));
        let (plan, parameters) = match catalog.find_mutation(&write.name) {
            Some(plan) => {
                let values = parse_arguments(&plan.parameters, &write.arguments);
                (
                    plan.clone(),
                    values.and_then(|values| bind_parameters(&plan.parameters, values, &claims)),
                )
            }
            None => {
                let calls = TransactionCall::parse_arguments(&write.arguments);
                let bound = calls.and_then(|calls| catalog.bind_transaction(&calls, &claims));
                let (plan, parameters) = bound.expect("the workload uses the catalog");
                (plan.into(), Ok(parameters))
            }
        };
        let cursor = StreamCursor { stream_id: write.stream_id, sequence: write.sequence };
        // An image can come from the image of an earlier write that some membership lacks.
        let Observed { shown, writes, .. } = &state.observed;
        let watermark = shown.values().map(|shown| shown.watermark as usize).min();
        let earlier = writes.iter().skip(watermark.unwrap_or(0));
        let mut known_positions: Vec<Position> = (earlier.flat_map(|write| &write.known_positions))
            .copied()
            .chain(shown.values().filter_map(|shown| shown.position))
            .collect();
        known_positions.sort_by_key(|position| (position.epoch, position.lsn));
        known_positions.dedup();
        let statement_plans = plan.statements.iter().map(|statement| MutationPlan {
            statements: vec![statement.clone()],
            ..MutationPlan::clone(&plan)
        });
        state.observed.writes.push(Write {
            cursor,
            statement_plans: statement_plans.collect(),
            plan,
            parameters: parameters.expect("the workload makes valid arguments"),
            reported_at: None,
            known_positions,
            made_after: state.observed.highest_position.unwrap_or_default(),
        });
        let expected = state.observed.writes.len() as u64;
        ensure(write.mutation_id == expected, Promise::P1, || {
            format!("device {device} saved write {}, expected {expected}", write.mutation_id)
        })
    }

    pub fn check_outputs(&mut self, device: usize, outputs: Vec<Output>) -> Step {
        let mut changed_names = BTreeSet::new();
        let set_ids = self.devices[device].observed.find_set_ids(&outputs);
        // A rejection is stored before the results of the same input are shown.
        for output in &outputs {
            if let Output::Event(Event::Rejection(report)) = output {
                self.check_rejection(device, report)?;
                changed_names.extend(self.devices[device].observed.shown.keys().cloned());
            }
        }
        for output in outputs {
            match output {
                Output::Response(Err(error)) => {
                    return Err(Violation::new(
                        Promise::NoFailure,
                        format!("a request of device {device} failed: {error}"),
                    ));
                }
                Output::Event(Event::WriteSaved(write)) => {
                    self.record_write(device, write)?;
                    changed_names.extend(self.devices[device].observed.shown.keys().cloned());
                }
                Output::Event(Event::Checkpoint(checkpoint)) => {
                    let is_set = checkpoint.query_ids.iter().any(|id| set_ids.contains(id));
                    self.record_checkpoint(device, checkpoint, is_set, &mut changed_names)?
                }
                Output::Event(Event::Notification(changes)) => {
                    let mut pairs = Vec::new();
                    for change in changes {
                        changed_names.remove(&change.result.name);
                        pairs.push(self.record_result(device, change.result)?);
                    }
                    self.check_unchanged_results(device, &mut changed_names);
                    for (previous, shown) in pairs {
                        self.check_changed_result(device, previous.as_ref(), &shown);
                    }
                }
                Output::Event(Event::Replay { .. }) => self.coverage.record(Branch::Replay),
                _ => {}
            }
        }
        self.check_unchanged_results(device, &mut changed_names);
        Ok(())
    }

    /// The rows of these queries stayed as they were through a write, a rejection or a checkpoint.
    fn check_unchanged_results(&mut self, device: usize, names: &mut BTreeSet<Name>) {
        for name in std::mem::take(names) {
            let observed = &mut self.devices[device].observed;
            let Some(shown) = observed.shown.get_mut(&name).filter(|shown| shown.is_live) else {
                continue;
            };
            if let Some((position, watermark, user_id, plan)) = shown.next.take() {
                (shown.position, shown.watermark) = (Some(position), watermark);
                (shown.user_id, shown.plan) = (user_id, plan);
            }
            shown.write_count = observed.writes.len();
            shown.reported_count = observed.reported_cursors.len();
            let shown = shown.clone();
            let outcome = self.check_result(device, &shown);
            self.record_violation(outcome);
        }
    }

    fn record_checkpoint(
        &mut self,
        device: usize,
        checkpoint: AppliedCheckpoint,
        is_set: bool,
        names: &mut BTreeSet<Name>,
    ) -> Step {
        self.trace(format_args!("device {device} applies {checkpoint:?}"));
        let AppliedCheckpoint { position, watermark, query_ids, .. } = checkpoint;
        let (user_id, version) = self.get_binding(device, position)?;
        let observed = &mut self.devices[device].observed;
        // A large set may be behind the other queries, but not behind itself.
        let mut previous = observed.highest_position.filter(|_| !is_set);
        let named = observed
            .shown
            .values()
            .filter(|shown| shown.is_live && query_ids.contains(&shown.result.query_id));
        for name in Vec::from_iter(
            named
                .flat_map(|shown| self.application.list_subscribed_plans(&shown.plan.name))
                .map(|plan| plan.name.clone()),
        ) {
            let Some(shown) = observed.shown.get_mut(&name) else { continue };
            previous = previous.or(shown.position);
            let plan = self.application.versions[version].get_reference_plan(&name);
            shown.next = Some((position, watermark, user_id, plan));
            names.insert(name);
        }
        let is_reached =
            |other: Position| (other.epoch, other.lsn) <= (position.epoch, position.lsn);
        observed.record_progress(Some(position), watermark);
        ensure(previous.is_none_or(is_reached), Promise::P3, || {
            format!("device {device} moved from {previous:?} back to {position:?}")
        })
    }

    /// The claim and the application's version with which `device` was sent `position`.
    fn get_binding(&self, device: usize, position: Position) -> Result<(i64, usize), Violation> {
        self.oracle.bindings.get(&(device, position)).copied().ok_or_else(|| {
            Violation::new(Promise::P2, format!("no node sent {position:?} to device {device}"))
        })
    }

    /// Returns the query's previous result and the new one.
    fn record_result(
        &mut self,
        device: usize,
        result: Arc<QueryResult>,
    ) -> Result<(Option<Shown>, Shown), Violation> {
        let binding = result.position.map(|position| self.get_binding(device, position));
        let state = &mut self.devices[device];
        let (user_id, version) = binding.unwrap_or(Ok((state.user_id, state.version)))?;
        let (name, observed) = (result.name.clone(), &mut state.observed);
        observed.record_progress(result.position, result.watermark);
        // The device may retain a written row as this result has it.
        for write in observed.writes.iter_mut().skip(result.watermark as usize) {
            write.known_positions.extend(result.position);
            write.known_positions.dedup();
        }
        let previous = observed.shown.get(&name);
        let pending_rows = result.rows.iter().filter(|row| row.has_pending_writes());
        let retained_since = pending_rows.map(|row| row.get_key()).filter_map(|key| {
            let previous = previous.filter(|previous| previous.has_row(key))?;
            Some((key.to_vec(), previous.retained_since.get(key).copied().or(previous.position)?))
        });
        let continued =
            previous.filter(|previous| !previous.may_be_wiped && previous.user_id == user_id);
        let removed_keys = (continued.iter().flat_map(|item| item.result.rows.iter()))
            .map(|row| row.get_key())
            .filter(|&key| result.rows.iter().all(|row| row.get_key() != key));
        let shown = Shown {
            retained_since: Rc::new(retained_since.collect()),
            removed_keys: removed_keys.map(<[u8]>::to_vec).collect(),
            plan: self.application.versions[version].get_reference_plan(&name),
            user_id,
            position: result.position,
            watermark: result.watermark,
            result,
            write_count: observed.writes.len(),
            reported_count: observed.reported_cursors.len(),
            is_live: true,
            may_be_wiped: false,
            next: None,
        };
        let previous = observed.shown.insert(name, shown.clone());
        self.trace(format_args!("device {device} shows {shown}"));
        Ok((previous, shown))
    }

    fn check_changed_result(&mut self, device: usize, previous: Option<&Shown>, shown: &Shown) {
        let is_confirmed = shown.position.is_some();
        let has_pending_row = shown.result.rows.iter().any(|row| row.has_pending_writes());
        let is_derived = self
            .application
            .get_catalog()
            .find_query(&shown.plan.name)
            .is_some_and(|plan| plan.parent.is_some());
        for (is_reached, branch) in [
            (
                is_confirmed && previous.is_some_and(|previous| !previous.is_live),
                Branch::ShownFromStore,
            ),
            (shown.result.large_set.is_some() && has_pending_row, Branch::SetShownWithPendingWrite),
            (is_derived && has_pending_row, Branch::DerivedWithPendingWrite),
            (
                has_pending_row
                    && previous.is_some_and(|previous| previous.plan.id != shown.plan.id),
                Branch::PlanChangedWithPendingWrite,
            ),
        ] {
            self.coverage.record_if(is_reached, branch);
        }
        let continued = previous.filter(|previous| !previous.may_be_wiped);
        for outcome in [
            self.check_result(device, shown),
            self.check_stale_time(device, previous, shown),
            self.check_entering_rows(device, previous, shown),
            continued.map_or(Ok(()), |previous| self.check_continuity(device, previous, shown)),
        ] {
            self.record_violation(outcome);
        }
    }
}

impl std::fmt::Display for Shown {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let format_value = |value: &Value| match value {
            Value::Int(number) => number.to_string(),
            Value::Uuid(bytes) => format!("#{}", u128::from_be_bytes(*bytes)),
            Value::Text(text) => text.chars().take(12).collect(),
            other => format!("{other:?}"),
        };
        let rows = self.result.rows.iter().map(|row| {
            let values = Vec::from_iter(row.get_values().iter().map(format_value)).join(" ");
            format!("[{values}]{}", if row.has_pending_writes() { "*" } else { "" })
        });
        let rows = Vec::from_iter(rows).join(" ");
        let Self { position, watermark, write_count, .. } = self;
        write!(
            formatter,
            "{} {:?} at {position:?}, watermark {watermark} of {write_count}, complete {}, awaiting {}: {rows}",
            self.plan.name,
            self.result.status,
            self.result.is_complete,
            self.result.is_awaiting_confirmation
        )
    }
}
