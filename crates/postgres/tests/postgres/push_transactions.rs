//! A transaction has the outcome of one mutation with the statements of all its calls.

use muster_plan::{Catalog, MutationPlan};
use muster_postgres::{
    Conditions, DecisionTime, Mutation, Options, PushOutcome, PushRequest, create_grant_sql,
};
use serde_json::json;

use crate::support::*;

const VERDICTS_SQL: &str = "SELECT string_agg(sequence || ':' || code, ' ' ORDER BY stream_id, sequence) FROM muster.rejections";

const TABLES_SQL: &str = "
    CREATE TABLE orders (id integer PRIMARY KEY, code integer UNIQUE, version integer, seen_at timestamptz,
                         position integer UNIQUE DEFERRABLE INITIALLY DEFERRED);
    INSERT INTO orders SELECT n, 100 + n, 2, NULL, n FROM generate_series(1, 4) AS n;
    INSERT INTO items (id, owner) SELECT n, 2 - n % 2 FROM generate_series(1, 10) AS n;
    CREATE TABLE guarded (id integer PRIMARY KEY, version integer);
    INSERT INTO guarded VALUES (1, 2);
    CREATE FUNCTION check_version() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF NEW.version <> OLD.version THEN RAISE 'outdated'; END IF;
        NEW.version := OLD.version + 1; RETURN NEW;
    END $$;
    CREATE TRIGGER check_version BEFORE UPDATE ON guarded FOR EACH ROW EXECUTE FUNCTION check_version();
    CREATE ROLE member; GRANT ALL ON orders, items TO member;";

/// Each has a name, annotations and one statement.
const DEFINITIONS: [(&str, &str, &str); 11] = [
    ("revise", "", "UPDATE orders SET version = version + 1, seen_at = now() WHERE id = :id AND version = :version"),
    ("count", "", "UPDATE items SET quantity = quantity + :amount WHERE id = :id"),
    ("by_join", "", "UPDATE items SET quantity = 1 FROM orders
                     WHERE items.id = :id AND orders.id = items.owner AND orders.version >= :version"),
    ("put", "", "INSERT INTO orders (id, code, version) VALUES (:id, :code, :version)
                 ON CONFLICT (code) DO UPDATE SET version = excluded.version + :amount"),
    ("clear", "", "UPDATE items SET body = '' WHERE id IN (:id, :code) AND quantity < :amount"),
    ("assign", "", "UPDATE items SET owner = :auth_owner WHERE id = :id"),
    ("edit_guarded", "", "UPDATE guarded SET version = :version WHERE id = :id"),
    ("place", "", "UPDATE orders SET position = :amount WHERE id = :id"),
    ("place_as_member", "-- role: member\n", "UPDATE orders SET position = :amount + 0 WHERE id = :id"),
    ("count_always", "-- after restore: apply\n", "UPDATE items SET quantity = :amount + quantity WHERE id = :id"),
    ("divide", "", "UPDATE items SET quantity = 10 / :amount WHERE id = :id"),
];

fn format_statement(name: &str, sql: &str) -> String {
    format!("{}{sql};\n", if name == "clear" { "-- rows: all\n" } else { "" })
}

/// The mutation `concatenated` has the statements of all definitions, each with parameters of its own.
async fn start_fixture() -> Fixture {
    let (mut mutations, mut concatenated) = (String::new(), String::new());
    for (index, (name, annotations, sql)) in DEFINITIONS.into_iter().enumerate() {
        let statement = format_statement(name, sql);
        mutations += &format!("-- name: {name}\n-- access: public\n{annotations}{statement}");
        concatenated += &["id", "code", "version", "amount"].iter().fold(statement, |sql, item| {
            sql.replace(&format!(":{item}"), &format!(":{item}_{index}"))
        });
    }
    mutations += &format!("-- name: concatenated\n-- access: public\n{concatenated}");
    Fixture::start_with(&format!("{SCHEMA}{TABLES_SQL}"), QUERIES, &mutations).await
}

/// The node has only the privileges that `muster grants` prints.
async fn start_unprivileged_node(fixture: &Fixture) -> Node {
    let grants = create_grant_sql(&fixture.connect().await, "node").await.unwrap();
    fixture.run_sql(&format!("CREATE ROLE node LOGIN PASSWORD 'node'; {grants}"));
    let url = format!("postgresql://node:node@127.0.0.1:{}/postgres", fixture.server.get_port());
    Node::start(Options::new(&url)).await
}

/// Each call has a name, an `id` and the value of each other parameter.
fn create_write(catalog: &Catalog, calls: &[(&str, i64, i64)]) -> Mutation {
    create_transaction(calls.iter().map(|&(name, id, value)| {
        let others = ["code", "version", "amount", "owner"].map(|name| (name, value));
        create_mutation(catalog, name, &[&[("id", id)][..], &others].concat())
    }))
}

async fn push_all(node: &Node, request: PushRequest) {
    let expected = request.first_sequence + request.mutations.len() as u64 - 1;
    let outcome = node.database.push(request).await;
    assert!(
        matches!(&outcome, PushOutcome::Committed(committed) if committed.sequence == expected),
        "{outcome:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn plan_and_description_of_a_transaction_are_those_of_its_concatenated_sql() {
    let fixture = start_fixture().await;
    let find_plan = |name| fixture.catalog.find_mutation(name).unwrap();
    let expected = find_plan("concatenated");
    let plans = DEFINITIONS.map(|(name, ..)| {
        MutationPlan { policy_role: None, ..MutationPlan::clone(find_plan(name)) }.into()
    });
    let transaction = MutationPlan::create_transaction(&plans).unwrap();
    // Only the device's clock has another index, because the transaction has one more parameter.
    let mut statements = transaction.statements;
    statements.iter_mut().for_each(|statement| {
        statement.renumber_parameters(&|index| index.min(expected.parameters.len()))
    });
    assert_eq!(statements, expected.statements);

    let ids = Vec::from_iter(plans.iter().map(|plan| i64::from_be_bytes(plan.id.0).to_string()));
    let list_statements = |id: i64| {
        fixture.run_sql(&format!(
            r#"SET muster.call_ids = '{{{}}}';
               SELECT regexp_replace(regexp_replace(
                   (own - '{{sql, role, call_number, call_name, call_statement, search_path}}'::text[])::text,
                   '_comparison": "[0-9 ]+ (\d+)"', '_comparison": "\1"', 'g'), '"has_role": \w+', '', 'g')
               FROM muster.find_mutation({id}), jsonb_array_elements(statements) AS own"#,
            ids.join(",")
        ))
    };
    let [actual, expected] = [0, i64::from_be_bytes(expected.id.0)].map(list_statements);
    assert!(expected.lines().count() >= DEFINITIONS.len());
    assert_eq!(actual.lines().count(), expected.lines().count());
    actual
        .lines()
        .zip(expected.lines())
        .for_each(|(actual, expected)| assert_eq!(actual, expected));
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_call_rejects_all_and_deferred_constraints_wait_for_the_last() {
    let fixture = start_fixture().await;
    let node = start_unprivileged_node(&fixture).await;
    let writes = [
        &[("count", 1, 1), ("count", 2, 1), ("revise", 1, 7)][..],
        &[("count", 1, 1), ("count", 2, -1)],
        &[("count", 1, 1), ("divide", 2, 0)],
        &[("count", 3, 1), ("count", 3, 2), ("place", 1, 2), ("place", 2, 1)],
        &[("count", 1, 1), ("place", 1, 3)],
        &[("place_as_member", 3, 4), ("place_as_member", 4, 3)],
        &[("place_as_member", 3, 9), ("place_as_member", 99, 3)],
    ];
    let request =
        create_push(1, 1, writes.map(|write| create_write(&fixture.catalog, write)).into());
    push_all(&node, request.clone()).await;
    push_all(&node, request).await;
    assert_eq!(fixture.run_sql(VERDICTS_SQL), "1:no_row 2:23514 3:22012 5:23505 7:no_row");
    assert_eq!(fixture.run_sql("SELECT id, quantity FROM items WHERE quantity <> 0"), "3|3");
    assert_eq!(fixture.run_sql("SELECT array_agg(position ORDER BY id) FROM orders"), "{2,1,4,3}");
    assert_eq!(
        fixture.run_sql(
            "SELECT reason FROM muster.rejections WHERE code = 'no_row' ORDER BY sequence"
        ),
        "statement 1 of revise affected 0 rows instead of 1, in call 3 of the transaction\n\
         statement 1 of place_as_member affected 0 rows instead of 1, in call 2 of the transaction"
    );
    let sql =
        "SELECT jsonb_build_array(mutation, arguments) FROM muster.rejections WHERE sequence = 3";
    assert_eq!(
        fixture.run_sql(sql).parse::<serde_json::Value>().unwrap(),
        json!(["$transaction", {"calls": [
            {"mutation": "count", "arguments": {"id": "1", "amount": "1"}},
            {"mutation": "divide", "arguments": {"id": "2", "amount": "0"}},
        ]}])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_waits_as_a_whole_while_one_call_cannot_run() {
    let fixture = start_fixture().await;
    let node = fixture.start_node().await;
    let request = create_push(
        1,
        1,
        vec![create_write(&fixture.catalog, &[("count", 1, 1), ("place", 1, 9)])],
    );
    fixture.run_sql("ALTER TABLE orders RENAME position TO rank");
    let outcome = node.database.push(request.clone()).await;
    assert!(
        matches!(&outcome, PushOutcome::Waiting { wait, .. } if wait.code == "42703"),
        "{outcome:?}"
    );
    assert_eq!(fixture.run_sql("SELECT sum(quantity) FROM items"), "0");
    fixture.run_sql(
        "ALTER TABLE orders RENAME rank TO position; ALTER TABLE orders ALTER position TYPE text",
    );
    push_until_decided(&node.database, request).await;
    assert_eq!(
        fixture.run_sql("SELECT quantity, position FROM items JOIN orders USING (id) WHERE id = 1"),
        "1|9"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn dependencies_run_from_and_to_each_call_of_a_transaction() {
    let fixture = start_fixture().await;
    let node = start_unprivileged_node(&fixture).await;
    // Odd items belong to order 1, whose revision is rejected. The device names it for every later write.
    let writes = [
        &[("count", 9, 1), ("revise", 1, 1)][..],
        &[("count", 10, 1), ("revise", 1, 2)],
        &[("count", 8, 1), ("by_join", 1, 2)],
        &[("count", 6, 1), ("by_join", 2, 2), ("revise", 3, 2)],
    ];
    let mut request =
        create_push(1, 1, writes.map(|write| create_write(&fixture.catalog, write)).into());
    request.mutations.extend(
        [3, 4]
            .map(|id| create_mutation(&fixture.catalog, "by_join", &[("id", id), ("version", 2)])),
    );
    for index in 1..request.mutations.len() {
        request.conditions.entry(index).or_default().dependencies = vec![create_cursor(1, 1)];
    }
    push_all(&node, request).await;
    assert_eq!(
        fixture.run_sql(VERDICTS_SQL),
        "1:no_row 2:dependency_rejected 3:dependency_rejected 5:dependency_rejected"
    );
    assert_eq!(
        fixture.run_sql("SELECT array_agg(id ORDER BY id) FROM items WHERE quantity = 1"),
        "{2,4,6}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn guard_in_a_trigger_of_a_later_call_puts_the_transaction_in_doubt() {
    let fixture = start_fixture().await;
    let node = fixture.start_node().await;
    let writes = [
        &[("count", 1, 1), ("edit_guarded", 1, 1)][..],
        &[("count", 2, 1), ("edit_guarded", 1, 2)],
        &[("count", 3, 1), ("count", 4, 1)],
    ];
    let mut request =
        create_push(1, 1, writes.map(|write| create_write(&fixture.catalog, write)).into());
    let basis = muster_protocol::Basis {
        position: muster_protocol::Position { epoch: node.epoch, lsn: 1 },
        first_undecided_sequence: 1,
        has_unshown_guard: false,
        precedes_unshown_guard: false,
    };
    request.bases.insert(0, basis);
    push_all(&node, request).await;
    assert_eq!(fixture.run_sql(VERDICTS_SQL), "1:P0001 2:dependency_rejected");
    assert_eq!(
        fixture.run_sql("SELECT array_agg(id ORDER BY id) FROM items WHERE quantity = 1"),
        "{3,4}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn changed_claim_of_one_call_rejects_the_transaction() {
    let fixture = start_fixture().await;
    let node = start_unprivileged_node(&fixture).await;
    let mut request = create_push(1, 1, Vec::new());
    for (index, recorded_owner) in [7, 8].into_iter().enumerate() {
        let create =
            |owner| create_write(&fixture.catalog, &[("count", 1, 1), ("assign", 2, owner)]);
        let Mutation::Run { parameters, .. } = create(recorded_owner) else { unreachable!() };
        request.mutations.push(create(8));
        request.conditions.entry(index).or_default().recorded_parameters = Some(parameters);
    }
    push_all(&node, request).await;
    assert_eq!(fixture.run_sql(VERDICTS_SQL), "1:claims_changed");
    assert_eq!(fixture.run_sql("SELECT sum(quantity), max(owner) FROM items"), "1|8");
}

#[tokio::test(flavor = "multi_thread")]
async fn replay_of_a_transaction_is_superseded_as_a_whole() {
    let fixture = start_fixture().await;
    // A restore begins a new epoch, so the backup's mark does not advance.
    fixture.run_sql("SELECT muster.mark_clock()");
    fixture.run_sql("UPDATE muster.clock_marks SET epoch = 0, own_xid = DEFAULT");
    let time_us: i64 = fixture.run_sql("SELECT muster.get_microseconds(now())").parse().unwrap();
    fixture.run_sql("SELECT muster.declare_restore()");
    fixture.run_sql("UPDATE items SET body = 'later' WHERE id = 2");
    let node = fixture.start_node().await;
    let writes = [
        &[("count", 1, 1), ("count", 2, 1)][..],
        &[("count", 3, 1), ("count", 3, 1), ("count", 4, 1)],
        &[("count_always", 5, 1), ("count", 2, 1)],
        &[("count_always", 6, 1), ("count_always", 2, 1)],
    ];
    let first_decision =
        Some(DecisionTime { earliest_us: time_us, latest_us: time_us, epoch: None });
    let request = PushRequest {
        conditions: (0..writes.len())
            .map(|index| (index, Conditions { first_decision, ..Conditions::default() }))
            .collect(),
        lost_after_us: Some(time_us),
        ..create_push(1, 1, writes.map(|write| create_write(&fixture.catalog, write)).into())
    };
    push_all(&node, request).await;
    assert_eq!(fixture.run_sql(VERDICTS_SQL), "1:superseded 3:superseded");
    assert_eq!(
        fixture.run_sql("SELECT array_agg(quantity ORDER BY id) FROM items WHERE id <= 6"),
        "{0,1,2,1,0,1}"
    );
}
