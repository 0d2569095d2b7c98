//! An engine whose database is one map of sites, and whose clock and barriers the test controls.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use muster_plan::{QualifiedName, QueryPlan, Type, Value};
use muster_protocol::{Checkpoint, DeviceId, Position, ServerMessage, StreamId, StreamState};
use muster_stream::*;
use muster_views::*;

const QUERY: &str = "-- name: q\nSELECT id FROM sites WHERE region_id = :auth_region_id;";
pub const EPOCH: u64 = 1;

pub struct Script {
    pub engine: Engine,
    pub plan: Arc<QueryPlan>,
    /// The region of each site.
    pub sites: BTreeMap<i64, i64>,
    /// A fetch that includes this region fails.
    pub failing_region: Option<i64>,
    pub fails_all_regions: bool,
    pub fetch_error: FetchError,
    pub failed_classes: Vec<SchedulingClass>,
    pub holds_barriers: bool,
    /// A fetch of `failing_region` in [`SchedulingClass::Retry`] gets no result.
    pub holds_retries: bool,
    pub fetched_regions: Vec<i64>,
    pub messages: Vec<(SessionId, ServerMessage)>,
    pub set_commands: Vec<SetCommand>,
    relation: Arc<Relation>,
    barrier: Option<u64>,
    next_xid: u32,
    now: Duration,
}

impl Script {
    pub fn new(options: EngineOptions) -> Self {
        let plan =
            muster_catalog::fixtures::compile_with_wicklow_schema(QUERY, "").queries[0].clone();
        let table = &plan.sources[0].table;
        let columns = table.columns.iter().map(|c| (c.name.clone(), Some(c.value_type.clone())));
        let relation = Arc::new(Relation { name: table.name.clone(), columns: columns.collect() });
        let mut engine = Engine::new(options);
        engine.handle_stream_event(StreamEvent::Reset(Position { epoch: EPOCH, lsn: 0 }));
        Self {
            engine,
            plan,
            sites: BTreeMap::new(),
            failing_region: None,
            fails_all_regions: false,
            fetch_error: FetchError::Query("division by zero".into()),
            failed_classes: Vec::new(),
            holds_barriers: false,
            holds_retries: false,
            fetched_regions: Vec::new(),
            messages: Vec::new(),
            set_commands: Vec::new(),
            relation,
            barrier: None,
            next_xid: 10,
            now: Duration::ZERO,
        }
    }

    /// Opens a session with one subscription.
    pub fn connect(&mut self, session: SessionId, region: i64) {
        self.open_session(session, region, Vec::new());
    }

    /// The device has one write that is never decided.
    pub fn connect_with_backlog(&mut self, session: SessionId, region: i64) {
        self.connect_with_writes(session, region, 1);
    }

    pub fn connect_with_writes(&mut self, session: SessionId, region: i64, last_sequence: u64) {
        let stream =
            StreamState { stream_id: StreamId([1; 16]), decided_sequence: 0, last_sequence };
        self.open_session(session, region, vec![stream]);
    }

    /// Decides the mutations after `previous_sequence` up to `sequence`, in the stream of the backlogs.
    pub fn decide_writes(&mut self, previous_sequence: i64, sequence: i64) {
        let columns = [
            ("subject", Type::Text(None)),
            ("device_id", Type::Uuid),
            ("stream_id", Type::Uuid),
            ("sequence", Type::Int8),
            ("decisions", Type::Array(Type::Int8.into())),
        ];
        let relation = Arc::new(Relation {
            name: QualifiedName::new("muster", "write_streams"),
            columns: columns.into_iter().map(|(name, item)| (name.into(), Some(item))).collect(),
        });
        let [old, new] = [previous_sequence, sequence].map(|sequence| {
            let [device_id, stream_id] = [[0; 16], [1; 16]].map(Value::Uuid);
            let subject = Value::Text("subject".into());
            (sequence > 0)
                .then(|| vec![subject, device_id, stream_id, Value::Int(sequence), Value::Null])
        });
        self.commit(vec![Change::Row { relation, old, new }], None);
    }

    fn open_session(&mut self, session: SessionId, region: i64, streams: Vec<StreamState>) {
        self.engine.open_session(session, "subject", DeviceId::default(), streams, None);
        self.engine.subscribe(session, 0, self.plan.clone(), vec![Value::Int(region)], None);
    }

    pub fn move_site(&mut self, id: i64, region: i64) {
        self.move_sites(id..id + 1, region);
    }

    pub fn move_sites(&mut self, ids: std::ops::Range<i64>, region: i64) {
        let changes = ids.map(|id| {
            let old = self.sites.insert(id, region).map(|region| self.create_row(id, region));
            Change::Row {
                relation: self.relation.clone(),
                old,
                new: Some(self.create_row(id, region)),
            }
        });
        let changes = changes.collect();
        self.commit(changes, None);
    }

    /// Moves a site in a transaction that reports only a summary. Without `region`, it changes a
    /// column that the plan does not read.
    pub fn update_in_bulk(&mut self, id: i64, region: Option<i64>) {
        let mut relation = Relation::clone(&self.relation);
        relation.columns.push(("unread".into(), None));
        let mut summary = RowSummary::new(relation.columns.iter().map(|(_, item)| item.as_ref()));
        let new_region = region.unwrap_or(self.sites[&id]);
        let old_region = self.sites.insert(id, new_region).unwrap();
        let rows = [old_region, new_region].map(|region| self.create_row(id, region));
        for (column, (old, new)) in summary.columns.iter_mut().zip(rows[0].iter().zip(&rows[1])) {
            column.is_updated = old != new;
            [old, new].into_iter().for_each(|value| column.add_value(value, &mut Vec::new()));
        }
        summary.columns.last_mut().unwrap().is_updated = true;
        let bulk = BulkChange { relation: relation.into(), summary };
        self.commit(vec![Change::Bulk(bulk.into())], None);
    }

    pub fn get_snapshot(&self) -> Snapshot {
        Snapshot { xmax: self.next_xid, in_progress: Vec::new() }
    }

    pub fn skip_time(&mut self, duration: Duration) {
        self.now += duration;
    }

    /// Answers the engine while `duration` passes.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.engine.advance(self.now);
            while let Some(output) = self.engine.poll_output() {
                match output {
                    Output::Fetch(request) => self.answer_fetch(&request),
                    Output::Evaluate(request) => panic!("the plans are exact: {request:?}"),
                    Output::Barrier(number) => self.barrier = Some(number),
                    Output::Send(session, message) => match message.build() {
                        ServerMessage::Confirmation(_) | ServerMessage::LinkPositions(_) => {}
                        message => self.messages.push((session, message)),
                    },
                    Output::Set(command) => self.set_commands.push(command),
                }
            }
            if let Some(barrier) = self.barrier.take_if(|_| !self.holds_barriers) {
                self.commit(Vec::new(), Some(barrier));
            }
            self.now += Duration::from_millis(10);
        }
    }

    pub fn take_checkpoints(&mut self) -> Vec<(SessionId, Checkpoint)> {
        let checkpoints = self.messages.drain(..).map(|(session, message)| match message {
            ServerMessage::Checkpoint(checkpoint) => (session, checkpoint),
            other => panic!("expected a checkpoint, got {other:?}"),
        });
        checkpoints.collect()
    }

    fn create_row(&self, id: i64, region: i64) -> Vec<Value> {
        let columns = self.relation.columns.iter();
        columns.map(|(name, _)| Value::Int(if &**name == "id" { id } else { region })).collect()
    }

    fn commit(&mut self, changes: Vec<Change>, barrier: Option<u64>) {
        let (xid, position) = (self.next_xid, Position { epoch: EPOCH, lsn: self.next_xid.into() });
        self.next_xid += 1;
        let transaction =
            Transaction { xid, position, size_bytes: changes.len() * 1024, changes, barrier };
        self.engine.handle_stream_event(StreamEvent::Transaction(Arc::new(transaction)));
    }

    fn answer_fetch(&mut self, request: &FetchRequest) {
        let mut slices = Vec::new();
        for slice in &request.slices {
            let Value::Int(region) = slice.parameters[0] else {
                slices.push(Vec::new());
                continue;
            };
            let scheduling_class = request.limits.scheduling_class;
            if self.holds_retries
                && scheduling_class == SchedulingClass::Retry
                && self.failing_region == Some(region)
            {
                return;
            }
            if self
                .failing_region
                .is_some_and(|failing_region| failing_region == region || self.fails_all_regions)
                && !matches!(
                    (&self.fetch_error, scheduling_class),
                    (FetchError::Preempted, SchedulingClass::Slow)
                )
            {
                self.failed_classes.push(scheduling_class);
                return self.engine.handle_fetch_result(request.id, Err(self.fetch_error.clone()));
            }
            self.fetched_regions.push(region);
            let sites = self.sites.iter().filter(|(_, other)| **other == region);
            let rows = sites.map(|(id, _)| self.create_row(*id, region));
            slices.push(rows.take(request.row_limit.unwrap()).collect());
        }
        let result = FetchResult { epoch: EPOCH, snapshot: self.get_snapshot(), slices };
        self.engine.handle_fetch_result(request.id, Ok(result));
    }
}
