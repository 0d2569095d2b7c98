//! Reads one device's log. It checks what needs no SQL (watermarks, monotonicity, reports), and
//! lists the results and the claims that PostgreSQL must confirm.

mod freshness;
mod holds;
mod observation;
mod observer;
mod writes;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use freshness::Freshness;
pub(crate) use observation::{Observation, Overlay, Position, Snapshot, Step};
pub(crate) use writes::{Write, WriteContext};

use crate::claims::Claim;
use crate::connection::{Row, Rows};
use crate::error::{CheckError, Result};
use crate::history::State;
use crate::interface::{CheckReport, Rule};
use crate::log::{
    self, Event, JsonObject, LinkEvent, LocalId, Record, ShownResult, Start, Status, StoreOrigin,
    SubscriptionId,
};
use crate::shard::{Shard, View, merge_parameters};

/// A commit takes its timestamp before it is in the WAL, and the clocks of hosts differ.
const COMMIT_TIME_TOLERANCE_US: u64 = 1_000_000;

/// One for the lists, and one for each large set.
const STEP_CHECKPOINT_COUNT_MAX: usize = 16;

/// Why a result must be observed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// The query's own checkpoint may follow in the same step.
    Rejection,
    /// A checkpoint or a write.
    OwnChange,
}

pub(crate) struct DeviceRecord {
    pub start: Start,
    /// Every write, those of wiped stores too.
    pub writes: Vec<Arc<Write>>,
    pub observations: Vec<Observation>,
    pub final_results: Vec<Observation>,
    pub claims: Vec<Claim>,
    pub report: CheckReport,
}

struct Subscription {
    view: Arc<View>,
    /// Its position and watermark follow checkpoints too.
    last_result: Option<ShownResult>,
    rows: Option<Rows>,
    /// The last observed result.
    snapshot: Option<Arc<Snapshot>>,
}

/// What the device's store holds. It outlives a process.
#[derive(Default)]
struct Store {
    /// In order.
    writes: Vec<Arc<Write>>,
    reported_ids: HashSet<LocalId>,
    /// The last write whose verdict is stored.
    decided_id: LocalId,
    /// `decided_id` at the last notification.
    notified_id: LocalId,
    /// `notified_id` when the application last made a write.
    attempt_notified_id: LocalId,
    /// The newest position of any checkpoint.
    newest_position: Position,
    checkpoint_count: u64,
    /// By view: its last observed result, whether or not it is still subscribed.
    snapshots: HashMap<usize, Arc<Snapshot>>,
    /// By view, also for one that only its derived views keep open: see [`Overlay::parent_steps`].
    steps: HashMap<usize, Vec<Step>>,
    /// The views that must have a membership, because they have been subscribed since their last.
    confirmed_view_ids: HashSet<usize>,
}

struct Reader<'a> {
    shard: &'a Shard,
    output: DeviceRecord,
    time_us: u64,
    claims: JsonObject,
    store: Store,
    subscriptions: BTreeMap<SubscriptionId, Subscription>,
    /// By view.
    observation_counts: HashMap<usize, usize>,
    freshness: Freshness,
    /// What the next checkpoint must include, because it was committed before the link returned.
    required_state: State,
    /// The subscriptions that a checkpoint, a rejection or a write concerned, until its notification.
    unobserved_ids: BTreeMap<SubscriptionId, Cause>,
    /// The last list of pending writes, shared by the observations that have the same one.
    pending: Arc<[Arc<Write>]>,
    has_finished: bool,
}

/// `records` begins with `start`.
pub(crate) fn read_device(
    shard: &Shard,
    start: Start,
    records: Vec<Record>,
) -> Result<DeviceRecord> {
    let mut writes = writes::list_writes(shard, &records)?.into_iter().peekable();
    let mut reader = Reader {
        shard,
        time_us: 0,
        claims: JsonObject::new(),
        store: Store::default(),
        subscriptions: BTreeMap::new(),
        observation_counts: HashMap::new(),
        freshness: Freshness::default(),
        required_state: 0,
        unobserved_ids: BTreeMap::new(),
        pending: Arc::default(),
        has_finished: false,
        output: DeviceRecord {
            start,
            writes: Vec::new(),
            observations: Vec::new(),
            final_results: Vec::new(),
            claims: Vec::new(),
            report: CheckReport::default(),
        },
    };
    let mut records = records.into_iter();
    let mut index = 0;
    while let Some(Record { time_us, event }) = records.next() {
        match event {
            Event::WriteSaved { .. } => reader.observe_results(&[]),
            // One step can apply checkpoints to different queries, and notifies after the last.
            Event::Checkpoint { ref subscriptions, .. } => {
                let later = records.as_slice().iter().map_while(|record| match &record.event {
                    Event::Checkpoint { subscriptions, .. } => Some(subscriptions),
                    _ => None,
                });
                let mut ids =
                    subscriptions.iter().chain(later.take(STEP_CHECKPOINT_COUNT_MAX).flatten());
                if ids.any(|id| reader.unobserved_ids.get(id) == Some(&Cause::OwnChange)) {
                    reader.observe_results(&[]);
                }
            }
            // The killed process may not have logged its last notification.
            Event::Start(_) => reader.unobserved_ids.clear(),
            // The step that stores a rejection may report it after its notification.
            Event::Notification(_) => {
                let ids = records.as_slice().iter().map_while(|record| match record.event {
                    Event::Rejection { local_id, .. } => Some(local_id),
                    _ => None,
                });
                reader.store_verdicts(ids.max().unwrap_or(0));
            }
            _ => {}
        }
        reader.time_us = time_us;
        if let Some((_, write)) = writes.next_if(|(write_index, _)| *write_index == index) {
            reader.add_write(write);
        }
        reader.handle_event(event)?;
        index += 1;
    }
    if !reader.has_finished {
        reader.add_violation(Rule::Convergence, "the device did not log its final results".into());
    }
    let Reader { store, mut output, .. } = reader;
    writes::check_outcomes(&store.writes, &store.reported_ids, &mut output.report);
    Ok(output)
}

impl Store {
    fn get_writes_after(&self, id: LocalId) -> &[Arc<Write>] {
        &self.writes[self.writes.partition_point(|write| write.local_id <= id)..]
    }

    /// The last write that is decided in `state`.
    fn get_watermark(&self, state: State) -> LocalId {
        let decided_count = self.writes.partition_point(|write| write.decided_state <= state);
        self.writes[..decided_count].last().map_or(0, |write| write.local_id)
    }

    /// A membership reflects exactly the writes that were decided at its position.
    fn find_watermark_problem(&self, Position { state, watermark }: Position) -> Option<String> {
        let expected = self.get_watermark(state);
        (watermark != expected).then(|| {
            format!("has watermark {watermark}, but the last write decided there is {expected}")
        })
    }
}

impl Reader<'_> {
    fn add_violation(&mut self, rule: Rule, message: String) {
        self.output.report.add_violation(rule, self.output.start.device, self.time_us, message);
    }

    fn handle_event(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Start(start) => self.restart(start),
            Event::Subscribe { subscription, query, arguments, .. } => {
                let view =
                    self.shard.get_view(&query, merge_parameters(arguments, &self.claims))?;
                let state = Subscription { view, last_result: None, rows: None, snapshot: None };
                self.subscriptions.insert(subscription, state);
            }
            Event::Unsubscribe { subscription } => {
                if let Some(subscription) = self.subscriptions.remove(&subscription) {
                    self.store.confirmed_view_ids.remove(&subscription.view.id);
                }
            }
            Event::Checkpoint { position, watermark, subscriptions, held } => {
                held.into_iter().for_each(|id| self.check_hold(id, watermark));
                self.handle_checkpoint(position, watermark, subscriptions);
            }
            Event::WriteAttempt { .. } => self.store.attempt_notified_id = self.store.notified_id,
            Event::Notification(results) => {
                self.store.notified_id = self.store.decided_id;
                let ids = Vec::from_iter(results.iter().map(|result| result.subscription));
                self.output.report.results_shown += ids.len() as u64;
                results.into_iter().try_for_each(|result| self.store_result(result))?;
                self.observe_results(&ids);
            }
            Event::Rejection { local_id, code, .. } => self.handle_rejection(local_id, &code),
            Event::Link(LinkEvent::Up) => {
                let time_us = self.time_us.saturating_sub(COMMIT_TIME_TOLERANCE_US);
                self.required_state = self.shard.history.get_state_at(time_us);
            }
            Event::Probe { expired } => {
                let current =
                    Vec::from_iter(self.subscriptions.iter().filter_map(|(id, subscription)| {
                        let is_current = subscription.last_result.as_ref()?.status
                            == Status::Current
                            && !expired.contains(id);
                        self.create_snapshot(subscription).filter(|_| is_current)
                    }));
                let history = &self.shard.history;
                self.freshness.handle_probe(history, self.time_us, &current, &mut self.output);
            }
            Event::Final(results) => self.handle_final_results(results)?,
            _ => {}
        }
        Ok(())
    }

    fn restart(&mut self, start: Start) {
        if start.store != StoreOrigin::Kept {
            let last_kept_id = writes::get_last_kept_id(start.store);
            let Store { mut writes, mut reported_ids, .. } = std::mem::take(&mut self.store);
            writes.retain(|write| write.local_id <= last_kept_id);
            reported_ids.retain(|&id| id <= last_kept_id);
            self.store = Store { writes, reported_ids, ..Store::default() };
        }
        self.subscriptions.clear();
        (self.claims, self.has_finished) = (start.claims, false);
    }

    /// The results that `write` can change must be observed, whether or not they are notified.
    fn expect_results(&mut self, write: &Write, cause: Cause) {
        let affected =
            self.subscriptions.iter().filter(|(_, s)| write.affects_query(&s.view.query));
        for (&id, _) in affected {
            let own = self.unobserved_ids.entry(id).or_insert(cause);
            *own = cause.max(*own);
        }
    }

    fn add_write(&mut self, write: Arc<Write>) {
        let undecided = self.store.get_writes_after(self.store.decided_id);
        let mut rejected = undecided.iter().filter(|earlier| earlier.is_rejected());
        if let Some(earlier) = rejected.find(|earlier| write.reads_value_of(earlier)) {
            write.rests_on.get_or_init(|| earlier.local_id);
        }
        let mut unshown = self.store.get_writes_after(self.store.attempt_notified_id).iter();
        write.follows_unshown_rejection.get_or_init(|| {
            unshown.any(|earlier| earlier.is_rejected() && write.reads_value_of(earlier))
        });
        let snapshots = self.subscriptions.values().filter_map(|s| s.snapshot.as_ref());
        let results = Vec::from_iter(snapshots.clone().filter(|s| s.rows.is_some()).cloned());
        let mut positions = BTreeSet::new();
        if !results.is_empty() {
            positions.extend(snapshots.map(|result| result.get_position()));
            let watermark_min = positions.iter().map(|position| position.watermark).min();
            let earlier = self.store.get_writes_after(watermark_min.unwrap_or(0)).iter();
            let related = earlier.filter(|earlier| earlier.shares_argument(&write));
            let contexts = related.filter_map(|earlier| earlier.context.get());
            positions.extend(contexts.flat_map(|context| &context.image_positions));
        }
        write.context.get_or_init(|| WriteContext {
            results,
            image_positions: Vec::from_iter(positions),
            previous: self.store.writes.last().cloned(),
        });
        self.expect_results(&write, Cause::OwnChange);
        self.output.writes.push(write.clone());
        self.store.writes.push(write);
    }

    /// Verdicts are stored in order, so the store has those of all writes up to `last_id`.
    fn store_verdicts(&mut self, last_id: LocalId) {
        let undecided = self.store.get_writes_after(self.store.decided_id).iter();
        let decided = undecided.take_while(|write| write.local_id <= last_id);
        for write in Vec::from_iter(decided.filter(|write| write.is_rejected()).cloned()) {
            self.expect_results(&write, Cause::Rejection);
        }
        self.store.decided_id = self.store.decided_id.max(last_id);
    }

    fn handle_rejection(&mut self, local_id: LocalId, code: &str) {
        let write = self.store.writes.iter().rfind(|write| write.local_id == local_id);
        if write.is_none_or(|write| write.rejection_code.as_deref() != Some(code)) {
            let message = format!(
                "write {local_id} was reported as rejected with {code}, but the database has no \
                 such rejection"
            );
            self.add_violation(Rule::ExactlyOnce, message);
        }
        self.store.reported_ids.insert(local_id);
        self.store_verdicts(local_id);
    }

    fn handle_checkpoint(
        &mut self,
        position: log::Position,
        watermark: LocalId,
        ids: Vec<SubscriptionId>,
    ) {
        let state = self.shard.history.get_state(position);
        if let Some(problem) = self.store.find_watermark_problem(Position { state, watermark }) {
            let message = format!("the checkpoint at {position:?} {problem}");
            self.add_violation(Rule::Watermark, message);
        }
        if state < self.required_state {
            let message = format!(
                "the checkpoint at {position:?} lacks {} transactions that were committed before \
                 the link returned",
                self.required_state - state
            );
            self.add_violation(Rule::Progress, message);
        }
        let newest_state = self.store.newest_position.state;
        for id in &ids {
            let Some(Subscription { view, last_result: Some(result), .. }) =
                self.subscriptions.get_mut(id)
            else {
                continue;
            };
            if result.position.is_some() {
                (result.position, result.watermark) = (Some(position), watermark);
            } else if !view.query.is_row_local
                && view.get_version(state) < view.get_version(newest_state)
            {
                // Only a large set may start behind the other queries.
                let message =
                    format!("{view} starts at {position:?}, before an applied checkpoint");
                self.add_violation(Rule::Progress, message);
            }
        }
        self.store.newest_position = self.store.newest_position.max(Position { state, watermark });
        self.store.checkpoint_count += 1;
        self.store_verdicts(watermark);
        self.unobserved_ids.extend(ids.into_iter().map(|id| (id, Cause::OwnChange)));
    }

    fn store_result(&mut self, mut result: ShownResult) -> Result<()> {
        let (id, device) = (result.subscription, self.output.start.device);
        self.store_verdicts(result.watermark);
        let subscription = (self.subscriptions.get_mut(&id)).ok_or_else(|| {
            CheckError::Input(format!("device {device} has no subscription {id}"))
        })?;
        match result.delta.take() {
            Some(delta) if subscription.rows.is_some() && delta == Default::default() => {}
            Some(delta) => {
                let key_columns = subscription.view.query.key_columns.as_deref();
                let last_rows = subscription.rows.iter().flat_map(|rows| rows.iter().cloned());
                let rows = delta.apply(last_rows, |row| Row::new(row, key_columns));
                subscription.rows = Some(rows.into());
            }
            None => subscription.rows = None,
        }
        subscription.last_result = Some(result);
        Ok(())
    }

    fn handle_final_results(&mut self, results: Vec<ShownResult>) -> Result<()> {
        self.observe_results(&[]);
        self.has_finished = true;
        for mut result in results {
            let (id, status) = (result.subscription, result.status);
            // Without a digest only the position is checked, and a checkpoint that changes no row
            // advances it without a new result.
            let last_result = self.subscriptions.get(&id).and_then(|s| s.last_result.as_ref());
            if let Some(last) = last_result.filter(|_| result.digest.is_none()) {
                result.position = result.position.and(last.position);
            }
            self.store_result(result)?;
            let Some(result) = self.create_snapshot(&self.subscriptions[&id]) else {
                let view = &self.subscriptions[&id].view;
                let message = format!("{view} was never confirmed; its status is {status:?}");
                self.add_violation(Rule::Convergence, message);
                continue;
            };
            let observation = self.create_observation(Arc::new(result), None, true);
            let Observation { device, time_us, ref result, .. } = observation;
            let states = [result.state, self.shard.get_final_state()];
            if result.digest.is_some() {
                self.output.final_results.push(observation);
            } else if !Claim::is_trivial(&result.view, states) {
                let message = format!(
                    "final result of {}: its position lacks a change of its rows",
                    observation.describe()
                );
                let (rule, view) = (Rule::Convergence, result.view.clone());
                self.output.claims.push(Claim {
                    rule,
                    device,
                    time_us,
                    view,
                    states,
                    last_state: states[1],
                    message,
                });
            }
        }
        Ok(())
    }
}
