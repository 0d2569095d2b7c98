//! Pushes that wait together in a node's queue.

use std::ops::RangeInclusive;

use futures_util::future::join_all;
use muster_postgres::{Conditions, PushOutcome, PushRequest};

use crate::support::*;

/// A push of device 1 that adds the item with the id of each sequence.
fn create_additions(fixture: &Fixture, sequences: RangeInclusive<u64>) -> PushRequest {
    let create_addition =
        |id| create_mutation(&fixture.catalog, "add_item", &[("id", id as i64), ("quantity", 1)]);
    create_push(1, *sequences.start(), sequences.map(create_addition).collect())
}

/// The tests' runtime has one thread, so the queue has all of `requests` before it starts any.
async fn push_together(node: &Node, requests: Vec<PushRequest>) -> Vec<PushOutcome> {
    join_all(Vec::from_iter(requests.into_iter().map(|request| node.database.push(request)))).await
}

#[tokio::test]
async fn merged_pushes_keep_their_conditions_and_claims() {
    let fixture = Fixture::start().await;
    let node = fixture.start_node().await;
    fixture.run_sql("INSERT INTO items VALUES (3, 1, 1)");
    let mut requests = [1..=20, 21..=40, 41..=60].map(|range| create_additions(&fixture, range));
    let dependencies = vec![create_cursor(1, 3)];
    requests[1].conditions.insert(4, Conditions { dependencies, ..Conditions::default() });
    requests[2].claims_json = r#"{"sub": "other claims"}"#.into();
    let expected = [40, 40, 60].map(|sequence| PushOutcome::Committed(create_cursor(1, sequence)));
    assert_eq!(push_together(&node, requests.into()).await, expected);
    let sql =
        "SELECT string_agg(sequence || ':' || code, ' ' ORDER BY sequence) FROM muster.rejections";
    assert_eq!(fixture.run_sql(sql), "3:23505 25:dependency_rejected");
}

#[tokio::test]
async fn only_the_merged_push_with_the_waiting_write_is_told_to_wait() {
    let fixture = Fixture::start().await;
    let node = fixture.start_node().await;
    let client = fixture.connect().await;
    client.batch_execute("BEGIN; INSERT INTO items VALUES (30, 1, 1)").await.unwrap();
    let requests = [1..=20, 21..=40, 41..=60].map(|range| create_additions(&fixture, range));
    let outcomes = push_together(&node, requests.into()).await;
    assert_eq!(outcomes[0], PushOutcome::Committed(create_cursor(1, 29)));
    assert!(
        matches!(&outcomes[1], PushOutcome::Waiting { wait, .. } if wait.cursor.sequence == 30),
        "{outcomes:?}"
    );
    assert_eq!(outcomes[2], PushOutcome::Behind(create_cursor(1, 29)));
}

#[cfg(feature = "test-faults")]
#[tokio::test]
async fn pushes_are_retried_and_apply_once_after_a_panic_of_the_queue() {
    let fixture = Fixture::start().await;
    let faults = muster_postgres::Faults { panicking_sequence: Some(2), ..Default::default() };
    let options = muster_postgres::Options::new(&fixture.server.get_url());
    let node = Node::start(muster_postgres::Options { faults, ..options }).await;
    push_until_decided(&node.database, create_additions(&fixture, 1..=1)).await;
    let requests = [2..=2, 3..=3].map(|range| create_additions(&fixture, range));
    let outcomes = push_together(&node, requests.into()).await;
    assert!(
        outcomes.iter().all(|outcome| matches!(outcome, PushOutcome::Retry(_))),
        "{outcomes:?}"
    );
    let outcome = push_until_decided(&node.database, create_additions(&fixture, 1..=3)).await;
    assert_eq!(outcome, PushOutcome::Committed(create_cursor(1, 3)));
    let sql = "SELECT (SELECT count(*) FROM items), count(*) FROM muster.rejections";
    assert_eq!(fixture.run_sql(sql), "3|0");
    assert_eq!(node.database.get_statistics().queued_mutation_count, 0);
}
