//! Large transactions, which the server sends in blocks while they are open.

use muster_plan::{Value, encode_row};
use muster_postgres::{Client, Options};
use muster_stream::{Change, Transaction};

use crate::relay::HAS_ONE_ACTIVE_SLOT;
use crate::support::*;

/// A block has about 400 rows.
fn create_options(fixture: &Fixture) -> Options {
    Options { block_bytes: 64 << 10, ..Options::new(&fixture.server.get_url()) }
}

/// Returns once the server has sent a block of `sql`, and the node has read it and released nothing.
async fn run_until_sent(fixture: &Fixture, node: &mut Node, client: &Client, sql: &str) {
    let count_sql = "(SELECT sum(stream_count) FROM pg_stat_replication_slots)";
    let block_count = fixture.run_sql(&format!("SELECT coalesce({count_sql}, 0)"));
    client.batch_execute(sql).await.unwrap();
    assert_eq!(node.receive_summaries().await, [""; 0]);
    fixture.wait_for_sql(&format!("{count_sql} > {block_count}")).await;
}

fn list_inserted_ids(transaction: &Transaction) -> Vec<i64> {
    let get_id = |change: &Change| match change {
        Change::Row { old: None, new: Some(row), .. } => match row[0] {
            Value::Int(id) => id,
            _ => panic!("the first column is not an integer: {row:?}"),
        },
        _ => panic!("expected an insert, found {change:?}"),
    };
    transaction.changes.iter().map(get_id).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn open_transaction_lets_others_pass_and_arrives_whole_at_its_commit() {
    let fixture = Fixture::start().await;
    let mut node = Node::start(create_options(&fixture)).await;
    let [committed, aborted] = [fixture.connect().await, fixture.connect().await];
    let sql = "BEGIN; INSERT INTO items SELECT generate_series(1, 3000)";
    run_until_sent(&fixture, &mut node, &committed, sql).await;
    let sql = "BEGIN; INSERT INTO items SELECT generate_series(5001, 8000)";
    run_until_sent(&fixture, &mut node, &aborted, sql).await;
    fixture.run_sql("INSERT INTO items VALUES (0)");
    assert_eq!(node.receive_summaries().await, ["items +0"]);

    aborted.batch_execute("ROLLBACK").await.unwrap();
    committed.batch_execute("INSERT INTO items VALUES (3001); COMMIT").await.unwrap();
    let transactions = node.receive_transactions().await;
    let [transaction] = &transactions[..] else { panic!("expected one transaction") };
    assert!(list_inserted_ids(transaction).into_iter().eq(1..=3001));
    assert_eq!(transaction.xid.to_string(), fixture.run_sql("SELECT xmin FROM items WHERE id = 1"));
}

/// After a lost connection the server reads the subtransaction from its disk, and then does not
/// report its rollback.
#[tokio::test(flavor = "multi_thread")]
async fn rows_of_rolled_back_subtransactions_are_removed_also_after_a_reconnection() {
    let fixture = Fixture::start().await;
    let mut node = Node::start(create_options(&fixture)).await;
    let client = fixture.connect().await;
    let sql = "BEGIN; INSERT INTO items VALUES (1);
               SAVEPOINT first; SAVEPOINT second; INSERT INTO items SELECT generate_series(1001, 3000);
               RELEASE second; TRUNCATE items; ROLLBACK TO first; INSERT INTO items VALUES (2); RELEASE first;
               SAVEPOINT third; INSERT INTO items SELECT generate_series(10001, 30000)";
    run_until_sent(&fixture, &mut node, &client, sql).await;
    fixture.run_sql("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots");
    node.wait_for_interruption().await;
    assert_eq!(node.receive_summaries().await, [""; 0]);
    let sql = "SAVEPOINT fourth; INSERT INTO items SELECT generate_series(30001, 32000)";
    run_until_sent(&fixture, &mut node, &client, sql).await;

    client.batch_execute("ROLLBACK TO third; INSERT INTO items VALUES (3); COMMIT").await.unwrap();
    assert_eq!(node.receive_summaries().await, ["items +1, items +2, items +3"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_of_an_open_transaction_keeps_a_newer_description_of_its_table() {
    let fixture = Fixture::start().await;
    let mut node = Node::start(create_options(&fixture)).await;
    let client = fixture.connect().await;
    let sql = "BEGIN; SAVEPOINT first; INSERT INTO items SELECT generate_series(1001, 3000)";
    run_until_sent(&fixture, &mut node, &client, sql).await;
    client.batch_execute("ROLLBACK TO first").await.unwrap();
    let _lock = fixture.lock_table_states().await;
    fixture.run_sql("ALTER TABLE items ADD extra integer DEFAULT 7");
    fixture.run_sql("INSERT INTO items VALUES (1)");
    assert_eq!(node.receive_summaries().await, ["items !", "items +1"]);

    client.batch_execute("COMMIT").await.unwrap();
    fixture.run_sql("INSERT INTO items VALUES (2)");
    let transactions = node.receive_transactions().await;
    let [transaction] = &transactions[..] else { panic!("expected one transaction") };
    let [Change::Row { new: Some(row), .. }] = &transaction.changes[..] else {
        panic!("expected one insert, found {transaction:?}");
    };
    assert_eq!(row.last(), Some(&Value::Int(7)));
}

#[tokio::test(flavor = "multi_thread")]
async fn oversized_transaction_names_its_keys_and_columns_also_to_a_node_that_joins_meanwhile() {
    let schema = format!(
        "{SCHEMA} CREATE TABLE flags (id integer PRIMARY KEY);
         INSERT INTO items (id, owner) SELECT n, n % 10 FROM generate_series(1, 10000) AS n"
    );
    let queries = format!("{QUERIES}\n-- name: flags\n-- access: public\nSELECT id FROM flags;");
    let fixture = Fixture::start_with(&schema, &queries, "").await;
    let options = Options { transaction_bytes_max: 400_000, ..create_options(&fixture) };
    let mut relay = Node::start(options.clone()).await;
    let client = fixture.connect().await;
    let sql =
        "BEGIN; INSERT INTO flags VALUES (1); UPDATE items SET owner = 20 WHERE owner IN (2, 3, 4)";
    run_until_sent(&fixture, &mut relay, &client, sql).await;
    let subscriber = Node::start(options).await;
    fixture.wait_for_sql(HAS_ONE_ACTIVE_SLOT).await;
    client.batch_execute("INSERT INTO flags VALUES (2); COMMIT").await.unwrap();

    for node in &mut [relay, subscriber] {
        let transactions = node.receive_transactions().await;
        assert_eq!(summarize(&transactions[0]), "items *, flags +1, flags +2");
        let Change::Bulk(bulk) = &transactions[0].changes[0] else { unreachable!() };
        let list_keys = |column: usize| {
            let has_key = |&value: &i64| {
                bulk.summary.may_have_key(&[column], &encode_row(&[Value::Int(value)]))
            };
            Vec::from_iter((0..=20).filter(has_key))
        };
        assert_eq!(list_keys(0), [2, 3, 4, 12, 13, 14]);
        assert_eq!(list_keys(1), [2, 3, 4, 20]);
        assert!(bulk.summary.may_change([1].into_iter()));
        assert!(!bulk.summary.may_change([0, 2, 3].into_iter()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn oversized_transaction_that_also_alters_its_table_invalidates_it() {
    let fixture = Fixture::start().await;
    let options = Options { transaction_bytes_max: 100_000, ..create_options(&fixture) };
    let mut node = Node::start(options).await;
    let _lock = fixture.lock_table_states().await;
    let insert = "INSERT INTO items SELECT generate_series(1, 3000)";
    fixture.run_sql(&format!("BEGIN; {insert}; TRUNCATE items; COMMIT"));
    fixture.run_sql(&format!("BEGIN; {insert}; ALTER TABLE items ADD extra integer; COMMIT"));
    fixture.run_sql("DELETE FROM items");
    assert_eq!(node.receive_summaries().await, ["items !", "items !", "items *"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn row_without_a_binary_format_in_an_open_transaction_only_invalidates_its_table() {
    let schema = format!("{SCHEMA} ALTER TABLE items ADD privileges aclitem[]");
    let fixture = Fixture::start_with(&schema, QUERIES, "").await;
    let mut node = Node::start(create_options(&fixture)).await;
    let client = fixture.connect().await;
    let sql = "BEGIN; INSERT INTO items (id, privileges)
               SELECT n, acldefault('r', 10) FROM generate_series(1001, 3000) AS n";
    client.batch_execute(sql).await.unwrap();
    fixture.run_sql("INSERT INTO items VALUES (1)");
    assert_eq!(node.receive_summaries().await, ["items +1"]);
    client.batch_execute("COMMIT").await.unwrap();
    fixture.run_sql("INSERT INTO items VALUES (2)");
    assert_eq!(node.receive_summaries().await, ["items !", "items +2"]);

    let sql = "BEGIN; INSERT INTO items SELECT generate_series(5001, 8000)";
    run_until_sent(&fixture, &mut node, &client, sql).await;
}
