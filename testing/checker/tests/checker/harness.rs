//! One device, whose log and server side a test scripts.

use std::collections::BTreeMap;
use std::io::Write;

use muster_checker::log::{
    Event, FORMAT_VERSION, JsonObject, Position, Record, ResultDigest, Row, RowDelta, ShownResult,
    Start, Status, StoreOrigin, get_log_path, get_time_us, hash_row,
};
use muster_checker::{CheckInput, CheckReport, KeyMoveInput, Rule, ShardInput, Violation};
use muster_cluster::TestDatabase;
use serde_json::Value;
use tempfile::TempDir;

const STREAM_ID: &str = "00000000-0000-0000-0000-000000000001";
const SCHEMA_SQL: &str = "
    CREATE TABLE items (
        id integer PRIMARY KEY, owner_id integer, quantity integer, touched_at timestamptz);
    INSERT INTO items VALUES (1, 7, 5, '2020-01-02Z'), (2, 7, 5, '2020-01-01Z');
    CREATE TABLE parts (id integer PRIMARY KEY, item_id integer);
    INSERT INTO parts VALUES (11, 1), (12, 2);
    CREATE SCHEMA muster;
    CREATE TABLE muster.write_streams (subject text, stream_id uuid PRIMARY KEY, sequence bigint);
    CREATE TABLE muster.rejections (
        LIKE muster.write_streams, code text, PRIMARY KEY (stream_id, sequence));
    CREATE TABLE muster.shard_keys (shard_key text PRIMARY KEY)";
const QUERIES_SQL: &str = "-- name: my_items
    SELECT id, quantity FROM items WHERE owner_id = :auth_id ORDER BY id;
-- name: my_stocked_items
    SELECT id, quantity FROM items WHERE owner_id = :auth_id AND quantity > 0 ORDER BY id;
-- name: my_small_stock
    SELECT id, quantity FROM my_stocked_items WHERE quantity < 9 ORDER BY id;
-- name: my_plentiful_stock
    SELECT id, quantity FROM items WHERE owner_id = :auth_id AND quantity > 50 ORDER BY id;
-- name: my_plentiful_items
    SELECT id, quantity FROM my_items WHERE quantity > 2 ORDER BY id;
-- name: my_empty_items
    SELECT id, quantity FROM my_items WHERE quantity = 0 ORDER BY id;
-- name: my_first_item
    SELECT id, quantity FROM items WHERE owner_id = :auth_id ORDER BY id LIMIT 1;
-- name: my_scarcest_item
    SELECT id, quantity FROM items WHERE owner_id = :auth_id ORDER BY quantity, id LIMIT 1;
-- name: my_first_items
    SELECT id, quantity FROM items WHERE owner_id = :auth_id ORDER BY id LIMIT 3;
-- name: my_touched_item
    SELECT id, touched_at FROM items WHERE owner_id = :auth_id ORDER BY touched_at DESC LIMIT 1;
-- name: all_items
    SELECT id, owner_id FROM items ORDER BY id;
-- name: my_item_count
    SELECT count(*), count(quantity) FROM items WHERE owner_id = :auth_id;
-- name: my_item_count_with_keys
-- keys: items
    SELECT count(*), count(quantity) FROM items WHERE owner_id = :auth_id;
-- name: my_item_counts_by_quantity
-- keys: items
    SELECT quantity, count(*) FROM items WHERE owner_id = :auth_id GROUP BY quantity ORDER BY quantity;
-- name: my_items_with_parts
-- keys: parts
    SELECT id, quantity FROM items
    WHERE owner_id = :auth_id AND EXISTS (SELECT 1 FROM parts WHERE item_id = items.id) ORDER BY id;
-- name: my_parts
    SELECT id, item_id FROM parts
    WHERE item_id IN (SELECT id FROM items WHERE owner_id = :auth_id) ORDER BY id;";
const MUTATIONS_SQL: &str = "-- name: take_item
    UPDATE items SET quantity = quantity - 1 WHERE id = :id AND owner_id = :auth_id;
-- name: claim_item
    UPDATE items SET owner_id = :auth_id WHERE id = :id;
-- name: restock_item
    UPDATE items SET quantity = 100 WHERE id = :id;
-- name: release_item
    UPDATE items SET owner_id = NULL WHERE id = :id AND owner_id = :auth_id;
-- name: delete_part
    DELETE FROM parts WHERE id = :id;
-- name: move_part
    UPDATE parts SET item_id = 1 WHERE id = :id;
-- name: touch_item
    UPDATE items SET touched_at = now() WHERE id = :id;
-- name: count_item
    UPDATE items SET quantity = quantity + 1 WHERE id = :id AND quantity = :quantity;";

pub struct Run {
    /// The position of the next checkpoint: the end of the last SQL.
    pub lsn: u64,
    /// The log has the rows, and not only their digests.
    pub is_sampled: bool,
    /// The last result of the selected subscription. The next one has its status and flags.
    pub result: ShownResult,
    /// The time of the next record is this much after the host's.
    pub clock_offset_s: u64,
    database: TestDatabase,
    /// The database from which the device's key has moved to `database`.
    pub source_database: Option<TestDatabase>,
    directory: TempDir,
    /// By subscription: the last results of the others.
    other_results: BTreeMap<u32, ShownResult>,
    write_count: u64,
}

fn create_id_object(id: i64) -> JsonObject {
    JsonObject::from_iter([("id".to_owned(), id.into())])
}

fn start_database() -> TestDatabase {
    let database = TestDatabase::start();
    database.run_sql(SCHEMA_SQL);
    database
}

impl Run {
    pub async fn start() -> Self {
        Self::start_with_query("my_items").await
    }

    pub async fn start_with_query(query: &str) -> Self {
        let (database, directory) = (start_database(), tempfile::tempdir().unwrap());
        std::fs::write(directory.path().join("queries.sql"), QUERIES_SQL).unwrap();
        std::fs::write(directory.path().join("mutations.sql"), MUTATIONS_SQL).unwrap();
        muster_checker::start_recording(&database.get_url()).await.unwrap();
        let start = Start {
            format_version: FORMAT_VERSION,
            device: 0,
            shard: 0,
            subject: "7".into(),
            claims: create_id_object(7),
            store: StoreOrigin::Empty,
        };
        let result = ShownResult {
            subscription: 0,
            status: Status::Current,
            confirmed_at_us: None,
            is_complete: true,
            has_more_rows: None,
            is_awaiting_confirmation: false,
            position: None,
            watermark: 0,
            digest: None,
            delta: None,
        };
        let mut run = Self {
            lsn: 0,
            is_sampled: true,
            result,
            clock_offset_s: 0,
            database,
            source_database: None,
            directory,
            other_results: BTreeMap::new(),
            write_count: 0,
        };
        run.log(Event::Start(start));
        run.log_subscription(query);
        run.run_sql("SELECT");
        run
    }

    pub fn log(&self, event: Event) {
        let record = Record { time_us: get_time_us() + self.clock_offset_s * 1_000_000, event };
        let path = get_log_path(self.directory.path(), 0);
        let mut file = std::fs::File::options().create(true).append(true).open(path).unwrap();
        writeln!(file, "{}", serde_json::to_string(&record).unwrap()).unwrap();
    }

    fn log_subscription(&self, query: &str) {
        let (subscription, arguments) = (self.result.subscription, JsonObject::new());
        self.log(Event::Subscribe {
            subscription,
            query: query.into(),
            arguments,
            columns: vec![],
        });
    }

    /// Subscribes to another query, and selects that subscription.
    pub fn subscribe(&mut self, query: &str) {
        let subscription = self.other_results.len() as u32 + 1;
        let first =
            ShownResult { subscription, position: None, digest: None, ..self.result.clone() };
        self.other_results.insert(subscription, first);
        self.select_subscription(subscription);
        self.log_subscription(query);
    }

    pub fn select_subscription(&mut self, subscription: u32) {
        let result = self.other_results.remove(&subscription).unwrap();
        let last = std::mem::replace(&mut self.result, result);
        self.other_results.insert(last.subscription, last);
    }

    /// Runs `sql` as one transaction.
    pub fn run_sql(&mut self, sql: &str) {
        self.database.run_sql(&format!("BEGIN; {sql}; COMMIT"));
        let lsn = self.database.run_sql("SELECT pg_current_wal_insert_lsn() - '0/0'");
        self.lsn = lsn.trim().parse().unwrap();
    }

    /// Saves a write that takes one of the item `id`.
    pub fn save_write(&mut self, id: i64) {
        self.save_mutation("take_item", id);
    }

    pub fn save_mutation(&mut self, name: &str, id: i64) {
        self.save_call(name, create_id_object(id));
    }

    pub fn save_call(&mut self, name: &str, arguments: JsonObject) {
        self.write_count += 1;
        let claims = create_id_object(7);
        self.log(Event::WriteAttempt { mutation: name.into(), arguments, claims });
        let sequence = self.write_count;
        self.log(Event::WriteSaved { local_id: sequence, stream_id: STREAM_ID.into(), sequence });
    }

    /// Commits the next write's verdict together with `effect_sql`.
    pub fn decide_write(&mut self, effect_sql: &str, is_rejected: bool) {
        self.run_sql(&format!(
            "INSERT INTO muster.write_streams AS own VALUES ('7', '{STREAM_ID}', 1)
             ON CONFLICT (stream_id) DO UPDATE SET sequence = own.sequence + 1;
             INSERT INTO muster.rejections
             SELECT *, 'no_row' FROM muster.write_streams WHERE {is_rejected};
             {effect_sql}"
        ));
    }

    /// Continues on a new database, to which `copy_sql` gives the changed rows, and which takes the
    /// stream over at `sequence`.
    pub async fn move_key(&mut self, copy_sql: &str, sequence: u64) {
        self.source_database = Some(std::mem::replace(&mut self.database, start_database()));
        muster_checker::start_recording(&self.database.get_url()).await.unwrap();
        self.run_sql(copy_sql);
        self.run_sql(&format!(
            "INSERT INTO muster.shard_keys VALUES ('7');
             INSERT INTO muster.write_streams VALUES ('7', '{STREAM_ID}', {sequence})"
        ));
    }

    pub fn log_rejection(&self, local_id: u64) {
        self.log(Event::Rejection { local_id, code: "no_row".into(), reason: String::new() });
    }

    pub fn log_checkpoint(&mut self, watermark: u64) {
        let position =
            Position { epoch: 1 + u64::from(self.source_database.is_some()), lsn: self.lsn };
        (self.result.position, self.result.watermark) = (Some(position), watermark);
        self.log(Event::Checkpoint {
            position,
            watermark,
            subscriptions: vec![self.result.subscription],
            held: Vec::new(),
        });
    }

    pub fn show_checkpoint(&mut self, watermark: u64, rows: &[(i64, i64)]) {
        self.log_checkpoint(watermark);
        self.show_rows(rows);
    }

    /// Each row is two integers. All are marked as pending while a write is.
    pub fn show_rows(&mut self, rows: &[(i64, i64)]) {
        let has_pending_writes = self.write_count > self.result.watermark;
        let create_row = |&(id, value): &(i64, i64)| Row {
            values: vec![Value::from(id), Value::from(value)],
            has_pending_writes,
            ..Row::default()
        };
        self.show_marked_rows(rows.iter().map(create_row).collect());
    }

    pub fn show_marked_rows(&mut self, rows: Vec<Row>) {
        let last_count = self.result.digest.map_or(0, |digest| digest.row_count as u32);
        let hashes = rows.iter().map(|row| hash_row(&row.values));
        self.result.digest = Some(ResultDigest::from_row_hashes(&Vec::from_iter(hashes)));
        let added = (0..).zip(rows).collect();
        let delta = self.is_sampled.then(|| RowDelta { removed: (0..last_count).collect(), added });
        self.log(Event::Notification(vec![ShownResult { delta, ..self.result.clone() }]));
    }

    /// Shows a result with neither rows nor a digest, as a light device does for a large set.
    pub fn show_position(&mut self) {
        self.log_checkpoint(0);
        self.log(Event::Notification(vec![self.result.clone()]));
    }

    pub async fn check(self) -> CheckReport {
        let delta = self.is_sampled.then(RowDelta::default);
        self.log(Event::Final(vec![ShownResult { delta, ..self.result.clone() }]));
        let (path, mut replay_databases) = (self.directory.path(), Vec::new());
        let mut start_replay = || {
            replay_databases.push(start_database());
            replay_databases[replay_databases.len() - 1].get_url()
        };
        let mut shards = Vec::new();
        for database in self.source_database.iter().chain([&self.database]) {
            let shard = ShardInput {
                database_url: database.get_url(),
                replay_database_url: start_replay(),
                copy_byte_count_max: 1 << 30,
                history_path: path.join(format!("history-{}.jsonl", shards.len())),
            };
            muster_checker::save_history(&shard.database_url, &shard.history_path).await.unwrap();
            shards.push(Some(shard));
        }
        let key_move = self.source_database.as_ref().map(|_| KeyMoveInput {
            key: "7".into(),
            devices: [0].into(),
            source: 0,
            target: 1,
            target_epochs: vec![2],
            replay_database_url: start_replay(),
        });
        let (app_directory, log_directories) = (path.to_owned(), vec![path.to_owned()]);
        let input = CheckInput {
            app_directory,
            log_directories,
            shards,
            key_move,
            part: muster_checker::Part::WHOLE,
        };
        muster_checker::check(&input).await.unwrap()
    }

    /// The rules that were broken before the end, which a script need not reach.
    pub async fn list_broken_rules(self) -> Vec<Rule> {
        let report = self.check().await;
        let is_about_end = |violation: &&Violation| {
            violation.rule == Rule::Convergence || violation.message.contains("neither applied")
        };
        let violations = report.examples.iter().filter(|violation| !is_about_end(violation));
        let mut rules = Vec::from_iter(violations.inspect(|v| println!("{v:?}")).map(|v| v.rule));
        rules.dedup();
        rules
    }

    pub async fn assert_violation(self, rule: Rule, explanation: &str) {
        let report = self.check().await;
        let mut examples = report.examples.iter();
        assert!(
            examples.any(|found| found.rule == rule && found.message.contains(explanation)),
            "expected {rule:?} with {explanation:?} in {report:#?}"
        );
    }
}
