//! Replays whose triggers and cascades change rows other than the statements' targets.

use muster_postgres::{Conditions, DecisionTime, PushOutcome, PushRequest};

use crate::support::*;

const TABLES: &str = "
    CREATE TABLE owners (id integer PRIMARY KEY, last_item integer, total integer DEFAULT 0, touched_at timestamptz);
    CREATE TABLE notes (id integer PRIMARY KEY, item integer REFERENCES items ON DELETE CASCADE, body text);
    CREATE TABLE replies (id integer PRIMARY KEY, note integer REFERENCES notes ON DELETE SET NULL)
        PARTITION BY RANGE (id);
    CREATE TABLE all_replies PARTITION OF replies DEFAULT;
    CREATE TABLE summaries (id integer PRIMARY KEY, last_item integer);
    CREATE TABLE keyless (id integer, last_item integer);
    CREATE INDEX ON notes (item);
    CREATE INDEX ON replies (note);
    CREATE INDEX ON keyless (id);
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
-- name: count_always
-- access: public
-- after restore: apply
UPDATE items SET quantity = 1 + quantity WHERE id = :id;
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
        fixture.run_sql("SELECT muster.watch_deletions(table_id, column_names) FROM muster.list_unwatched_tables()");
        fixture.run_sql("SELECT muster.declare_restore()");
        Self { node: fixture.start_node().await, fixture, backup_us }
    }

    /// Returns the verdict on the only write of a device. A higher `number` made its write later.
    async fn replay(&self, number: u8, name: &str, id: i64) -> String {
        let time_us = self.backup_us + i64::from(number);
        let epoch = Some((1 << 52) + self.backup_us.cast_unsigned());
        let first_decision = Some(DecisionTime { earliest_us: time_us, latest_us: time_us, epoch });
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
async fn trigger_of_a_replay_adds_to_a_later_count_only_if_the_guard_suffices() {
    let body = "UPDATE owners SET total = total + 1, touched_at = now() WHERE id = NEW.owner";
    let database = Restored::start(AFTER_UPDATE, body).await;
    database.fixture.run_sql("UPDATE owners SET total = 10, touched_at = now()");
    // The lock makes the xmax of the owner's row a MultiXact.
    let reader = database.fixture.connect().await;
    reader.batch_execute("BEGIN; SELECT FROM owners FOR KEY SHARE").await.unwrap();
    assert_eq!(database.replay(3, "count", 4).await, "superseded");
    assert_eq!(database.replay(2, "count_always", 1).await, "applied");
    assert_eq!(database.replay(1, "count_always", 3).await, "applied");
    assert_eq!(database.fixture.run_sql("SELECT total FROM owners WHERE id = 1"), "12");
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
