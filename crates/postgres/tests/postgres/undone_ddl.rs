//! DDL that hides row changes and is undone before a node can look at the schema.

use crate::support::*;

pub const PARTITIONED_SCHEMA: &str = "
    CREATE TABLE items (id integer PRIMARY KEY, owner integer, quantity integer, body text)
        PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF items FOR VALUES FROM (0) TO (10);
    CREATE TABLE high PARTITION OF items FOR VALUES FROM (10) TO (20)";
/// What a node runs once a second.
pub const RECORD_SQL: &str = "SELECT muster.record_table_states()";

async fn expect_invalidations(fixture: &Fixture, cases: &[&str]) {
    let mut node = fixture.start_node().await;
    let mut missed: Vec<&&str> = Vec::new();
    for sql in cases {
        fixture.run_sql("INSERT INTO items (id) VALUES (1) ON CONFLICT DO NOTHING");
        fixture.run_sql(RECORD_SQL);
        node.receive_transactions().await;
        fixture.run_sql(&format!("BEGIN; {sql}; COMMIT; {RECORD_SQL}"));
        let transactions = node.receive_transactions().await;
        let mut changes = transactions.iter().flat_map(|transaction| &transaction.changes);
        let is_invalidated = changes.any(
            |change| matches!(change, muster_stream::Change::Invalidate(name) if &*name.name == "items"),
        );
        missed.extend((!is_invalidated).then_some(sql));
    }
    assert!(missed.is_empty(), "{missed:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn undone_ddl_invalidates_its_table_with_and_without_the_event_trigger() {
    let schema = format!(
        "{PARTITIONED_SCHEMA}; CREATE TYPE mood AS ENUM ('sad'); ALTER TABLE items ADD m mood"
    );
    let cases = [
        "ALTER TABLE items DETACH PARTITION low; DELETE FROM low;
         ALTER TABLE items ATTACH PARTITION low FOR VALUES FROM (0) TO (10)",
        "CREATE TABLE brief PARTITION OF items DEFAULT; INSERT INTO items VALUES (99);
         DROP TABLE brief",
        "ALTER TABLE low REPLICA IDENTITY DEFAULT; UPDATE items SET owner = 2;
         ALTER TABLE low REPLICA IDENTITY FULL",
        "ALTER PUBLICATION muster DROP TABLE items; DELETE FROM items;
         ALTER PUBLICATION muster ADD TABLE items",
        "ALTER PUBLICATION muster SET (publish = 'insert'); DELETE FROM items;
         ALTER PUBLICATION muster SET (publish = 'insert, update, delete, truncate')",
        "ALTER TABLE items RENAME TO other; DELETE FROM other; ALTER TABLE other RENAME TO items",
        "ALTER SCHEMA public RENAME TO other; DELETE FROM other.items;
         ALTER SCHEMA other RENAME TO public",
        "ALTER TABLE items RENAME owner TO other; UPDATE items SET other = 3;
         ALTER TABLE items RENAME other TO owner",
        "ALTER TYPE mood RENAME VALUE 'sad' TO 'glad'; UPDATE items SET m = 'glad';
         ALTER TYPE mood RENAME VALUE 'glad' TO 'sad'",
        "ALTER TABLE items DROP CONSTRAINT items_pkey; INSERT INTO items (id, owner) VALUES (1, 9);
         DELETE FROM items WHERE owner = 9; ALTER TABLE items ADD PRIMARY KEY (id)",
    ];
    let fixture = Fixture::start_with(&schema, QUERIES, "").await;
    expect_invalidations(&fixture, &cases).await;
    fixture.run_sql("DROP EVENT TRIGGER muster_ddl");
    expect_invalidations(&fixture, &cases).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn partition_that_a_fetch_has_read_cannot_be_detached_unnoticed() {
    let fixture = Fixture::start_with(PARTITIONED_SCHEMA, QUERIES, "").await;
    fixture.run_sql(
        "DROP EVENT TRIGGER muster_ddl; CREATE TABLE brief (LIKE items); INSERT INTO brief VALUES (99);
         ALTER TABLE brief REPLICA IDENTITY FULL; SELECT muster.record_table_states()",
    );
    let mut node = fixture.start_node().await;
    fixture.run_sql("ALTER TABLE items ATTACH PARTITION brief DEFAULT");
    assert_eq!(node.fetch_all("items").await.unwrap().slices[0].len(), 1);
    node.receive_transactions().await;
    fixture.run_sql(&format!("ALTER TABLE items DETACH PARTITION brief; {RECORD_SQL}"));
    // A heartbeat just before the record can invalidate the table too.
    let summaries = node.receive_summaries().await;
    assert!(summaries == ["items !"] || summaries == ["items !"; 2], "{summaries:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn partition_is_truncated_and_prepared_without_the_event_trigger() {
    let fixture = Fixture::start_with(PARTITIONED_SCHEMA, QUERIES, "").await;
    fixture.run_sql(&format!("DROP EVENT TRIGGER muster_ddl; {RECORD_SQL}"));
    let mut node = fixture.start_node().await;
    fixture.run_sql("BEGIN; TRUNCATE low; INSERT INTO items VALUES (1); COMMIT");
    assert_eq!(node.receive_summaries().await[0], "items !");

    fixture.run_sql("CREATE TABLE rest PARTITION OF items DEFAULT; INSERT INTO items VALUES (99)");
    fixture.wait_for_sql("(SELECT relreplident = 'f' FROM pg_class WHERE relname = 'rest')").await;
    fixture.run_sql(RECORD_SQL);
    assert_eq!(node.fetch_all("items").await.unwrap().slices[0].len(), 2);
    node.receive_transactions().await;
    fixture.run_sql("UPDATE items SET owner = 2 WHERE id = 99");
    assert_eq!(node.receive_summaries().await, ["items 99>99"]);
}
