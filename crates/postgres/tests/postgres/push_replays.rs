//! Replays whose triggers and cascades change rows other than the statements' targets.

use muster_postgres::{
    Conditions, DecisionTime, EffectCheck, Options, PushOutcome, PushRequest, create_grant_sql,
};

use crate::support::*;

const TABLES: &str = "
    CREATE TABLE owners (id integer PRIMARY KEY, last_item integer, total integer DEFAULT 0, touched_at timestamptz);
    CREATE TABLE notes (id integer PRIMARY KEY, item integer REFERENCES items ON DELETE CASCADE, body text);
    CREATE TABLE replies (id integer PRIMARY KEY, note integer REFERENCES notes ON DELETE SET NULL)
        PARTITION BY RANGE (id);
    CREATE TABLE all_replies PARTITION OF replies DEFAULT;
    CREATE TABLE summaries (id integer PRIMARY KEY, last_item integer);
    CREATE TABLE keyless (id integer, last_item integer);
    ALTER TABLE items ADD FOREIGN KEY (owner) REFERENCES owners;
    INSERT INTO owners (id) VALUES (1), (2);
    INSERT INTO items (id, owner) VALUES (1, 1), (2, 2), (3, 1), (4, 1);
    INSERT INTO notes SELECT id, id FROM items;
    INSERT INTO replies SELECT id, id FROM items;
    INSERT INTO summaries (id) VALUES (1), (2);
    INSERT INTO keyless (id) VALUES (1), (2)";

const MUTATIONS: &str = "
-- name: count
-- access: public
UPDATE items SET quantity = quantity + 1 WHERE id = :id;
-- name: clear_notes
-- access: public
UPDATE notes SET body = '' WHERE item = :id;
-- name: put_summary
-- access: public
INSERT INTO summaries VALUES (:id, 0) ON CONFLICT (id) DO UPDATE SET last_item = 0;
-- name: remove
-- access: public
DELETE FROM items WHERE id = :id;";

/// A database just after the declaration of a restore.
struct Restored {
    fixture: Fixture,
    node: Node,
    backup_us: i64,
}

impl Restored {
    /// `trigger` is the text of CREATE between that keyword and FOR EACH ROW.
    async fn start(trigger: &str, body: &str) -> Self {
        let schema = format!(
            "{SCHEMA} {TABLES};
             CREATE FUNCTION follow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NEW; END $$;
             CREATE {trigger} FOR EACH ROW EXECUTE FUNCTION follow()"
        );
        let fixture = Fixture::start_with(&schema, QUERIES, MUTATIONS).await;
        // A restore begins a new epoch, so the backup's mark does not advance.
        fixture.run_sql("SELECT muster.mark_clock()");
        fixture.run_sql("UPDATE muster.clock_marks SET epoch = 0, own_xid = DEFAULT");
        let backup_us = fixture.run_sql("SELECT muster.get_microseconds(now())").parse().unwrap();
        fixture.run_sql("SELECT muster.declare_restore()");
        Self { node: fixture.start_node().await, fixture, backup_us }
    }

    /// Returns the verdict on the only write of a device. A higher `number` made its write later.
    async fn replay(&self, number: u8, name: &str, id: i64) -> String {
        let time_us = self.backup_us + i64::from(number);
        let first_decision = Some(DecisionTime { earliest_us: time_us, latest_us: time_us });
        let mutation = create_mutation(&self.fixture.catalog, name, &[("id", id)]);
        let request = PushRequest {
            conditions: [(0, Conditions { first_decision, ..Conditions::default() })].into(),
            lost_after_us: Some(time_us),
            ..create_push(number, 1, vec![mutation])
        };
        let outcome = self.node.database.push(request).await;
        assert_eq!(outcome, PushOutcome::Committed(create_cursor(number, 1)));
        self.fixture.run_sql(&format!(
            "SELECT coalesce(min(code), 'applied') FROM muster.rejections WHERE subject = 'subject''s {number}'"
        ))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn node_with_the_printed_privileges_records_a_generated_key_and_replays_it() {
    let schema = format!(
        "{SCHEMA} CREATE TABLE orders (id integer GENERATED ALWAYS AS IDENTITY PRIMARY KEY, item integer)"
    );
    let mutations =
        "-- name: create_order\n-- access: public\nINSERT INTO orders (item) VALUES (:id);";
    let fixture = Fixture::start_with(&schema, QUERIES, mutations).await;
    let grants = create_grant_sql(&fixture.connect().await, "node").await.unwrap();
    fixture.run_sql(&format!("CREATE ROLE node LOGIN PASSWORD 'node'; {grants}"));
    let url = format!("postgresql://node:node@127.0.0.1:{}/postgres", fixture.server.get_port());
    let node = Node::start(Options::new(&url)).await;
    let push = async |number: u8, conditions: Conditions| {
        let mutation = create_mutation(&fixture.catalog, "create_order", &[("id", 7)]);
        let conditions = [(0, conditions)].into();
        let request = PushRequest { conditions, ..create_push(number, 1, vec![mutation]) };
        assert_eq!(
            node.database.push(request).await,
            PushOutcome::Committed(create_cursor(number, 1))
        );
    };
    let effect = Some(EffectCheck::Record("subject".into(), create_cursor(1, 1)));
    push(1, Conditions { effect, ..Conditions::default() }).await;
    let effect =
        serde_json::from_str(&fixture.run_sql("SELECT effect FROM muster.write_effects")).unwrap();
    fixture.run_sql("DELETE FROM orders; SELECT setval('orders_id_seq', 40)");
    let (effect, first_decision) =
        (Some(EffectCheck::Compare(Some(effect))), Some(DecisionTime::default()));
    push(2, Conditions { effect, first_decision, ..Conditions::default() }).await;
    assert_eq!(fixture.run_sql("SELECT id, nextval('orders_id_seq') FROM orders"), "1|41");
}

const AFTER_UPDATE: &str = "TRIGGER follow AFTER UPDATE ON items";

#[tokio::test(flavor = "multi_thread")]
async fn trigger_of_a_replay_replaces_only_earlier_values() {
    let deferred = "CONSTRAINT TRIGGER follow AFTER UPDATE ON items INITIALLY DEFERRED";
    for (trigger, table, repetition_count) in
        [(AFTER_UPDATE, "owners", 1), (deferred, "summaries", 1), (AFTER_UPDATE, "summaries", 2)]
    {
        let update = format!("UPDATE {table} SET last_item = NEW.id WHERE id = NEW.owner");
        let database = Restored::start(trigger, &vec![update; repetition_count].join(";")).await;
        database.fixture.run_sql(&format!("UPDATE {table} SET last_item = 99 WHERE id = 2"));
        for (number, id, expected) in
            [(1, 2, "superseded"), (2, 1, "applied"), (4, 4, "applied"), (3, 3, "superseded")]
        {
            assert_eq!(database.replay(number, "count", id).await, expected, "{table} {id}");
        }
        let sql = format!(
            "SELECT array_agg(last_item ORDER BY id), (SELECT array_agg(quantity ORDER BY id) FROM items) FROM {table}"
        );
        assert_eq!(database.fixture.run_sql(&sql), "{4,99}|{1,0,0,1}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn trigger_of_a_replay_keeps_later_values_of_its_own_row_and_of_a_table_without_a_key() {
    for (body, later_sql) in [
        (
            "IF NEW.quantity > 0 THEN NEW.body := 'counted'; END IF",
            "UPDATE items SET body = 'later' WHERE id = 2",
        ),
        (
            "UPDATE keyless SET last_item = NEW.id WHERE id = NEW.owner",
            "UPDATE keyless SET last_item = 99 WHERE id = 2",
        ),
    ] {
        let database = Restored::start("TRIGGER follow BEFORE UPDATE ON items", body).await;
        database.fixture.run_sql(later_sql);
        assert_eq!(database.replay(1, "count", 1).await, "applied", "{body}");
        assert_eq!(database.replay(2, "count", 2).await, "superseded", "{body}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn trigger_of_a_replay_adds_to_a_later_count_and_sets_the_time() {
    let body = "UPDATE owners SET total = total + 1, touched_at = now() WHERE id = NEW.owner";
    let database = Restored::start(AFTER_UPDATE, body).await;
    database.fixture.run_sql("UPDATE owners SET total = 10, touched_at = now()");
    // The lock makes the xmax of the owner's row a MultiXact.
    let reader = database.fixture.connect().await;
    reader.batch_execute("BEGIN; SELECT FROM owners FOR KEY SHARE").await.unwrap();
    assert_eq!(database.replay(2, "count", 1).await, "applied");
    assert_eq!(database.replay(1, "count", 3).await, "applied");
    assert_eq!(database.fixture.run_sql("SELECT total FROM owners WHERE id = 1"), "12");
    let sql = "SELECT count(*) FROM muster.replayed_assignments WHERE column_name = 'total'";
    assert_eq!(database.fixture.run_sql(sql), "2");
}

#[tokio::test(flavor = "multi_thread")]
async fn replay_tells_an_increment_from_a_replacement_by_its_effect() {
    let database = Restored::start(AFTER_UPDATE, "NULL").await;
    database
        .fixture
        .run_sql("ALTER TABLE owners ADD CHECK (total >= 0); CREATE SEQUENCE numbers START 11");
    let cases = [
        ("UPDATE owners SET total = 1 + total", 10, "applied 11"),
        ("UPDATE owners SET (total) = ROW(total - 2)", 2, "applied 0"),
        ("EXECUTE format('UPDATE owners SET %I = %1$I + 1', 'tot' || 'al')", 0, "applied 1"),
        (
            "UPDATE owners SET total = total + 1; EXECUTE 'UPDATE owners SET tot' || 'al = 11'",
            10,
            "superseded 10",
        ),
        ("UPDATE owners SET total = total - total + 5", 10, "superseded 10"),
        ("UPDATE owners SET total = total + total", 10, "superseded 10"),
        ("UPDATE owners SET total = greatest(total, 50)", 10, "superseded 10"),
        ("UPDATE owners SET total = nextval('numbers')", 10, "superseded 10"),
    ];
    for (number, (body, later_total, expected)) in (1..).zip(cases) {
        database.fixture.run_sql(&format!(
            "CREATE OR REPLACE FUNCTION follow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NEW; END $$;
             UPDATE owners SET total = {later_total}"
        ));
        let verdict = database.replay(number, "count", 1).await;
        let total = database.fixture.run_sql("SELECT total FROM owners WHERE id = 1");
        assert_eq!(format!("{verdict} {total}"), expected, "{body}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cascade_of_a_replay_removes_no_later_row_or_value() {
    let database = Restored::start(AFTER_UPDATE, "NULL").await;
    database.fixture.run_sql(
        "INSERT INTO notes VALUES (9, 1); UPDATE notes SET body = 'later' WHERE id = 2;
         INSERT INTO replies VALUES (9, 3)",
    );
    for (id, expected) in [(1, "superseded"), (2, "superseded"), (3, "superseded"), (4, "applied")]
    {
        assert_eq!(database.replay(id, "remove", id.into()).await, expected, "{id}");
    }
    assert_eq!(
        database.fixture.run_sql("SELECT array_agg(id ORDER BY id) FROM notes"),
        "{1,2,3,9}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn replay_of_an_upsert_or_of_a_statement_without_a_key_replaces_only_earlier_values() {
    let database = Restored::start(AFTER_UPDATE, "NULL").await;
    database.fixture.run_sql(
        "INSERT INTO notes VALUES (9, 2, 'later'); UPDATE summaries SET last_item = 9 WHERE id = 2",
    );
    for (first_number, name) in [(0, "clear_notes"), (10, "put_summary")] {
        for (id, expected) in [(1, "applied"), (2, "superseded"), (3, "applied")] {
            assert_eq!(
                database.replay(first_number + id, name, id.into()).await,
                expected,
                "{name} {id}"
            );
        }
    }
}
