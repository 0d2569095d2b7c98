//! A node under a memory cap, with an application that has room for every kind of obstacle.

use std::sync::Mutex;
use std::time::Duration;

use muster_plan::{Catalog, Value, encode_row};
use muster_postgres::Client;
use muster_protocol::{PushedMutation, Subscription};
use tokio::runtime::Runtime;

use super::unrelated_devices;
use crate::harness::*;

pub const VIEW_MEMORY_MB: usize = 256;
/// The node aborts if it maps more writable memory.
const MEMORY_CAP_MB: usize = 3072;

const SCHEMA_SQL: &str = r#"
    CREATE TABLE counters (id bigint PRIMARY KEY, number bigint NOT NULL DEFAULT 0);
    INSERT INTO counters SELECT generate_series(1, 1000);
    CREATE TABLE owners (id bigint PRIMARY KEY, name text COLLATE "C");
    INSERT INTO owners SELECT generate_series(1, 100), 'Owner';
    CREATE TABLE items (id bigint PRIMARY KEY, owner_id bigint NOT NULL, body text COLLATE "C");
    CREATE INDEX ON items (owner_id);
    CREATE TABLE events (id bigint);"#;

const QUERIES_SQL: &str = "
-- name: counter
-- access: public
SELECT id, number FROM counters WHERE id = :id;
-- name: item_count
-- access: public
SELECT count(*) FROM items WHERE owner_id = :owner_id;
-- name: item_search
-- access: public
SELECT id FROM items WHERE body LIKE :pattern ORDER BY id LIMIT 20;
-- name: owned_items
-- access: public
SELECT i.id, i.body, o.name FROM items AS i JOIN owners AS o ON o.id = i.owner_id
WHERE i.owner_id = :owner_id;";

const MUTATIONS_SQL: &str = "
-- name: increment
-- access: public
UPDATE counters SET number = number + 1 WHERE id = :id;";

pub struct Fixture {
    pub cluster: Cluster,
    is_benchmark: bool,
    catalog: Catalog,
    runtime: Runtime,
    delays: Mutex<String>,
}

/// A database connection, which can hold a transaction open.
pub struct SqlSession<'a>(&'a Runtime, Client);

impl SqlSession<'_> {
    pub fn run_sql(&self, sql: &str) {
        self.0.block_on(self.1.batch_execute(sql)).unwrap();
    }
}

impl Fixture {
    pub fn start_test() -> Self {
        Self::start(false)
    }

    pub fn start_benchmark() -> Self {
        Self::start(true)
    }

    fn start(is_benchmark: bool) -> Self {
        let mut cluster = Cluster::start(0);
        cluster.run_sql(SCHEMA_SQL);
        cluster.deploy_extra_definitions(QUERIES_SQL, MUTATIONS_SQL);
        let script = format!("ulimit -d {}; exec \"$@\"", MEMORY_CAP_MB << 10);
        let divisor = get_size_divisor(is_benchmark);
        cluster.add_wrapped_node(&["sh", "-c", &script, "sh"].map(str::to_owned), |config| {
            config.limits.view_memory_mb = VIEW_MEMORY_MB / divisor;
            config.limits.view_size_mb /= divisor;
        });
        let sql = "SELECT content FROM muster.catalogs ORDER BY deployment DESC LIMIT 1";
        let catalog = Catalog::from_json(cluster.run_sql(sql).as_bytes()).unwrap();
        let (runtime, delays) = (Runtime::new().unwrap(), Mutex::default());
        Self { cluster, is_benchmark, catalog, runtime, delays }
    }

    /// Converts a size of the benchmark.
    pub fn scale_size(&self, size: usize) -> usize {
        size / get_size_divisor(self.is_benchmark)
    }

    pub fn connect_to_database(&self) -> SqlSession<'_> {
        let connect = muster_postgres::connect(&self.cluster.database_url);
        SqlSession(&self.runtime, self.runtime.block_on(connect).unwrap())
    }

    /// Returns after the first checkpoint.
    pub fn connect_device(&self, subject: &str) -> RawConnection {
        let token = self.cluster.create_token(1, json!({"sub": subject}));
        let hello = create_hello(&token, Vec::new());
        let mut connection = RawConnection::open(&self.cluster.nodes[0], hello);
        connection.receive_checkpoint();
        connection
    }

    pub fn connect_devices(&self, count: usize) -> Vec<RawConnection> {
        let mut devices = Vec::new();
        for index in 0..count {
            devices.push(self.connect_device(&format!("device-{index}")));
            // The node closes a connection that has been silent for a minute.
            for device in devices.iter_mut().filter(|_| index % 10 == 9) {
                device.send_message(muster_protocol::ClientMessage::Heartbeat { time_ms: 0 });
            }
        }
        devices
    }

    pub fn create_subscription(&self, id: u32, query: &str, argument: Value) -> Subscription {
        let definition = self.catalog.find_query(query).unwrap().id;
        Subscription { definition, ..create_subscription(id, OPEN_JOBS, &[argument]) }
    }

    pub fn create_increment(&self, counter_id: i64) -> PushedMutation {
        let definition = self.catalog.find_mutation("increment").unwrap().id;
        PushedMutation::Run { definition, parameters: encode_row(&[Value::Int(counter_id)]).into() }
    }

    /// Has unrelated devices see changes, write and open queries while `action` runs, and once more
    /// afterwards. In the benchmark they continue for at least `duration_s`.
    pub fn serve_unrelated_devices(&self, duration_s: u64, action: impl FnOnce()) {
        let duration = Duration::from_secs(if self.is_benchmark { duration_s } else { 0 });
        let start_s = self.read_decoding_seconds();
        let delays = unrelated_devices::measure_delays(self, duration, action);
        let decoding_s = (self.read_decoding_seconds() - start_s).max(0.0);
        *self.delays.lock().unwrap() = format!("{delays}; decoding {decoding_s:.1} s");
    }

    /// The CPU time of PostgreSQL's walsender, or 0 without Linux's `/proc`.
    fn read_decoding_seconds(&self) -> f64 {
        let process_id = self.cluster.run_sql("SELECT pid FROM pg_stat_replication LIMIT 1");
        let text = std::fs::read_to_string(format!("/proc/{process_id}/stat")).unwrap_or_default();
        text.split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum::<f64>() / 100.0
    }

    pub fn get_peak_memory_mb(&self) -> usize {
        (self.cluster.nodes[0].process.get_peak_rss_bytes() >> 20) as usize
    }

    pub fn describe_measurements(&self) -> String {
        format!("{}; {} MB", self.delays.lock().unwrap(), self.get_peak_memory_mb())
    }
}

fn get_size_divisor(is_benchmark: bool) -> usize {
    if is_benchmark { 1 } else { 8 }
}
