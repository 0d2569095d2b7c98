//! A small application, and a node reduced to its database handle.

use std::sync::Arc;
use std::time::{Duration, Instant};

use muster_cluster::TestDatabase;
use muster_plan::{Catalog, Value};
use muster_postgres::{Client, Database, Mutation, Options, PushOutcome, PushRequest, connect};
use muster_protocol::{DeviceId, StreamCursor, StreamId};
use muster_stream::{
    Change, FetchError, FetchRequest, FetchResult, SliceRequest, StreamEvent, Transaction,
};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::sync::mpsc;

pub const TIMEOUT: Duration = Duration::from_secs(120);

pub const SCHEMA: &str = r#"
    CREATE TABLE items (id integer PRIMARY KEY, owner integer NOT NULL DEFAULT 1,
                        quantity integer NOT NULL DEFAULT 0 CHECK (quantity >= 0),
                        body text COLLATE "C");"#;

pub const QUERIES: &str = "
-- name: items
-- access: public
SELECT id, owner, quantity, body FROM items;";

pub const MUTATIONS: &str = "
-- name: add_item
-- access: public
INSERT INTO items (id, quantity) VALUES (:id, :quantity);

-- name: take
-- access: public
UPDATE items SET quantity = quantity - :amount WHERE id = :id;

-- name: transfer
-- access: public
UPDATE items SET quantity = quantity + :amount WHERE id = :target_id;
UPDATE items SET quantity = quantity - :amount WHERE id = :source_id;";

/// A server with a deployed application.
pub struct Fixture {
    pub server: TestDatabase,
    pub catalog: Catalog,
}

impl Fixture {
    pub async fn start() -> Self {
        Self::start_with(SCHEMA, QUERIES, MUTATIONS).await
    }

    pub async fn start_with(schema: &str, queries: &str, mutations: &str) -> Self {
        let server = TestDatabase::start_with_settings(&[("max_slot_wal_keep_size", "1GB")]);
        server.run_sql(schema);
        let catalog = deploy(&server.get_url(), queries, mutations).await;
        Self { server, catalog }
    }

    pub async fn start_node(&self) -> Node {
        Node::start(Options::new(&self.server.get_url())).await
    }

    pub async fn connect(&self) -> Client {
        connect(&self.server.get_url()).await.unwrap()
    }

    #[track_caller]
    pub fn run_sql(&self, sql: &str) -> String {
        self.server.run_sql(sql).trim().to_owned()
    }

    /// Until the returned session ends, only it can record the tables' states. A node's poll adds an
    /// invalidation if it finds an unrecorded TRUNCATE, or records DDL while a writer is open, so a
    /// test that compares the exact events after DDL needs this.
    pub async fn lock_table_states(&self) -> Client {
        let client = self.connect().await;
        let sql = "SELECT pg_advisory_lock('muster.tables'::regclass::oid::integer, 0)";
        client.batch_execute(sql).await.unwrap();
        client
    }

    /// Sends SIGSTOP to the process that `sql` selects, while that is idle. At another moment it could
    /// hold a lock, and a node takes a walsender without a wait event for one that is decoding.
    pub async fn pause_idle_process(&self, sql: &str) -> Pid {
        let process_id = Pid::from_raw(self.run_sql(sql).parse().unwrap());
        let client = self.connect().await;
        let is_idle = format!(
            "EXISTS (SELECT FROM pg_stat_get_activity({process_id})
                     WHERE wait_event_type IN ('Activity', 'Client'))"
        );
        loop {
            wait_for_sql(&client, &is_idle).await;
            kill(process_id, Signal::SIGSTOP).unwrap();
            if self.run_sql(&format!("SELECT {is_idle}")) == "t" {
                return process_id;
            }
            kill(process_id, Signal::SIGCONT).unwrap();
        }
    }

    pub async fn wait_for_sql(&self, condition: &str) {
        wait_for_sql(&self.connect().await, condition).await;
    }
}

pub async fn compile(url: &str, queries: &str, mutations: &str) -> Catalog {
    let mut schema = muster_catalog::load_schema(&connect(url).await.unwrap()).await.unwrap();
    schema.access = muster_catalog::AccessDeclarations::allow_all();
    let compilation = muster_catalog::compile(&schema, queries, mutations);
    compilation.catalog.unwrap_or_else(|| panic!("{:?}", compilation.diagnostics))
}

pub async fn deploy(url: &str, queries: &str, mutations: &str) -> Catalog {
    let catalog = compile(url, queries, mutations).await;
    muster_postgres::deploy_catalog(&mut connect(url).await.unwrap(), &catalog).await.unwrap();
    catalog
}

pub async fn wait_for_sql(client: &Client, condition: &str) {
    let deadline = Instant::now() + TIMEOUT;
    while client.query_opt(&format!("SELECT WHERE {condition}"), &[]).await.unwrap().is_none() {
        assert!(Instant::now() < deadline, "still false after {TIMEOUT:?}: {condition}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub struct Node {
    pub database: Database,
    pub events: mpsc::Receiver<StreamEvent>,
    pub epoch: u64,
    barrier_number: u64,
}

impl Node {
    pub async fn open(options: Options) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let (database, events) = Database::open(options).await.unwrap();
        Self { database, events, epoch: 0, barrier_number: 0 }
    }

    /// Returns once the stream has caught up.
    pub async fn start(options: Options) -> Self {
        let mut node = Self::open(options).await;
        assert!(matches!(node.receive_event().await, StreamEvent::Reset(_)));
        node.receive_transactions().await;
        node
    }

    pub async fn receive_event(&mut self) -> StreamEvent {
        let event = tokio::time::timeout(TIMEOUT, self.events.recv()).await.unwrap().unwrap();
        if let StreamEvent::Reset(position) | StreamEvent::Resume(position) = event {
            self.epoch = position.epoch;
        }
        event
    }

    /// Skips heartbeats until the stream is interrupted, and fails on any change.
    pub async fn wait_for_interruption(&mut self) {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match self.receive_event().await {
                StreamEvent::Interrupted => return,
                StreamEvent::Transaction(transaction) if transaction.changes.is_empty() => {}
                event => panic!("expected an interruption, found {event:?}"),
            }
            assert!(Instant::now() < deadline, "the stream was not interrupted");
        }
    }

    /// The transactions with changes up to a new barrier. The stream may stall but not reset.
    pub async fn receive_transactions(&mut self) -> Vec<Arc<Transaction>> {
        self.barrier_number += 1;
        self.database.request_barrier(self.barrier_number);
        let mut transactions = Vec::new();
        loop {
            match self.receive_event().await {
                StreamEvent::Reset(_) => panic!("the stream was reset"),
                StreamEvent::Resume(_) | StreamEvent::Interrupted => {}
                StreamEvent::Transaction(transaction) => {
                    assert_eq!(transaction.position.epoch, self.epoch);
                    if transaction.barrier == Some(self.barrier_number) {
                        return transactions;
                    } else if !transaction.changes.is_empty() {
                        transactions.push(transaction);
                    }
                }
            }
        }
    }

    /// Each transaction up to a new barrier, as text.
    pub async fn receive_summaries(&mut self) -> Vec<String> {
        self.receive_transactions().await.iter().map(|transaction| summarize(transaction)).collect()
    }

    /// Every row of the root table of the newest catalog's query `name`.
    pub async fn fetch_all(&self, name: &str) -> Result<FetchResult, FetchError> {
        let catalog = self.database.watch_catalogs().borrow().last().unwrap().clone();
        let slices = vec![SliceRequest { parameters: [].into(), lookup_values: Vec::new() }];
        self.fetch_rows(create_fetch(&catalog, name, slices)).await
    }

    /// Like the engine, it asks again after a transient error.
    pub async fn fetch_rows(&self, request: FetchRequest) -> Result<FetchResult, FetchError> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match self.database.fetch(request.clone()).await {
                Err(FetchError::Transient(reason)) => {
                    assert!(Instant::now() < deadline, "{reason}")
                }
                result => return result,
            }
        }
    }
}

pub fn create_fetch(catalog: &Catalog, name: &str, slices: Vec<SliceRequest>) -> FetchRequest {
    let plan = catalog.find_query(name).unwrap().clone();
    let (order, row_limit) = (plan.order.clone(), plan.limit.map(|limit| limit as usize));
    FetchRequest {
        id: 0,
        plan,
        source: 0,
        lookup_columns: Vec::new(),
        order,
        row_limit,
        limits: Default::default(),
        slices,
    }
}

/// `items +1` is an insert, `items -1` a delete, `items 1>2` an update, `items *` a bulk change and `items !` an
/// invalidation, by the value of the first column. Muster's own tables have only their name, and the
/// changes of `write_streams` come first, as one.
pub fn summarize(transaction: &Transaction) -> String {
    let get_id = |row: &[Value]| match row[0] {
        Value::Int(id) => id,
        _ => panic!("the first column is not an integer: {row:?}"),
    };
    let summaries = transaction.changes.iter().map(|change| match change {
        Change::Invalidate(table) => format!("{} !", table.name),
        Change::Bulk(bulk) => format!("{} *", bulk.relation.name.name),
        Change::Row { relation, old, new } => match (&relation.name.name, old, new) {
            (name, ..) if &*relation.name.schema == "muster" => name.to_string(),
            (name, Some(old), Some(new)) => format!("{name} {}>{}", get_id(old), get_id(new)),
            (name, Some(old), None) => format!("{name} -{}", get_id(old)),
            (name, None, new) => format!("{name} +{}", get_id(new.as_ref().unwrap())),
        },
    });
    let mut summaries = Vec::from_iter(summaries);
    summaries.sort_by_key(|summary| summary != "write_streams");
    summaries.dedup_by(|summary, previous| summary == previous && summary == "write_streams");
    summaries.join(", ")
}

/// A call of mutation `name` with named integer arguments.
pub fn create_mutation(catalog: &Catalog, name: &str, arguments: &[(&str, i64)]) -> Mutation {
    let plan = catalog.find_mutation(name).unwrap().clone();
    let find = |name: &str| arguments.iter().find(|argument| argument.0 == name).unwrap().1;
    let parameters =
        plan.parameters.iter().map(|parameter| Value::Int(find(&parameter.name))).collect();
    Mutation::Run { plan, parameters }
}

/// A call of mutation `name` with arguments and claims as an application gives them.
pub fn create_call(catalog: &Catalog, name: &str, values: serde_json::Value) -> Mutation {
    let plan = catalog.find_mutation(name).unwrap().clone();
    let parameters = (plan.parameters.iter())
        .map(|parameter| {
            Value::from_json(&parameter.value_type, &values[parameter.get_sql_name()]).unwrap()
        })
        .collect();
    Mutation::Run { plan, parameters }
}

/// One write that runs `calls`.
pub fn create_transaction(calls: impl IntoIterator<Item = Mutation>) -> Mutation {
    let (mut plans, mut values) = (Vec::new(), Vec::new());
    for call in calls {
        let Mutation::Run { plan, parameters } = call else { panic!("{call:?} does not run") };
        plans.push(plan);
        values.extend(parameters);
    }
    let plan = muster_plan::MutationPlan::create_transaction(&plans).unwrap();
    values.push(plan.encode_call_ids());
    Mutation::Run { plan: plan.into(), parameters: values }
}

/// A push of the device whose id, stream id and contention key all derive from `number`.
pub fn create_push(number: u8, first_sequence: u64, mutations: Vec<Mutation>) -> PushRequest {
    PushRequest {
        subject: format!("subject's {number}").into(),
        device_id: DeviceId([number; 16]),
        contention_key: number.into(),
        stream_id: StreamId([number; 16]),
        first_sequence,
        mutations,
        ..PushRequest::default()
    }
}

pub fn create_cursor(number: u8, sequence: u64) -> StreamCursor {
    StreamCursor { stream_id: StreamId([number; 16]), sequence }
}

/// Pushes again after each `Retry`, as a device does.
pub async fn push_until_decided(database: &Database, request: PushRequest) -> PushOutcome {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match database.push(request.clone()).await {
            PushOutcome::Retry(reason) => assert!(Instant::now() < deadline, "{reason}"),
            PushOutcome::Waiting { detail, .. } => assert!(Instant::now() < deadline, "{detail}"),
            outcome => return outcome,
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
