//! The obstacles.

use muster_plan::Value;
use muster_protocol::{ClientMessage, ErrorCode, PushReply, ServerMessage};

use super::fixture::{Fixture, VIEW_MEMORY_MB};
use crate::harness::*;

/// The counter of the first device of a case. Those below it are the unrelated_devices'.
const FIRST_COUNTER_ID: i64 = 10;

fn insert_items(fixture: &Fixture, row_count: usize, owner_count: usize, body_sql: &str) {
    fixture.cluster.run_sql(&format!(
        "INSERT INTO items SELECT n, n % {owner_count} + 1, {body_sql} FROM generate_series(1, {}) AS n;
         ANALYZE items",
        fixture.scale_size(row_count)
    ));
}

/// The subscriptions have the ids from 0 on.
fn subscribe(
    fixture: &Fixture,
    device: &mut RawConnection,
    query: &str,
    arguments: impl IntoIterator<Item = Value>,
) {
    let create = |(id, argument)| fixture.create_subscription(id, query, argument);
    device.send_message(ClientMessage::Subscribe((0..).zip(arguments).map(create).collect()));
}

fn receive_updates(device: &mut RawConnection, mut count: usize) {
    while count > 0 {
        count -= device.receive_checkpoint().updates.len();
    }
}

fn create_patterns(prefix: usize, count: usize) -> impl Iterator<Item = Value> {
    (0..count).map(move |index| Value::Text(format!("%absent {prefix} {index}%").into()))
}

/// Each device pushes one write until it is committed, which `obstruct` allows before it returns.
fn push_until_committed(fixture: &Fixture, device_count: usize, obstruct: impl FnOnce(&dyn Fn())) {
    let start = &std::sync::Barrier::new(device_count + 1);
    std::thread::scope(|scope| {
        for (id, mut device) in (FIRST_COUNTER_ID..).zip(fixture.connect_devices(device_count)) {
            let mutation = fixture.create_increment(id);
            scope.spawn(move || {
                start.wait();
                while !matches!(device.push(1, vec![mutation.clone()]), PushReply::Committed(_)) {}
            });
        }
        obstruct(&|| _ = start.wait());
    });
    let sql = format!("SELECT sum(number) FROM counters WHERE id >= {FIRST_COUNTER_ID}");
    assert_eq!(fixture.cluster.run_sql(&sql), device_count.to_string());
}

fn wait_for_backend(fixture: &Fixture, wait_event: &str) {
    let sql =
        format!("SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = '{wait_event}'");
    fixture.cluster.wait_for_sql(&sql, "t");
}

pub fn do_nothing(fixture: &Fixture) {
    fixture.serve_unrelated_devices(3, || {});
}

pub fn lock_table(fixture: &Fixture) {
    let (mut devices, locker) = (fixture.connect_devices(20), fixture.connect_to_database());
    locker.run_sql("BEGIN; LOCK items");
    fixture.serve_unrelated_devices(5, || {
        for (owner_id, device) in (1..).zip(&mut devices) {
            subscribe(fixture, device, "item_count", [Value::Int(owner_id)]);
        }
    });
    locker.run_sql("COMMIT");
    devices.iter_mut().for_each(|device| receive_updates(device, 1));
}

pub fn time_out_writes(fixture: &Fixture) {
    fixture.cluster.run_sql(&format!(
        "CREATE FUNCTION wait_for_event() RETURNS trigger LANGUAGE plpgsql AS $$
         BEGIN
             WHILE NOT EXISTS (SELECT FROM public.events) LOOP PERFORM pg_sleep(0.05); END LOOP;
             RETURN NEW;
         END $$;
         CREATE TRIGGER delay BEFORE UPDATE ON counters
         FOR EACH ROW WHEN (NEW.id >= {FIRST_COUNTER_ID}) EXECUTE FUNCTION wait_for_event()"
    ));
    push_until_committed(fixture, 30, |start_pushes| {
        fixture.serve_unrelated_devices(12, || {
            start_pushes();
            wait_for_backend(fixture, "PgSleep");
        });
        fixture.cluster.run_sql("INSERT INTO events VALUES (1)");
    });
}

pub fn lock_rows(fixture: &Fixture) {
    let locker = fixture.connect_to_database();
    locker
        .run_sql(&format!("BEGIN; SELECT FROM counters WHERE id >= {FIRST_COUNTER_ID} FOR UPDATE"));
    push_until_committed(fixture, 100, move |start_pushes| {
        fixture.serve_unrelated_devices(8, || {
            start_pushes();
            wait_for_backend(fixture, "transactionid");
        });
        locker.run_sql("COMMIT");
    });
}

/// Each search scans the table.
pub fn run_slow_queries(fixture: &Fixture) {
    insert_items(fixture, 1_000_000, 100, "'Item ' || n");
    let mut device = fixture.connect_device("searcher");
    let patterns = create_patterns(0, 1000);
    fixture.serve_unrelated_devices(8, || subscribe(fixture, &mut device, "item_search", patterns));
}

pub fn shrink_count(fixture: &Fixture) {
    insert_items(fixture, 400_000, 1, "NULL");
    let mut device = fixture.connect_device("counter");
    subscribe(fixture, &mut device, "item_count", [Value::Int(1)]);
    receive_updates(&mut device, 1);
    fixture.serve_unrelated_devices(0, || {
        fixture.cluster.run_sql("UPDATE items SET owner_id = 2 WHERE id <= 200000");
        receive_updates(&mut device, 1);
    });
}

pub fn update_abandoned_searches(fixture: &Fixture) {
    for (index, mut device) in fixture.connect_devices(10).into_iter().enumerate() {
        subscribe(fixture, &mut device, "item_search", create_patterns(index, 1000));
        receive_updates(&mut device, 1000);
    }
    wait_until("the devices have left", || {
        fixture.cluster.nodes[0].read_metric("muster_sessions") == 0.0
    });
    fixture.serve_unrelated_devices(2, || {
        insert_items(fixture, 10_000, 100, "'Item ' || n");
        fixture.cluster.run_sql("UPDATE items SET body = body || '!'");
    });
}

fn run_bulk_statement(fixture: &Fixture, sql: &str) {
    insert_items(fixture, 1_000_000, 50, "'Item ' || n");
    let mut device = fixture.connect_device("counter");
    subscribe(fixture, &mut device, "item_count", [Value::Int(100)]);
    fixture.serve_unrelated_devices(0, || _ = fixture.cluster.run_sql(sql));
}

pub fn update_rows(fixture: &Fixture) {
    run_bulk_statement(fixture, "UPDATE items SET body = body || '!'");
}

pub fn insert_rows(fixture: &Fixture) {
    run_bulk_statement(fixture, "INSERT INTO items SELECT -id, owner_id, body FROM items");
}

pub fn purge_rows(fixture: &Fixture) {
    run_bulk_statement(fixture, "DELETE FROM items");
}

pub fn insert_unpublished_rows(fixture: &Fixture) {
    let sql = "INSERT INTO events SELECT generate_series(1, 5000000)";
    fixture.serve_unrelated_devices(0, || _ = fixture.cluster.run_sql(sql));
}

pub fn drop_replication_during_transaction(fixture: &Fixture) {
    let session = fixture.connect_to_database();
    session.run_sql("BEGIN; INSERT INTO events VALUES (1)");
    let sql = "SELECT count(*) > 1 OR NOT bool_or(temporary) FROM pg_replication_slots";
    fixture.cluster.wait_for_sql(sql, "t");
    let sql = "SELECT pg_terminate_backend(pid) FROM pg_stat_replication";
    fixture.serve_unrelated_devices(2, || _ = fixture.cluster.run_sql(sql));
}

pub fn join_wide_rows(fixture: &Fixture) {
    insert_items(fixture, 500_000, 1, "repeat('x', 4000)");
    let mut device = fixture.connect_device("joiner");
    let memory_mb = fixture.get_peak_memory_mb();
    fixture.serve_unrelated_devices(0, || {
        subscribe(fixture, &mut device, "owned_items", [Value::Int(1)]);
        assert_contains(&device.receive_subscription_error().1.message, "limits.view_size_mb");
    });
    let growth_mb = fixture.get_peak_memory_mb() - memory_mb;
    assert!(growth_mb < fixture.scale_size(500), "the node has grown by {growth_mb} MB");
}

pub fn subscribe_at_once(fixture: &Fixture) {
    insert_items(fixture, 200_000, 40, "repeat('x', 4000)");
    let mut devices = fixture.connect_devices(40);
    let mut served_count = 0;
    fixture.serve_unrelated_devices(0, || {
        for (owner_id, device) in (1..).zip(&mut devices) {
            subscribe(fixture, device, "owned_items", [Value::Int(owner_id)]);
        }
        for device in &mut devices {
            served_count += device.receive(|message| match message {
                ServerMessage::Checkpoint(checkpoint) => checkpoint.updates.first().map(|_| 1),
                ServerMessage::SubscriptionError { error, .. } => {
                    assert_eq!(error.code, ErrorCode::Overloaded, "{error:?}");
                    Some(0)
                }
                _ => None,
            });
        }
    });
    // A view holds each 4 kB body twice, which makes 40 MB in the benchmark.
    assert!((1..=VIEW_MEMORY_MB / 40).contains(&served_count), "{served_count} views are held");
}
