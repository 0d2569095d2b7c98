//! Has PostgreSQL run a query again when a change can have affected its result.
//!
//! A result is that of one snapshot. It is staged until a barrier shows that every commit in it is durable
//! and released, and then becomes the view's entries. On a busy table it is outdated by then, so a view also has
//! an [`Omission`]. A session sends such a result only if it has all the writes that its device has seen confirmed.

mod budget;
mod entries;
mod watchers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use muster_plan::{QueryPlan, Value};
use muster_protocol::Position;
use muster_stream::{
    Change, FetchError, FetchLimits, FetchPriority, FetchRequest, Owner, SchedulingClass,
    SliceRequest, Snapshot, Transaction,
};

use self::budget::QUICK_RUN_DURATION;
pub use self::budget::ReexecutionBudget;
use self::watchers::{Watchers, is_affected};
use crate::encoder::EncodedFetch;
use crate::error::ViewError;
use crate::ids::ViewId;
use crate::maintainer::Maintainer;

/// The least time between the starts of two runs of one view.
const RUN_INTERVAL_MIN: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A view without a result passes those that have waited for less than this.
const FIRST_RUN_PRIORITY: Duration = Duration::from_secs(5);
/// The budget does not apply once no row of the application has changed for this long.
const IDLE_DELAY: Duration = Duration::from_secs(10);
/// An engine has one run at a time, apart from this many that have taken longer than [`QUICK_RUN_DURATION`].
const SLOW_RUN_COUNT_MAX: usize = 2;
/// The engine's thread compares each result with the last.
const ROW_COUNT_MAX: usize = 50_000;

/// The first commit that a result lacks and that can have affected it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Omission {
    pub position: Position,
    /// The result has every commit from before this time.
    pub time: Duration,
}

pub(crate) struct Reexecutions {
    states: HashMap<ViewId, State>,
    watchers: Watchers,
    queue: BTreeSet<(Duration, ViewId)>,
    /// By the id of the fetch.
    runs: BTreeMap<u64, Run>,
    /// In the order of their barriers.
    staged_views: VecDeque<(u64, ViewId)>,
    budget: ReexecutionBudget,
    /// When the stream last had a change to a table of the application.
    changed_at: Duration,
}

struct State {
    plan: Arc<QueryPlan>,
    parameters: Arc<[Value]>,
    phase: Phase,
    /// That of the view's entries.
    omission: Option<Omission>,
    /// When the last run started.
    started_at: Duration,
    scheduling_class: SchedulingClass,
    /// Its last run was.
    is_slow: bool,
    has_result: bool,
}

enum Phase {
    /// With its time in the queue.
    Queued(Duration),
    Running,
    Staged(StagedResult),
    /// The view has the result, which lacks no commit.
    Current,
}

struct StagedResult {
    barrier: u64,
    snapshot: Snapshot,
    rows: Vec<Vec<Value>>,
    omission: Option<Omission>,
}

struct Run {
    view: ViewId,
    owner: Owner,
    started_at: Duration,
    /// The database was idle when it started.
    is_idle: bool,
}

impl Reexecutions {
    pub fn new(budget: ReexecutionBudget) -> Self {
        let (states, watchers, queue, runs, staged_views, changed_at) = Default::default();
        Self { states, watchers, queue, runs, staged_views, budget, changed_at }
    }

    pub fn add_view(
        &mut self,
        id: ViewId,
        plan: &Arc<QueryPlan>,
        parameters: &Arc<[Value]>,
        now: Duration,
    ) {
        if self.states.contains_key(&id) {
            return;
        }
        let (plan, parameters, started_at) = (plan.clone(), parameters.clone(), Duration::ZERO);
        let (phase, scheduling_class) = (Phase::Running, SchedulingClass::Single);
        self.states.insert(
            id,
            State {
                plan,
                parameters,
                phase,
                omission: None,
                started_at,
                scheduling_class,
                is_slow: false,
                has_result: false,
            },
        );
        self.queue_view(id, now.saturating_sub(FIRST_RUN_PRIORITY));
    }

    /// A run in flight continues, so that the budget pays for it.
    pub fn remove_view(&mut self, id: ViewId) {
        let Some(state) = self.states.remove(&id) else { return };
        self.watchers.remove_view(id, &state.plan, &state.parameters);
        if let Phase::Queued(time) = state.phase {
            self.queue.remove(&(time, id));
        }
        self.runs
            .values_mut()
            .filter(|run| run.view == id)
            .for_each(|run| run.view = ViewId::default());
    }

    pub fn get_omission(&self, id: ViewId) -> Option<Omission> {
        self.states.get(&id)?.omission
    }

    pub fn get_owner(&self, fetch_id: u64) -> Option<Owner> {
        Some(self.runs.get(&fetch_id)?.owner.clone())
    }

    pub fn get_oldest_fetch_id(&self) -> Option<u64> {
        self.runs.keys().next().copied()
    }

    fn queue_view(&mut self, id: ViewId, time: Duration) {
        let Some(state) = self.states.get_mut(&id) else { return };
        if let Phase::Queued(earlier) = std::mem::replace(&mut state.phase, Phase::Queued(time)) {
            self.queue.remove(&(earlier, id));
        }
        self.queue.insert((time, id));
    }

    /// Discards the results that no barrier has covered, because a failover may have lost their commits.
    pub fn restart_runs(&mut self, now: Duration) {
        let running = std::mem::take(&mut self.runs).into_values().map(|run| run.view);
        let staged = std::mem::take(&mut self.staged_views).into_iter().map(|(_, id)| id);
        running.chain(staged).for_each(|id| self.queue_view(id, now));
    }

    /// The stream had every commit from before `released_time` when it released `transaction`.
    pub fn handle_transaction(
        &mut self,
        transaction: &Transaction,
        released_time: Duration,
        now: Duration,
    ) {
        if transaction.changes.iter().any(|change| &*change.get_table().schema != "muster") {
            self.changed_at = now;
        }
        if self.states.is_empty() {
            return;
        }
        let mut staged_ids = Vec::new();
        for change in &transaction.changes {
            for id in self.watchers.take_views(change) {
                let Some(state) = self.states.get_mut(&id) else { continue };
                let omission = Omission {
                    position: transaction.position,
                    time: released_time.max(state.started_at),
                };
                match &mut state.phase {
                    Phase::Current => {
                        state.omission = Some(omission);
                        let time = now.max(state.started_at + RUN_INTERVAL_MIN);
                        self.queue_view(id, time);
                    }
                    Phase::Staged(result) => {
                        if !result.snapshot.is_visible(transaction.xid) {
                            result.omission.get_or_insert(omission);
                        }
                        staged_ids.push(id);
                    }
                    Phase::Queued(_) | Phase::Running => {}
                }
            }
        }
        for id in staged_ids {
            let state = &self.states[&id];
            let is_seen = matches!(&state.phase, Phase::Staged(result) if result.snapshot.is_visible(transaction.xid));
            match !is_seen && has_invalidation(transaction, state) {
                true => self.queue_view(id, now),
                false => self.watchers.add_view(id, &state.plan, &state.parameters),
            }
        }
    }

    /// When the next run can start.
    pub fn get_deadline(&self) -> Option<Duration> {
        let &(time, _) = self.queue.first().filter(|_| self.runs.len() <= SLOW_RUN_COUNT_MAX)?;
        let slot_time = self.runs.values().map(|run| run.started_at + QUICK_RUN_DURATION).max();
        let budget_time = self.budget.get_node_time(false).min(self.get_idle_time());
        Some(time.max(budget_time).max(slot_time.unwrap_or_default()))
    }

    /// From when on the database counts as idle, unless a row changes before.
    fn get_idle_time(&self) -> Duration {
        self.changed_at + IDLE_DELAY
    }

    /// When the budget admits a run of `state` for `owner`. On an idle database a view needs only one more run, so
    /// that is free. A device can ask for any number of first runs, so its owner always pays for those.
    fn get_admission_time(&self, state: &State, owner: &Owner) -> Duration {
        let node_time = self.budget.get_node_time(state.is_slow).min(self.get_idle_time());
        let owner_time = self.budget.get_owner_time(owner);
        node_time.max(if state.has_result {
            owner_time.min(self.get_idle_time())
        } else {
            owner_time
        })
    }

    fn charge_run(&mut self, run: &Run, duration: Duration, now: Duration) {
        let state = self.states.get_mut(&run.view);
        if !run.is_idle {
            self.budget.charge_node(duration, now);
        }
        if !run.is_idle || state.as_ref().is_none_or(|state| !state.has_result) {
            self.budget.charge_owner(&run.owner, duration, now);
        }
        state.into_iter().for_each(|state| state.is_slow = duration > QUICK_RUN_DURATION);
    }
}

/// `TRUNCATE` and a rewrite of a table also empty it for an earlier snapshot.
fn has_invalidation(transaction: &Transaction, state: &State) -> bool {
    let mut invalidations =
        transaction.changes.iter().filter(|change| matches!(change, Change::Invalidate(_)));
    invalidations.any(|change| is_affected(&state.plan, &state.parameters, change))
}

impl Maintainer {
    pub fn poll_reexecution(&mut self, now: Duration) -> Option<FetchRequest> {
        loop {
            self.position
                .and(self.registry.reexecutions.get_deadline())
                .filter(|&deadline| deadline <= now)?;
            let &(_, view) = self.registry.reexecutions.queue.first()?;
            if self.registry.get_subscribers(view).is_empty() {
                self.registry.clear_view(view);
                continue;
            }
            let owner = self.registry.get_owner(view);
            let reexecutions = &mut self.registry.reexecutions;
            let time = reexecutions.get_admission_time(reexecutions.states.get(&view)?, &owner);
            if time > now {
                reexecutions.queue_view(view, time);
                continue;
            }
            reexecutions.queue.pop_first();
            let is_idle = reexecutions.get_idle_time() <= now;
            let state = reexecutions.states.get_mut(&view)?;
            (state.phase, state.started_at) = (Phase::Running, now);
            let id = self.dispatcher.next_id;
            self.dispatcher.next_id += 1;
            reexecutions.runs.insert(id, Run { view, owner, started_at: now, is_idle });
            return Some(FetchRequest {
                id,
                plan: state.plan.clone(),
                source: 0,
                lookup_columns: Vec::new(),
                order: Vec::new(),
                row_limit: Some(ROW_COUNT_MAX + 1),
                limits: FetchLimits {
                    scheduling_class: state.scheduling_class,
                    byte_count_max: self.options.view_byte_count_max,
                    priority: FetchPriority::Background,
                    ..FetchLimits::default()
                },
                slices: vec![SliceRequest {
                    parameters: state.parameters.clone(),
                    lookup_values: Vec::new(),
                }],
            });
        }
    }

    /// The engine's time is that of its last step, so a run ends at the next one.
    pub fn finish_reexecutions(&mut self, now: Duration) {
        for (id, result, duration) in std::mem::take(&mut self.reexecution_results) {
            let Some(run) = self.registry.reexecutions.runs.remove(&id) else { continue };
            self.registry.reexecutions.charge_run(&run, duration, now);
            match result {
                Ok(result) => self.stage_result(&run, result, now),
                Err(FetchError::Query(message)) => {
                    self.registry.fail_view(run.view, &ViewError::Query(message))
                }
                Err(FetchError::Outdated) => {
                    self.registry.fail_view(run.view, &ViewError::Outdated)
                }
                Err(FetchError::TooLarge) => self.registry.fail_view(
                    run.view,
                    &ViewError::TooManyBytes(self.options.view_byte_count_max),
                ),
                Err(error @ (FetchError::Preempted | FetchError::Transient(_))) => {
                    let reexecutions = &mut self.registry.reexecutions;
                    let state = reexecutions
                        .states
                        .get_mut(&run.view)
                        .filter(|_| matches!(error, FetchError::Preempted));
                    state
                        .into_iter()
                        .for_each(|state| state.scheduling_class = SchedulingClass::Slow);
                    reexecutions.queue_view(run.view, now + RETRY_DELAY);
                }
            }
        }
    }

    fn stage_result(&mut self, run: &Run, mut result: EncodedFetch, now: Duration) {
        let rows = result.unencoded_slices.pop().unwrap_or_default();
        if rows.len() > ROW_COUNT_MAX {
            let message = format!(
                "its result has more than {ROW_COUNT_MAX} rows, and PostgreSQL runs it again after each change; add a LIMIT"
            );
            return self.registry.fail_view(run.view, &ViewError::Query(message));
        }
        let is_in_epoch = self.position.is_some_and(|position| position.epoch == result.epoch);
        let invisible = is_in_epoch
            .then(|| self.buffer.get_invisible(&result.snapshot, self.dispatcher.next_id))
            .flatten();
        let reexecutions = &mut self.registry.reexecutions;
        let Some(state) = reexecutions.states.get_mut(&run.view) else { return };
        let Some(invisible) = invisible.filter(|invisible| {
            !invisible.iter().any(|transaction| has_invalidation(transaction, state))
        }) else {
            return reexecutions.queue_view(run.view, now + RETRY_DELAY);
        };
        let is_omitted = |transaction: &&Arc<Transaction>| {
            transaction
                .changes
                .iter()
                .any(|change| is_affected(&state.plan, &state.parameters, change))
        };
        let omitted = invisible.iter().find(is_omitted);
        let omission = omitted
            .map(|transaction| Omission { position: transaction.position, time: run.started_at });
        let barrier = self.barriers.request();
        state.phase =
            Phase::Staged(StagedResult { barrier, snapshot: result.snapshot, rows, omission });
        if now < run.started_at + QUICK_RUN_DURATION {
            state.scheduling_class = SchedulingClass::Single;
        }
        reexecutions.watchers.add_view(run.view, &state.plan, &state.parameters);
        reexecutions.staged_views.push_back((barrier, run.view));
    }

    /// Gives the views their staged results whose barriers are released.
    pub fn install_reexecutions(&mut self) {
        let registry = &mut self.registry;
        while let Some((barrier, id)) = registry
            .reexecutions
            .staged_views
            .pop_front_if(|(barrier, _)| self.barriers.is_released(*barrier))
        {
            let Some(state) = registry.reexecutions.states.get_mut(&id) else { continue };
            let rows = match &mut state.phase {
                Phase::Staged(result) if result.barrier == barrier => {
                    state.omission = result.omission;
                    std::mem::take(&mut result.rows)
                }
                _ => continue,
            };
            (state.phase, state.has_result) = (Phase::Current, true);
            if state.omission.is_some() {
                let time = registry.now.max(state.started_at + RUN_INTERVAL_MIN);
                registry.reexecutions.queue_view(id, time);
            }
            registry.update_view(id, |view, _| {
                let previous = view.versions.get_latest().cloned();
                let previous = previous.as_ref().map_or(&[][..], |version| &version.entries);
                view.replace_entries(entries::create_entries(&view.program, rows, previous)?);
                Ok(true)
            });
            // A session may have left the same rows behind for their omission.
            registry.wake_subscribers(id);
        }
    }
}
