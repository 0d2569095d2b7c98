//! Dependencies between writes, claims that have changed, and replays.

use muster_postgres::{
    Conditions, DecisionTime, Mutation, Options, PushOutcome, PushRequest, create_grant_sql,
};
use serde_json::json;

use crate::support::*;

const VERDICTS_SQL: &str = "SELECT string_agg(sequence || ':' || code, ' ' ORDER BY stream_id, sequence) FROM muster.rejections";

#[tokio::test(flavor = "multi_thread")]
async fn write_is_rejected_with_its_dependency_in_the_same_push_a_set_or_a_later_stream() {
    let fixture = Fixture::start().await;
    fixture.run_sql("INSERT INTO items SELECT n, 1, 10 FROM generate_series(1, 9) AS n");
    let node = fixture.start_node().await;
    let take =
        |id, amount| create_mutation(&fixture.catalog, "take", &[("id", id), ("amount", amount)]);
    let depend = |(index, sequence): (usize, u64)| {
        (
            index,
            Conditions { dependencies: vec![create_cursor(1, sequence)], ..Conditions::default() },
        )
    };
    let mutations =
        vec![take(1, 11), take(1, 1), take(2, 1), take(3, 1), take(4, 1), take(5, 1), take(6, 1)];
    let conditions = [(3, 1), (4, 3), (5, 4)].map(depend).into();
    let first = PushRequest { conditions, ..create_push(1, 1, mutations) };
    let second = PushRequest {
        stream_id: create_cursor(2, 0).stream_id,
        conditions: [(1, 6), (2, 7)].map(depend).into(),
        ..create_push(1, 1, vec![take(7, 1), take(8, 1), take(9, 1)])
    };
    for request in [first.clone(), second, first] {
        assert!(matches!(node.database.push(request).await, PushOutcome::Committed(_)));
    }
    assert_eq!(
        fixture.run_sql(VERDICTS_SQL),
        "1:23514 4:dependency_rejected 6:dependency_rejected 2:dependency_rejected"
    );
    assert_eq!(
        fixture.run_sql("SELECT array_agg(id ORDER BY id) FROM items WHERE quantity = 10"),
        "{3,5,8}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn write_whose_guard_reads_another_row_than_the_rejected_one_is_applied() {
    let schema = format!(
        "{SCHEMA} CREATE TABLE orders (id integer PRIMARY KEY, code integer UNIQUE, version integer);
         INSERT INTO orders VALUES (1, 101, 2), (2, 102, 2);
         INSERT INTO items (id, owner) SELECT n, 2 - n % 2 FROM generate_series(1, 10) AS n"
    );
    let mutations = "
-- name: revise
-- access: public
UPDATE orders SET version = version + 1 WHERE id = :id AND version = :version;
-- name: move_item
-- access: public
UPDATE items SET owner = 1 WHERE id = :id;
-- name: by_join
-- access: public
UPDATE items SET quantity = 1 FROM orders
WHERE items.id = :id AND orders.id = items.owner AND orders.version = :version;
-- name: by_subquery
-- access: public
UPDATE items SET quantity = 1 WHERE id = :id AND owner IN (SELECT id FROM orders WHERE version = :version);
-- name: by_code
-- access: public
UPDATE items SET quantity = 1
WHERE id = :id AND EXISTS (SELECT FROM orders WHERE code = :code AND version = :version);
-- name: by_alternative
-- access: public
UPDATE items SET quantity = 1
WHERE id = :id AND EXISTS (SELECT FROM orders WHERE (code = :code OR code = 101) AND version = :version);";
    let fixture = Fixture::start_with(&schema, QUERIES, mutations).await;
    let node = fixture.start_node().await;
    // Odd items belong to order 1, whose revision is rejected. The device names it for every guard.
    let calls = [
        ("revise", 1),
        ("by_join", 1),
        ("by_join", 2),
        ("by_subquery", 3),
        ("by_subquery", 4),
        ("by_code", 5),
        ("by_code", 6),
        ("by_alternative", 8),
        ("move_item", 10),
        ("by_join", 10),
    ];
    let mut request = create_push(1, 1, Vec::new());
    for (index, (name, id)) in calls.into_iter().enumerate() {
        let arguments = [("id", id), ("version", 1 + i64::from(index > 0)), ("code", 102 - id % 2)];
        request.mutations.push(create_mutation(&fixture.catalog, name, &arguments));
        if name.starts_with("by_") {
            request.conditions.entry(index).or_default().dependencies = vec![create_cursor(1, 1)];
        }
    }
    assert_eq!(node.database.push(request).await, PushOutcome::Committed(create_cursor(1, 10)));
    // Order 2 satisfies the alternative of write 8, whatever the version of order 1 is.
    let expected = [2, 4, 6, 10].map(|sequence| format!(" {sequence}:dependency_rejected"));
    assert_eq!(fixture.run_sql(VERDICTS_SQL), format!("1:no_row{}", expected.concat()));
    let sql = "SELECT array_agg(id ORDER BY id) FROM items WHERE quantity = 1";
    assert_eq!(fixture.run_sql(sql), "{2,4,6,8}");
}

/// Guards of an update of order `:id`. With `:n = 1` each passes only because order 1 has the version
/// that a rejected write would have given it. With `:n = 2` it passes whatever that version is.
const ALTERNATIVE_GUARDS: [&str; 17] = [
    "EXISTS (SELECT FROM items WHERE id = :n AND (version = :version OR owner = 2))",
    "EXISTS (SELECT FROM orders o WHERE id = :n AND version = :version)",
    "(version = :version OR :n = 2)",
    "(version = :version OR code = 99 + :n)",
    "NOT (version <> :version AND :n = 1)",
    "CASE WHEN code = 99 + :n THEN true ELSE version = :version END",
    "CASE :n::integer WHEN 2 THEN true ELSE version <= :version END",
    "CASE WHEN version = :version THEN 2 ELSE :n END = 2",
    "version <> :version + 5 AND (version BETWEEN :version AND 9 OR :n = 2)",
    "EXISTS (SELECT FROM orders o WHERE (o.id = :n OR o.code = :n) AND o.version = :version)",
    "EXISTS (SELECT FROM orders o WHERE o.id IN (1, :n) AND o.version = :version)",
    "NOT EXISTS (SELECT FROM orders o WHERE (o.id = :n OR o.code = 0) AND o.version > :version)",
    "(version <= :version OR NOT EXISTS (SELECT FROM orders o WHERE o.id = :n AND o.version > :version))",
    "EXISTS (SELECT FROM items i LEFT JOIN orders o ON o.id = i.owner WHERE i.id = :n AND o.version = :version)",
    "EXISTS (SELECT FROM items i LEFT JOIN orders o ON o.id = i.owner AND o.version = :version
             WHERE i.id = :n AND o.id IS NOT NULL)",
    ":version::integer = (SELECT max(o.version) FROM orders o WHERE o.id = :n OR o.code = 0)",
    "version = coalesce(:optional_version, version)",
];

#[tokio::test(flavor = "multi_thread")]
async fn write_is_dependent_only_if_its_guard_needs_the_value_of_the_rejected_one() {
    let schema = format!(
        "{SCHEMA} CREATE TABLE orders (id integer PRIMARY KEY, code integer, version integer, edit_count integer);
         INSERT INTO orders VALUES (1, 101, 2, 0), (2, 102, 2, 0);
         INSERT INTO items (id, owner) VALUES (1, 1), (2, 2)"
    );
    let mut mutations = "-- name: revise\n-- access: public
        UPDATE orders SET version = version + 1 WHERE id = :id AND version = :version;"
        .to_owned();
    let mut updates =
        Vec::from(ALTERNATIVE_GUARDS.map(|guard| format!("1 WHERE id = :id AND {guard}")));
    updates.push("CASE WHEN version = :version OR :n = 2 THEN 1 ELSE 0 END WHERE id = :id".into());
    for (index, update) in updates.iter().enumerate() {
        mutations += &format!(
            "\n-- name: edit_{index}\n-- access: public
             UPDATE orders SET edit_count = edit_count + {update};"
        );
    }
    let fixture = Fixture::start_with(&schema, QUERIES, &mutations).await;
    let node = fixture.start_node().await;
    for (index, update) in (0..).zip(&updates) {
        let edit = |n, optional_version| {
            let values =
                json!({"id": 1, "version": 2, "n": n, "optional_version": optional_version});
            create_call(&fixture.catalog, &format!("edit_{index}"), values)
        };
        let revise = create_call(&fixture.catalog, "revise", json!({"id": 1, "version": 1}));
        let mut request = create_push(index, 1, vec![revise, edit(1, Some(2)), edit(2, None)]);
        for position in [1, 2] {
            request.conditions.entry(position).or_default().dependencies =
                vec![create_cursor(index, 1)];
        }
        assert_eq!(
            node.database.push(request).await,
            PushOutcome::Committed(create_cursor(index, 3))
        );
        let verdicts =
            fixture.run_sql(&format!("{VERDICTS_SQL} WHERE subject = 'subject''s {index}'"));
        assert_eq!(verdicts, "1:no_row 2:dependency_rejected", "{update}");
    }
    let edit_count = fixture.run_sql("SELECT sum(edit_count) FROM orders");
    assert_eq!(edit_count, updates.len().to_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn write_with_changed_claims_is_applied_only_if_it_has_the_same_effect() {
    let schema = format!(
        "{SCHEMA} ALTER TABLE items ADD token uuid DEFAULT gen_random_uuid(), ADD number serial;
         CREATE TABLE teams (id integer PRIMARY KEY); INSERT INTO teams VALUES (1), (2);
         INSERT INTO items (id, owner) VALUES (1, 1)"
    );
    let mutations = "
-- name: count
-- access: public
UPDATE items SET quantity = quantity + 1 WHERE id = :id AND owner = ANY (:auth_teams);
-- name: add_to_team
-- access: public
INSERT INTO items (id, owner) SELECT :id, id FROM teams WHERE id = 1 AND id = ANY (:auth_teams);
-- name: add_to_own_team
-- access: public
INSERT INTO items (id, owner) SELECT :id, id FROM teams WHERE id = ANY (:auth_teams);";
    let fixture = Fixture::start_with(&schema, QUERIES, mutations).await;
    let node = fixture.start_node().await;
    let cases = [
        ("count", 1, json!([1, 2]), json!([2, 1])),
        ("count", 1, json!([1]), json!([1, 2])),
        ("add_to_team", 2, json!([1]), json!([1, 2])),
        ("count", 1, json!([1]), json!([2])),
        ("count", 1, json!([2]), json!([1])),
        ("add_to_own_team", 3, json!([1]), json!([2])),
    ];
    let mut request = create_push(1, 1, Vec::new());
    for (index, (name, id, recorded, current)) in cases.into_iter().enumerate() {
        let create =
            |teams| create_call(&fixture.catalog, name, json!({"id": id, "auth_teams": teams}));
        let Mutation::Run { parameters, .. } = create(recorded) else { unreachable!() };
        request.mutations.push(create(current));
        request.conditions.entry(index).or_default().recorded_parameters = Some(parameters);
    }
    assert_eq!(node.database.push(request).await, PushOutcome::Committed(create_cursor(1, 6)));
    assert_eq!(fixture.run_sql(VERDICTS_SQL), "4:claims_changed 5:claims_changed 6:claims_changed");
    assert_eq!(fixture.run_sql("SELECT id, quantity FROM items ORDER BY id"), "1|2\n2|0");
}

/// Neither the owner nor the node is a superuser.
#[tokio::test(flavor = "multi_thread")]
async fn replay_needs_only_the_printed_privileges_and_orders_deletes_and_inserts() {
    let mutations = format!(
        "{MUTATIONS}\n-- name: remove\n-- access: public\nDELETE FROM items WHERE id = :id;"
    );
    let fixture = Fixture::start_with(SCHEMA, QUERIES, &mutations).await;
    let grants = create_grant_sql(&fixture.connect().await, "node").await.unwrap();
    let ownership_sql = include_str!("../../src/schema/ownership.sql");
    fixture.run_sql(&format!(
        "CREATE ROLE node LOGIN PASSWORD 'node'; {grants}
         CREATE ROLE owner; ALTER TABLE items OWNER TO owner; ALTER SCHEMA muster OWNER TO owner;
         SET muster.is_handling_ddl = on; {ownership_sql}
         INSERT INTO items VALUES (1), (2)"
    ));
    // A restore begins a new epoch, so the backup's mark does not advance.
    fixture.run_sql("SELECT muster.mark_clock()");
    fixture.run_sql("UPDATE muster.clock_marks SET epoch = 0, own_xid = DEFAULT");
    let url = format!("postgresql://node:node@127.0.0.1:{}/postgres", fixture.server.get_port());
    let node = Node::start(Options::new(&url)).await;
    let first_us: i64 = fixture.run_sql("SELECT muster.get_microseconds(now())").parse().unwrap();
    // The device with the lower number made its writes first.
    let replay = |number: u8, mutations: Vec<Mutation>| {
        let time_us = first_us + i64::from(number);
        let first_decision =
            Some(DecisionTime { earliest_us: time_us, latest_us: time_us, epoch: None });
        let conditions = (0..mutations.len())
            .map(|index| (index, Conditions { first_decision, ..Conditions::default() }));
        let (conditions, lost_after_us) = (conditions.collect(), Some(time_us));
        node.database.push(PushRequest {
            conditions,
            lost_after_us,
            ..create_push(number, 1, mutations)
        })
    };
    let call = |name, id| create_mutation(&fixture.catalog, name, &[("id", id), ("quantity", 7)]);
    let later = || replay(2, vec![call("remove", 1), call("remove", 2), call("add_item", 2)]);
    assert!(
        matches!(later().await, PushOutcome::Waiting { wait, .. } if wait.code == "restore_not_declared")
    );
    fixture.run_sql(
        "SELECT muster.watch_deletions(table_id, column_names) FROM muster.list_unwatched_tables()",
    );
    fixture.run_sql("SELECT muster.declare_restore()");
    assert_eq!(later().await, PushOutcome::Committed(create_cursor(2, 3)));
    let earlier = replay(
        1,
        vec![call("remove", 1), call("add_item", 1), call("remove", 2), call("add_item", 3)],
    );
    assert_eq!(earlier.await, PushOutcome::Committed(create_cursor(1, 4)));
    assert_eq!(fixture.run_sql(VERDICTS_SQL), "1:no_row 2:superseded 3:superseded 4:superseded");
    assert_eq!(fixture.run_sql("SELECT id, quantity FROM items ORDER BY id"), "2|7");
}

#[tokio::test(flavor = "multi_thread")]
async fn full_list_of_rejected_dependencies_stands_for_all_later_rejections() {
    let schema = format!("{SCHEMA} INSERT INTO items (id, owner, quantity) VALUES (1000, 1, 5)");
    let mutations = "
-- name: revise
-- access: public
UPDATE items SET quantity = quantity + 1 WHERE id = :id;
-- name: reassign
-- access: public
UPDATE items SET owner = owner + 1 WHERE quantity = :quantity;";
    let fixture = Fixture::start_with(&schema, QUERIES, mutations).await;
    let node = fixture.start_node().await;
    let revise = |id| create_mutation(&fixture.catalog, "revise", &[("id", id)]);
    let mut request = create_push(1, 1, (1..=128).map(revise).collect());
    for dependency_count in [128, 0, 127, 128] {
        // A device omits only writes that have their verdicts.
        node.database.push(request.clone()).await;
        if dependency_count == 0 {
            let Mutation::Run { plan, parameters } = revise(1000) else { unreachable!() };
            let (code, call) = ("discarded".to_owned(), Some((plan, parameters)));
            request.mutations.push(Mutation::Reject { code, reason: String::new(), call });
            continue;
        }
        let cursors = (1..=dependency_count).map(|sequence| create_cursor(1, sequence));
        request.conditions.entry(request.mutations.len()).or_default().dependencies =
            cursors.collect();
        request.mutations.push(create_mutation(&fixture.catalog, "reassign", &[("quantity", 5)]));
    }
    assert_eq!(node.database.push(request).await, PushOutcome::Committed(create_cursor(1, 132)));
    let verdicts = fixture.run_sql(&format!("{VERDICTS_SQL} WHERE sequence > 128"));
    assert_eq!(verdicts, "130:discarded 132:dependency_rejected");
}
