//! Which errors reject a write, which make it wait, and what its device is told.

use std::sync::atomic::{AtomicU8, Ordering};

use muster_postgres::{Options, PushOutcome, create_grant_sql};
use serde_json::{Value as Json, json};

use crate::support::*;

const SCHEMA: &str = r#"
    CREATE TYPE state AS ENUM ('open', 'closed');
    CREATE TABLE items (id integer PRIMARY KEY, owner integer NOT NULL DEFAULT 1,
                        quantity integer NOT NULL DEFAULT 0 CHECK (quantity >= 0),
                        body text COLLATE "C", label text COLLATE "C", state state,
                        arrived_at timestamp, left_at timestamp);
    CREATE INDEX ON items (label);
    CREATE TABLE readings (id integer, day date, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
    CREATE TABLE january PARTITION OF readings FOR VALUES FROM ('2027-01-01') TO ('2027-02-01');
    CREATE SEQUENCE numbers;
    CREATE TABLE tickets (id integer PRIMARY KEY, number integer UNIQUE DEFAULT nextval('numbers'));
    CREATE TABLE meters (address inet, id integer PRIMARY KEY, body text, level real);
    CREATE TABLE suspensions (owner integer PRIMARY KEY);
    CREATE TABLE audit (id integer, body text)"#;

const MUTATIONS: &str = "
-- name: add_item
-- access: public
INSERT INTO items (id, quantity, body) VALUES (:id, :quantity, :body);
-- name: set_quantity
-- access: public
UPDATE items SET quantity = :quantity WHERE id = :id;
-- name: add_quantity
-- access: public
UPDATE items SET quantity = quantity + :amount WHERE id = :id;
-- name: set_label
-- access: public
UPDATE items SET label = :label WHERE id = :id;
-- name: set_state
-- access: public
UPDATE items SET state = :state WHERE id = :id AND state = ANY (:old_states);
-- name: arrive
-- access: public
UPDATE items SET arrived_at = :at, left_at = :at WHERE id = :id AND arrived_at < :at;
-- name: add_reading
-- access: public
INSERT INTO readings VALUES (:id, :day);
-- name: add_meter
-- access: public
INSERT INTO meters VALUES (DEFAULT, :id, :body, :level);
-- name: add_ticket
-- access: public
INSERT INTO tickets (id) VALUES (:id);
-- name: probe
-- access: public
UPDATE items SET quantity = 1 WHERE id = :id AND body::boolean;
-- name: take_unless_suspended
-- access: public
UPDATE items SET quantity = 0
WHERE id = :id AND NOT EXISTS (SELECT 1 FROM suspensions WHERE suspensions.owner = items.owner);";

/// Each call is the first write of a device of its own.
struct Application {
    fixture: Fixture,
    node: Node,
    device_count: AtomicU8,
}

impl Application {
    /// The node has a role with only the privileges that `muster grants` prints.
    async fn start() -> Self {
        let fixture = Fixture::start_with(SCHEMA, QUERIES, MUTATIONS).await;
        let grants = create_grant_sql(&fixture.connect().await, "node").await.unwrap();
        fixture.run_sql(&format!(
            "ALTER DATABASE postgres SET timezone = 'America/New_York';
             CREATE ROLE node LOGIN PASSWORD 'node'; {grants}
             GRANT SELECT ON suspensions TO node; GRANT INSERT ON audit TO node; GRANT USAGE ON numbers TO node;
             INSERT INTO items VALUES (1, 1, 5, 'secret note', NULL, 'open', '2027-01-08 10:00')"
        ));
        let url =
            format!("postgresql://node:node@127.0.0.1:{}/postgres", fixture.server.get_port());
        Self { node: Node::start(Options::new(&url)).await, fixture, device_count: 0.into() }
    }

    /// `applied`, `waits CODE: REASON` or `rejected CODE: REASON`.
    async fn push(&self, name: &str, arguments: Json) -> String {
        let number = self.device_count.fetch_add(1, Ordering::Relaxed);
        let call = create_call(&self.fixture.catalog, name, arguments);
        match self.node.database.push(create_push(number, 1, vec![call])).await {
            PushOutcome::Waiting { wait, .. } => format!("waits {}: {}", wait.code, wait.reason),
            PushOutcome::Committed(_) => self.fixture.run_sql(&format!(
                "SELECT coalesce(min(format('rejected %s: %s', code, reason)), 'applied')
                 FROM muster.rejections WHERE subject = 'subject''s {number}'"
            )),
            outcome => panic!("{name}: {outcome:?}"),
        }
    }

    async fn expect_outcome(&self, name: &str, arguments: Json, expected: &str) {
        let outcome = self.push(name, arguments.clone()).await;
        assert!(
            outcome.starts_with(expected),
            "{name} {arguments}: {outcome:?}, expected {expected:?}"
        );
    }

    /// The write waits with `code` after `change_sql`, and is applied after `repair_sql`.
    async fn expect_wait(
        &self,
        change_sql: &str,
        (name, arguments): (&str, Json),
        code: &str,
        repair_sql: &str,
    ) {
        self.fixture.run_sql(change_sql);
        self.expect_outcome(name, arguments.clone(), &format!("waits {code}")).await;
        self.fixture.run_sql(repair_sql);
        self.expect_outcome(name, arguments, "applied").await;
    }

    fn create_trigger(&self, body: &str) {
        self.fixture.run_sql(&format!(
            "CREATE OR REPLACE FUNCTION check_item() RETURNS trigger LANGUAGE plpgsql
             AS $$ BEGIN {body}; RETURN NEW; END $$;
             CREATE OR REPLACE TRIGGER check_item BEFORE INSERT OR UPDATE ON items
             FOR EACH ROW EXECUTE FUNCTION check_item()"
        ));
    }
}

fn add_item(id: i64) -> (&'static str, Json) {
    ("add_item", json!({"id": id, "quantity": 0}))
}

#[tokio::test(flavor = "multi_thread")]
async fn missing_partition_makes_a_write_wait() {
    let application = Application::start().await;
    let call = ("add_reading", json!({"id": 1, "day": "2027-02-01"}));
    let repair = "CREATE TABLE february PARTITION OF readings FOR VALUES FROM ('2027-02-01') TO ('2027-03-01')";
    application.expect_wait("SELECT", call, "23514", repair).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sequence_that_is_exhausted_too_wide_or_behind_makes_a_write_wait() {
    let application = Application::start().await;
    let cases = [
        (
            "ALTER SEQUENCE numbers MAXVALUE 9; SELECT setval('numbers', 9)",
            "2200H",
            "ALTER SEQUENCE numbers NO MAXVALUE",
        ),
        (
            "INSERT INTO tickets SELECT -n, n FROM generate_series(11, 50) AS n",
            "23505",
            "SELECT setval('numbers', 100)",
        ),
        (
            "SELECT setval('numbers', 2147483647)",
            "22003",
            "ALTER TABLE tickets ALTER number TYPE bigint",
        ),
    ];
    for ((change, code, repair), id) in cases.into_iter().zip(1..) {
        application.expect_wait(change, ("add_ticket", json!({"id": id})), code, repair).await;
    }
    application.expect_outcome("add_ticket", json!({"id": 1}), "rejected 23505").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn default_that_fails_by_itself_makes_an_insert_wait() {
    let application = Application::start().await;
    application.fixture.run_sql(
        "CREATE DOMAIN positive AS integer CHECK (VALUE > 0);
         CREATE DOMAIN required AS integer NOT NULL;
         CREATE DOMAIN unsound AS integer DEFAULT 0 CHECK (VALUE > 0)",
    );
    let cases = [
        ("positive", "SET DEFAULT 0", "23514"),
        ("required", "DROP DEFAULT", "23502"),
        ("unsound", "DROP DEFAULT", "23514"),
        ("varchar(2)", "SET DEFAULT 'long'", "22001"),
        ("integer", "SET DEFAULT current_database()::text::integer", "22P02"),
    ];
    for ((column_type, change, code), id) in cases.into_iter().zip(2..) {
        let change = format!(
            "ALTER TABLE items ADD extra {column_type} DEFAULT 1; ALTER TABLE items ALTER extra {change}"
        );
        application.expect_wait(&change, add_item(id), code, "ALTER TABLE items DROP extra").await;
    }
    application
        .fixture
        .run_sql("ALTER TABLE items ADD extra positive DEFAULT 1; DELETE FROM items");
    application.fixture.run_sql("ALTER TABLE items ALTER quantity TYPE positive");
    application.expect_outcome("add_item", add_item(9).1, "rejected 23514").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn constraint_on_values_that_a_write_does_not_give_makes_it_wait() {
    let application = Application::start().await;
    application.create_trigger("INSERT INTO audit (id, body) VALUES (NEW.id, NEW.body)");
    let cases = [
        (
            "ALTER TABLE items ADD site integer NOT NULL DEFAULT 1; ALTER TABLE items ALTER site DROP DEFAULT",
            add_item(2),
            "23502",
            "ALTER TABLE items ALTER site SET DEFAULT 1",
        ),
        (
            "UPDATE items SET label = ''; ALTER TABLE items ALTER label SET NOT NULL",
            add_item(3),
            "23502",
            "ALTER TABLE items ALTER label SET DEFAULT ''",
        ),
        (
            "ALTER TABLE items ADD floor integer, ADD CHECK (floor IS NOT NULL) NOT VALID",
            add_item(4),
            "23514",
            "ALTER TABLE items ALTER floor SET DEFAULT 1",
        ),
        (
            "SELECT",
            ("set_quantity", json!({"id": 1, "quantity": 1})),
            "23514",
            "UPDATE items SET floor = 1",
        ),
        (
            "TRUNCATE audit; ALTER TABLE audit ADD value text NOT NULL",
            add_item(5),
            "23502",
            "ALTER TABLE audit ALTER value SET DEFAULT ''",
        ),
    ];
    for (change, call, code, repair) in cases {
        application.expect_wait(change, call, code, repair).await;
    }
    // The write's own values are a verdict, also where a trigger copies them.
    application.expect_outcome("set_quantity", json!({"id": 1}), "rejected 23502").await;
    application
        .expect_outcome("set_quantity", json!({"id": 1, "quantity": -1}), "rejected 23514")
        .await;
    application.fixture.run_sql("TRUNCATE audit; ALTER TABLE audit ALTER body SET NOT NULL");
    application.expect_outcome("add_item", add_item(6).1, "rejected 23502").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn triggers_own_error_rejects_a_write_unless_its_code_asks_for_another_attempt() {
    let application = Application::start().await;
    for (body, expected) in [
        (
            "RAISE insufficient_privilege USING MESSAGE = 'Ask your manager'",
            "rejected 42501: Ask your manager",
        ),
        (
            "RAISE object_not_in_prerequisite_state USING MESSAGE = 'Closed'",
            "rejected 55000: Closed",
        ),
        ("RAISE feature_not_supported USING MESSAGE = 'No'", "rejected 0A000: No"),
        ("RAISE check_violation USING MESSAGE = 'Too many'", "rejected 23514: Too many"),
        ("RAISE invalid_parameter_value USING MESSAGE = 'Not \"x\"'", "rejected 22023: Not \"x\""),
        ("ASSERT false, 'Impossible'", "rejected P0004: Impossible"),
        ("RAISE serialization_failure", "waits 40001"),
        ("DELETE FROM audit", "waits 42501: permission denied for table audit"),
        ("EXECUTE 'SELECT RAISE FROM missing'", "waits 42P01"),
        ("RAISE 'Not %', missing", "waits 42703"),
        ("RAISE 'Too big' USING ERRCODE = '22003'", "rejected 22003: Too big"),
        ("RAISE 'Too big' USING ERRCODE = 'division_by_zero'", "rejected 22012: Too big"),
    ] {
        application.create_trigger(body);
        application.expect_outcome("add_item", add_item(2).1, expected).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn argument_that_a_function_cannot_parse_or_find_is_rejected() {
    let application = Application::start().await;
    for (body, label, code) in [
        ("PERFORM to_tsquery(NEW.label)", "two words", "42601"),
        ("PERFORM NEW.label::jsonpath", "$$[", "42601"),
        ("PERFORM date_trunc(NEW.label, now())", "timezone", "0A000"),
        ("PERFORM date_part(NEW.label, interval '1 day')", "DOW", "0A000"),
        ("PERFORM NEW.label::regclass", "Missing", "42P01"),
        ("PERFORM NEW.label::regclass", "two words", "42602"),
        ("PERFORM to_tsvector(NEW.label::regconfig, '')", "klingon", "42704"),
        ("CASE NEW.label WHEN 'a' THEN NULL; END CASE", "b", "20000"),
    ] {
        application.create_trigger(body);
        let expected = format!("rejected {code}: a value is not valid");
        application.expect_outcome("set_label", json!({"id": 1, "label": label}), &expected).await;
    }
    application.create_trigger("EXECUTE 'SELEC 1'");
    application.expect_outcome("set_label", json!({"id": 1, "label": "a"}), "waits 42601").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn limit_or_internal_error_rejects_a_write_only_if_its_arguments_cause_it() {
    let application = Application::start().await;
    let label = application
        .fixture
        .run_sql("SELECT string_agg(md5(n::text), '') FROM generate_series(1, 900) AS n");
    for length in [5000, label.len()] {
        application
            .expect_outcome(
                "set_label",
                json!({"id": 1, "label": label[..length]}),
                "rejected 54000",
            )
            .await;
    }
    application.fixture.run_sql(
        "CREATE FUNCTION recurse() RETURNS integer LANGUAGE plpgsql AS 'BEGIN RETURN recurse(); END'; DROP INDEX items_label_idx",
    );
    let nested = "[".repeat(100_000) + &"]".repeat(100_000);
    for (body, label, expected) in [
        ("PERFORM NEW.label::jsonb", &*nested, "rejected 54001"),
        ("PERFORM recurse()", &*nested, "waits 54001"),
        ("PERFORM repeat('x', NEW.label::integer)", "2000000000", "rejected 54000"),
        // Exhausted transaction ids and MultiXacts have this code too, whatever the arguments are.
        ("PERFORM repeat('x', 2000000000)", &*label, "waits 54000"),
        (
            "PERFORM pg_describe_object(NEW.label::integer + 1259, 1259, 0)",
            "1000000",
            "rejected XX000",
        ),
        ("PERFORM pg_describe_object(1, 1259, 0)", "2", "waits XX000"),
        ("RAISE internal_error", "1", "waits XX000"),
    ] {
        application.create_trigger(body);
        application.expect_outcome("set_label", json!({"id": 1, "label": label}), expected).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unknown_role_or_time_zone_rejects_a_write_only_if_it_has_supplied_the_name() {
    let application = Application::start().await;
    for (body, expected) in [
        ("SET LOCAL ROLE missing", "waits 22023"),
        ("PERFORM now() AT TIME ZONE OLD.body", "waits 22023"),
        ("PERFORM now() AT TIME ZONE NEW.label", "rejected 22023"),
        ("PERFORM jsonb_array_length(to_jsonb(NEW.label))", "rejected 22023"),
    ] {
        application.create_trigger(body);
        application
            .expect_outcome("set_label", json!({"id": 1, "label": "Mars/Olympus"}), expected)
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn key_that_a_function_draws_from_a_sequence_behind_its_table_makes_a_write_wait() {
    let application = Application::start().await;
    let change = "CREATE FUNCTION draw() RETURNS integer LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('num' || 'bers'); END $$;
                  ALTER TABLE tickets ALTER number SET DEFAULT draw();
                  INSERT INTO tickets SELECT -n, n FROM generate_series(1, 50) AS n";
    let call = ("add_ticket", json!({"id": 1}));
    application.expect_wait(change, call, "23505", "SELECT setval('numbers', 50)").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn row_level_security_never_changes_a_guard_or_rejects_a_write() {
    let application = Application::start().await;
    application.fixture.run_sql(
        "INSERT INTO suspensions VALUES (1);
         ALTER TABLE suspensions ENABLE ROW LEVEL SECURITY; ALTER TABLE tickets ENABLE ROW LEVEL SECURITY",
    );
    let outcome = application.push("take_unless_suspended", json!({"id": 1})).await;
    assert!(outcome.starts_with("waits 42501") && outcome.contains("BYPASSRLS"), "{outcome}");
    application.fixture.run_sql("ALTER TABLE items ENABLE ROW LEVEL SECURITY");
    application
        .expect_outcome("set_quantity", json!({"id": 1, "quantity": 9}), "waits 42501")
        .await;
    application
        .expect_wait(
            "SELECT",
            ("add_ticket", json!({"id": 1})),
            "42501",
            "ALTER ROLE node BYPASSRLS",
        )
        .await;
    application.expect_outcome("take_unless_suspended", json!({"id": 1}), "rejected no_row").await;
    assert_eq!(application.fixture.run_sql("SELECT quantity FROM items"), "5");
}

#[tokio::test(flavor = "multi_thread")]
async fn reason_quotes_no_value_of_the_database_and_operators_get_the_whole_error() {
    let application = Application::start().await;
    assert_eq!(
        application.push("probe", json!({"id": 1})).await,
        "rejected 22P02: a value is not valid"
    );
    let detail = application.fixture.run_sql("SELECT detail FROM muster.rejections");
    assert!(detail.contains("secret note"), "{detail}");
    for body in [
        "NEW.quantity := OLD.body",
        "PERFORM OLD.body::date",
        "PERFORM (OLD.body || '&')::tsquery",
        "PERFORM replace(OLD.body, ' ', '_')::regclass",
        "PERFORM current_setting(OLD.body)",
        "PERFORM OLD.body::state",
        "NEW.quantity := -1",
        "ASSERT OLD.body::integer > 0",
        "RAISE 'The limit is %', OLD.body::integer",
        "RAISE NOTICE '%', OLD.body::date; RAISE invalid_parameter_value",
    ] {
        application.create_trigger(body);
        let outcome = application.push("set_quantity", json!({"id": 1, "quantity": 1})).await;
        assert!(outcome != "applied" && !outcome.contains("secret"), "{body}: {outcome}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn queued_timestamp_keeps_its_instant_when_the_column_gets_a_time_zone() {
    let application = Application::start().await;
    let arrive = |time: &str| json!({"id": 1, "at": format!("2027-01-08T{time}:00Z")});
    application.expect_outcome("arrive", arrive("11:00"), "applied").await;

    // The push finds the old type, and its statement then waits for the change to commit.
    let client = application.fixture.connect().await;
    let change =
        "ALTER TABLE items ALTER arrived_at TYPE timestamptz USING arrived_at AT TIME ZONE 'UTC'";
    client.batch_execute(&format!("BEGIN; {change}")).await.unwrap();
    let call = create_call(&application.fixture.catalog, "arrive", arrive("12:00"));
    tokio::join!(
        push_until_decided(&application.node.database, create_push(200, 1, vec![call])),
        async {
            wait_for_sql(
                &client,
                "EXISTS (SELECT FROM pg_locks WHERE relation = 'items'::regclass AND NOT granted)",
            )
            .await;
            client.batch_execute("COMMIT").await.unwrap();
        }
    );
    let sql = "SELECT arrived_at AT TIME ZONE 'UTC', left_at FROM items";
    assert_eq!(application.fixture.run_sql(sql), "2027-01-08 12:00:00|2027-01-08 12:00:00");
    // The guard compares the same instant.
    application.expect_outcome("arrive", arrive("11:30"), "rejected no_row").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn queued_write_continues_after_its_columns_become_bigint() {
    let application = Application::start().await;
    let add = json!({"id": 1, "amount": i32::MAX});
    application.expect_outcome("add_quantity", add.clone(), "rejected 22003").await;
    application
        .fixture
        .run_sql("ALTER TABLE items ALTER quantity TYPE bigint, ALTER id TYPE bigint");
    application.expect_outcome("add_quantity", add, "applied").await;
    assert_eq!(application.fixture.run_sql("SELECT quantity FROM items"), "2147483652");
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_enum_can_be_dropped_and_queued_writes_continue() {
    let application = Application::start().await;
    let mut states = ["open", "closed"];
    for change in [
        "SELECT",
        "ALTER TYPE state RENAME TO old_state; CREATE TYPE state AS ENUM ('new', 'closed', 'open');
         ALTER TABLE items ALTER state TYPE state USING state::text::state; DROP TYPE old_state",
        "CREATE TYPE phase AS ENUM ('closed', 'open');
         ALTER TABLE items ALTER state TYPE phase USING state::text::phase; DROP TYPE state",
        "ALTER TABLE items ALTER state TYPE varchar(10); DROP TYPE phase",
    ] {
        application.fixture.run_sql(change);
        let arguments = json!({"id": 1, "state": states[1], "old_states": [states[0]]});
        application.expect_outcome("set_state", arguments, "applied").await;
        assert_eq!(application.fixture.run_sql("SELECT state FROM items"), states[1]);
        states.reverse();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn renamed_enum_label_makes_a_write_wait() {
    let application = Application::start().await;
    let call = ("set_state", json!({"id": 1, "state": "closed", "old_states": ["open"]}));
    let (change, repair) =
        ("ALTER TYPE state RENAME VALUE 'closed' TO 'done'", "ALTER TYPE state ADD VALUE 'closed'");
    application.expect_wait(change, call, "22P02", repair).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn queued_insert_keeps_its_columns_and_its_float_when_the_table_changes() {
    let application = Application::start().await;
    let changes = [
        "ALTER TABLE meters ALTER level TYPE double precision",
        "ALTER TABLE meters DROP level, DROP body, ADD note text, ADD depth real, ADD body text, ADD level real",
    ];
    for (id, change) in changes.into_iter().enumerate() {
        application.fixture.run_sql(change);
        let arguments = json!({"id": id, "body": "text", "level": 0.1});
        application.expect_outcome("add_meter", arguments, "applied").await;
        let sql = format!("SELECT body, level FROM meters WHERE id = {id}");
        assert_eq!(application.fixture.run_sql(&sql), "text|0.1", "{change}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failing_sequence_or_default_of_a_triggers_table_makes_a_write_wait() {
    let application = Application::start().await;
    application.fixture.run_sql(
        "CREATE DOMAIN positive AS integer CHECK (VALUE > 0);
         CREATE TABLE logs (id integer GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY, item integer,
                            number smallint DEFAULT nextval('numbers'), level positive DEFAULT 1);
         INSERT INTO logs (id) SELECT generate_series(1, 50); GRANT INSERT ON logs TO node",
    );
    application.create_trigger("INSERT INTO logs (item) VALUES (NEW.id)");
    let cases = [
        ("SELECT", "23505", "ALTER TABLE logs ALTER id RESTART 100"),
        ("SELECT setval('numbers', 40000)", "22003", "ALTER TABLE logs ALTER number TYPE bigint"),
        (
            "ALTER TABLE logs ALTER level SET DEFAULT 0",
            "23514",
            "ALTER TABLE logs ALTER level SET DEFAULT 1",
        ),
    ];
    for ((change, code, repair), id) in cases.into_iter().zip(2..) {
        application.expect_wait(change, add_item(id), code, repair).await;
    }
    application.create_trigger("INSERT INTO logs (id, level) VALUES (NEW.quantity, NEW.quantity)");
    application.expect_outcome("add_item", json!({"id": 8, "quantity": 1}), "rejected 23505").await;
    application.expect_outcome("add_item", json!({"id": 8, "quantity": 0}), "rejected 23514").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn default_that_an_insert_names_makes_it_wait_if_it_fails() {
    let application = Application::start().await;
    let change = "CREATE DOMAIN host AS inet CHECK (family(VALUE) = 4);
                  ALTER TABLE meters ALTER address TYPE host, ALTER address SET DEFAULT '::1'";
    let call = ("add_meter", json!({"id": 1}));
    application
        .expect_wait(change, call, "23514", "ALTER TABLE meters ALTER address DROP DEFAULT")
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn label_or_name_is_the_writes_own_error_only_if_it_has_supplied_it_and_it_never_existed() {
    let application = Application::start().await;
    application.fixture.run_sql(
        "CREATE EXTENSION ltree; CREATE EXTENSION hstore; ALTER TYPE state RENAME VALUE 'closed' TO 'done';
         ALTER TABLE tickets RENAME TO orders",
    );
    for (body, label, expected) in [
        ("NEW.state := NEW.label::jsonb ->> 'state'", r#"{"state": "unknown"}"#, "rejected 22P02"),
        ("NEW.state := NEW.label::jsonb ->> 'state'", r#"{"state": "closed"}"#, "waits 22P02"),
        ("NEW.state := 'misspelled'", "a", "waits 22P02"),
        ("NEW.body := ('site.' || NEW.label)::ltree", "plant room", "rejected 42601"),
        ("NEW.body := (NEW.label::jsonb ->> 'tags')::hstore", r#"{"tags": "a=b"}"#, "rejected"),
        ("PERFORM FROM tickets", "tickets", "waits 42P01"),
        ("PERFORM FROM missing", "missing", "waits 42P01"),
        ("EXECUTE format('TABLE %I', NEW.label)", "tickets", "waits 42P01"),
        ("INSERT INTO meters VALUES (NULL, nullif(NEW.label, '')::integer)", "", "rejected 23502"),
    ] {
        application.create_trigger(body);
        application.expect_outcome("set_label", json!({"id": 1, "label": label}), expected).await;
    }
}
