//! Pushes.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use muster_plan::Value;
use muster_postgres::{Mutation, Options, PushOutcome, PushRequest};
use rand::{Rng, SeedableRng};

use crate::proxy::Proxy;
use crate::support::*;

const ITEMS_SQL: &str = "SELECT string_agg(id || '=' || quantity, ' ' ORDER BY id) FROM items";
const REJECTIONS_SQL: &str = "SELECT string_agg(sequence || ':' || code, ' ' ORDER BY subject, sequence) FROM muster.rejections";

impl Fixture {
    fn create_add(&self, id: i64, quantity: i64) -> Mutation {
        create_mutation(&self.catalog, "add_item", &[("id", id), ("quantity", quantity)])
    }

    fn create_take(&self, id: i64, amount: i64) -> Mutation {
        create_mutation(&self.catalog, "take", &[("id", id), ("amount", amount)])
    }

    fn create_transfer(&self, source_id: i64, target_id: i64, amount: i64) -> Mutation {
        let arguments = [("source_id", source_id), ("target_id", target_id), ("amount", amount)];
        create_mutation(&self.catalog, "transfer", &arguments)
    }
}

async fn expect_committed(node: &Node, request: PushRequest, sequence: u64) {
    let cursor = muster_protocol::StreamCursor { stream_id: request.stream_id, sequence };
    assert_eq!(push_until_decided(&node.database, request).await, PushOutcome::Committed(cursor));
}

#[tokio::test(flavor = "multi_thread")]
async fn rejection_undoes_only_its_own_mutation_and_records_the_arguments() {
    let fixture = Fixture::start().await;
    let node = fixture.start_node().await;
    let Mutation::Run { plan, parameters } = fixture.create_take(1, 1) else { unreachable!() };
    let (code, reason) = ("claims_changed".to_owned(), "it's \0 changed".to_owned());
    let mutations = vec![
        fixture.create_add(1, 10),
        fixture.create_add(1, 20),
        fixture.create_add(2, 0),
        fixture.create_take(9, 1),
        fixture.create_transfer(1, 2, 11),
        fixture.create_transfer(9, 2, 1),
        Mutation::Tombstone,
        Mutation::Reject { code, reason, call: Some((plan, parameters)) },
        fixture.create_take(1, 1 << 40),
        fixture.create_transfer(1, 2, 3),
    ];
    expect_committed(&node, create_push(1, 1, mutations), 10).await;
    assert_eq!(fixture.run_sql(ITEMS_SQL), "1=7 2=3");
    assert_eq!(
        fixture.run_sql(REJECTIONS_SQL),
        "2:23505 4:no_row 5:23514 6:no_row 8:claims_changed 9:22003"
    );
    let sql = "SELECT concat_ws('|', mutation, arguments, reason) FROM muster.rejections
               WHERE sequence IN (6, 8) ORDER BY sequence";
    assert_eq!(
        Vec::from_iter(fixture.run_sql(sql).lines()),
        [
            r#"transfer|{"amount": "1", "source_id": "9", "target_id": "2"}|statement 2 of transfer affected 0 rows instead of 1"#,
            r#"take|{"id": "1", "amount": "1"}|it's \0 changed"#
        ]
    );
}

/// Rejections fall at every position of a savepoint's run and of a shared transaction.
#[tokio::test(flavor = "multi_thread")]
async fn batches_give_the_outcome_of_one_mutation_at_a_time() {
    let fixture = Fixture::start().await;
    let node = fixture.start_node().await;
    let mut random = rand::rngs::StdRng::seed_from_u64(5);
    let (mut quantities, mut rejections) = (BTreeMap::new(), Vec::new());
    let mut pushes = Vec::new();
    for device in 10..50 {
        let mutation_count = if device % 8 == 0 { 700 } else { random.random_range(1..40) };
        let mutations = (1..=mutation_count).map(|sequence| {
            let [id, other_id] =
                [(); 2].map(|()| i64::from(device) * 10 + random.random_range(0..3));
            let mut changed = quantities.clone();
            let (mutation, error) = match random.random_range(0..20) {
                0 => (Mutation::Tombstone, None),
                1 => (
                    Mutation::Reject { code: "x".into(), reason: "x".into(), call: None },
                    Some("x"),
                ),
                2..=4 => (fixture.create_add(id, 9), changed.insert(id, 9).map(|_| "23505")),
                _ => {
                    let mut add = |id, amount| match changed.get_mut(&id) {
                        None => Some("no_row"),
                        Some(quantity) => {
                            *quantity += amount;
                            (*quantity < 0).then_some("23514")
                        }
                    };
                    (
                        fixture.create_transfer(id, other_id, 4),
                        add(other_id, 4).or_else(|| add(id, -4)),
                    )
                }
            };
            match error {
                Some(code) => rejections.push(format!("{sequence}:{code}")),
                None => quantities = changed,
            }
            mutation
        });
        pushes.push(expect_committed(
            &node,
            create_push(device, 1, mutations.collect()),
            mutation_count,
        ));
    }
    join_all(pushes).await;
    let items = quantities.iter().map(|(id, quantity)| format!("{id}={quantity}"));
    assert_eq!(fixture.run_sql(ITEMS_SQL), Vec::from_iter(items).join(" "));
    assert_eq!(fixture.run_sql(REJECTIONS_SQL), rejections.join(" "));
}

#[tokio::test(flavor = "multi_thread")]
async fn text_arguments_stay_text() {
    let mutations =
        "-- name: write\n-- access: public\nINSERT INTO items (id, body) VALUES (:id, :body);";
    let fixture = Fixture::start_with(SCHEMA, QUERIES, mutations).await;
    let node = fixture.start_node().await;
    let plan = &fixture.catalog.mutations[0];
    let bodies = ["'); DROP TABLE items; -- $1 \\ {a,\"b\"} NULL", "a\0b"];
    let mutations = (bodies.iter().zip(1..)).map(|(body, id)| Mutation::Run {
        plan: plan.clone(),
        parameters: vec![Value::Int(id), Value::Text((*body).into())],
    });
    expect_committed(&node, create_push(1, 1, mutations.collect()), 2).await;
    assert_eq!(fixture.run_sql("SELECT body FROM items"), bodies[0]);
    assert_eq!(fixture.run_sql(REJECTIONS_SQL), "2:22021");
}

#[tokio::test(flavor = "multi_thread")]
async fn overlapping_push_applies_only_the_new_mutations_and_a_gap_applies_none() {
    let fixture = Fixture::start().await;
    fixture.run_sql("INSERT INTO items VALUES (1, 1, 100)");
    let node = fixture.start_node().await;
    let create = |first, count| create_push(1, first, vec![fixture.create_take(1, 1); count]);
    let push = |request| push_until_decided(&node.database, request);
    assert_eq!(push(create(2, 1)).await, PushOutcome::Behind(create_cursor(1, 0)));
    expect_committed(&node, create(1, 0), 0).await;
    expect_committed(&node, create(1, 3), 3).await;
    expect_committed(&node, create(2, 4), 5).await;
    expect_committed(&node, create(1, 2), 5).await;
    assert_eq!(push(create(7, 1)).await, PushOutcome::Behind(create_cursor(1, 5)));
    assert_eq!(fixture.run_sql(ITEMS_SQL), "1=95");
    for first_sequence in [0, u64::MAX] {
        assert!(matches!(
            node.database.push(create(first_sequence, 1)).await,
            PushOutcome::Retry(_)
        ));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn new_stream_waits_for_the_previous_one() {
    let fixture = Fixture::start().await;
    let node = fixture.start_node().await;
    let first = create_push(1, 1, vec![fixture.create_add(1, 5)]);
    let second = PushRequest {
        stream_id: create_cursor(2, 0).stream_id,
        previous: Some(create_cursor(1, 1)),
        mutations: vec![fixture.create_take(1, 2)],
        ..first.clone()
    };
    let outcome = push_until_decided(&node.database, second.clone()).await;
    assert_eq!(outcome, PushOutcome::Behind(create_cursor(1, 0)));
    let outcomes = join_all([node.database.push(first), node.database.push(second)]).await;
    assert_eq!(outcomes, [1, 2].map(|number| PushOutcome::Committed(create_cursor(number, 1))));
    assert_eq!(fixture.run_sql(ITEMS_SQL), "1=3");
}

#[tokio::test(flavor = "multi_thread")]
async fn deferred_constraint_is_checked_at_the_end_of_each_mutation() {
    let schema = format!(
        "{SCHEMA} INSERT INTO items VALUES (1);
         ALTER TABLE items ADD FOREIGN KEY (owner) REFERENCES items DEFERRABLE INITIALLY DEFERRED,
                           ADD UNIQUE (quantity) DEFERRABLE INITIALLY IMMEDIATE;
         CREATE TABLE other (id integer CONSTRAINT items_owner_fkey UNIQUE DEFERRABLE)"
    );
    let mutations = "
-- name: add_pair
-- access: public
INSERT INTO items (id, owner, quantity) VALUES (:a, :owner, :a);
INSERT INTO items (id, quantity) VALUES (:b, :b);

-- name: swap
-- access: public
UPDATE items SET quantity = :b WHERE id = :a;
UPDATE items SET quantity = :a WHERE id = :b;";
    let fixture = Fixture::start_with(&schema, QUERIES, mutations).await;
    let node = fixture.start_node().await;
    let create = |name, a, owner, b| {
        create_mutation(&fixture.catalog, name, &[("a", a), ("owner", owner), ("b", b)])
    };
    let mutations = vec![
        create("add_pair", 2, 3, 3),
        create("add_pair", 4, 6, 5),
        create("add_pair", 6, 7, 7),
        create("swap", 2, 0, 3),
    ];
    expect_committed(&node, create_push(1, 1, mutations), 4).await;
    assert_eq!(fixture.run_sql(ITEMS_SQL), "1=0 2=2 3=3 6=6 7=7");
    assert_eq!(fixture.run_sql(REJECTIONS_SQL), "2:23503 4:23505");
}

const TRIGGER_SQL: &str = "
    CREATE TABLE audit (id integer);
    CREATE FUNCTION check_item() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO audit VALUES (NEW.id);
        CASE NEW.id WHEN 1 THEN RAISE 'no';
                    WHEN 2 THEN RAISE 'no' USING ERRCODE = 'WK001';
                    WHEN 3 THEN RETURN NULL;
                    WHEN 5 THEN RAISE disk_full;
                    ELSE NULL;
        END CASE;
        RETURN NEW;
    END $$;
    CREATE TRIGGER check_item BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION check_item()";

#[tokio::test(flavor = "multi_thread")]
async fn raised_error_rejects_and_a_server_error_is_retried() {
    let fixture = Fixture::start_with(&format!("{SCHEMA}{TRIGGER_SQL}"), QUERIES, MUTATIONS).await;
    let node = fixture.start_node().await;
    let request = create_push(1, 1, (1..=6).map(|id| fixture.create_add(id, 0)).collect());
    let other_request = create_push(2, 1, vec![fixture.create_add(7, 0)]);
    let other_request = PushRequest { contention_key: request.contention_key, ..other_request };
    let outcomes =
        join_all([node.database.push(request.clone()), node.database.push(other_request)]).await;
    assert!(
        matches!(&outcomes[0], PushOutcome::Waiting { wait, .. } if wait.code == "53100" && wait.cursor.sequence == 5)
    );
    assert_eq!(outcomes[1], PushOutcome::Committed(create_cursor(2, 1)));
    assert_eq!(fixture.run_sql(ITEMS_SQL), "4=0 7=0");
    assert_eq!(fixture.run_sql("SELECT array_agg(id ORDER BY id) FROM audit"), "{4,7}");

    fixture.run_sql("DROP TRIGGER check_item ON items");
    expect_committed(&node, request, 6).await;
    assert_eq!(fixture.run_sql(ITEMS_SQL), "4=0 5=0 6=0 7=0");
    assert_eq!(fixture.run_sql(REJECTIONS_SQL), "1:P0001 2:WK001 3:no_row");
}

#[tokio::test(flavor = "multi_thread")]
async fn locked_row_delays_only_the_device_that_writes_it() {
    let fixture = Fixture::start().await;
    fixture.run_sql("INSERT INTO items VALUES (1, 1, 10), (2, 1, 10)");
    let (node, client) = (fixture.start_node().await, fixture.connect().await);
    client.batch_execute("BEGIN; UPDATE items SET quantity = 20 WHERE id = 1").await.unwrap();
    let request = create_push(1, 1, vec![fixture.create_take(1, 1)]);
    let blocked = node.database.push(request.clone());
    let other_request = create_push(2, 1, vec![fixture.create_take(2, 1)]);
    expect_committed(&node, PushRequest { contention_key: 1, ..other_request }, 1).await;
    assert!(matches!(blocked.await, PushOutcome::Waiting { wait, .. } if wait.code == "55P03"));
    client.batch_execute("COMMIT").await.unwrap();
    expect_committed(&node, request, 1).await;
    assert_eq!(fixture.run_sql(ITEMS_SQL), "1=19 2=9");
    assert_eq!(fixture.run_sql(REJECTIONS_SQL), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_node_holds_no_lock_and_the_retry_applies_nothing_twice() {
    let fixture = Fixture::start().await;
    fixture.run_sql("INSERT INTO items VALUES (1, 1, 10)");
    let proxy = Proxy::start(&fixture.server);
    let (paused_node, node) =
        (Node::start(Options::new(&proxy.url)).await, fixture.start_node().await);
    let request = create_push(1, 1, vec![fixture.create_take(1, 1)]);
    proxy.freeze_next_push();
    let unanswered = paused_node.database.push(request.clone());
    fixture.wait_for_sql("(SELECT quantity FROM items) = 9").await;
    fixture.run_sql("SELECT FROM items, muster.write_streams FOR UPDATE NOWAIT");

    expect_committed(&node, request, 1).await;
    proxy.cut_connections();
    assert!(matches!(unanswered.await, PushOutcome::Retry(_)));
    assert_eq!(fixture.run_sql(ITEMS_SQL), "1=9");
}

/// Two nodes get every push, and the transfers lock rows in conflicting orders.
#[tokio::test(flavor = "multi_thread")]
async fn concurrent_pushes_to_two_nodes_apply_once_without_deadlock() {
    let fixture = Fixture::start().await;
    fixture.run_sql("INSERT INTO items SELECT n, 1, 10000 FROM generate_series(0, 19) AS n");
    // A deadlock is counted only if it is detected before the push's lock timeout.
    fixture.run_sql("ALTER DATABASE postgres SET deadlock_timeout = '10ms'");
    let nodes = [fixture.start_node().await, fixture.start_node().await];
    let mut random = rand::rngs::StdRng::seed_from_u64(12);
    let mut expected = [10_000; 20];
    let mut requests = Vec::new();
    for device in 0..12 {
        let mutations = (0..random.random_range(1..300)).map(|_| {
            let [source, target] = [(); 2].map(|()| device % 4 * 5 + random.random_range(0..5));
            expected[source] -= 1;
            expected[target] += 1;
            fixture.create_transfer(source as i64, target as i64, 1)
        });
        requests.push(create_push(device as u8, 1, mutations.collect()));
    }
    let pushes = nodes.iter().flat_map(|node| {
        (requests.iter())
            .map(|request| expect_committed(node, request.clone(), request.mutations.len() as u64))
    });
    join_all(pushes).await;
    let expected = expected.iter().enumerate().map(|(id, quantity)| format!("{id}={quantity}"));
    assert_eq!(fixture.run_sql(ITEMS_SQL), Vec::from_iter(expected).join(" "));
    assert_eq!(fixture.run_sql(REJECTIONS_SQL), "");
    // A backend reports its statistics when it exits.
    drop(nodes);
    fixture
        .wait_for_sql("NOT EXISTS (SELECT FROM pg_stat_activity WHERE query LIKE 'CALL%')")
        .await;
    assert_eq!(fixture.run_sql("SELECT sum(deadlocks) FROM pg_stat_database"), "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn full_queue_refuses_a_push() {
    let fixture = Fixture::start().await;
    let options = Options::new(&fixture.server.get_url());
    let node = Node::start(Options { queued_mutation_count_max: 2, ..options }).await;
    let client = fixture.connect().await;
    client.batch_execute("BEGIN; LOCK muster.write_streams").await.unwrap();
    let _queued = node.database.push(create_push(1, 1, vec![Mutation::Tombstone; 2]));
    let outcome = node.database.push(create_push(2, 1, vec![Mutation::Tombstone])).await;
    assert!(matches!(outcome, PushOutcome::Retry(reason) if reason.contains("queue is full")));
}

#[cfg(feature = "test-faults")]
#[tokio::test(flavor = "multi_thread")]
async fn fault_skips_deduplication() {
    let fixture = Fixture::start().await;
    fixture.run_sql("INSERT INTO items VALUES (1, 1, 10)");
    let faults = muster_postgres::Faults { skip_deduplication: true, ..Default::default() };
    let node = Node::start(Options { faults, ..Options::new(&fixture.server.get_url()) }).await;
    for _ in 0..2 {
        expect_committed(&node, create_push(1, 1, vec![fixture.create_take(1, 1)]), 1).await;
    }
    assert_eq!(fixture.run_sql(ITEMS_SQL), "1=8");
}

#[tokio::test(flavor = "multi_thread")]
async fn session_does_not_mark_all_its_pushes_in_one_row() {
    let fixture = Fixture::start().await;
    let condition =
        "(SELECT count(*) > 1 FROM muster.mark_push() LEFT JOIN muster.push_marks ON true)";
    wait_for_sql(&fixture.connect().await, condition).await;
}
