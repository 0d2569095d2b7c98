//! Shared transactions, compared with one transaction per mutation.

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
                .map(|parameter| {
                    Value::Int(if parameter.is_claim { claim } else { random.random_range(0..12) })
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

/// Whether one transaction wrote several of the table's rows.
fn has_rows_of_one_transaction(fixture: &Fixture, table: &str, condition: &str) -> bool {
    let sql = format!(
        "SELECT count(*) > count(DISTINCT pg_xact_commit_timestamp(xmin)) FROM {table} WHERE {condition}"
    );
    fixture.run_sql(&sql) == "t"
}

#[tokio::test(flavor = "multi_thread")]
async fn shared_transactions_give_the_outcome_of_one_transaction_per_mutation() {
    let (fixture, reference) = (start_fixture().await, start_fixture().await);
    let options = Options::new(&reference.server.get_url());
    let options = Options { push_transaction_size_max: 1, has_pipelined_commits: true, ..options };
    let mut nodes = [fixture.start_node().await, Node::start(options).await];
    nodes.iter_mut().for_each(|node| node.events.close());
    let mut random = StdRng::seed_from_u64(7);
    let dumps = TABLES.iter().chain(&["sums"]).map(|table| format!("TABLE {table} ORDER BY 1, 2;"));
    let dump_sql = String::from_iter(dumps)
        + "SELECT sequence, code, reason, mutation, arguments FROM muster.rejections ORDER BY 1";
    let (mut first_sequence, mut has_shared) = (1, false);
    for _ in 0..3 {
        let mutations = create_mutations(&fixture.catalog, &mut random);
        // A prefix is pushed twice, as after a lost reply.
        let prefix = mutations[..random.random_range(1..30)].to_vec();
        for mutations in [&prefix, &mutations] {
            join_all(nodes.iter().map(|node| push_all(node, first_sequence, mutations.clone())))
                .await;
        }
        first_sequence += mutations.len() as u64;
        let [actual, expected] = [&fixture, &reference].map(|item| item.run_sql(&dump_sql));
        actual
            .lines()
            .zip(expected.lines())
            .for_each(|(actual, expected)| assert_eq!(actual, expected));
        assert_eq!(actual.len(), expected.len());
        has_shared |= has_rows_of_one_transaction(&fixture, "entries", "true");
        assert!(!has_rows_of_one_transaction(&reference, "entries", "true"));
    }
    assert!(has_shared);
}

#[tokio::test(flavor = "multi_thread")]
async fn trigger_that_is_added_after_the_deployment_has_a_transaction_per_write() {
    let fixture = Fixture::start().await;
    let options = Options { push_connection_count: 1, ..Options::new(&fixture.server.get_url()) };
    let (node, client) = (Node::start(options).await, fixture.connect().await);
    let create_add =
        |id| create_mutation(&fixture.catalog, "add_item", &[("id", id), ("quantity", 0)]);
    push_all(&node, 1, [1, 2].map(create_add).into()).await;
    assert!(has_rows_of_one_transaction(&fixture, "items", "true"));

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
    assert!(!has_rows_of_one_transaction(&fixture, "counts", "true"));

    // The first write shows the node that the mutation can share a transaction again.
    fixture.run_sql("DROP TRIGGER record_count ON items");
    push_all(&node, 5, [5, 6, 7].map(create_add).into()).await;
    assert!(has_rows_of_one_transaction(&fixture, "items", "id > 4"));
}
