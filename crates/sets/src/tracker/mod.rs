//! Follows the change stream for all large sets of a node. It does no I/O and reads no clock.

mod copies;
mod history;
mod router;
mod set;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use muster_protocol::{Digest, Position};
use muster_stream::{
    FetchError, SetCommand, SetDelivery, SetEntries, SetId, SetProgress, SetQuery, SetRecord,
    SetReport, Snapshot, SnapshotBounds, StreamEvent, Transaction,
};

use self::copies::CopiedSet;
use self::history::History;
use self::router::Router;
use self::set::{LoadStage, LoadingSet, ReadySet, SetTransaction};
use crate::SetVersion;

/// How often the engines learn the sets' digests. A set that becomes ready is reported at once.
const REPORT_INTERVAL: Duration = Duration::from_millis(200);
const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(1);
/// The interval while a load waits for a snapshot.
const URGENT_SNAPSHOT_INTERVAL: Duration = Duration::from_millis(20);
/// The least limit for all sets' changes from one transaction.
const TRANSACTION_BYTES_MIN: usize = 16 << 20;

#[derive(Clone, Copy, Debug)]
pub struct TrackerOptions {
    /// Recent transactions. A stored set whose position is among them continues without a query.
    pub history_bytes_max: usize,
    /// The changes that all sets collect during their loads. The set that exceeds it catches up
    /// from the database after its load. The changes of one transaction have the same limit.
    pub collected_bytes_max: usize,
}

/// A state that a set had, from which a load can catch up.
#[derive(Clone, Debug, PartialEq)]
pub struct Anchor {
    pub version: SetVersion,
    /// The state has no commit after it.
    pub position: Position,
    /// The state has every commit with a lower xid.
    pub xid_horizon: u64,
}

#[derive(Clone, Debug)]
pub struct LoadRequest {
    pub query: SetQuery,
    /// The result must have every commit up to this position.
    pub start: Position,
    /// The last state that this node knew in the epoch of `start`.
    pub anchor: Option<Anchor>,
}

/// The newest state in the set's log after a load.
#[derive(Clone, Debug)]
pub struct LoadedSet {
    pub anchor: Anchor,
    /// Which commits the state has. `None` means all up to the anchor's position.
    pub snapshot: Option<Snapshot>,
    /// The LSN of the state from which the load caught up, or 0. If `snapshot` misses a commit up
    /// to it, the result has parts of that commit, and serves only as the next load's anchor.
    pub base_lsn: u64,
}

impl LoadedSet {
    /// Marks the result as a catch-up from `base`.
    pub fn with_base(mut self, base: &Anchor) -> Self {
        self.base_lsn = base.position.lsn;
        self.anchor.position.lsn = self.anchor.position.lsn.max(self.base_lsn);
        self
    }
}

/// What the driver has to do, in this order.
#[derive(Debug)]
pub enum TrackerOutput {
    /// Pass exactly one result to [`SetTracker::handle_load`]. A set has one load at a time.
    Load(LoadRequest),
    /// Store the entries, and pass exactly one result to [`SetTracker::handle_copy`].
    Copy(SetQuery, SetEntries),
    /// Pass exactly one result to [`SetTracker::handle_snapshot`].
    TakeSnapshot,
    /// Commit a transaction that the stream carries.
    Heartbeat,
    Append(SetId, Vec<SetRecord>),
    /// With the set's digest at the target's position.
    Send(SetDelivery, Digest),
    Report(SetReport),
}

/// Pass it any number of inputs, call [`Self::advance`], then drain [`Self::poll_output`]. Call
/// `advance` again at [`Self::get_deadline`].
pub struct SetTracker {
    options: TrackerOptions,
    now: Duration,
    /// `None` before the stream's first `Reset`.
    history: Option<History>,
    router: Router,
    /// The sets that are in `router`, and in either `loading` or `ready`.
    queries: BTreeMap<SetId, SetQuery>,
    loading: BTreeMap<SetId, LoadingSet>,
    ready: BTreeMap<SetId, ReadySet>,
    copies: BTreeMap<SetId, CopiedSet>,
    /// Those of sets that are not ready, until their next load takes them or the epoch ends.
    anchors: BTreeMap<SetId, Anchor>,
    running_loads: BTreeSet<SetId>,
    sets_with_deliveries: BTreeSet<SetId>,
    collected_byte_count: usize,
    generation: u64,
    /// `None` while a snapshot is being taken.
    last_snapshot_at: Option<Duration>,
    /// `None` if a report is due at once.
    last_report: Option<(Position, Duration)>,
    outputs: VecDeque<TrackerOutput>,
}

impl SetTracker {
    pub fn new(options: TrackerOptions) -> Self {
        Self {
            options,
            now: Duration::ZERO,
            history: None,
            router: Router::default(),
            queries: BTreeMap::new(),
            loading: BTreeMap::new(),
            ready: BTreeMap::new(),
            copies: BTreeMap::new(),
            anchors: BTreeMap::new(),
            running_loads: BTreeSet::new(),
            sets_with_deliveries: BTreeSet::new(),
            collected_byte_count: 0,
            generation: 0,
            last_snapshot_at: Some(Duration::ZERO),
            last_report: None,
            outputs: VecDeque::new(),
        }
    }

    /// Forgets every set, because a panic has left their state unknown. `unfinished_event` is the
    /// argument of [`Self::handle_stream_event`] if that call panicked.
    pub fn restart(&mut self, unfinished_event: Option<StreamEvent>) {
        let Self { history, mut copies, running_loads, generation, outputs, .. } =
            std::mem::replace(self, Self::new(self.options));
        // The driver still passes the results of loads and copies.
        copies.retain(|_, copy| matches!(copy, CopiedSet::Writing { .. }));
        (self.history, self.copies, self.running_loads) = (history, copies, running_loads);
        (self.generation, self.outputs) = (generation, outputs);
        unfinished_event.into_iter().for_each(|event| self.handle_stream_event(event));
        // It may have that event twice.
        self.history.iter_mut().for_each(History::clear_transactions);
        self.outputs.push_back(TrackerOutput::Report(SetReport::AllLost));
    }

    pub fn handle_stream_event(&mut self, event: StreamEvent) {
        match event {
            StreamEvent::Transaction(transaction) => self.apply_transaction(transaction),
            StreamEvent::Interrupted => {}
            StreamEvent::Resume(position) if self.get_position() == Some(position) => {}
            StreamEvent::Resume(position) => {
                // A load may have read commits that the failover lost.
                Vec::from_iter(self.loading.keys().cloned())
                    .iter()
                    .for_each(|set| self.lose_set(set));
                let generation = self.start_generation();
                self.ready.values_mut().for_each(|set| set.generation = generation);
                self.history.iter_mut().for_each(|history| history.resume(position));
            }
            StreamEvent::Reset(position) => {
                Vec::from_iter(self.queries.keys().cloned())
                    .iter()
                    .for_each(|set| self.lose_set(set));
                self.history = Some(History::new(position));
            }
        }
    }

    pub fn handle_command(&mut self, command: SetCommand) {
        match command {
            SetCommand::Load(query) if self.queries.contains_key(&query.id) => {
                self.last_report = None
            }
            SetCommand::Load(query) => self.add_set(query),
            SetCommand::Copy(query, entries) => self.start_copy(query, entries),
            SetCommand::Append(set, records) => self.append_to_copy(set, records),
            SetCommand::Send(delivery) => {
                if let Some(set) = self.ready.get_mut(&delivery.set) {
                    self.sets_with_deliveries.insert(delivery.set.clone());
                    set.deliveries.push(delivery);
                } else if let Some(CopiedSet::Ready(status)) = self.copies.get(&delivery.set) {
                    self.outputs.push_back(TrackerOutput::Send(delivery, status.digest));
                }
            }
        }
    }

    pub fn handle_load(&mut self, set: SetId, result: Result<LoadedSet, FetchError>) {
        self.running_loads.remove(&set);
        let loading =
            self.loading.get_mut(&set).filter(|item| matches!(item.stage, LoadStage::Running));
        let epoch = self.history.as_ref().map(|history| history.position.epoch);
        match (loading, result) {
            (Some(loading), Ok(loaded)) if epoch == Some(loaded.anchor.position.epoch) => {
                loading.stage = LoadStage::Finished(loaded);
                self.outputs.push_back(TrackerOutput::Heartbeat);
            }
            (Some(_), Ok(_)) => self.lose_set(&set),
            (Some(_), Err(error)) => {
                self.remove_set(&set);
                self.report_failure(set, error);
            }
            (None, Ok(loaded)) => drop(self.anchors.insert(set, loaded.anchor)),
            (None, Err(_)) => {}
        }
    }

    /// `None` if the database did not answer.
    pub fn handle_snapshot(&mut self, bounds: Option<SnapshotBounds>) {
        self.last_snapshot_at = Some(self.now);
        if let (Some(history), Some(bounds)) = (&mut self.history, bounds) {
            history.handle_snapshot(&bounds);
        }
    }

    /// The store no longer has the set.
    pub fn handle_loss(&mut self, set: &SetId) {
        if let Some(CopiedSet::Ready(_)) = self.copies.get(set) {
            self.copies.remove(set);
        }
        self.lose_set(set);
        self.anchors.remove(set);
    }

    /// Turns the inputs so far into outputs. `now` is monotonic.
    pub fn advance(&mut self, now: Duration) {
        self.now = now;
        let Some(position) = self.get_position() else { return };
        self.start_loads(position.epoch);
        self.complete_loads(position.lsn);
        self.sets_with_deliveries.retain(|id| {
            let Some(set) = self.ready.get_mut(id) else { return false };
            self.outputs.extend(set.resolve_deliveries(position));
            !set.deliveries.is_empty()
        });
        if self.get_snapshot_deadline().is_some_and(|deadline| deadline <= now) {
            self.last_snapshot_at = None;
            self.outputs.push_back(TrackerOutput::TakeSnapshot);
        }
        if self.get_report_deadline().is_some_and(|deadline| deadline <= now) {
            self.report_progress(position);
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.get_snapshot_deadline().into_iter().chain(self.get_report_deadline()).min()
    }

    pub fn poll_output(&mut self) -> Option<TrackerOutput> {
        self.outputs.pop_front()
    }

    pub fn get_position(&self) -> Option<Position> {
        Some(self.history.as_ref()?.position)
    }

    /// Every commit with a lower xid is at or before [`Self::get_position`]. It is 0 at first.
    pub fn get_xid_horizon(&self) -> u64 {
        self.history.as_ref().map_or(0, |history| history.xid_horizon)
    }

    /// The state of a ready set at [`Self::get_position`].
    pub fn get_anchor(&self, set: &SetId) -> Option<Anchor> {
        let (version, position) = (self.ready.get(set)?.version.clone(), self.get_position()?);
        Some(Anchor { version, position, xid_horizon: self.get_xid_horizon() })
    }

    /// The sets that are ready or being loaded, without the engines' copies.
    pub fn iter_queries(&self) -> impl Iterator<Item = &SetQuery> {
        self.queries.values()
    }

    /// Starts collecting the set's changes as far back as the history allows.
    fn add_set(&mut self, query: SetQuery) {
        let mut router = Router::default();
        router.add_set(&query);
        let mut set = LoadingSet::new(self.history.as_ref().map_or(0, |history| history.start_lsn));
        // The rest of the budget is for the changes during the load.
        let size_max =
            (self.options.collected_bytes_max / 2).saturating_sub(self.collected_byte_count);
        for transaction in self.history.iter().flat_map(History::iter_transactions) {
            let Some((_, writer)) = router.collect_changes(transaction, usize::MAX).pop_first()
            else {
                continue;
            };
            let added =
                writer.map(|writer| set.add_transaction(SetTransaction::new(transaction, writer)));
            if added.is_none() || set.byte_count > size_max {
                set = LoadingSet::new(transaction.position.lsn);
            }
        }
        self.collected_byte_count += set.byte_count;
        self.router.add_set(&query);
        self.loading.insert(query.id.clone(), set);
        self.queries.insert(query.id.clone(), query);
    }

    fn apply_transaction(&mut self, transaction: Arc<Transaction>) {
        let byte_count_max = self.options.collected_bytes_max.max(TRANSACTION_BYTES_MIN);
        for (id, writer) in self.router.collect_changes(&transaction, byte_count_max) {
            match writer.map(|writer| SetTransaction::new(&transaction, writer)) {
                None => self.lose_set(&id),
                Some(changes) if changes.records.is_empty() => {}
                Some(changes) => self.apply_changes(id, changes),
            }
        }
        if let Some(history) = &mut self.history {
            history.push(transaction, self.now);
            history.trim(self.options.history_bytes_max, self.now);
        }
    }

    fn apply_changes(&mut self, id: SetId, changes: SetTransaction) {
        if let Some(set) = self.ready.get_mut(&id) {
            self.outputs.push_back(TrackerOutput::Append(id, set.apply_transaction(changes)));
        } else if let Some(set) = self.loading.get_mut(&id) {
            self.collected_byte_count += set.add_transaction(changes);
            if self.collected_byte_count > self.options.collected_bytes_max {
                self.lose_set(&id);
            }
        }
    }

    fn start_loads(&mut self, epoch: u64) {
        let Some(history) = &self.history else { return };
        self.anchors.retain(|_, anchor| anchor.position.epoch == epoch);
        for (id, set) in &mut self.loading {
            let query = &self.queries[id];
            if matches!(set.stage, LoadStage::Waiting)
                && can_start_load(history, set, self.anchors.get(id))
                && self.running_loads.insert(id.clone())
            {
                set.stage = LoadStage::Running;
                self.outputs.push_back(TrackerOutput::Load(LoadRequest {
                    query: query.clone(),
                    start: Position { epoch, lsn: set.start_lsn },
                    anchor: self.anchors.remove(id),
                }));
            }
        }
    }

    fn complete_loads(&mut self, lsn: u64) {
        let mixed = self.loading.iter().filter(|(_, item)| item.has_base_ahead_of_snapshot());
        Vec::from_iter(mixed.map(|(id, _)| id.clone())).iter().for_each(|id| self.lose_set(id));
        self.loading.retain(|id, loading| {
            let Some((set, records)) = loading.poll_ready(lsn, self.generation + 1) else {
                return true;
            };
            if let (LoadStage::Finished(loaded), Some(history)) =
                (&loading.stage, &mut self.history)
            {
                history.xid_horizon = history.xid_horizon.max(loaded.anchor.xid_horizon);
            }
            (self.generation, self.last_report) = (set.generation, None);
            self.collected_byte_count -= loading.byte_count;
            self.ready.insert(id.clone(), set);
            self.outputs.push_back(TrackerOutput::Append(id.clone(), records));
            false
        });
    }

    /// Stops following the set. A running load continues, since its result is the next one's anchor.
    fn remove_set(&mut self, id: &SetId) {
        let mut anchor = self.get_anchor(id);
        self.ready.remove(id);
        if let Some(loading) = self.loading.remove(id) {
            self.collected_byte_count -= loading.byte_count;
            if let LoadStage::Finished(loaded) = loading.stage {
                anchor = Some(loaded.anchor);
            }
        }
        self.anchors.extend(anchor.map(|anchor| (id.clone(), anchor)));
        self.queries.remove(id).inspect(|query| self.router.remove_set(query));
    }

    fn lose_set(&mut self, set: &SetId) {
        self.remove_set(set);
        self.outputs.push_back(TrackerOutput::Report(SetReport::Lost(set.clone())));
    }

    fn report_failure(&mut self, set: SetId, error: FetchError) {
        self.outputs.push_back(TrackerOutput::Report(SetReport::Failed(set, error)));
    }

    fn start_generation(&mut self) -> u64 {
        (self.generation, self.last_report) = (self.generation + 1, None);
        self.generation
    }

    fn get_snapshot_deadline(&self) -> Option<Duration> {
        let history = self.history.as_ref()?;
        let is_urgent = self
            .loading
            .iter()
            .any(|(id, set)| !can_start_load(history, set, self.anchors.get(id)));
        let interval = if is_urgent { URGENT_SNAPSHOT_INTERVAL } else { SNAPSHOT_INTERVAL };
        let is_needed = !self.queries.is_empty() || !history.is_visible(u64::MAX);
        self.last_snapshot_at.filter(|_| is_needed).map(|time| time + interval)
    }

    fn get_report_deadline(&self) -> Option<Duration> {
        let has_sets = !self.ready.is_empty() || !self.copies.is_empty();
        let position = self.get_position().filter(|_| has_sets)?;
        match self.last_report {
            Some((reported, time)) => (reported != position).then_some(time + REPORT_INTERVAL),
            None => Some(self.now),
        }
    }

    fn report_progress(&mut self, position: Position) {
        self.last_report = Some((position, self.now));
        let copies = self.copies.iter().filter_map(|(id, copy)| match copy {
            CopiedSet::Ready(status) => Some((id.clone(), *status)),
            CopiedSet::Writing { .. } => None,
        });
        let sets = self.ready.iter().map(|(id, set)| (id.clone(), set.get_status()));
        let progress = SetProgress { position, sets: sets.chain(copies).collect() };
        self.outputs.push_back(TrackerOutput::Report(SetReport::Progress(progress.into())));
    }
}

/// The load's snapshot must see the commits that `set` has not collected. It must also see those of
/// `anchor`: a catch-up keeps them, and the tracker would apply an invisible one a second time.
fn can_start_load(history: &History, set: &LoadingSet, anchor: Option<&Anchor>) -> bool {
    history.is_visible(set.start_lsn.max(anchor.map_or(0, |anchor| anchor.position.lsn)))
}
