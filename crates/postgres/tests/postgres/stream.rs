//! What the change stream carries.

use muster_cluster::TestDatabase;
use muster_plan::Value;
use muster_postgres::{Options, PushOutcome};
use muster_stream::{Change, StreamEvent};
use nix::sys::signal::{Signal, kill};

use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn transactions_arrive_whole_and_in_commit_order() {
    let fixture = Fixture::start().await;
    let mut node = fixture.start_node().await;
    let client = fixture.connect().await;
    client.batch_execute("BEGIN; INSERT INTO items VALUES (1), (2)").await.unwrap();
    fixture.run_sql("INSERT INTO items VALUES (3)");
    fixture.run_sql("BEGIN; INSERT INTO items VALUES (9); ROLLBACK");
    let sql = "UPDATE items SET id = 4 WHERE id = 1; DELETE FROM items WHERE id = 2; COMMIT";
    client.batch_execute(sql).await.unwrap();
    let expected = ["items +3", "items +1, items +2, items 1>4, items -2"];
    assert_eq!(node.receive_summaries().await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn heartbeats_repeat_only_this_nodes_highest_barrier() {
    let fixture = Fixture::start().await;
    let (mut node, other_node) = (fixture.start_node().await, fixture.start_node().await);
    other_node.database.request_barrier(900);
    node.database.request_barrier(7);
    node.database.request_barrier(5);
    let mut repeat_count = 0;
    while repeat_count < 3 {
        if let StreamEvent::Transaction(transaction) = node.receive_event().await {
            // The xid 0 is no commit. It reports activity while a heartbeat is late.
            let event = (transaction.xid, transaction.barrier);
            assert!(matches!(event, (0, None) | (1.., Some(1 | 7))), "{transaction:?}");
            repeat_count += usize::from(transaction.barrier == Some(7));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn barrier_is_released_just_after_a_wal_switch() {
    let fixture = Fixture::start().await;
    let mut node = fixture.start_node().await;
    fixture.run_sql("INSERT INTO items VALUES (1); SELECT pg_switch_wal()");
    assert_eq!(node.receive_summaries().await, ["items +1"]);
    fixture.run_sql("SELECT pg_switch_wal()");
    assert!(node.receive_summaries().await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn unchanged_toast_value_reaches_the_new_owner() {
    let fixture = Fixture::start().await;
    fixture.run_sql(
        "INSERT INTO items (id, body) SELECT 1, string_agg(md5(n::text), '')
         FROM generate_series(1, 3200) AS n",
    );
    let body = Value::Text(fixture.run_sql("SELECT body FROM items").into());
    let mut node = fixture.start_node().await;
    fixture.run_sql("UPDATE items SET owner = 2");
    let transactions = node.receive_transactions().await;
    let [Change::Row { old: Some(old), new: Some(new), .. }] = &transactions[0].changes[..] else {
        panic!("expected one update");
    };
    assert_eq!(old[1..], [Value::Int(1), Value::Int(0), body.clone()]);
    assert_eq!(new[1..], [Value::Int(2), Value::Int(0), body]);
}

#[tokio::test(flavor = "multi_thread")]
async fn values_are_equal_through_a_fetch_and_the_stream() {
    let schema = r#"
        CREATE TYPE mood AS ENUM ('sad', 'glad');
        CREATE DOMAIN price AS numeric(30, 10);
        CREATE TABLE samples (id bigint PRIMARY KEY, a price, b real, c double precision, d date,
            e timestamptz, f mood, g mood[], h text[], i jsonb, j interval, k bytea, shape point)"#;
    let query = "-- name: samples\n-- access: public\nSELECT id, a, b, c, d, e, f, g, h, i, j, k FROM samples;";
    let fixture = Fixture::start_with(schema, query, "").await;
    let mut node = fixture.start_node().await;
    fixture.run_sql(
        r#"INSERT INTO samples VALUES (9007199254740993, 12345678901234567890.0123456789, 0.1, 0.1,
           '1899-12-31', '1969-07-20 20:17:40.000001Z', 'glad', '{sad,NULL}', '{"a,b",""}',
           '{"b": 1.50, "a": null}', '1 mon -2 days 3 s', '\x00ff', '(1,2)')"#,
    );
    let transactions = node.receive_transactions().await;
    let Change::Row { relation, new: Some(streamed), .. } = &transactions[0].changes[0] else {
        panic!("expected an insert");
    };
    let numeric = Value::Numeric("12345678901234567890.0123456789".parse().unwrap());
    let expected = [Value::Int((1 << 53) + 1), numeric, Value::Float(0.1f32.into())];
    assert_eq!(streamed[..3], expected);
    assert_eq!(streamed[4], Value::Date(-36525));
    assert!(relation.columns[12].1.as_ref().unwrap().is_opaque());
    assert_eq!(streamed[12], Value::Bytes([1f64, 2.0].map(f64::to_be_bytes).concat().into()));

    let fetched = node.fetch_all("samples").await.unwrap().slices.remove(0).remove(0);
    let columns = &fixture.catalog.queries[0].sources[0].table.columns;
    assert_eq!(fetched.len(), 12);
    for (column, value) in columns.iter().zip(fetched) {
        let index = relation.columns.iter().position(|(name, _)| *name == column.name).unwrap();
        assert_eq!(relation.columns[index].1.as_ref(), Some(&column.value_type));
        assert_eq!(streamed[index], value, "column {}", column.name);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn undecodable_value_is_unknown_and_invalidates_nothing() {
    let schema = format!("{SCHEMA} ALTER TABLE items ADD tags integer[]");
    let fixture = Fixture::start_with(&schema, QUERIES, "").await;
    let mut node = fixture.start_node().await;
    fixture.run_sql("INSERT INTO items (id, tags) VALUES (1, '{{1},{2}}')");
    fixture.run_sql("INSERT INTO items (id, tags) VALUES (2, '{1}')");
    let transactions = node.receive_transactions().await;
    assert_eq!(
        Vec::from_iter(transactions.iter().map(|transaction| summarize(transaction))),
        ["items +1", "items +2"]
    );
    let Change::Row { new: Some(row), .. } = &transactions[0].changes[0] else { unreachable!() };
    assert_eq!(row.last(), Some(&Value::Unknown));
}

#[tokio::test(flavor = "multi_thread")]
async fn oversized_transaction_invalidates_only_its_largest_table() {
    let schema = format!("{SCHEMA} CREATE TABLE flags (id integer PRIMARY KEY)");
    let queries = format!("{QUERIES}\n-- name: flags\n-- access: public\nSELECT id FROM flags;");
    let fixture = Fixture::start_with(&schema, &queries, "").await;
    let options = Options::new(&fixture.server.get_url());
    let mut node = Node::start(Options { transaction_bytes_max: 100_000, ..options }).await;
    fixture.run_sql(
        "BEGIN; INSERT INTO flags VALUES (1); INSERT INTO items SELECT generate_series(1, 5000);
         INSERT INTO flags VALUES (2); COMMIT; DELETE FROM items WHERE id = 7",
    );
    assert_eq!(node.receive_summaries().await, ["items !, flags +1, flags +2", "items -7"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_of_100_000_rows_arrives_whole() {
    let fixture = Fixture::start().await;
    let mut node = fixture.start_node().await;
    fixture.run_sql("INSERT INTO items SELECT generate_series(1, 100000)");
    let transactions = node.receive_transactions().await;
    assert_eq!(Vec::from_iter(transactions.iter().map(|t| t.changes.len())), [100_000]);
}

/// The watermark is in the transaction of the effects, however far the stream lags the push.
#[tokio::test(flavor = "multi_thread")]
async fn lagging_stream_delivers_a_write_with_its_watermark() {
    let fixture = Fixture::start().await;
    let mut node = fixture.start_node().await;
    let sql = "SELECT active_pid FROM pg_replication_slots";
    let walsender_id = fixture.pause_idle_process(sql).await;
    let mutation = create_mutation(&fixture.catalog, "add_item", &[("id", 1), ("quantity", 1)]);
    let outcome = push_until_decided(&node.database, create_push(1, 1, vec![mutation])).await;
    assert_eq!(outcome, PushOutcome::Committed(create_cursor(1, 1)));
    node.wait_for_interruption().await;
    assert!(node.database.get_statistics().stream_lag > std::time::Duration::from_secs(1));
    kill(walsender_id, Signal::SIGCONT).unwrap();
    assert!(matches!(node.receive_event().await, StreamEvent::Resume(_)));
    assert_eq!(node.receive_summaries().await, ["write_streams, items +1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_tells_which_commits_a_fetch_includes_across_wraparound() {
    let mut server = TestDatabase::start();
    advance_to_wraparound(&mut server);
    server.run_sql(SCHEMA);
    let catalog = deploy(&server.get_url(), QUERIES, "").await;
    let fixture = Fixture { server, catalog };
    let mut node = fixture.start_node().await;
    let (slow_client, client) = (fixture.connect().await, fixture.connect().await);
    let mut has_wrapped = false;
    for id in (0..).step_by(2) {
        slow_client
            .batch_execute(&format!("BEGIN; INSERT INTO items VALUES ({id})"))
            .await
            .unwrap();
        // The next xid is far ahead, so that one round has an xid on each side of the wraparound.
        let sql = "DO $$ BEGIN FOR n IN 1 .. 5000 LOOP PERFORM pg_current_xact_id(); COMMIT; \
                   END LOOP; END $$";
        client.batch_execute(sql).await.unwrap();
        client.batch_execute(&format!("INSERT INTO items VALUES ({id} + 1)")).await.unwrap();
        let result = node.fetch_all("items").await.unwrap();
        slow_client.batch_execute("COMMIT").await.unwrap();

        let transactions = node.receive_transactions().await;
        let [second, first] = &transactions[..] else { panic!("expected two transactions") };
        assert_eq!(summarize(first), format!("items +{id}"));
        assert_eq!(result.slices[0].len(), id + 1);
        assert!(result.snapshot.is_visible(second.xid));
        assert!(!result.snapshot.is_visible(first.xid));
        if has_wrapped {
            return;
        }
        has_wrapped = second.xid < first.xid;
        assert!(has_wrapped || first.xid > 1 << 31, "the wraparound fell between two rounds");
    }
}

/// Sets the next xid to 32,768 before 2^32, the start of the last page of the commit log.
fn advance_to_wraparound(server: &mut TestDatabase) {
    const NEXT_XID: u32 = 0u32.wrapping_sub(32_768);
    let data_directory = server.run_sql("SHOW data_directory").trim().to_owned();
    server.run_sql("VACUUM FREEZE");
    server.run_sql(&format!(
        "UPDATE pg_class SET relfrozenxid = '{NEXT_XID}' WHERE relfrozenxid <> '0';
         UPDATE pg_database SET datfrozenxid = '{NEXT_XID}';
         ALTER SYSTEM SET autovacuum = off"
    ));
    server.run_sql("VACUUM FREEZE pg_class, pg_database");
    server.get_process().stop().unwrap();
    let installation = muster_cluster::Installation::find().unwrap();
    let xid = NEXT_XID.to_string();
    let mut command = installation.create_command("pg_resetwal");
    let output = command.args(["-f", "-x", &xid, "-u", &xid, &data_directory]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    server.restart();
}

/// A row filter that is slow and never true stands for millions of rows that nobody reads.
#[tokio::test(flavor = "multi_thread")]
async fn stream_is_not_interrupted_while_the_server_decodes_a_bulk_transaction() {
    const SILENCE_MIN: std::time::Duration = std::time::Duration::from_secs(6);
    let fixture = Fixture::start().await;
    fixture.run_sql(
        "CREATE TABLE bulk (id integer); ALTER TABLE bulk REPLICA IDENTITY FULL;
         ALTER PUBLICATION muster ADD TABLE bulk WHERE (md5(repeat('x', 10000000 + id)) = '')",
    );
    let mut node = fixture.start_node().await;
    let mut row_count = 20;
    loop {
        let start_time = std::time::Instant::now();
        fixture.run_sql(&format!(
            "BEGIN; INSERT INTO bulk SELECT generate_series(1, {row_count});
             INSERT INTO items VALUES ({row_count}); COMMIT"
        ));
        loop {
            match node.receive_event().await {
                StreamEvent::Transaction(transaction) if transaction.changes.is_empty() => {}
                StreamEvent::Transaction(_) => break,
                event => panic!("{event:?}"),
            }
        }
        if start_time.elapsed() > SILENCE_MIN {
            return;
        }
        let factor = 1.25 * SILENCE_MIN.as_secs_f64() / start_time.elapsed().as_secs_f64();
        row_count = (f64::from(row_count) * factor) as u32;
    }
}
