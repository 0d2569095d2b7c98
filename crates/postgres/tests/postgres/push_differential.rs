//! Random backlogs, compared with each write's own SQL in a transaction and a session of its own.

use futures_util::future::join_all;
use muster_plan::{Action, Value};
use muster_postgres::{Client, Mutation, Options, PushOutcome, PushRequest};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::*;

const DEVICE_COUNT: u8 = 4;

/// Each device has rows of its own, so the order between devices does not matter.
const TABLES_SQL: &str = "
    CREATE TABLE plain (owner integer, id integer, value integer CHECK (value < 40), PRIMARY KEY (owner, id));
    CREATE TABLE late (LIKE plain INCLUDING ALL);
    CREATE TABLE audited (LIKE plain INCLUDING ALL);
    CREATE TABLE links (owner integer, number integer, PRIMARY KEY (owner, number));
    CREATE TABLE stops (LIKE plain INCLUDING ALL, CONSTRAINT positions UNIQUE (owner, value) DEFERRABLE);
    CREATE TABLE readings (LIKE plain INCLUDING ALL, taken_at timestamptz DEFAULT now(), UNIQUE (owner, taken_at));
    CREATE TABLE codes (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), owner integer, code integer,
                        value integer, UNIQUE (owner, code));
    CREATE TABLE history (owner integer, id integer, note text, role_name text DEFAULT current_user,
                          transaction_id xid8 DEFAULT pg_current_xact_id(), started_at timestamptz DEFAULT statement_timestamp(),
                          UNIQUE (owner, transaction_id), UNIQUE (owner, started_at));
    CREATE EXTENSION citext;
    CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
    CREATE TABLE keyed (LIKE plain INCLUDING ALL, email citext, label text COLLATE caseless, name text, slot integer, rank integer,
                        UNIQUE (owner, email), UNIQUE (owner, label), UNIQUE (owner, slot) DEFERRABLE);
    CREATE UNIQUE INDEX ON keyed (owner, lower(name));
    CREATE UNIQUE INDEX ON keyed (owner, rank) WHERE id > 1;
    CREATE TABLE timed (LIKE plain INCLUDING ALL, updated_at timestamptz DEFAULT now(), UNIQUE (owner, updated_at));
    CREATE TABLE totals (number serial, owner integer, total integer CHECK (total % 5 <> 0));
    CREATE FUNCTION record_total() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        NEW.updated_at := now();
        INSERT INTO totals (owner, total) SELECT NEW.owner, sum(value) + NEW.value FROM plain WHERE owner = NEW.owner;
        RETURN NEW;
    END $$;
    CREATE TRIGGER record_total BEFORE UPDATE ON timed FOR EACH ROW EXECUTE FUNCTION record_total();
    CREATE TABLE declared (LIKE plain INCLUDING ALL);
    CREATE TABLE sums (number serial, owner integer, total integer CHECK (total % 5 <> 0), write_number text);
    CREATE FUNCTION count_write() RETURNS text LANGUAGE sql
        RETURN set_config('app.count', concat(current_setting('app.count', true), 'x'), true);
    CREATE FUNCTION get_write_number() RETURNS text LANGUAGE sql RETURN '';
    CREATE FUNCTION record_sum() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO sums (owner, total, write_number) SELECT NEW.owner, sum(value), get_write_number() FROM declared WHERE owner = NEW.owner;
        IF NEW.value % 9 = 0 THEN RAISE 'multiple of 9' USING ERRCODE = 'WK009'; END IF;
        RETURN NULL;
    END $$;
    CREATE TRIGGER record_sum AFTER UPDATE ON declared FOR EACH ROW EXECUTE FUNCTION record_sum();
    CREATE FUNCTION number_sum() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.write_number := count_write(); RETURN NEW; END';
    CREATE ROLE guest; GRANT ALL ON ALL TABLES IN SCHEMA public TO guest;
    INSERT INTO plain SELECT owner, id, id FROM generate_series(1, 4) AS owner, generate_series(0, 5) AS id;
    INSERT INTO declared TABLE plain; INSERT INTO late TABLE plain; INSERT INTO audited TABLE plain; INSERT INTO stops TABLE plain;
    INSERT INTO keyed SELECT *, 'K' || id, 'K' || id, 'K' || id, id, id FROM plain;
    INSERT INTO links SELECT owner, id FROM plain WHERE id % 2 = 0;
    CREATE FUNCTION record_history() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO history VALUES (NEW.owner, NEW.id, concat(
            current_setting('app.local', true), '/', current_setting('app.session', true), '/',
            (SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 2 AND classid = 7 AND pid = pg_backend_pid()), '/',
            to_regclass('pg_temp.scratch') IS NULL));
        IF NEW.value % 7 = 0 THEN RAISE 'multiple of 7'; END IF;
        RETURN NULL;
    END $$;
    CREATE TRIGGER record_history AFTER UPDATE ON audited FOR EACH ROW EXECUTE FUNCTION record_history();
    CREATE FUNCTION change_session(kind integer) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        CASE kind % 7
            WHEN 0 THEN SET LOCAL app.local = 'local';
            WHEN 1 THEN SET app.session = 'session';
            WHEN 2 THEN SET ROLE guest;
            WHEN 3 THEN SET LOCAL ROLE guest;
            WHEN 4 THEN PERFORM pg_advisory_lock(7, pg_backend_pid());
            WHEN 5 THEN CREATE TEMPORARY TABLE scratch (id integer); EXECUTE 'PREPARE scratch AS SELECT';
            ELSE SET CONSTRAINTS positions DEFERRED;
        END CASE;
    END $$;
    CREATE FUNCTION take_one(own integer, row_id integer) RETURNS integer LANGUAGE sql
        AS 'UPDATE plain SET value = value - 1 WHERE (owner, id) = (own, row_id) RETURNING value';
    CREATE PROCEDURE double_value(own integer, INOUT amount integer, OUT total integer) LANGUAGE plpgsql
        AS $$ BEGIN amount := 2 * amount; total := own; END $$;";

const MUTATIONS: [&str; 27] = [
    "-- shared transaction: record_sum\nUPDATE declared SET value = :b WHERE owner = :auth_owner AND id = :a",
    "-- shared transaction: record_sum\nUPDATE declared SET value = value + :b WHERE owner = :auth_owner AND id = :a",
    "-- shared transaction: record_sum\nUPDATE declared SET value = 24 / (id - id + :b) WHERE owner = :auth_owner AND id = :a",
    "INSERT INTO timed (owner, id, value) VALUES (:auth_owner, :a, :b)",
    "UPDATE timed SET value = value + :b WHERE owner = :auth_owner AND id = :a",
    "UPDATE keyed SET value = value + :b WHERE owner = :auth_owner AND email = ('k' || :a::int)::citext",
    "UPDATE keyed SET value = value + :b WHERE owner = :auth_owner AND label = 'k' || :a::int",
    "UPDATE keyed SET value = value + :b WHERE owner = :auth_owner AND lower(name) = 'k' || :a::int",
    "UPDATE keyed SET value = value + :b WHERE owner = :auth_owner AND slot = :a",
    "UPDATE keyed SET value = value + :b WHERE owner = :auth_owner AND rank = :a AND id > 1",
    "UPDATE keyed SET value = value + :b WHERE owner = :auth_owner AND value >= :a AND (owner, id) = (:auth_owner, :a)",
    "UPDATE plain SET value = value + :b WHERE owner = :auth_owner AND id = :a",
    "INSERT INTO plain VALUES (:auth_owner, :a, :b)",
    "DELETE FROM plain WHERE owner = :auth_owner AND id = :a",
    "INSERT INTO plain VALUES (:auth_owner, :a, :b) ON CONFLICT (owner, id) DO UPDATE SET value = plain.value + excluded.value",
    "UPDATE plain SET value = :b WHERE owner = :auth_owner AND EXISTS (SELECT * FROM links WHERE number = id AND links.owner = :auth_owner)",
    "UPDATE late SET value = :b WHERE owner = :auth_owner AND id = :a",
    "UPDATE audited SET value = :b WHERE owner = :auth_owner AND id = :a",
    "SELECT change_session(:b); UPDATE audited SET value = :b WHERE owner = :auth_owner AND id = :a",
    "SELECT change_session(6); UPDATE stops SET value = :b WHERE owner = :auth_owner AND id = :a",
    "INSERT INTO readings (owner, id, value) VALUES (:auth_owner, :a * 10 + :b, 0)",
    "DELETE FROM readings WHERE owner = :auth_owner AND id > :a",
    "INSERT INTO codes (owner, code, value) VALUES (:auth_owner, :a, :b) ON CONFLICT (owner, code) DO UPDATE SET value = codes.value + 1",
    "DELETE FROM codes WHERE owner = :auth_owner AND code = :a",
    "-- rows: any\nINSERT INTO codes (owner, code, value) SELECT :auth_owner, take_one(:auth_owner, id), '5' FROM audited
     WHERE owner = :auth_owner AND id = :a ON CONFLICT DO NOTHING",
    "UPDATE audited SET value = :b WHERE owner = :auth_owner AND id = :a AND value + :b >= 0 AND take_one(:auth_owner, 1) IS NOT NULL",
    "CALL double_value(:auth_owner, :b, NULL); UPDATE plain SET value = :b WHERE owner = :auth_owner AND id = :a",
];

/// Parts of the canonical SQL of the statements that may affect no row. The compiler's row counts are under test.
const OPTIONAL_STATEMENT_PARTS: [&str; 3] = ["from links", "delete from readings", "do nothing"];

/// Before the round of its index, on both servers. Each later one lets `record_sum` observe its transaction in another way.
const MIGRATIONS: [&str; 4] = [
    "SELECT",
    "CREATE TRIGGER record_history AFTER UPDATE ON late FOR EACH ROW EXECUTE FUNCTION record_history();
     CREATE TRIGGER number_sum BEFORE INSERT ON sums FOR EACH ROW EXECUTE FUNCTION number_sum()",
    "ALTER TABLE links ADD value integer; ALTER TABLE plain ADD changed_at timestamptz DEFAULT now();
     DROP TRIGGER number_sum ON sums; CREATE OR REPLACE FUNCTION get_write_number() RETURNS text LANGUAGE sql RETURN count_write()",
    "ALTER TABLE plain ALTER value TYPE bigint; DROP TRIGGER record_history ON late;
     CREATE OR REPLACE FUNCTION record_sum() RETURNS trigger LANGUAGE plpgsql
     AS 'BEGIN INSERT INTO sums (owner, write_number) VALUES (NEW.owner, count_write()); RETURN NULL; END'",
];

/// Each gives a name another meaning on the tested server, until the second statement undoes it.
const AMBIGUOUS_MIGRATIONS: [(&str, &str); 2] = [
    ("ALTER TABLE links ADD id integer DEFAULT 0", "ALTER TABLE links DROP id"),
    (
        "ALTER TABLE links RENAME number TO n; ALTER TABLE plain ADD number integer DEFAULT 1",
        "ALTER TABLE links RENAME n TO number; ALTER TABLE plain DROP number",
    ),
];

const DUMP_SQL: &str = "
    SELECT owner, id, value FROM plain ORDER BY 1, 2; TABLE late ORDER BY 1, 2; TABLE audited ORDER BY 1, 2;
    TABLE stops ORDER BY 1, 2; SELECT owner, id FROM readings ORDER BY owner, taken_at;
    SELECT owner, code, value FROM codes ORDER BY 1, 2, 3; TABLE keyed ORDER BY 1, 2;
    SELECT owner, id, value FROM timed ORDER BY owner, updated_at; SELECT owner, total FROM totals ORDER BY owner, number;
    TABLE declared ORDER BY 1, 2; SELECT owner, total, write_number FROM sums ORDER BY owner, number;
    SELECT owner, id, note, role_name FROM history ORDER BY owner, transaction_id";

async fn start_fixture() -> Fixture {
    let definitions = (MUTATIONS.iter().enumerate())
        .map(|(index, sql)| format!("-- name: mutation_{index}\n-- access: public\n{sql};\n"));
    Fixture::start_with(&format!("{SCHEMA}{TABLES_SQL}"), QUERIES, &String::from_iter(definitions))
        .await
}

/// The code of the rejection, if there is one.
async fn run_alone(client: &Client, calls: &[Mutation]) -> Option<String> {
    client.batch_execute("DISCARD ALL").await.unwrap();
    client.batch_execute("BEGIN").await.unwrap();
    let run_statements = async {
        let statements = calls.iter().flat_map(|call| {
            let Mutation::Run { plan, parameters } = call else { unreachable!() };
            plan.statements.iter().map(move |statement| (statement, parameters))
        });
        for (statement, parameters) in statements {
            let mut sql = statement.sql.clone();
            for (index, range) in muster_plan::list_placeholders(&statement.sql).into_iter().rev() {
                let Value::Int(value) = parameters[index] else { panic!("{parameters:?}") };
                sql.replace_range(range, &value.to_string());
            }
            let messages = client.simple_query(&sql).await?;
            let is_required = !OPTIONAL_STATEMENT_PARTS.iter().any(|part| sql.contains(part))
                && statement.action != Action::Call;
            if is_required
                && matches!(
                    messages.last(),
                    Some(tokio_postgres::SimpleQueryMessage::CommandComplete(0))
                )
            {
                return Ok(Some("no_row".to_owned()));
            }
        }
        client.batch_execute("COMMIT").await.map(|()| None)
    };
    let result: Result<_, tokio_postgres::Error> = run_statements.await;
    client.batch_execute("ROLLBACK").await.unwrap();
    result.unwrap_or_else(|error| Some(error.code().unwrap().code().to_owned()))
}

fn create_backlog(fixture: &Fixture, owner: u8, random: &mut StdRng) -> Vec<Mutation> {
    let mut mutations = Vec::new();
    while mutations.len() < 80 {
        let plan = fixture.catalog.mutations.choose(random).unwrap();
        for _ in 0..random.random_range(1..4) {
            let parameters = (plan.parameters.iter())
                .map(|parameter| {
                    Value::Int(if parameter.is_claim {
                        owner.into()
                    } else {
                        random.random_range(0..8)
                    })
                })
                .collect();
            mutations.push(Mutation::Run { plan: plan.clone(), parameters });
        }
    }
    mutations
}

/// Divides `calls` into writes of up to `call_count_max`. A call that changes its session stays alone, because a node undoes that after each.
fn divide_calls(
    calls: Vec<Mutation>,
    call_count_max: usize,
    random: &mut StdRng,
) -> Vec<Vec<Mutation>> {
    let changes_session = |call: &Mutation| matches!(call, Mutation::Run { plan, .. } if plan.statements[0].sql.contains("change_session"));
    let writes = calls.chunk_by(|left, right| {
        !changes_session(left)
            && !changes_session(right)
            && call_count_max > 1
            && random.random_bool(0.5)
    });
    writes.flat_map(|write| write.chunks(call_count_max)).map(Vec::from).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn backlogs_give_the_outcome_of_each_writes_own_sql_in_its_own_transaction() {
    compare_backlogs(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn transactions_give_the_outcome_of_their_calls_sql_between_begin_and_commit() {
    compare_backlogs(4).await;
}

async fn compare_backlogs(call_count_max: usize) {
    let (fixture, reference) = (start_fixture().await, start_fixture().await);
    let options = Options { push_connection_count: 2, ..Options::new(&fixture.server.get_url()) };
    let (mut node, client) = (Node::start(options).await, reference.connect().await);
    node.events.close();
    let mut random = StdRng::seed_from_u64(20);
    let (mut sequences, mut rejections, mut wait_count) =
        ([0; DEVICE_COUNT as usize], Vec::new(), 0);
    for (round, migration) in MIGRATIONS.into_iter().enumerate() {
        [&fixture, &reference].iter().for_each(|item| drop(item.run_sql(migration)));
        let mut requests = Vec::new();
        for (owner, sequence) in (1..).zip(&mut sequences) {
            let mut request = create_push(owner, *sequence + 1, Vec::new());
            let backlog = create_backlog(&fixture, owner, &mut random);
            for calls in divide_calls(backlog, call_count_max, &mut random) {
                *sequence += 1;
                let code = run_alone(&client, &calls).await;
                request.mutations.push(if calls.len() > 1 {
                    create_transaction(calls)
                } else {
                    calls[0].clone()
                });
                rejections.extend(code.map(|code| (owner, *sequence, code)));
            }
            requests.push(PushRequest { contention_key: (owner % 2).into(), ..request });
        }
        let (change_sql, repair_sql) = AMBIGUOUS_MIGRATIONS[round % 2];
        fixture.run_sql(change_sql);
        let outcomes =
            join_all(requests.iter().map(|request| node.database.push(request.clone()))).await;
        wait_count += outcomes
            .iter()
            .filter(|outcome| matches!(outcome, PushOutcome::Waiting { wait, .. } if wait.code == "42703"))
            .count();
        fixture.run_sql(repair_sql);
        join_all(requests.into_iter().map(|request| push_until_decided(&node.database, request)))
            .await;

        rejections.sort();
        let expected =
            rejections.iter().map(|(owner, sequence, code)| format!("{owner} {sequence} {code}"));
        let sql = "SELECT concat_ws(' ', right(subject, 1), sequence, code) FROM muster.rejections ORDER BY subject, sequence";
        assert_eq!(fixture.run_sql(sql), Vec::from_iter(expected).join("\n"), "round {round}");
        assert_eq!(fixture.run_sql(DUMP_SQL), reference.run_sql(DUMP_SQL), "round {round}");
        let sql = "SELECT count(*) > count(DISTINCT pg_xact_commit_timestamp(xmin)) FROM sums";
        assert!(
            round > 0 || call_count_max > 1 || fixture.run_sql(sql) == "t",
            "no declared writes have shared"
        );
    }
    assert!(wait_count > 0);
    for code in ["no_row", "22012", "23505", "P0001", "WK009"] {
        assert!(rejections.iter().any(|rejection| rejection.2 == code), "{code}");
    }
}
