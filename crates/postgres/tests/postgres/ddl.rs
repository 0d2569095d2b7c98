//! Changes that have no row events.

use muster_views::{FetchError, StreamEvent};

use crate::support::*;

async fn expect_fetch_error(node: &Node, expected: &str) {
    let result = node.fetch_all("items").await;
    assert!(
        matches!(&result, Err(FetchError::Query(text)) if text.contains(expected)),
        "{result:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn ddl_invalidates_its_table_in_its_own_transaction() {
    let schema = format!("{SCHEMA} CREATE TYPE mood AS ENUM ('sad'); ALTER TABLE items ADD m mood");
    let fixture = Fixture::start_with(&schema, QUERIES, "").await;
    let mut node = fixture.start_node().await;
    for (sql, id) in [
        "ALTER TABLE items ALTER quantity TYPE integer USING quantity + 1",
        "ALTER TABLE items ADD extra integer DEFAULT 5",
        "ALTER TABLE items DROP extra",
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'",
    ]
    .into_iter()
    .zip(1..)
    {
        fixture.run_sql(&format!("BEGIN; {sql}; INSERT INTO items VALUES (-{id}); COMMIT"));
        fixture.run_sql(&format!("INSERT INTO items VALUES ({id})"));
        assert_eq!(node.receive_summaries().await, ["items !", &format!("items +{id}")], "{sql}");
    }
    fixture.run_sql("CREATE TABLE other (id integer); CREATE INDEX ON items (owner)");
    assert!(node.receive_summaries().await.is_empty());
    fixture.run_sql("TRUNCATE items");
    assert_eq!(node.receive_summaries().await[0], "items !");
}

#[tokio::test(flavor = "multi_thread")]
async fn rewrite_is_noticed_without_the_event_trigger() {
    let fixture = Fixture::start().await;
    let mut node = fixture.start_node().await;
    fixture.run_sql("DROP EVENT TRIGGER muster_ddl");
    fixture.run_sql("ALTER TABLE items ALTER quantity TYPE integer USING quantity + 1");
    for _heartbeat in 0..TIMEOUT.as_secs() {
        if let StreamEvent::Transaction(transaction) = node.receive_event().await
            && summarize(&transaction) == "items !"
        {
            return;
        }
    }
    panic!("the table was not invalidated");
}

#[tokio::test(flavor = "multi_thread")]
async fn table_that_leaves_the_stream_cannot_be_fetched_until_it_is_deployed_again() {
    let fixture = Fixture::start().await;
    let mut node = fixture.start_node().await;
    for (sql, expected) in [
        ("ALTER TABLE items REPLICA IDENTITY DEFAULT", "REPLICA IDENTITY FULL"),
        ("ALTER PUBLICATION muster DROP TABLE items", "publication"),
        (&format!("BEGIN; DROP TABLE items; {SCHEMA} COMMIT"), "run muster deploy"),
    ] {
        fixture.run_sql(sql);
        assert_eq!(node.receive_summaries().await, ["items !"], "{sql}");
        expect_fetch_error(&node, expected).await;
        deploy(&fixture.server.get_url(), QUERIES, MUTATIONS).await;
        fixture.run_sql("INSERT INTO items VALUES (1); DELETE FROM items");
        assert_eq!(node.receive_summaries().await, ["items !", "items +1", "items -1"], "{sql}");
        node.fetch_all("items").await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn fetch_follows_a_widened_column_and_refuses_another_type() {
    let fixture = Fixture::start().await;
    fixture.run_sql("INSERT INTO items VALUES (1, 2, 3)");
    let node = fixture.start_node().await;
    let expected = node.fetch_all("items").await.unwrap().slices;
    fixture.run_sql("ALTER TABLE items ALTER quantity TYPE bigint");
    assert_eq!(node.fetch_all("items").await.unwrap().slices, expected);
    fixture.run_sql("ALTER TABLE items ALTER quantity TYPE double precision");
    expect_fetch_error(&node, "column quantity has type float8").await;
    fixture.run_sql("ALTER TABLE items DROP quantity");
    expect_fetch_error(&node, "quantity does not exist").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn partitions_are_reported_under_their_root() {
    let schema = "
        CREATE TABLE items (id integer PRIMARY KEY, owner integer, quantity integer, body text)
            PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (10);
        CREATE TABLE high (body text, quantity integer, owner integer, id integer NOT NULL);
        INSERT INTO high (id, owner) VALUES (21, 5)";
    let fixture = Fixture::start_with(schema, QUERIES, "").await;
    let mut node = fixture.start_node().await;
    for (sql, expected) in [
        ("INSERT INTO items VALUES (1, 7)", "items +1"),
        ("CREATE TABLE middle PARTITION OF items FOR VALUES FROM (10) TO (20)", "items !"),
        ("UPDATE items SET id = 11", "items -1, items +11"),
        ("TRUNCATE middle", "items !"),
        ("ALTER TABLE items DETACH PARTITION low", "items !"),
        ("ALTER TABLE items ATTACH PARTITION high FOR VALUES FROM (20) TO (30)", "items !"),
    ] {
        fixture.run_sql(sql);
        assert_eq!(node.receive_summaries().await, [expected], "{sql}");
    }
    fixture.run_sql("UPDATE items SET quantity = 1");
    let transactions = node.receive_transactions().await;
    let muster_views::Change::Row { old: Some(old), .. } = &transactions[0].changes[0] else {
        panic!("expected an update");
    };
    assert_eq!(old[..2], [21, 5].map(muster_plan::Value::Int));
}
