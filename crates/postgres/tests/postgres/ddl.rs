//! Changes that have no row events.

use muster_stream::{FetchError, FetchRequest, SliceRequest, StreamEvent};

use crate::support::*;
use crate::undone_ddl::RECORD_SQL;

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
    let recorder = fixture.lock_table_states().await;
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
        // Until then no fetch succeeds, so undoing the change needs no second invalidation.
        recorder.batch_execute(RECORD_SQL).await.unwrap();
    }
    fixture.run_sql("GRANT SELECT ON items TO PUBLIC; ALTER TABLE items ADD CHECK (id <> 0)");
    fixture.run_sql("CREATE TABLE other (id integer); CREATE INDEX ON items (owner)");
    assert!(node.receive_summaries().await.is_empty());
    fixture.run_sql("TRUNCATE items");
    assert_eq!(node.receive_summaries().await[0], "items !");
}

#[tokio::test(flavor = "multi_thread")]
async fn rewrite_is_noticed_without_the_event_trigger() {
    let fixture = Fixture::start().await;
    fixture.run_sql(&format!("DROP EVENT TRIGGER muster_ddl; {RECORD_SQL}"));
    let mut node = fixture.start_node().await;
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
    // A node's poll must add no invalidation while the deployment holds a writer's lock.
    let poller = fixture.connect().await;
    tokio::spawn(async move {
        let sql = "SELECT muster.record_table_states() FROM muster.tables
            WHERE table_name = 'items' AND muster.list_writers(member_ids) <> '{}'";
        while poller.batch_execute(sql).await.is_ok() {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    });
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
        fixture.run_sql(&format!("{sql}; {RECORD_SQL}"));
        // The poll reports the new file of a truncated partition too.
        let mut summaries = node.receive_summaries().await;
        summaries.dedup_by(|next, first| next == first && sql.starts_with("TRUNCATE"));
        assert_eq!(summaries, [expected], "{sql}");
    }
    fixture.run_sql("UPDATE items SET quantity = 1");
    let transactions = node.receive_transactions().await;
    let muster_stream::Change::Row { relation, old: Some(old), .. } = &transactions[0].changes[0]
    else {
        panic!("expected an update");
    };
    let get_value =
        |name| &old[relation.columns.iter().position(|column| &*column.0 == name).unwrap()];
    assert_eq!(["id", "owner"].map(get_value), [21, 5].map(muster_plan::Value::Int).each_ref());
}

#[tokio::test(flavor = "multi_thread")]
async fn change_that_ends_the_whole_publication_is_still_reported() {
    let fixture = Fixture::start().await;
    let mut node = fixture.start_node().await;
    for sql in [
        "CREATE TABLE other (id integer); ALTER PUBLICATION muster SET TABLE other",
        "ALTER PUBLICATION muster SET (publish = 'insert')",
        "DROP PUBLICATION muster",
    ] {
        fixture.run_sql(sql);
        // PostgreSQL may refuse to stream without the publication, and the node then resets.
        let is_reported = async {
            loop {
                match node.receive_event().await {
                    StreamEvent::Reset(_) => return,
                    StreamEvent::Transaction(transaction)
                        if summarize(&transaction).contains("items !") =>
                    {
                        return;
                    }
                    _ => {}
                }
            }
        };
        tokio::time::timeout(TIMEOUT, is_reported).await.expect(sql);
        expect_fetch_error(&node, "publication").await;
        deploy(&fixture.server.get_url(), QUERIES, MUTATIONS).await;
        node.database.close().await;
        node = fixture.start_node().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn query_fails_while_a_constraint_that_its_plan_relies_on_is_missing() {
    let schema = format!(
        "{SCHEMA} ALTER TABLE items ADD CONSTRAINT by_body UNIQUE (body, owner);
        CREATE COLLATION loose (provider = icu, locale = 'und', deterministic = false)"
    );
    let queries = "-- name: items\n-- access: public\n
        SELECT count(a.quantity) FROM items a JOIN items b ON b.body = a.body AND b.owner = 1";
    let fixture = Fixture::start_with(&schema, queries, "").await;
    let mut node = fixture.start_node().await;
    for (change, source, expected, repair) in [
        ("DROP CONSTRAINT items_pkey", 0, "id is no longer unique", "ADD PRIMARY KEY (id)"),
        ("DROP CONSTRAINT by_body", 1, "body, owner is no longer", "ADD UNIQUE (body)"),
        ("ALTER quantity DROP NOT NULL", 0, "quantity can now be", "ALTER quantity SET NOT NULL"),
        ("ALTER body TYPE text COLLATE loose", 0, "nondeterministic", "ALTER body TYPE text"),
    ] {
        let slices = vec![SliceRequest { parameters: [].into(), lookup_values: Vec::new() }];
        let request = FetchRequest {
            source,
            order: Vec::new(),
            ..create_fetch(&fixture.catalog, "items", slices)
        };
        fixture.run_sql(&format!("ALTER TABLE items {change}"));
        assert_eq!(node.receive_summaries().await, ["items !"], "{change}");
        let result = node.fetch_rows(request.clone()).await;
        assert!(format!("{result:?}").contains(expected), "{change}: {result:?}");
        fixture.run_sql(&format!("ALTER TABLE items {repair}"));
        assert_eq!(node.receive_summaries().await, ["items !"], "{repair}");
        node.fetch_rows(request).await.unwrap();
    }
    fixture.run_sql("ALTER TABLE items ALTER owner DROP NOT NULL");
    node.fetch_all("items").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn label_of_a_nested_enum_can_be_renamed_from_a_session_with_another_encoding() {
    let schema = format!(
        "{SCHEMA} CREATE TYPE mood AS ENUM ('sad', '\u{60b2}'); CREATE DOMAIN moods AS mood[];
        ALTER TABLE items ADD m moods"
    );
    let fixture = Fixture::start_with(&schema, QUERIES, "").await;
    let mut node = fixture.start_node().await;
    fixture.run_sql("SET client_encoding = LATIN1; ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'");
    assert_eq!(node.receive_summaries().await, ["items !"]);
}
