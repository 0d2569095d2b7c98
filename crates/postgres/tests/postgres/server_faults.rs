//! Changes and faults of the server that no row event reports.

use muster_stream::StreamEvent;

use crate::support::*;

/// Returns whether the next change of `items` or reset makes the node fetch that table again.
async fn receive_invalidation(node: &mut Node) -> bool {
    loop {
        match node.receive_event().await {
            StreamEvent::Reset(_) => return true,
            StreamEvent::Transaction(transaction) if summarize(&transaction).contains("items") => {
                return summarize(&transaction) == "items !";
            }
            _ => {}
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn views_are_rebuilt_when_a_collation_has_another_library_version() {
    let mut fixture = Fixture::start_with(SCHEMA, QUERIES, "").await;
    let mut node = fixture.start_node().await;
    let column =
        if fixture.server.get_major_version() >= 17 { "colllocale" } else { "colliculocale" };
    // Swedish has another order and another version, as the same locale can have after an upgrade.
    // The collation is built in, because a change to any other counts as DDL.
    for (id, locale, expected) in [(1, "en", false), (2, "sv", true)] {
        fixture.run_sql(&format!(
            "UPDATE pg_collation SET {column} = '{locale}' WHERE collname = 'en-x-icu'"
        ));
        fixture.server.restart();
        fixture.run_sql(&format!("INSERT INTO items VALUES ({id})"));
        assert_eq!(receive_invalidation(&mut node).await, expected, "{locale}");
    }
}

/// Before 15.20, PostgreSQL gives a catalog row the command id of a rolled-back one that had its
/// location. It then decodes the insert with two versions of `owner` and an uninitialized `body`.
#[tokio::test(flavor = "multi_thread")]
async fn rows_of_a_transaction_that_reuses_a_rolled_back_catalog_row_are_not_used() {
    let fixture = Fixture::start().await;
    let columns = Vec::from_iter((0..120).map(|number| format!("c{number} integer")));
    fixture.run_sql(&format!(
        "CREATE TABLE padding ({}); CREATE TABLE last (c integer);
         ALTER TABLE last ALTER c SET STATISTICS 1",
        columns.join(", ")
    ));
    let mut node = fixture.start_node().await;
    let sql = "DO $$
        DECLARE location tid; previous tid := '(0,0)';
        BEGIN
            FOR attempt IN 1 .. 60 LOOP
                BEGIN
                    ALTER TABLE last ALTER c SET STATISTICS 2;
                    SELECT ctid INTO location FROM pg_attribute WHERE attrelid = 'last'::regclass AND attnum = 1;
                    RAISE 'roll back';
                EXCEPTION WHEN raise_exception THEN
                    EXIT WHEN location < previous;
                    previous := location;
                END;
            END LOOP;
            COMMENT ON TABLE last IS 'advances the command id';
            INSERT INTO items VALUES (1, 2, 3, 'four');
            ALTER TABLE items ALTER owner SET STATISTICS 5;
        END $$";
    fixture.run_sql(sql);
    assert!(receive_invalidation(&mut node).await);
}
