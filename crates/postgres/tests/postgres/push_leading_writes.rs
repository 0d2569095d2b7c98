//! Writes with triggers that share a transaction with those of other devices.

use std::time::Instant;

use futures_util::future::join_all;
use muster_postgres::Options;

use crate::support::*;

const DEVICE_COUNT: u8 = 8;
const BACKLOG_LENGTH: u64 = 24;

const TABLES_SQL: &str = "
    CREATE TABLE cards (id integer PRIMARY KEY, editor integer, value integer, updated_at timestamptz DEFAULT now());
    CREATE TABLE history (number serial PRIMARY KEY, id integer, editor integer, value integer, card_time timestamptz, note text);
    INSERT INTO cards SELECT generate_series(0, 11), 0, 0;
    CREATE FUNCTION set_time() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at := now(); RETURN NEW; END $$;
    CREATE TRIGGER set_time BEFORE UPDATE ON cards FOR EACH ROW EXECUTE FUNCTION set_time();
    CREATE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO history (id, editor, value, card_time) VALUES (NEW.*); RETURN NULL;
    END $$;
    CREATE TRIGGER record_history AFTER UPDATE ON cards FOR EACH ROW EXECUTE FUNCTION record_history();
    CREATE FUNCTION extend_setting() RETURNS text LANGUAGE sql
    RETURN set_config('app.note', concat(current_setting('app.note', true), 'x'), true);";

const CARD_MUTATIONS: &str = "
-- name: edit
-- access: public
UPDATE cards SET editor = :editor, value = value + 1 WHERE id = :id;
-- name: delete
-- access: public
DELETE FROM cards WHERE id = :id;";

async fn start_fixture() -> Fixture {
    Fixture::start_with(&format!("{SCHEMA}{TABLES_SQL}"), QUERIES, CARD_MUTATIONS).await
}

struct Backlogs {
    fixture: Fixture,
    node: Node,
    round_count: u64,
}

impl Backlogs {
    /// Returns when the edits of different devices have shared a transaction.
    async fn start() -> Self {
        let fixture = start_fixture().await;
        let options =
            Options { push_connection_count: 1, ..Options::new(&fixture.server.get_url()) };
        let mut backlogs = Self { node: Node::start(options).await, fixture, round_count: 0 };
        backlogs.node.events.close();
        let deadline = Instant::now() + TIMEOUT;
        while backlogs.fixture.run_sql("SELECT count(DISTINCT card_time) = count(*) FROM history")
            == "t"
        {
            assert!(Instant::now() < deadline, "each edit has had a transaction of its own");
            backlogs.push_round().await;
        }
        backlogs
    }

    /// Each device alternates edits of cards that others edit too with deletions that are rejected.
    async fn push_round(&mut self) {
        let pushes = (1..=DEVICE_COUNT).map(|device| {
            let (catalog, editor) = (&self.fixture.catalog, i64::from(device));
            let mutations = (0..BACKLOG_LENGTH as i64).map(|index| match index % 2 {
                0 => create_mutation(
                    catalog,
                    "edit",
                    &[("editor", editor), ("id", (editor / 2 + index) % 12)],
                ),
                _ => create_mutation(catalog, "delete", &[("id", -1)]),
            });
            let request =
                create_push(device, self.round_count * BACKLOG_LENGTH + 1, mutations.collect());
            push_until_decided(&self.node.database, request)
        });
        join_all(pushes).await;
        self.round_count += 1;
        let edit_count = self.round_count * u64::from(DEVICE_COUNT) * BACKLOG_LENGTH / 2;
        let sql = "SELECT sum(value), (SELECT count(*) FROM history) FROM cards";
        assert_eq!(self.fixture.run_sql(sql), format!("{edit_count}|{edit_count}"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn times_of_each_device_and_each_row_ascend_in_shared_transactions() {
    let mut backlogs = Backlogs::start().await;
    backlogs.push_round().await;
    for column in ["editor", "id"] {
        let sql = format!(
            "SELECT bool_and(card_time > previous) FROM (
                 SELECT *, lag(card_time) OVER (PARTITION BY {column} ORDER BY number) AS previous FROM history) AS own"
        );
        assert_eq!(backlogs.fixture.run_sql(&sql), "t", "{column}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn time_of_another_devices_write_violates_no_unique_index() {
    let mut backlogs = Backlogs::start().await;
    backlogs
        .fixture
        .run_sql("UPDATE history SET card_time = NULL; CREATE UNIQUE INDEX ON history (card_time)");
    backlogs.push_round().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn later_change_of_what_a_trigger_reaches_ends_the_sharing() {
    for sql in [
        "ALTER TABLE history ALTER note SET DEFAULT extend_setting()",
        "CREATE FUNCTION add_note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.note := extend_setting(); RETURN NEW; END $$;
         CREATE TRIGGER add_note BEFORE INSERT ON history FOR EACH ROW EXECUTE FUNCTION add_note()",
        "CREATE OR REPLACE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql
         AS $$ BEGIN INSERT INTO history (note) VALUES (extend_setting()); RETURN NULL; END $$",
    ] {
        let mut backlogs = Backlogs::start().await;
        backlogs.fixture.run_sql(sql);
        backlogs.push_round().await;
        assert_eq!(backlogs.fixture.run_sql("SELECT max(note) FROM history"), "x", "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_triggers_that_cannot_observe_the_transaction_are_proven() {
    let fixture = start_fixture().await;
    fixture.run_sql(
        "CREATE FUNCTION add_one(value integer) RETURNS integer LANGUAGE sql RETURN value + 1;
         CREATE TABLE events (id integer, created_at timestamptz DEFAULT now());
         CREATE VIEW settings AS SELECT extend_setting();
         CREATE DOMAIN checked AS text CHECK (extend_setting() <> '');",
    );
    let proven = [
        "IF NEW.value < 0 THEN RAISE EXCEPTION 'can''t set -- %', NEW.value; END IF;",
        "-- Don't call now().\n UPDATE history AS h SET id = add_one(h.id) WHERE number = length(note);",
        "INSERT INTO history (id) VALUES (1) ON CONFLICT (number) DO UPDATE SET id = 2;",
    ];
    let refused = [
        "INSERT INTO history (card_time) VALUES (now());",
        "INSERT INTO history (card_time) VALUES (NEW.updated_at);",
        "INSERT INTO history (card_time) VALUES (CURRENT_TIMESTAMP);",
        "INSERT INTO events (id) VALUES (NEW.id);",
        "UPDATE cards SET value = 0 WHERE id = NEW.id + 1;",
        "PERFORM extend_setting();",
        "PERFORM \"set_config\"('app.note', '', true);",
        "PERFORM FROM settings;",
        "PERFORM 'text'::checked;",
        "PERFORM lastval();",
        "PERFORM FROM history WHERE xmin::text = '1';",
        "PERFORM FROM pg_locks;",
        "-- Skip the update triggers\n SET session_replication_role = replica;",
        "/* update history */ SET work_mem = 100;",
        "PERFORM E'\\''; SET work_mem = 100; PERFORM E'\\'';",
        "SET CONSTRAINTS ALL DEFERRED;",
        "EXECUTE 'SELECT';",
        "NOTIFY changes;",
        "CREATE TEMPORARY TABLE scratch ();",
        "BEGIN PERFORM 1; EXCEPTION WHEN OTHERS THEN NULL; END;",
    ];
    for (bodies, expected) in [(&proven[..], "t"), (&refused[..], "f")] {
        for body in bodies {
            fixture.run_sql(&format!(
                "CREATE OR REPLACE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body} RETURN NULL; END $$"
            ));
            let sql = "SELECT muster.read_state(id) ? 'leading_proof' FROM muster.mutations WHERE name = 'edit'";
            assert_eq!(fixture.run_sql(sql), expected, "{body}");
        }
    }
}
