//! Set-based statements, compared with one transaction per mutation.

use futures_util::future::join_all;
use muster_plan::{Catalog, Value};
use muster_postgres::{Mutation, Options, PushOutcome};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::*;

/// Through each table after `entries`, calls can observe one another in a different way.
const TABLES: [&str; 11] = [
    "plain",
    "entries",
    "direct",
    "triggered",
    "uniques",
    "trees",
    "viewed",
    "counted",
    "defaulted",
    "parents",
    "children",
];

const CONSTRAINTS_SQL: &str = "
    ALTER TABLE plain ADD CHECK (value < 300);
    ALTER TABLE entries ADD FOREIGN KEY (value) REFERENCES plain DEFERRABLE INITIALLY DEFERRED;
    CREATE FUNCTION record_sum() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO sums SELECT NEW.id, sum(value) FROM triggered;
        IF NEW.value % 11 = 0 THEN RAISE 'multiple of 11'; END IF;
        RETURN NULL;
    END $$;
    CREATE TABLE sums (id integer, value bigint);
    CREATE TRIGGER record_sum AFTER UPDATE ON triggered FOR EACH ROW EXECUTE FUNCTION record_sum();
    ALTER TABLE uniques ADD UNIQUE (value) DEFERRABLE;
    ALTER TABLE trees ADD FOREIGN KEY (value) REFERENCES trees;
    CREATE VIEW summary AS SELECT sum(value) AS total FROM viewed;
    CREATE FUNCTION get_total() RETURNS bigint LANGUAGE sql STABLE RETURN (SELECT sum(value) FROM counted);
    CREATE FUNCTION count_rows() RETURNS integer LANGUAGE sql STABLE RETURN (SELECT count(*) FROM defaulted);
    ALTER TABLE defaulted ALTER value SET DEFAULT count_rows();
    ALTER TABLE children ADD FOREIGN KEY (value) REFERENCES parents;
    DELETE FROM entries; DELETE FROM trees WHERE id % 12 > 1; DELETE FROM defaulted;
    DELETE FROM children; DELETE FROM parents WHERE id % 12 > 1;";

const MUTATIONS: [&str; 18] = [
    "UPDATE plain SET value = value + :b WHERE id = :a AND value % 13 <> 0",
    "UPDATE plain SET value = :auth_c WHERE id = :a AND id IN (SELECT id FROM items WHERE id <> :auth_c)",
    "UPDATE plain SET value = i.quantity / (:b % 12) FROM items AS i WHERE plain.id = :a AND i.id = :b",
    "INSERT INTO entries VALUES (:a, :b + 2); UPDATE direct SET value = value + 1 WHERE id = :b",
    "INSERT INTO entries SELECT :a, i.id FROM items AS i JOIN items AS j ON j.id = :a WHERE i.id = :b
     ON CONFLICT DO NOTHING",
    "DELETE FROM entries WHERE id = :a",
    "UPDATE direct SET value = (SELECT value + 1 FROM direct WHERE id = :b) WHERE id = :a",
    "UPDATE triggered SET value = value + :b WHERE id = :a",
    "UPDATE uniques SET value = :b WHERE id = :a",
    "UPDATE uniques SET value = NULL WHERE id = :a AND id % 12 < 5",
    "INSERT INTO trees VALUES (:a, :b)",
    "DELETE FROM trees WHERE id = :a AND id % 12 > 1",
    "UPDATE viewed SET value = (SELECT total FROM summary) % 1000 WHERE id = :a",
    "UPDATE counted SET value = get_total() % 1000 WHERE id = :a",
    "INSERT INTO defaulted (id) VALUES (:a)",
    "DELETE FROM defaulted WHERE id = :a",
    "INSERT INTO parents VALUES (:a, 0); INSERT INTO children VALUES (:a, :b)",
    "DELETE FROM children WHERE id = :a; DELETE FROM parents WHERE id = :a",
];

async fn start_fixture() -> Fixture {
    let mut schema =
        format!("{SCHEMA} INSERT INTO items SELECT n, 1, 99 FROM generate_series(0, 11) AS n;");
    for table in TABLES {
        schema += &format!(
            "CREATE TABLE {table} (id integer PRIMARY KEY, value integer);
             INSERT INTO {table} SELECT id, id FROM items;"
        );
    }
    let definitions = (MUTATIONS.iter().enumerate())
        .map(|(index, sql)| format!("-- name: mutation_{index}\n-- access: public\n{sql};\n"));
    Fixture::start_with(&(schema + CONSTRAINTS_SQL), QUERIES, &String::from_iter(definitions)).await
}

/// Runs of calls of one definition, on so few rows that many depend on one another.
fn create_mutations(catalog: &Catalog, random: &mut StdRng) -> Vec<Mutation> {
    let mut mutations = Vec::new();
    while mutations.len() < 1500 {
        let plan = catalog.mutations.choose(random).unwrap();
        let mut claim = 0;
        for _ in 0..*[1, 2, 2, 2, 2, 3, 3, 9].choose(random).unwrap() {
            claim += i64::from(random.random_ratio(1, 4));
            let parameters = (plan.parameters.iter())
                .map(|own| {
                    Value::Int(if own.is_claim { claim } else { random.random_range(0..12) })
                })
                .collect();
            let plan = plan.clone();
            mutations.push(match random.random_range(0..50) {
                0 => Mutation::Tombstone,
                1 => {
                    let call = Some((plan, parameters));
                    Mutation::Reject { code: "x".into(), reason: "x".into(), call }
                }
                _ => Mutation::Run { plan, parameters },
            });
        }
    }
    mutations
}

async fn push_all(node: &Node, first_sequence: u64, mutations: Vec<Mutation>) {
    let outcome = push_until_decided(&node.database, create_push(1, first_sequence, mutations));
    assert!(matches!(outcome.await, PushOutcome::Committed(_)));
}

/// Whether one statement wrote several of the table's rows.
fn has_rows_of_one_statement(fixture: &Fixture, table: &str, condition: &str) -> bool {
    let sql = format!(
        "SELECT count(*) > count(DISTINCT (xmin::text, cmin::text)) FROM {table} WHERE {condition}"
    );
    fixture.run_sql(&sql) == "t"
}

#[tokio::test(flavor = "multi_thread")]
async fn sets_give_the_outcome_of_one_transaction_per_mutation() {
    let (fixture, reference) = (start_fixture().await, start_fixture().await);
    let options = Options::new(&reference.server.get_url());
    let options = Options {
        has_set_based_pushes: false,
        push_transaction_size_max: 1,
        has_pipelined_commits: true,
        ..options
    };
    let mut nodes = [fixture.start_node().await, Node::start(options).await];
    nodes.iter_mut().for_each(|node| node.events.close());
    let mut random = StdRng::seed_from_u64(7);
    let dumps = TABLES.iter().chain(&["sums"]).map(|table| format!("TABLE {table} ORDER BY 1, 2;"));
    let dump_sql = String::from_iter(dumps)
        + "SELECT sequence, code, reason, mutation, arguments FROM muster.rejections ORDER BY 1";
    let (mut first_sequence, mut has_used_set) = (1, false);
    for _ in 0..12 {
        let mutations = create_mutations(&fixture.catalog, &mut random);
        // A prefix is pushed twice, as after a lost reply.
        let prefix = mutations[..random.random_range(1..30)].to_vec();
        for mutations in [&prefix, &mutations] {
            join_all(nodes.iter().map(|node| push_all(node, first_sequence, mutations.clone())))
                .await;
        }
        first_sequence += mutations.len() as u64;
        let [actual, expected] = [&fixture, &reference].map(|own| own.run_sql(&dump_sql));
        actual
            .lines()
            .zip(expected.lines())
            .for_each(|(actual, expected)| assert_eq!(actual, expected));
        assert_eq!(actual.len(), expected.len());
        has_used_set |= has_rows_of_one_statement(&fixture, "entries", "true");
        assert!(!has_rows_of_one_statement(&reference, "entries", "true"));
    }
    assert!(has_used_set);
}

#[tokio::test(flavor = "multi_thread")]
async fn trigger_that_is_added_after_the_deployment_sees_one_row_at_a_time() {
    let fixture = Fixture::start().await;
    let options = Options { push_connection_count: 1, ..Options::new(&fixture.server.get_url()) };
    let (node, client) = (Node::start(options).await, fixture.connect().await);
    let create_add =
        |id| create_mutation(&fixture.catalog, "add_item", &[("id", id), ("quantity", 0)]);
    push_all(&node, 1, [1, 2].map(create_add).into()).await;
    assert!(has_rows_of_one_statement(&fixture, "items", "true"));

    // The trigger commits after the next push has taken its first snapshot.
    let sql = "BEGIN; CREATE TABLE counts (row_count bigint);
        CREATE FUNCTION record_count() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO counts SELECT count(*) FROM items; RETURN NULL; END';
        CREATE TRIGGER record_count AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION record_count()";
    client.batch_execute(sql).await.unwrap();
    let commit = async {
        fixture.wait_for_sql("EXISTS (SELECT FROM pg_locks WHERE NOT granted)").await;
        client.batch_execute("COMMIT").await.unwrap();
    };
    tokio::join!(push_all(&node, 3, [3, 4].map(create_add).into()), commit);
    assert_eq!(
        fixture.run_sql("SELECT array_agg(row_count ORDER BY row_count) FROM counts"),
        "{3,4}"
    );

    // The first write shows the node that the mutation can share a transaction again.
    fixture.run_sql("DROP TRIGGER record_count ON items");
    push_all(&node, 5, [5, 6, 7].map(create_add).into()).await;
    assert!(has_rows_of_one_statement(&fixture, "items", "id > 4"));
}

#[tokio::test(flavor = "multi_thread")]
async fn keyword_that_is_a_name_does_not_change_a_set_based_statement() {
    let schema =
        format!("{SCHEMA} CREATE TABLE readings (id integer PRIMARY KEY, values integer);");
    let mutations = "
        -- name: add_reading
        -- access: public
        INSERT INTO readings SELECT :id AS on, 0 AS values;
        -- name: set_reading
        -- access: public
        UPDATE readings SET values = :id WHERE id = :id AND values IN (0, 1);";
    let fixture = Fixture::start_with(&schema, QUERIES, mutations).await;
    let node = fixture.start_node().await;
    let calls = [("add_reading", 1), ("add_reading", 2), ("set_reading", 1), ("set_reading", 2)];
    let calls = calls.map(|(name, id)| create_mutation(&fixture.catalog, name, &[("id", id)]));
    push_all(&node, 1, calls.into()).await;
    assert_eq!(fixture.run_sql("SELECT sum(values) FROM readings"), "3");
    assert!(has_rows_of_one_statement(&fixture, "readings", "true"));
}

#[tokio::test(flavor = "multi_thread")]
async fn call_that_affects_two_rows_does_not_hide_one_that_affects_none() {
    let schema = format!("{SCHEMA} CREATE TABLE counters (id integer PRIMARY KEY, value integer);");
    let mutations = "
        -- name: increment
        -- access: public
        UPDATE counters SET value = value + 1 WHERE id = :id;";
    let fixture = Fixture::start_with(&schema, QUERIES, mutations).await;
    let node = fixture.start_node().await;
    fixture.run_sql(
        "ALTER TABLE counters DROP CONSTRAINT counters_pkey, ADD PRIMARY KEY (id, value);
         INSERT INTO counters VALUES (1, 0), (1, 10)",
    );
    let calls = [1, 2].map(|id| create_mutation(&fixture.catalog, "increment", &[("id", id)]));
    push_all(&node, 1, calls.into()).await;
    let sql = "SELECT array_agg(code ORDER BY sequence) FROM muster.rejections";
    assert_eq!(fixture.run_sql(sql), "{many_rows,no_row}");
    assert_eq!(fixture.run_sql("SELECT sum(value) FROM counters"), "10");
}

/// Each change makes a guard read the target, without any DDL on the target.
#[tokio::test(flavor = "multi_thread")]
async fn guard_that_is_redefined_after_a_set_has_run_sees_earlier_calls() {
    let schema = format!(
        "{SCHEMA} CREATE TABLE seats (id integer PRIMARY KEY);
         CREATE TABLE rooms (is_open boolean); INSERT INTO rooms VALUES (true);
         CREATE FUNCTION has_room() RETURNS boolean LANGUAGE sql IMMUTABLE RETURN true;"
    );
    for (guard, is_shared, change_sql) in [
        (
            "has_room()",
            false,
            "CREATE OR REPLACE FUNCTION has_room() RETURNS boolean LANGUAGE sql STABLE
             RETURN (SELECT count(*) < 3 FROM seats)",
        ),
        (
            "EXISTS (SELECT FROM rooms WHERE is_open)",
            true,
            "DROP TABLE rooms; CREATE VIEW rooms AS SELECT count(*) < 3 AS is_open FROM seats",
        ),
    ] {
        let mutations = format!(
            "-- name: take_seat\n-- access: public\nINSERT INTO seats SELECT :id WHERE {guard};"
        );
        let fixture = Fixture::start_with(&schema, QUERIES, &mutations).await;
        let options = Options::new(&fixture.server.get_url());
        let node = Node::start(Options { push_connection_count: 1, ..options }).await;
        let create_call = |id| create_mutation(&fixture.catalog, "take_seat", &[("id", id)]);
        push_all(&node, 1, [1, 2].map(create_call).into()).await;
        assert_eq!(has_rows_of_one_statement(&fixture, "seats", "true"), is_shared);
        fixture.run_sql(change_sql);
        push_all(&node, 3, [3, 4].map(create_call).into()).await;
        let seats = fixture.run_sql("SELECT array_agg(id ORDER BY id) FROM seats");
        assert_eq!(seats, "{1,2,3}", "{change_sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn column_does_not_take_the_place_of_a_parameter() {
    let schema = format!(
        "{SCHEMA} CREATE TABLE samples (id integer PRIMARY KEY, owner integer, muster_2 integer);
         INSERT INTO samples VALUES (1, 7, 7), (2, 7, 7);"
    );
    let mutations = "
        -- name: delete_sample
        DELETE FROM samples WHERE id = :id AND owner = :auth_owner;";
    let fixture = Fixture::start_with(&schema, QUERIES, mutations).await;
    let node = fixture.start_node().await;
    let create_call =
        |id| create_mutation(&fixture.catalog, "delete_sample", &[("id", id), ("owner", 8)]);
    push_all(&node, 1, [1, 2].map(create_call).into()).await;
    assert_eq!(fixture.run_sql("SELECT count(*) FROM samples"), "2");
}

/// PostgreSQL marks every aggregate IMMUTABLE, whatever its functions read.
#[tokio::test(flavor = "multi_thread")]
async fn aggregate_that_reads_the_target_sees_earlier_calls() {
    let schema = format!(
        "{SCHEMA} CREATE TABLE seats (id integer PRIMARY KEY, number bigint);
         CREATE FUNCTION count_seats(bigint, integer) RETURNS bigint LANGUAGE sql STABLE
         RETURN (SELECT count(*) FROM seats);
         CREATE AGGREGATE seat_count (integer) (SFUNC = count_seats, STYPE = bigint);
         INSERT INTO items VALUES (1);"
    );
    let mutations = "
        -- name: take_seat
        -- access: public
        INSERT INTO seats VALUES (:id, (SELECT seat_count(owner) FROM items));";
    let fixture = Fixture::start_with(&schema, QUERIES, mutations).await;
    let node = fixture.start_node().await;
    let create_call = |id| create_mutation(&fixture.catalog, "take_seat", &[("id", id)]);
    push_all(&node, 1, [1, 2].map(create_call).into()).await;
    assert_eq!(fixture.run_sql("SELECT array_agg(number ORDER BY id) FROM seats"), "{0,1}");
}

/// A join may return the calls of a set in any order.
#[tokio::test(flavor = "multi_thread")]
async fn calls_run_singly_if_a_default_shows_their_order() {
    let columns = [
        ("timestamptz DEFAULT clock_timestamp()", false),
        ("ticket", false),
        ("serial", false),
        ("timestamptz DEFAULT now()", false),
        ("uuid DEFAULT gen_random_uuid()", true),
    ];
    let mut schema = format!(
        "{SCHEMA} CREATE SEQUENCE tickets; CREATE DOMAIN ticket bigint DEFAULT nextval('tickets');"
    );
    let mut mutations = String::new();
    for (index, (column, _)) in columns.iter().enumerate() {
        schema += &format!("CREATE TABLE log_{index} (id integer PRIMARY KEY, value {column});");
        mutations += &format!(
            "-- name: log_{index}\n-- access: public\nINSERT INTO log_{index} (id) VALUES (:id);\n"
        );
    }
    let fixture = Fixture::start_with(&schema, QUERIES, &mutations).await;
    let node = fixture.start_node().await;
    for (index, (column, expected)) in (0..).zip(columns) {
        let name = format!("log_{index}");
        let calls = [1, 2].map(|id| create_mutation(&fixture.catalog, &name, &[("id", id)]));
        push_all(&node, 2 * index + 1, calls.into()).await;
        assert_eq!(has_rows_of_one_statement(&fixture, &name, "true"), expected, "{column}");
    }
}
