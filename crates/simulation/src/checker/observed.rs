//! What one device has told its application.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use muster_device::{
    AppliedCheckpoint, Event, MutationId, Output, QueryId, QueryResult, SavedWrite,
};
use muster_plan::{MutationPlan, Name, QueryPlan, Value, bind_parameters, parse_arguments};
use muster_protocol::{Position, StreamCursor};

use super::ensure;
use crate::catalog::{DERIVED_QUERY, WIDE_QUERY, get_catalog};
use crate::world::{Step, World};
use crate::{Branch, Promise, Violation};

#[derive(Clone)]
pub(crate) struct Write {
    pub cursor: StreamCursor,
    pub plan: Arc<MutationPlan>,
    pub parameters: Vec<Value>,
    /// When the store first reported its rejection. A restore of the device can take this back.
    pub reported_at: Option<std::time::Duration>,
}

/// The last result of a query, with the position that later checkpoints have given it.
#[derive(Clone)]
pub(crate) struct Shown {
    pub plan: &'static QueryPlan,
    pub result: Arc<QueryResult>,
    pub position: Option<Position>,
    pub watermark: MutationId,
    /// The number of writes that were saved when the rows were shown.
    pub write_count: usize,
    /// False after a restart or an unsubscription, until the query shows a result again.
    pub is_live: bool,
    /// The device may have been revoked since, so the next result need not continue this one.
    may_be_wiped: bool,
}

#[derive(Default)]
pub(crate) struct Observed {
    /// The write with id `n` has index `n - 1`.
    pub writes: Vec<Write>,
    pub unacknowledged_ids: BTreeSet<MutationId>,
    /// Not counting the confirmations of large sets.
    pub checkpoint_count: u64,
    pub(super) shown: BTreeMap<Name, Shown>,
    pub(super) derived_result: Option<Arc<QueryResult>>,
    /// Every write that the application was told is rejected, before a restore too.
    pub(super) reported_cursors: Vec<StreamCursor>,

    highest_position: Option<Position>,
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

    pub fn handle_restart(&mut self) {
        self.shown.values_mut().for_each(|shown| shown.is_live = false);
        self.unacknowledged_ids.clear();
        self.derived_result = None;
    }

    pub fn expect_wipe(&mut self) {
        self.shown.values_mut().for_each(|shown| shown.may_be_wiped = true);
    }

    pub fn handle_unsubscription(&mut self, name: &Name) {
        self.derived_result.take_if(|_| &**name == WIDE_QUERY);
        self.shown.entry(name.clone()).and_modify(|shown| shown.is_live = false);
    }

    pub fn forget_memberships(&mut self) {
        self.shown.clear();
    }

    pub fn restore_writes(&mut self, writes: Vec<Write>) {
        (self.writes, self.highest_position) = (writes, None);
        self.forget_memberships();
    }
}

impl World {
    pub fn record_write(&mut self, device: usize, write: SavedWrite) -> Step {
        let state = &mut self.devices[device];
        let plan = get_catalog()
            .find_mutation(&write.name)
            .expect("the workload uses the catalog")
            .clone();
        let claims = serde_json::Map::from_iter([("user_id".to_owned(), state.user_id.into())]);
        let parameters = parse_arguments(&plan.parameters, &write.arguments)
            .and_then(|values| bind_parameters(&plan.parameters, values, &claims));
        let cursor = StreamCursor { stream_id: write.stream_id, sequence: write.sequence };
        state.observed.writes.push(Write {
            cursor,
            plan,
            parameters: parameters.expect("the workload makes valid arguments"),
            reported_at: None,
        });
        let expected = state.observed.writes.len() as u64;
        ensure(write.mutation_id == expected, Promise::P1, || {
            format!("device {device} saved write {}, expected {expected}", write.mutation_id)
        })
    }

    pub fn check_outputs(&mut self, device: usize, outputs: Vec<Output>) -> Step {
        let mut changed_names = BTreeSet::new();
        let set_ids = self.devices[device].observed.find_set_ids(&outputs);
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
                    for change in changes {
                        changed_names.remove(&change.result.name);
                        self.record_result(device, change.result)?;
                    }
                    self.check_unchanged_results(device, &mut changed_names)?;
                    self.check_derived_result(device)?;
                }
                Output::Event(Event::Rejection(report)) => self.check_rejection(device, &report)?,
                Output::Event(Event::Replay { .. }) => self.coverage.record(Branch::Replay),
                _ => {}
            }
        }
        self.check_unchanged_results(device, &mut changed_names)
    }

    /// The rows of these queries stayed as they were through a write or a checkpoint.
    fn check_unchanged_results(&mut self, device: usize, names: &mut BTreeSet<Name>) -> Step {
        for name in std::mem::take(names) {
            let observed = &mut self.devices[device].observed;
            let Some(shown) = observed.shown.get_mut(&name).filter(|shown| shown.is_live) else {
                continue;
            };
            shown.write_count = observed.writes.len();
            let shown = shown.clone();
            self.check_result(device, &shown)?;
        }
        Ok(())
    }

    fn record_checkpoint(
        &mut self,
        device: usize,
        checkpoint: AppliedCheckpoint,
        is_set: bool,
        names: &mut BTreeSet<Name>,
    ) -> Step {
        self.trace(format_args!("device {device} applies {checkpoint:?}"));
        let AppliedCheckpoint { position, watermark, query_ids } = checkpoint;
        let observed = &mut self.devices[device].observed;
        observed.checkpoint_count += u64::from(!is_set);
        // A large set may be behind the other queries, but not behind itself.
        let mut previous = observed.highest_position.filter(|_| !is_set);
        for (name, shown) in observed
            .shown
            .iter_mut()
            .filter(|(_, shown)| shown.is_live && query_ids.contains(&shown.result.query_id))
        {
            previous = previous.or(shown.position);
            (shown.position, shown.watermark) = (Some(position), watermark);
            names.insert(name.clone());
        }
        let is_reached =
            |other: Position| (other.epoch, other.lsn) <= (position.epoch, position.lsn);
        if observed.highest_position.is_none_or(is_reached) {
            observed.highest_position = Some(position);
        }
        ensure(previous.is_none_or(is_reached), Promise::P3, || {
            format!("device {device} moved from {previous:?} back to {position:?}")
        })
    }

    fn record_result(&mut self, device: usize, result: Arc<QueryResult>) -> Step {
        let (name, observed) = (result.name.clone(), &mut self.devices[device].observed);
        if &*name == DERIVED_QUERY {
            let is_subscribed = observed.shown.get(WIDE_QUERY).is_some_and(|parent| parent.is_live);
            observed.derived_result = is_subscribed.then_some(result);
            return Ok(());
        }
        let shown = Shown {
            plan: get_catalog().find_query(&name).expect("the workload uses the catalog"),
            position: result.position,
            watermark: result.watermark,
            result,
            write_count: observed.writes.len(),
            is_live: true,
            may_be_wiped: false,
        };
        let previous = observed.shown.insert(name.clone(), shown.clone());
        self.trace(format_args!("device {device} shows {shown}"));
        self.coverage.record_if(
            shown.position.is_some() && previous.as_ref().is_some_and(|previous| !previous.is_live),
            Branch::ShownFromStore,
        );
        self.coverage.record_if(
            shown.result.large_set.is_some()
                && shown.result.rows.iter().any(|row| row.has_pending_writes()),
            Branch::SetShownWithPendingWrite,
        );
        self.check_result(device, &shown)?;
        previous
            .filter(|previous| !previous.may_be_wiped)
            .map_or(Ok(()), |previous| self.check_continuity(device, &previous, &shown))
    }
}

impl std::fmt::Display for Shown {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let rows: Vec<_> = self
            .result
            .rows
            .iter()
            .map(|row| {
                (
                    Vec::from_iter(
                        row.get_values().iter().filter(|value| !matches!(value, Value::Text(_))),
                    ),
                    row.has_pending_writes(),
                )
            })
            .collect();
        let Self { position, watermark, write_count, .. } = self;
        write!(
            formatter,
            "{} {:?} at {position:?}, watermark {watermark} of {write_count}: {rows:?}",
            self.plan.name, self.result.status
        )
    }
}
