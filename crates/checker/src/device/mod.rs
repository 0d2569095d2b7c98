//! Reads one device's log. It checks what needs no SQL (watermarks, monotonicity, reports), and
//! lists the results that PostgreSQL must confirm.

mod writes;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

pub(crate) use writes::{Write, WriteContext};

use crate::connection::{Row, Rows};
use crate::error::{CheckError, Result};
use crate::history::State;
use crate::interface::{CheckReport, Promise};
use crate::log::{
    Event, JsonObject, LinkEvent, LocalId, Position, Record, ResultDigest, ShownResult, Start,
    Status, StoreOrigin, SubscriptionId,
};
use crate::shard::{Shard, View, merge_parameters};

/// A commit takes its timestamp before it is in the WAL, and the clocks of hosts differ.
const COMMIT_TIME_TOLERANCE_US: u64 = 1_000_000;

/// One query's result at one moment.
#[derive(Clone)]
pub(crate) struct Snapshot {
    pub view: Arc<View>,
    pub lsn: u64,
    pub state: State,
    pub watermark: LocalId,
    pub is_complete: bool,
    pub digest: Option<ResultDigest>,
    pub rows: Option<Rows>,
}

/// A result that a device showed, or kept showing after a checkpoint or a write.
pub(crate) struct Observation {
    pub device: u32,
    pub time_us: u64,
    pub result: Snapshot,
    /// The writes that the membership does not reflect. Empty if none is to a table of the query.
    pub pending: Arc<[Arc<Write>]>,
    /// The subscription's previous rows, if a checkpoint and no write came between.
    pub rows_before_checkpoint: Option<Rows>,
    /// The subscription's previous rows, if a write and no checkpoint came between.
    pub rows_before_write: Option<Rows>,
    /// The device logged it. Otherwise it is implied by the lack of a notification.
    pub is_logged: bool,
}

impl Observation {
    pub fn describe(&self) -> String {
        let Snapshot { view, lsn, watermark, .. } = &self.result;
        let position = format!("{:X}/{:X}", lsn >> 32, *lsn as u32);
        let pending = match &self.pending[..] {
            [] => String::new(),
            [first, ..] => {
                format!(" and {} pending writes from {}", self.pending.len(), first.local_id)
            }
        };
        let verb = if self.is_logged { "shown" } else { "left unchanged" };
        format!("{view}, {verb} at {position} with watermark {watermark}{pending}")
    }
}

pub(crate) struct DeviceRecord {
    pub start: Start,
    /// Every write, those of wiped stores too.
    pub writes: Vec<Arc<Write>>,
    pub observations: Vec<Observation>,
    pub final_results: Vec<Observation>,
    pub report: CheckReport,
}

struct Subscription {
    view: Arc<View>,
    /// Its position and watermark follow checkpoints too.
    last_result: Option<ShownResult>,
    rows: Option<Rows>,
    /// The last observed result, and the last write of the store at that time.
    observed: Option<(Snapshot, LocalId)>,
}

struct Reader<'a> {
    shard: &'a Shard,
    output: DeviceRecord,
    time_us: u64,
    claims: JsonObject,
    /// The writes of the current store, in order.
    store_writes: Vec<Arc<Write>>,
    reported_ids: HashSet<LocalId>,
    subscriptions: BTreeMap<SubscriptionId, Subscription>,
    /// By view: the state that the store has confirmed, until the view is unsubscribed.
    confirmed_states: HashMap<usize, State>,
    /// By view: the rejected writes that its failure has rolled back.
    rolled_back_ids: HashMap<usize, HashSet<LocalId>>,
    /// The highest state of any checkpoint of the store.
    highest_state: State,
    /// What the next checkpoint must include, because it was committed before the link returned.
    required_state: State,
    /// The subscriptions that the last checkpoint or write concerned, until its notification.
    unobserved_ids: Vec<SubscriptionId>,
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
        store_writes: Vec::new(),
        reported_ids: HashSet::new(),
        subscriptions: BTreeMap::new(),
        confirmed_states: HashMap::new(),
        rolled_back_ids: HashMap::new(),
        highest_state: 0,
        required_state: 0,
        unobserved_ids: Vec::new(),
        pending: Arc::default(),
        has_finished: false,
        output: DeviceRecord {
            start,
            writes: Vec::new(),
            observations: Vec::new(),
            final_results: Vec::new(),
            report: CheckReport::default(),
        },
    };
    for (index, Record { time_us, event }) in records.into_iter().enumerate() {
        match event {
            Event::Checkpoint { .. } | Event::WriteSaved { .. } => reader.observe_unchanged(),
            // The killed process may not have logged its last notification.
            Event::Start(_) => reader.unobserved_ids.clear(),
            _ => {}
        }
        reader.time_us = time_us;
        if let Some((_, write)) = writes.next_if(|(write_index, _)| *write_index == index) {
            reader.add_write(write);
        }
        reader.handle_event(event)?;
    }
    if !reader.has_finished {
        reader.add_violation(Promise::P4, "the device did not log its final results".into());
    }
    writes::check_outcomes(&reader.store_writes, &reader.reported_ids, &mut reader.output.report);
    Ok(reader.output)
}

impl Reader<'_> {
    fn add_violation(&mut self, promise: Promise, message: String) {
        self.output.report.add_violation(promise, self.output.start.device, self.time_us, message);
    }

    fn handle_event(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Start(start) => self.restart(start),
            Event::Subscribe { subscription, query, arguments, .. } => {
                let view =
                    self.shard.get_view(&query, merge_parameters(arguments, &self.claims))?;
                let state = Subscription { view, last_result: None, rows: None, observed: None };
                self.subscriptions.insert(subscription, state);
            }
            Event::Unsubscribe { subscription } => {
                if let Some(subscription) = self.subscriptions.remove(&subscription) {
                    self.confirmed_states.remove(&subscription.view.id);
                }
            }
            Event::Checkpoint { position, watermark, subscriptions } => {
                self.handle_checkpoint(position, watermark, subscriptions);
            }
            Event::Notification(results) => self.handle_notification(results)?,
            Event::Rejection { local_id, code, .. } => {
                let write = self.store_writes.iter().rfind(|write| write.local_id == local_id);
                if write.is_none_or(|write| write.rejection_code.as_ref() != Some(&code)) {
                    let message = format!(
                        "write {local_id} was reported as rejected with {code}, but the database \
                         has no such rejection"
                    );
                    self.add_violation(Promise::P1, message);
                }
                self.reported_ids.insert(local_id);
            }
            Event::Link(LinkEvent::Up) => {
                let time_us = self.time_us.saturating_sub(COMMIT_TIME_TOLERANCE_US);
                let transactions = &self.shard.history.transactions[self.required_state..];
                self.required_state +=
                    transactions.iter().take_while(|t| t.time_us < time_us).count();
            }
            Event::Final(results) => self.handle_final_results(results)?,
            _ => {}
        }
        Ok(())
    }

    fn restart(&mut self, start: Start) {
        let last_kept_id = writes::get_last_kept_id(start.store);
        self.store_writes.retain(|write| write.local_id <= last_kept_id);
        self.reported_ids.retain(|&id| id <= last_kept_id);
        if start.store != StoreOrigin::Kept {
            self.confirmed_states.clear();
            self.rolled_back_ids.clear();
            self.highest_state = 0;
        }
        self.subscriptions.clear();
        (self.claims, self.has_finished) = (start.claims, false);
    }

    fn add_write(&mut self, write: Arc<Write>) {
        let results = self.subscriptions.values().filter_map(|s| Some(&s.observed.as_ref()?.0));
        if results.clone().any(|result| result.rows.is_some()) {
            let previous = self.store_writes.last().cloned();
            write
                .context
                .get_or_init(|| WriteContext { results: results.cloned().collect(), previous });
        }
        let affected =
            self.subscriptions.iter().filter(|(_, s)| write.affects_query(&s.view.query));
        self.unobserved_ids = affected.map(|(&id, _)| id).collect();
        self.output.writes.push(write.clone());
        self.store_writes.push(write);
    }

    fn handle_checkpoint(
        &mut self,
        position: Position,
        watermark: LocalId,
        ids: Vec<SubscriptionId>,
    ) {
        let state = self.shard.history.get_state(position.lsn);
        if let Some(problem) = self.find_watermark_problem(state, watermark) {
            self.add_violation(Promise::P3, format!("the checkpoint at {position:?} {problem}"));
        }
        if state < self.required_state {
            let message = format!(
                "the checkpoint at {position:?} lacks {} transactions that were committed before \
                 the link returned",
                self.required_state - state
            );
            self.add_violation(Promise::P5, message);
        }
        for id in &ids {
            let Some(Subscription { view, last_result: Some(result), .. }) =
                self.subscriptions.get_mut(id)
            else {
                continue;
            };
            if result.position.is_some() {
                (result.position, result.watermark) = (Some(position), watermark);
            } else if !view.query.is_row_local
                && view.get_version(state) < view.get_version(self.highest_state)
            {
                // Only a large set may start behind the other queries.
                let message =
                    format!("{view} starts at {position:?}, before an applied checkpoint");
                self.add_violation(Promise::P5, message);
            }
        }
        self.highest_state = self.highest_state.max(state);
        self.unobserved_ids = ids;
    }

    /// A membership reflects exactly the writes that were decided at its position.
    fn find_watermark_problem(&self, state: State, watermark: LocalId) -> Option<String> {
        let decided_count = self.store_writes.partition_point(|write| write.decided_state <= state);
        let expected = self.store_writes[..decided_count].last().map_or(0, |write| write.local_id);
        (watermark != expected).then(|| {
            format!("has watermark {watermark}, but the last write decided there is {expected}")
        })
    }

    fn store_result(&mut self, mut result: ShownResult) -> Result<()> {
        let (id, device) = (result.subscription, self.output.start.device);
        let subscription = (self.subscriptions.get_mut(&id)).ok_or_else(|| {
            CheckError::Input(format!("device {device} has no subscription {id}"))
        })?;
        if let Some(delta) = result.delta.take()
            && (subscription.rows.is_none() || delta != Default::default())
        {
            let key_columns = subscription.view.query.key_columns.as_deref();
            let last_rows = subscription.rows.iter().flat_map(|rows| rows.iter().cloned());
            subscription.rows =
                Some(delta.apply(last_rows, |row| Row::new(row, key_columns)).into());
        }
        if result.status == Status::Error {
            self.rolled_back_ids.insert(subscription.view.id, self.reported_ids.clone());
            subscription.observed = None;
        }
        subscription.last_result = Some(result);
        Ok(())
    }

    fn handle_notification(&mut self, results: Vec<ShownResult>) -> Result<()> {
        for result in results {
            let id = result.subscription;
            self.output.report.results_shown += 1;
            self.unobserved_ids.retain(|&other| other != id);
            self.store_result(result)?;
            self.observe(id, true);
        }
        self.observe_unchanged();
        Ok(())
    }

    fn handle_final_results(&mut self, results: Vec<ShownResult>) -> Result<()> {
        self.observe_unchanged();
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
            match self.create_observation(&self.subscriptions[&id], true) {
                Some(observation) => self.output.final_results.push(observation),
                None => {
                    let view = &self.subscriptions[&id].view;
                    let message = format!("{view} was never confirmed; its status is {status:?}");
                    self.add_violation(Promise::P4, message);
                }
            }
        }
        Ok(())
    }

    fn observe_unchanged(&mut self) {
        for id in std::mem::take(&mut self.unobserved_ids) {
            if self.subscriptions.get(&id).is_some_and(|s| s.observed.is_some()) {
                self.observe(id, false);
            }
        }
    }

    fn create_observation(
        &self,
        subscription: &Subscription,
        is_logged: bool,
    ) -> Option<Observation> {
        let result = subscription.last_result.as_ref()?;
        let lsn = result.position?.lsn;
        Some(Observation {
            device: self.output.start.device,
            time_us: self.time_us,
            result: Snapshot {
                view: subscription.view.clone(),
                lsn,
                state: self.shard.history.get_state(lsn),
                watermark: result.watermark,
                is_complete: result.is_complete,
                digest: result.digest,
                rows: subscription.rows.clone(),
            },
            pending: Arc::default(),
            rows_before_checkpoint: None,
            rows_before_write: None,
            is_logged,
        })
    }

    fn list_pending_writes(&mut self, result: &Snapshot) -> Arc<[Arc<Write>]> {
        let reflected_count = self.store_writes.partition_point(|w| w.local_id <= result.watermark);
        let rolled_back_ids = self.rolled_back_ids.get(&result.view.id);
        let pending = (self.store_writes[reflected_count..].iter())
            .filter(|write| !rolled_back_ids.is_some_and(|ids| ids.contains(&write.local_id)));
        if !pending.clone().any(|write| write.affects_query(&result.view.query)) {
            return Arc::default();
        }
        if !pending.clone().map(Arc::as_ptr).eq(self.pending.iter().map(Arc::as_ptr)) {
            self.pending = pending.cloned().collect();
        }
        self.pending.clone()
    }

    fn observe(&mut self, id: SubscriptionId, is_logged: bool) {
        let Some(mut observation) = self.create_observation(&self.subscriptions[&id], is_logged)
        else {
            return self.check_unconfirmed(id);
        };
        let result = observation.result.clone();
        let last_id = self.store_writes.last().map_or(0, |write| write.local_id);
        let subscription = self.subscriptions.get_mut(&id).expect("it was just read");
        let previous = subscription.observed.replace((result.clone(), last_id));
        if result.rows.is_some() || result.view.query.is_row_local {
            observation.pending = self.list_pending_writes(&result);
        }
        if let Some((promise, problem)) = self.find_progress_problem(&observation) {
            self.add_violation(promise, format!("{}: {problem}", observation.describe()));
        }
        if let Some((previous, previous_id)) = previous {
            let get_membership = |r: &Snapshot| (r.view.get_version(r.state), r.watermark);
            let has_same_rows = previous.digest == result.digest;
            match (get_membership(&previous) == get_membership(&result), previous_id == last_id) {
                (true, true) if has_same_rows && !is_logged => return,
                (true, true) if !has_same_rows && previous.state == result.state => {
                    let promise =
                        if result.watermark < last_id { Promise::P3 } else { Promise::P2 };
                    let problem = "its rows changed with neither a new membership nor a new write";
                    self.add_violation(promise, format!("{}: {problem}", observation.describe()));
                }
                (true, false) => observation.rows_before_write = previous.rows,
                (false, true) => observation.rows_before_checkpoint = previous.rows,
                _ => {}
            }
        }
        let is_large_set = result.digest.is_some() && result.view.query.is_row_local;
        if result.rows.is_some() || (is_large_set && observation.pending.is_empty()) {
            self.output.observations.push(observation);
        }
    }

    fn find_progress_problem(&mut self, observation: &Observation) -> Option<(Promise, String)> {
        let Snapshot { view, state, watermark, .. } = &observation.result;
        let moves_back = |from: State| view.get_version(*state) < view.get_version(from);
        let previous_state = self.confirmed_states.insert(view.id, *state);
        if previous_state.is_some_and(moves_back) {
            return Some((Promise::P5, "it moved back to an earlier position".into()));
        }
        // A checkpoint's own watermark has been checked already.
        let problem = self.find_watermark_problem(*state, *watermark);
        problem
            .filter(|_| observation.is_logged)
            .map(|problem| (Promise::P3, format!("it {problem}")))
    }

    /// Checks a result that has no membership.
    fn check_unconfirmed(&mut self, id: SubscriptionId) {
        let Subscription { view, last_result: Some(result), rows, .. } = &self.subscriptions[&id]
        else {
            return;
        };
        let problem = if self.confirmed_states.remove(&view.id).is_some() {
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
            self.add_violation(Promise::P2, format!("{view} {problem}"));
        }
    }
}
