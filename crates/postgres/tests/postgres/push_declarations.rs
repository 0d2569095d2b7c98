//! Which mutations commit alone, and what `-- shared transaction:` changes.

use futures_util::future::join_all;
use muster_postgres::{Options, list_solitary_mutations};

use crate::support::*;

const BACKLOG_LENGTH: u64 = 12;

const TABLES_SQL: &str = "
    CREATE TABLE cards (id integer PRIMARY KEY, value integer, updated_at timestamptz);
    CREATE TABLE history (id integer, value integer, note text, subject text DEFAULT current_setting('request.jwt.claim.sub'),
                          transaction_id xid8 DEFAULT pg_current_xact_id());
    INSERT INTO cards SELECT generate_series(0, 11), 0;
    CREATE FUNCTION set_time() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at := now(); RETURN NEW; END $$;
    CREATE TRIGGER set_time BEFORE UPDATE ON cards FOR EACH ROW EXECUTE FUNCTION set_time();
    CREATE FUNCTION format_note() RETURNS text LANGUAGE sql RETURN 'note';
    CREATE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO history (id, value, note) VALUES (NEW.id, NEW.value, format_note()); RETURN NULL;
    END $$;
    CREATE TRIGGER record_history AFTER UPDATE ON cards FOR EACH ROW EXECUTE FUNCTION record_history();";

const EDIT_SQL: &str = "-- access: public\nUPDATE cards SET value = value + 1 WHERE id = :id;";
const DECLARATION: &str = "-- shared transaction: set_time, public.record_history";

fn format_edit(declaration: &str) -> String {
    format!("-- name: edit\n{declaration}\n{EDIT_SQL}")
}

struct Backlogs {
    fixture: Fixture,
    node: Node,
    round_count: u64,
}

impl Backlogs {
    async fn start(declaration: &str) -> Self {
        let schema = format!("{SCHEMA}{TABLES_SQL}");
        let fixture = Fixture::start_with(&schema, QUERIES, &format_edit(declaration)).await;
        let options =
            Options { push_connection_count: 1, ..Options::new(&fixture.server.get_url()) };
        let mut node = Node::start(options).await;
        node.events.close();
        Self { node, fixture, round_count: 0 }
    }

    /// Pushes a backlog from each of two devices, and returns the most writes of one transaction.
    async fn push_round(&mut self) -> u64 {
        self.fixture.run_sql("DELETE FROM history");
        let pushes = [1, 2].map(|device| {
            let create_edit = |id| create_mutation(&self.fixture.catalog, "edit", &[("id", id)]);
            let mutations = (0..BACKLOG_LENGTH as i64).map(create_edit).collect();
            let mut request = create_push(device, self.round_count * BACKLOG_LENGTH + 1, mutations);
            request.claims_json = format!(r#"{{"sub": "{device}"}}"#).into();
            push_until_decided(&self.node.database, request)
        });
        join_all(pushes).await;
        self.round_count += 1;
        let sql = "SELECT string_agg(concat(subject, ':', count), ' ' ORDER BY subject) FROM (
                       SELECT subject, count(*) FROM history GROUP BY 1) AS counts;
                   SELECT count(DISTINCT (subject, transaction_id)) = count(DISTINCT transaction_id) FROM history";
        assert_eq!(self.fixture.run_sql(sql), format!("1:{BACKLOG_LENGTH} 2:{BACKLOG_LENGTH}\nt"));
        let sql = "SELECT count(*) FROM history GROUP BY transaction_id ORDER BY 1 DESC LIMIT 1";
        self.fixture.run_sql(sql).parse().unwrap()
    }

    async fn deploy_edit(&self, declaration: &str) {
        deploy(&self.fixture.server.get_url(), QUERIES, &format_edit(declaration)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_share_a_transaction_only_while_every_trigger_is_declared() {
    let mut backlogs = Backlogs::start("").await;
    assert_eq!(backlogs.push_round().await, 1);
    for (declaration, is_shared) in [
        (DECLARATION, true),
        ("-- shared transaction: set_time", false),
        ("-- shared transaction: SET_TIME\n-- shared transaction: record_history", true),
        ("-- shared transaction: set_time, other.record_history", false),
    ] {
        backlogs.deploy_edit(declaration).await;
        assert_eq!(backlogs.push_round().await > 1, is_shared, "{declaration}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn change_of_what_a_declared_function_can_reach_ends_the_sharing_until_the_next_deployment() {
    let mut backlogs = Backlogs::start(DECLARATION).await;
    for sql in [
        "CREATE OR REPLACE FUNCTION set_time() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
        "CREATE OR REPLACE FUNCTION format_note() RETURNS text LANGUAGE sql RETURN now()::text",
        "CREATE TRIGGER set_time BEFORE INSERT ON history FOR EACH ROW EXECUTE FUNCTION set_time()",
        "ALTER TABLE history ALTER note SET DEFAULT now()",
        "CREATE FUNCTION format_note(integer) RETURNS text LANGUAGE sql RETURN now()::text",
    ] {
        assert!(backlogs.push_round().await > 1, "before {sql}");
        backlogs.fixture.run_sql(sql);
        assert_eq!(backlogs.push_round().await, 1, "{sql}");
        backlogs.deploy_edit(DECLARATION).await;
    }
    backlogs.fixture.run_sql(
        "CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
         CREATE TRIGGER keep_row BEFORE UPDATE ON cards FOR EACH ROW EXECUTE FUNCTION keep_row()",
    );
    assert_eq!(backlogs.push_round().await, 1);
    backlogs.deploy_edit(DECLARATION).await;
    assert_eq!(backlogs.push_round().await, 1, "no deployment declares a new function");
}

#[tokio::test(flavor = "multi_thread")]
async fn new_tables_functions_and_constant_defaults_do_not_end_the_sharing() {
    let mut backlogs = Backlogs::start(DECLARATION).await;
    assert_eq!(backlogs.push_round().await, BACKLOG_LENGTH);
    backlogs.fixture.run_sql(
        "CREATE TABLE reports (id serial, created_at timestamptz DEFAULT now());
         CREATE FUNCTION count_reports() RETURNS bigint LANGUAGE sql RETURN (SELECT count(*) FROM reports);
         ALTER TABLE history ADD level integer DEFAULT 1 CHECK (level > 0); ANALYZE",
    );
    assert_eq!(backlogs.push_round().await, BACKLOG_LENGTH);
}

#[tokio::test(flavor = "multi_thread")]
async fn function_that_is_changed_during_a_shared_transaction_undoes_it() {
    let mut backlogs = Backlogs::start(DECLARATION).await;
    backlogs.push_round().await;
    let (client, monitor) = (backlogs.fixture.connect().await, backlogs.fixture.connect().await);
    let sql = "BEGIN; SELECT FROM cards WHERE id = 5 FOR UPDATE;
               CREATE OR REPLACE FUNCTION format_note() RETURNS text LANGUAGE sql RETURN 'changed'";
    client.batch_execute(sql).await.unwrap();
    let commit = async {
        wait_for_sql(&monitor, "EXISTS (SELECT FROM pg_locks WHERE NOT granted)").await;
        client.batch_execute("COMMIT").await.unwrap();
    };
    tokio::join!(backlogs.push_round(), commit);
    let sql =
        "SELECT count(*) = count(DISTINCT transaction_id) FROM history WHERE note = 'changed'";
    assert_eq!(backlogs.fixture.run_sql(sql), "t");
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_declaration_rejects_no_write_that_succeeds_alone() {
    let mut backlogs = Backlogs::start(DECLARATION).await;
    backlogs.fixture.run_sql("CREATE UNIQUE INDEX ON history (transaction_id)");
    assert_eq!(backlogs.push_round().await, 1);
    assert_eq!(backlogs.fixture.run_sql("SELECT count(*) FROM muster.rejections"), "0");
}

/// `muster check` and the deployed mutation must agree.
#[tokio::test(flavor = "multi_thread")]
async fn catalogs_show_each_way_in_which_a_statement_can_observe_its_transaction() {
    let schema = format!(
        "{SCHEMA}
         CREATE FUNCTION observe() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
         CREATE FUNCTION get_value() RETURNS integer LANGUAGE sql IMMUTABLE RETURN 1;
         CREATE PROCEDURE run_task(id integer) LANGUAGE sql AS 'SELECT 1';
         CREATE DOMAIN checked AS integer CHECK (VALUE > get_value());
         CREATE TABLE numbered (id integer PRIMARY KEY, number serial, key uuid DEFAULT gen_random_uuid(), due_at timestamptz);
         CREATE TABLE dated (id integer PRIMARY KEY, created_at timestamptz DEFAULT CURRENT_TIMESTAMP);
         CREATE TABLE typed (id integer PRIMARY KEY, value checked);
         CREATE TABLE parents (id integer PRIMARY KEY);
         CREATE TABLE children (id integer PRIMARY KEY REFERENCES parents ON DELETE CASCADE);
         CREATE TABLE folders (id integer PRIMARY KEY);
         CREATE TABLE files (id integer PRIMARY KEY REFERENCES folders ON DELETE CASCADE);
         CREATE TRIGGER observe BEFORE DELETE ON files FOR EACH ROW EXECUTE FUNCTION observe();
         CREATE TABLE readings (id integer PRIMARY KEY) PARTITION BY RANGE (id);
         CREATE TABLE all_readings PARTITION OF readings DEFAULT;
         CREATE TRIGGER observe BEFORE INSERT ON all_readings FOR EACH ROW EXECUTE FUNCTION observe();
         CREATE VIEW inner_times AS SELECT statement_timestamp() AS instant;
         CREATE VIEW times AS TABLE inner_times"
    );
    let cases = [
        ("INSERT INTO numbered (id) VALUES (:id)", ""),
        ("UPDATE numbered SET due_at = due_at + interval '1 day' WHERE id = :id", ""),
        ("DELETE FROM parents WHERE id = :id", ""),
        ("INSERT INTO files VALUES (:id)", ""),
        ("DELETE FROM readings WHERE id = :id", ""),
        ("-- shared transaction: now\nINSERT INTO dated (id) VALUES (:id + 1)", ""),
        ("INSERT INTO dated (id) VALUES (:id)", "now"),
        ("UPDATE numbered SET due_at = now() WHERE id = :id", "now"),
        (
            "UPDATE numbered SET due_at = (SELECT instant FROM times) WHERE id = :id",
            "statement_timestamp",
        ),
        ("INSERT INTO typed (id, value) VALUES (:id, 2)", "get_value"),
        ("UPDATE items SET quantity = get_value() WHERE id = :id", "get_value"),
        ("DELETE FROM folders WHERE id = :id", "observe"),
        ("INSERT INTO readings VALUES (:id)", "observe"),
        ("CALL run_task(:id)", "it calls a procedure"),
    ];
    let definitions = (cases.iter().enumerate())
        .map(|(index, (sql, _))| format!("-- name: case_{index}\n-- access: public\n{sql};\n"));
    let fixture = Fixture::start_with(&schema, QUERIES, &String::from_iter(definitions)).await;
    let mutations =
        list_solitary_mutations(&mut fixture.connect().await, &fixture.catalog).await.unwrap();
    for (index, (sql, expected)) in cases.into_iter().enumerate() {
        let name = format!("case_{index}");
        let found = mutations.iter().filter(|mutation| *mutation.name == name);
        let reasons = found.flat_map(|item| item.function_names.iter().chain(&item.obstacles));
        assert_eq!(reasons.cloned().collect::<String>(), expected, "{sql}");
        let state_sql = format!(
            "SELECT muster.read_state(id) ? 'commits_alone' FROM muster.mutations WHERE name = '{name}'"
        );
        assert_eq!(fixture.run_sql(&state_sql) == "f", expected.is_empty(), "{sql}");
    }
}

/// The trigger of `cards` leaves a time zone, and a temporary table that hides `stamps`.
const LEAKING_TRIGGER_SQL: &str = "
    CREATE TABLE stamps (id integer PRIMARY KEY, local_time text);
    CREATE TABLE tickets (id integer PRIMARY KEY, number serial, subject text DEFAULT current_setting('request.jwt.claim.sub'));
    CREATE TABLE dated (id integer PRIMARY KEY, created_at timestamptz DEFAULT now());
    CREATE FUNCTION leak_state() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        SET LOCAL timezone = 'Asia/Tokyo';
        SET request.jwt.claim.sub = 'other';
        CREATE TEMPORARY TABLE stamps (id integer, local_time text);
        RETURN NULL;
    END $$;
    CREATE TRIGGER z_leak_state AFTER UPDATE ON cards FOR EACH ROW EXECUTE FUNCTION leak_state();";

const FOLLOWING_MUTATIONS: &str = "
-- name: add_stamp
-- access: public
INSERT INTO stamps VALUES (:id, to_char(to_timestamp(0), 'HH24'));
-- name: add_ticket
-- access: public
INSERT INTO tickets (id) VALUES (:id);
-- name: add_dated
-- access: public
-- shared transaction: now
INSERT INTO dated (id) VALUES (:id);";

/// Pushes a write of each of `names`, with its index as the id, until exactly those of `first_ids` begin a transaction.
/// A slow transaction can end early, but those always begin one.
async fn push_until_divided(extra_sql: &str, names: &[&str], first_ids: &[&str]) -> Fixture {
    let schema = format!("{SCHEMA}{TABLES_SQL}{LEAKING_TRIGGER_SQL}{extra_sql}");
    let fixture =
        Fixture::start_with(&schema, QUERIES, &(format_edit("") + FOLLOWING_MUTATIONS)).await;
    let options = Options { push_connection_count: 1, ..Options::new(&fixture.server.get_url()) };
    let mut node = Node::start(options).await;
    node.events.close();
    for device in 1..=20 {
        fixture.run_sql(
            "DELETE FROM history; DELETE FROM stamps; DELETE FROM tickets; DELETE FROM dated",
        );
        let mutations = (0..)
            .zip(names)
            .map(|(id, name)| create_mutation(&fixture.catalog, name, &[("id", id)]));
        let mut request = create_push(device, 1, mutations.collect());
        request.claims_json = r#"{"sub": "own"}"#.into();
        push_until_decided(&node.database, request).await;
        let output = fixture.run_sql(
            "SELECT min(id) FROM (
                 SELECT id, xmin FROM history UNION ALL SELECT id, xmin FROM stamps
                 UNION ALL SELECT id, xmin FROM tickets UNION ALL SELECT id, xmin FROM dated) AS writes (id, row_xid)
             GROUP BY pg_xact_commit_timestamp(row_xid) ORDER BY 1",
        );
        let actual_ids = Vec::from_iter(output.lines());
        assert!(first_ids.iter().all(|id| actual_ids.contains(id)), "{actual_ids:?}");
        if actual_ids == first_ids {
            return fixture;
        }
    }
    panic!("each push had more transactions than {first_ids:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_without_an_observing_function_follow_one_that_commits_alone_in_a_reset_session() {
    let names = [
        "add_stamp",
        "edit",
        "add_stamp",
        "add_stamp",
        "edit",
        "add_ticket",
        "edit",
        "edit",
        "add_stamp",
        "add_dated",
        "add_stamp",
    ];
    let fixture = push_until_divided("", &names, &["0", "1", "4", "6", "7", "9"]).await;
    let sql = "SELECT string_agg(local_time, ' ') FROM stamps;
               SELECT subject FROM tickets UNION SELECT subject FROM history";
    assert_eq!(fixture.run_sql(sql), "00 00 00 00 00\nown");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_write_follows_one_that_commits_alone_if_a_trigger_can_be_deferred() {
    let sql = "CREATE CONSTRAINT TRIGGER deferred AFTER DELETE ON history DEFERRABLE
               FOR EACH ROW EXECUTE FUNCTION set_time()";
    push_until_divided(sql, &["edit", "add_stamp", "add_stamp"], &["0", "1"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_write_follows_one_that_has_chosen_the_mode_of_its_commit() {
    let sql = "
        CREATE FUNCTION wait_for_replay() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN SET LOCAL synchronous_commit = remote_apply; RETURN NULL; END';
        CREATE TRIGGER wait_for_replay AFTER UPDATE ON cards FOR EACH ROW EXECUTE FUNCTION wait_for_replay()";
    push_until_divided(sql, &["edit", "add_stamp", "add_stamp"], &["0", "1"]).await;
}
