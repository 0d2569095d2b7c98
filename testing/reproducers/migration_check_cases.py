"""`muster check --migration` lists exactly the definitions that fail once the migration is applied, and leaves no effect.

Each migration has a table, an enum, a query and two mutations of its own. The controls are the same runs.
"""

import subprocess

from harness import Device, require_promise, run_cases, wait_until

SCHEMA = """
CREATE TYPE state_# AS ENUM ('open', 'done', 'held');
CREATE FUNCTION shout_#(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN upper($1);
CREATE TABLE jobs_# (id int PRIMARY KEY, owner_id int NOT NULL, code text NOT NULL, title varchar(20), amount int, price numeric(8, 2),
                     due_at timestamptz, state state_# NOT NULL DEFAULT 'open', rank int NOT NULL DEFAULT 0, unused text);
CREATE UNIQUE INDEX codes_# ON jobs_# (owner_id, code);
INSERT INTO jobs_# (id, owner_id, code) VALUES (1, 1, 'first');
"""
QUERY = "SELECT id, title, amount, price, due_at, state FROM jobs_# WHERE owner_id = :auth_owner_id AND state <> 'held' ORDER BY id"
MUTATIONS = {
    "close_#": "UPDATE jobs_# SET state = 'done', title = shout_#(:title), amount = :amount WHERE id = :id AND owner_id = :auth_owner_id",
    "save_#": """INSERT INTO jobs_# (id, owner_id, code, state) VALUES (:id, :auth_owner_id, :code, :state)
                 ON CONFLICT (owner_id, code) DO UPDATE SET state = excluded.state""",
}
WRITES = [("close_#", {"id": 1, "title": "title", "amount": 1}), *(("save_#", {"id": 2, "code": "new", "state": state}) for state in ("open", "done", "held"))]
ALTERATIONS = [
    "ADD note text", "ADD note text NOT NULL DEFAULT ''", "ADD note text; UPDATE jobs_# SET note = ''; ALTER TABLE jobs_# ALTER note SET NOT NULL",
    "ADD number int GENERATED ALWAYS AS IDENTITY", "ADD token uuid DEFAULT gen_random_uuid()", "ALTER rank DROP DEFAULT", "ALTER unused SET DEFAULT 'x'",
    "DROP unused", "DROP title", "DROP price", "DROP code", "RENAME unused TO spare", "RENAME title TO name", "RENAME owner_id TO user_id", "RENAME TO tasks_#",
    "ALTER title TYPE varchar(40)", "ALTER title TYPE text", "ALTER title TYPE jsonb USING NULL", "ALTER amount TYPE bigint", "ALTER amount TYPE numeric",
    "ALTER amount TYPE text", "ALTER price TYPE numeric(12, 2)", "ALTER price TYPE int", "ALTER due_at TYPE timestamp", "ALTER due_at TYPE date",
    "ALTER id TYPE bigint", "ALTER owner_id TYPE text", "ALTER state DROP DEFAULT, ALTER state TYPE text", "ALTER owner_id DROP NOT NULL",
    "DROP CONSTRAINT jobs_#_pkey", "ADD CHECK (amount > 0)", "DROP amount, ADD amount int GENERATED ALWAYS AS (id) STORED", "ALTER price SET STATISTICS 10",
    "ENABLE ROW LEVEL SECURITY", "SET (fillfactor = 70)", 'ALTER title TYPE varchar(20) COLLATE "POSIX"',
]
MIGRATIONS = [f"ALTER TABLE jobs_# {alteration}" for alteration in ALTERATIONS] + [
    "DROP TABLE jobs_#", "TRUNCATE jobs_#", "DROP INDEX CONCURRENTLY codes_#", "CREATE INDEX CONCURRENTLY ON jobs_# (title); VACUUM jobs_#",
    "REINDEX TABLE CONCURRENTLY jobs_#", "DROP INDEX codes_#; CREATE UNIQUE INDEX ON jobs_# (owner_id, code) WHERE rank = 0",
    "DROP INDEX codes_#; ALTER TABLE jobs_# ADD UNIQUE (code, owner_id)", "ALTER TYPE state_# ADD VALUE 'late' BEFORE 'done'",
    "ALTER TYPE state_# RENAME VALUE 'open' TO 'new'", "ALTER TYPE state_# RENAME VALUE 'done' TO 'closed'", "ALTER TYPE state_# RENAME VALUE 'held' TO 'paused'",
    "ALTER TYPE state_# RENAME TO status_#", "DROP FUNCTION shout_#", "CREATE OR REPLACE FUNCTION shout_#(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN $1",
    "DROP INDEX codes_#; ALTER TABLE jobs_# ADD UNIQUE (owner_id, code) DEFERRABLE", "SET search_path = ''; ALTER TABLE public.jobs_# ADD note text",
]
CASE_COUNT = 4


def run_check(cluster, sql):
    path = cluster.directory / "migration.sql"
    path.write_text(sql)
    return subprocess.run(["muster", "check", "--database-url", cluster.database.url, "--migration", path], capture_output=True, text=True, check=False)


def is_blocked(device, mutation, arguments):
    device.run_mutation(mutation, **arguments)
    wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], "the write is tried")
    return bool(device.get_status()["blocked_write"])


def compare_migrations(cluster, migrations):
    def format_texts(text):
        return [text.replace("#", str(index)) for index in range(len(migrations))]

    mutations = {name: sql for pair in MUTATIONS.items() for name, sql in zip(*map(format_texts, pair))}
    cluster.start("".join(format_texts(SCHEMA)), dict(zip(format_texts("jobs_#"), format_texts(QUERY))), mutations)
    catalog_path, predictions, differences = cluster.export_catalog(), [], []
    for index, migration in enumerate(migrations):
        sql = migration.replace("#", str(index))
        result = run_check(cluster, sql)
        predictions.append({line.split()[2] for line in result.stdout.splitlines() if line.startswith("would break ")})
        require_promise(bool(predictions[-1]) == bool(result.returncode), f"{sql}: {result.stderr}")
        cluster.run_sql(sql)
    cluster.wait_for_nodes()
    for index, (migration, predicted) in enumerate(zip(migrations, predictions)):
        query, actual = f"jobs_{index}", set()
        for number, name in enumerate(MUTATIONS):
            device = Device(cluster, 100 * number + index, cluster.create_token(1), ("--catalog", catalog_path))
            device.start()
            mutation = name.replace("#", str(index))
            if any(is_blocked(device, mutation, arguments) for other, arguments in WRITES if other == name):
                actual.add(mutation)
        device.subscribe(query)
        device.wait_for_status(query, "error" if query in predicted else "current")
        if actual != predicted - {query}:
            differences.append(f"{migration}: the check listed {predicted}, and {actual} wait")
    require_promise(not differences, "; ".join(differences))
    return f"({sum(map(bool, predictions))} of {len(migrations)} break a definition)"


def create_case(index):
    def case(cluster, _):
        return compare_migrations(cluster, MIGRATIONS[index::CASE_COUNT])

    case.__name__ = f"part_{index}"
    return case


def undoes_setval_and_locks_no_other_sequence(cluster, _):
    cluster.start_database("""CREATE TABLE jobs (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY); CREATE TABLE notes (id serial);
        INSERT INTO jobs SELECT FROM generate_series(1, 5);
        CREATE FUNCTION rewind() RETURNS bigint LANGUAGE sql RETURN setval('jobs_id_seq', 1);
        CREATE PROCEDURE tidy() LANGUAGE plpgsql AS $$ BEGIN PERFORM Rewind(); END $$""")
    cluster.deploy_application({"jobs": "-- access: public\nSELECT id FROM jobs ORDER BY id"}, {})
    for sql in ("SELECT pg_catalog.SETVAL(pg_get_serial_sequence('jobs', 'id'), 2)", "CALL tidy()", "SELECT rewind(); SELECT 1 / 0"):
        run_check(cluster, sql)
        require_promise(cluster.run_sql("SELECT last_value FROM jobs_id_seq") == "5", f"{sql} has changed the sequence")
    cluster.database.open_session().run_sql("BEGIN; INSERT INTO notes DEFAULT VALUES")
    result = run_check(cluster, "ALTER TABLE jobs ADD title text")
    require_promise(result.returncode == 0, result.stderr)


run_cases(*map(create_case, range(CASE_COUNT)), undoes_setval_and_locks_no_other_sequence)
