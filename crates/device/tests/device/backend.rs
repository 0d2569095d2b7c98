//! A database and a node in memory, which serve the same queries from each kind of source.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use muster_plan::{Catalog, DefinitionId, QueryPlan, Value, decode_row};
use muster_reference::Database;

use crate::script::*;

/// `{jobs}` is the table, or the query `depot_jobs` that has all of its rows.
const QUERIES: &str = "
-- name: depot_jobs
SELECT id, title, status, technician_id, due_at, priority, depot_id FROM jobs WHERE depot_id = :auth_depot_id;
-- name: my_jobs
SELECT id, title, status, due_at FROM {jobs} WHERE depot_id = :auth_depot_id
AND technician_id = :auth_technician_id AND status <> 'closed' ORDER BY id;
-- name: my_first_jobs
SELECT id, title, status FROM {jobs} WHERE depot_id = :auth_depot_id
AND technician_id = :auth_technician_id AND status <> 'closed' ORDER BY id LIMIT 5;
-- name: my_job_count
-- keys: all
SELECT count(*) AS job_count FROM {jobs} WHERE depot_id = :auth_depot_id
AND technician_id = :auth_technician_id AND status <> 'closed';
-- name: due_jobs
SELECT id, title, due_at FROM {jobs} WHERE depot_id = :auth_depot_id AND due_at < '2060-01-01T00:00:00Z' ORDER BY id;
-- name: assigned_jobs
SELECT id, title, status, priority FROM jobs WHERE depot_id = :auth_depot_id
AND technician_id = :auth_technician_id ORDER BY id;
-- name: urgent_jobs
SELECT id, title FROM jobs WHERE depot_id = :auth_depot_id AND priority = 1 ORDER BY id;
-- name: unassigned_jobs
SELECT id, title, priority, due_at FROM jobs WHERE depot_id = :auth_depot_id AND status = 'unassigned' ORDER BY id;
";
/// The jobs that have the priority of one of the technician's.
pub const PEER_JOBS: &str = "
-- name: peer_jobs
-- keys: all
-- access: public
SELECT id, priority FROM jobs WHERE depot_id = :auth_depot_id AND EXISTS (SELECT 1 FROM jobs AS own
WHERE own.priority = jobs.priority AND own.technician_id = :auth_technician_id) ORDER BY id;
";
const MUTATIONS: &str = "
-- name: claim_job
UPDATE jobs SET technician_id = :auth_technician_id, status = 'assigned' WHERE id = :id AND depot_id = :auth_depot_id;
-- name: close_job
UPDATE jobs SET status = 'closed' WHERE id = :id AND technician_id = :auth_technician_id;
-- name: edit_job
UPDATE jobs SET title = 'edited' WHERE id = :id AND depot_id = :auth_depot_id;
-- name: postpone_job
UPDATE jobs SET due_at = due_at + INTERVAL '15 minutes' WHERE id = :id AND technician_id = :auth_technician_id;
-- name: expedite_job
UPDATE jobs SET due_at = now() WHERE id = :id AND technician_id = :auth_technician_id;
-- name: schedule_job
UPDATE jobs SET due_at = '2030-01-01T00:00:00Z' WHERE id = :id AND technician_id = :auth_technician_id;
-- name: transfer_job
UPDATE jobs SET depot_id = :auth_depot_id WHERE id = :id AND technician_id = :auth_technician_id;
-- name: add_task
-- access: public
INSERT INTO job_tasks (id, job_id, step_number, label) VALUES (:id, :id, 1, 'task');
-- name: create_job
INSERT INTO jobs (id, site_id, region_id, depot_id, technician_id, status, kind, title)
VALUES (:id, 1, 1, :auth_depot_id, :auth_technician_id, 'assigned', 'repair', 'created');
";
const CHUNK_ROW_COUNT: usize = 16;
/// A query with a column of this name is a large set, whatever the source.
pub const SET_COLUMN: &str = "set_marker";
pub const TECHNICIAN_ID: i64 = 1;
pub const OTHER_TECHNICIAN_ID: i64 = 2;

/// Where the rows of the queries over `{jobs}` come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    List,
    Set,
    DerivedFromList,
    DerivedFromSet,
}

/// Runs the test with every source, also after one has failed.
pub fn for_each_source(run_test: impl Fn(Source) + std::panic::RefUnwindSafe) {
    let sources = [Source::List, Source::Set, Source::DerivedFromList, Source::DerivedFromSet];
    let has_failed = |&source: &Source| std::panic::catch_unwind(|| run_test(source)).is_err();
    assert_eq!(Vec::from_iter(sources.into_iter().filter(has_failed)), [], "the failed sources");
}

pub fn compile_catalog(source: Source, edit_queries: impl FnOnce(&str) -> String) -> Catalog {
    let is_derived = matches!(source, Source::DerivedFromList | Source::DerivedFromSet);
    let queries =
        edit_queries(&QUERIES.replace("{jobs}", if is_derived { "depot_jobs" } else { "jobs" }));
    muster_catalog::fixtures::compile_with_wicklow_schema(&queries, MUTATIONS)
}

pub struct Backend {
    pub script: Script,
    /// False for a node of release 5416902.
    pub has_extended_windows: bool,
    source: Source,
    /// Every deployed catalog, oldest first.
    catalogs: Vec<Catalog>,
    database: Database,
    lsn: u64,
    sequences: HashMap<StreamId, u64>,
    rejected: Vec<StreamCursor>,
    /// The mutations that have arrived on the open connection and have not run.
    pushed: BTreeMap<(usize, u64), (StreamId, PushedMutation)>,
    /// Each has the digest that the device holds.
    subscriptions: BTreeMap<SubscriptionId, Subscription>,
    /// The entries of every membership that was sent.
    memberships: HashMap<Digest, Vec<Bytes>>,
}

impl Backend {
    /// Jobs `1..=job_count` are assigned to the device's technician, and job 0 is unassigned.
    pub fn start(source: Source, job_count: u8, queries: &[&str]) -> Self {
        let catalog = compile_catalog(source, str::to_owned);
        let script = Script::open_with(|config| {
            config.catalog = Some(catalog.clone());
            config.token = Some(create_token(json!({"technician_id": TECHNICIAN_ID})));
            config.is_online = false;
        });
        let mut backend = Self {
            script,
            has_extended_windows: true,
            source,
            database: Database::new(&catalog),
            catalogs: vec![catalog],
            lsn: 0,
            sequences: HashMap::new(),
            rejected: Vec::new(),
            pushed: BTreeMap::new(),
            subscriptions: BTreeMap::new(),
            memberships: HashMap::new(),
        };
        for number in 0..=job_count {
            let columns = [
                ("title", Value::Text("job".into())),
                ("depot_id", Value::Int(3)),
                ("priority", Value::Int(1)),
                ("due_at", Value::Timestamp(0)),
            ];
            backend.update_job(number, &columns);
            backend.assign_job(number, TECHNICIAN_ID);
        }
        let unassigned = backend.parse_status("unassigned");
        backend.update_job(0, &[("technician_id", Value::Null), ("status", unassigned)]);
        queries.iter().for_each(|name| backend.script.subscribe(name));
        backend.connect();
        backend.send_checkpoint();
        backend
    }

    fn parse_status(&self, label: &str) -> Value {
        let columns = &self.database.get_table("jobs").columns;
        let column = columns.iter().find(|column| &*column.name == "status").unwrap();
        Value::from_json(&column.value_type, &json!(label)).unwrap()
    }

    pub fn update_job(&mut self, number: u8, columns: &[(&str, Value)]) {
        let key = [("id", Value::Uuid(create_id(number)))];
        self.database.put_row("jobs", &[&key, columns].concat());
    }

    /// Adds unassigned jobs to the depot, whose numbers are above those of all others.
    pub fn add_other_jobs(&mut self, job_count: u128) {
        for number in 256..256 + job_count {
            let columns = [
                ("id", Value::Uuid(number.to_be_bytes())),
                ("title", Value::Text("job".into())),
                ("status", self.parse_status("unassigned")),
                ("depot_id", Value::Int(3)),
                ("priority", Value::Int(1)),
                ("due_at", Value::Timestamp(i64::MAX)),
            ];
            self.database.put_row("jobs", &columns);
        }
    }

    pub fn assign_job(&mut self, number: u8, technician_id: i64) {
        let status = self.parse_status("assigned");
        self.update_job(
            number,
            &[("technician_id", Value::Int(technician_id)), ("status", status)],
        );
    }

    pub fn mutate(&mut self, name: &str, number: u8) {
        let id = Value::Uuid(create_id(number)).to_json(&muster_plan::Type::Uuid);
        let arguments = JsonObject::from_iter([("id".into(), id)]);
        self.script.request(Request::Mutate { name: name.into(), arguments }).unwrap();
    }

    /// Replaces the connection, if there is one.
    pub fn connect(&mut self) {
        (self.subscriptions, self.pushed) = Default::default();
        let first_flight = self.script.reconnect();
        self.script.sent.splice(..0, first_flight);
    }

    pub fn restart_offline(&mut self, queries: &[&str]) {
        self.script.reopen(queries);
        self.finish_background_work();
    }

    /// Restarts the application with another version of the queries.
    pub fn upgrade_offline(&mut self, edit_queries: impl FnOnce(&str) -> String, queries: &[&str]) {
        self.install_catalog(compile_catalog(self.source, edit_queries), queries);
    }

    pub fn install_catalog(&mut self, catalog: Catalog, queries: &[&str]) {
        self.script.config.catalog = Some(catalog.clone());
        self.catalogs.push(catalog);
        self.restart_offline(queries);
    }

    /// The device must be connected, and have no bundled catalog.
    pub fn send_catalog(&mut self, catalog: Catalog) {
        self.script.receive(ServerMessage::Catalog(catalog.to_json().into()));
        self.catalogs.push(catalog);
    }

    pub fn finish_background_work(&mut self) {
        self.script.advance_time(SECOND / 1000);
    }

    fn read_messages(&mut self) {
        for message in std::mem::take(&mut self.script.sent) {
            match message {
                ClientMessage::Hello(Hello { subscriptions, .. })
                | ClientMessage::Subscribe(subscriptions) => self.subscriptions.extend(
                    subscriptions.into_iter().map(|subscription| (subscription.id, subscription)),
                ),
                ClientMessage::Unsubscribe(ids) => {
                    self.subscriptions.retain(|id, _| !ids.contains(id))
                }
                ClientMessage::Push(Push { stream_id, first_sequence, mutations, .. }) => {
                    let streams = &self.script.hello.as_ref().unwrap().streams;
                    let index =
                        streams.iter().position(|stream| stream.stream_id == stream_id).unwrap();
                    for (sequence, mutation) in (first_sequence..).zip(mutations) {
                        self.pushed.insert((index, sequence), (stream_id, mutation));
                    }
                }
                _ => {}
            }
        }
    }

    /// Decides the oldest undecided mutation. The device learns of it from the next checkpoint.
    pub fn run_mutation(&mut self, is_accepted: bool) {
        self.read_messages();
        let ((_, sequence), (stream_id, mutation)) = self.pushed.pop_first().unwrap();
        self.sequences.insert(stream_id, sequence);
        match mutation {
            PushedMutation::Run { definition, parameters, .. } if is_accepted => {
                let plan = self.catalogs[0].mutations.iter().find(|plan| plan.id == definition);
                self.database
                    .run_mutation(plan.unwrap(), &decode_row(&parameters).unwrap())
                    .unwrap();
            }
            _ => self.rejected.push(StreamCursor { stream_id, sequence }),
        }
        let cursor = StreamCursor { stream_id, sequence };
        self.script.receive(ServerMessage::PushReply(PushReply::Committed(cursor)));
    }

    /// Loses every verdict, as a restore does. The caller restores the rows.
    pub fn lose_verdicts(&mut self) {
        (self.sequences, self.rejected) = Default::default();
    }

    /// Ends the subscriptions with a permanent error.
    pub fn fail_subscriptions(&mut self) {
        self.read_messages();
        for id in std::mem::take(&mut self.subscriptions).into_keys() {
            let error = create_error(ErrorCode::QueryFailed, 60_000);
            self.script.receive(ServerMessage::SubscriptionError { id, error });
        }
    }

    /// Confirms the lists and then the large sets.
    pub fn send_checkpoint(&mut self) {
        self.send_partial_checkpoint(|_| true);
    }

    /// The views of the queries that `is_ready` does not select send nothing.
    pub fn send_partial_checkpoint(&mut self, is_ready: impl Fn(&str) -> bool) {
        let set_messages = self.confirm_lists(is_ready);
        self.send_set_messages(set_messages);
    }

    fn find_plan(&self, id: DefinitionId) -> Option<QueryPlan> {
        let plans = self.catalogs.iter().flat_map(|catalog| &catalog.queries);
        let find_plan = |id| plans.clone().find(|plan| plan.id == id);
        let mut windows = id.iter_extended_windows().filter(|_| self.has_extended_windows);
        (find_plan(id).map(|plan| QueryPlan::clone(plan)))
            .or_else(|| windows.find_map(|(id, level)| find_plan(id)?.extend_window(level)))
    }

    /// Returns the messages that confirm the large sets at the same position.
    pub fn confirm_lists(&mut self, is_ready: impl Fn(&str) -> bool) -> Vec<SetMessage> {
        self.read_messages();
        let streams = self.script.hello.clone().unwrap().streams;
        let get_sequence =
            |stream_state: &StreamState| *self.sequences.get(&stream_state.stream_id).unwrap_or(&0);
        let mut checkpoint =
            self.script.create_checkpoint(&Vec::from_iter(streams.iter().map(get_sequence)));
        self.lsn += 1;
        checkpoint.position.lsn = self.lsn;
        for StreamCursor { stream_id, sequence } in &self.rejected {
            let index = streams.iter().position(|stream| stream.stream_id == *stream_id);
            checkpoint
                .rejections
                .extend(index.map(|index| self.script.create_rejection(index, *sequence)));
        }
        let mut set_messages = Vec::new();
        for subscription in Vec::from_iter(self.subscriptions.values().cloned()) {
            let Some(plan) = self.find_plan(subscription.definition) else {
                let (id, error) = (subscription.id, create_error(ErrorCode::UnknownDefinition, 0));
                self.subscriptions.remove(&id);
                self.script.receive(ServerMessage::SubscriptionError { id, error });
                continue;
            };
            if !is_ready(&plan.name) {
                continue;
            }
            let (entries, is_exhaustive, digest) = self.run_query(&plan);
            let id = subscription.id;
            if self.is_large_set(&plan) {
                set_messages.extend(self.create_set_data(&plan, &subscription, digest));
                let Checkpoint { position, time_ms, sequences, .. } = checkpoint.clone();
                set_messages.push(SetMessage::Confirm { id, digest, position, time_ms, sequences });
            } else {
                let change = MembershipChange::Replace(entries);
                checkpoint.updates.push(MembershipUpdate { id, change, is_exhaustive, digest });
            }
            let (digest, is_large_set) = (Some(digest), self.is_large_set(&plan));
            self.subscriptions.insert(id, Subscription { digest, is_large_set, ..subscription });
        }
        self.script.receive(ServerMessage::Checkpoint(checkpoint));
        set_messages
    }

    pub fn send_set_messages(&mut self, messages: Vec<SetMessage>) {
        for message in messages {
            if let SetMessage::Chunk { id, index, .. } = message
                && !self.script.sent.iter().any(|sent| {
                    matches!(sent, ClientMessage::Set(SetRequest::Chunks { id: own_id, requests, .. })
                        if *own_id == id && requests.iter().any(|request| request.index == index))
                })
            {
                continue;
            }
            let mut data = Vec::new();
            encode_set_message(&message, &mut data);
            self.script.receive(ServerMessage::SetData(data.into()));
            self.finish_background_work();
        }
    }

    fn is_large_set(&self, plan: &QueryPlan) -> bool {
        match self.source {
            _ if plan.fields.iter().any(|field| &*field.name == SET_COLUMN) => true,
            Source::Set => matches!(&*plan.name, "my_jobs" | "due_jobs") && plan.sources.len() == 1,
            Source::DerivedFromSet => &*plan.name == "depot_jobs",
            Source::List | Source::DerivedFromList => false,
        }
    }

    fn run_query(&mut self, plan: &QueryPlan) -> (Vec<Bytes>, bool, Digest) {
        let get_claim = |name: &str| Value::Int(if name == "depot_id" { 3 } else { TECHNICIAN_ID });
        let parameters =
            Vec::from_iter(plan.parameters.iter().map(|parameter| get_claim(&parameter.name)));
        let (entries, is_exhaustive) =
            self.database.run_query(plan, &parameters).get_membership(plan.get_window_size());
        let entries = Vec::from_iter(entries.into_iter().map(Bytes::from));
        let mut digest = Digest::new(is_exhaustive);
        entries.iter().for_each(|entry| digest.add_entry(entry));
        self.memberships.insert(digest, entries.clone());
        (entries, is_exhaustive, digest)
    }

    /// The messages that take a large set from the digest of `subscription` to `digest`.
    fn create_set_data(
        &self,
        plan: &QueryPlan,
        subscription: &Subscription,
        digest: Digest,
    ) -> Vec<SetMessage> {
        let (id, entries) = (subscription.id, &self.memberships[&digest]);
        if let Some(base) = subscription.digest.filter(|_| subscription.is_large_set) {
            let (previous, mut items) = (&self.memberships[&base], Vec::new());
            for entry in previous.iter().filter(|entry| !entries.contains(entry)) {
                append_item(
                    &EntryChange::Delete(plan.get_entry_key(entry).unwrap().into()),
                    &mut items,
                );
            }
            for entry in entries.iter().filter(|entry| !previous.contains(entry)) {
                append_item(&EntryChange::Put(entry.clone()), &mut items);
            }
            let delta = SetMessage::Delta { id, base, digest, changes: compress_items(&items) };
            return Vec::from_iter((base != digest).then_some(delta));
        }
        let (mut chunks, mut messages) = (Vec::new(), Vec::new());
        for (index, entries) in (0..).zip(entries.chunks(CHUNK_ROW_COUNT)) {
            let (mut items, mut chunk_digest) = (Vec::new(), Digest::new(false));
            for entry in entries {
                append_entry(entry, &mut items);
                chunk_digest.add_entry(entry);
            }
            let last_key = SetKeyEncoder::new(plan).encode_entry(plan, entries.last().unwrap());
            chunks.push(ChunkInfo {
                last_key: last_key.unwrap().into(),
                hash: get_chunk_hash(chunk_digest),
                row_count: entries.len() as u32,
            });
            let entries = compress_items(&items);
            messages.push(SetMessage::Chunk { id, index, mask: BucketMask::ALL, entries });
        }
        messages.insert(0, SetMessage::Manifest { id, digest, chunks });
        messages
    }

    pub fn get_rows(&self, name: &str) -> String {
        format_rows(self.script.get_result(name))
    }

    /// The rows of each result since the last [`Self::clear_history`], without consecutive repetitions.
    pub fn get_history(&self, name: &str) -> Vec<String> {
        let changes = self.script.get_changes(name).into_iter();
        let mut history = Vec::from_iter(changes.map(|change| format_rows(&change.result)));
        history.dedup();
        history
    }

    /// Keeps the last result of each query.
    pub fn clear_history(&mut self) {
        let mut last_changes = BTreeMap::new();
        for event in std::mem::take(&mut self.script.events) {
            if let Event::Notification(changes) = event {
                last_changes
                    .extend(changes.into_iter().map(|change| (change.result.name.clone(), change)));
            }
        }
        self.script.events.push(Event::Notification(last_changes.into_values().collect()));
    }
}

fn create_id(number: u8) -> [u8; 16] {
    u128::from(number).to_be_bytes()
}

/// The job number or the count in the first column.
pub fn read_number(row: &Row) -> i64 {
    match &row.get_values()[0] {
        Value::Uuid(id) => id[15].into(),
        Value::Int(count) => *count,
        value => panic!("the first column is {value:?}"),
    }
}

/// The number of each row, with `*` if it is pending.
fn format_rows(result: &QueryResult) -> String {
    let format_row = |row: &std::sync::Arc<Row>| {
        format!("{}{}", read_number(row), if row.has_pending_writes() { "*" } else { "" })
    };
    Vec::from_iter(result.rows.iter().map(format_row)).join(" ")
}
