"""`muster check --migration` lists exactly the deployed definitions that a migration would break, and commits nothing.

Control: only the harmless migration is checked.
"""

import subprocess

from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TYPE state AS ENUM ('open', 'done');
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title text, priority smallint, state state);
CREATE INDEX ON jobs (owner_id);
"""
OWN_JOBS = "FROM jobs WHERE owner_id = :auth_owner_id"
OLD_QUERIES = {"titles": f"SELECT id, title {OWN_JOBS} ORDER BY id"}
QUERIES = {"open_jobs": f"SELECT id, priority {OWN_JOBS} AND state = 'open' ORDER BY id"}
OLD_MUTATIONS = {"set_title": f"UPDATE jobs SET title = :title {OWN_ROW}"}
MUTATIONS = {"add_job": "INSERT INTO jobs (id, owner_id) VALUES (:id, :auth_owner_id)"}
HARMLESS = """\ufeffBEGIN;\r
ALTER TABLE jobs ADD note text, ALTER priority TYPE int; -- It's wider.\r
CREATE FUNCTION get_one() RETURNS int BEGIN ATOMIC SELECT 1; END;\r
COMMIT;\r
CREATE INDEX CONCURRENTLY ON jobs (note);"""
# Each migration, the definitions that it breaks, and whether the check passes.
CASES = [
    (HARMLESS, [], True),
    ("ALTER TABLE jobs RENAME title TO summary", ["set_title", "titles"], False),
    ("BEGIN; ALTER TABLE jobs ADD depot_id int NOT NULL; COMMIT;", ["add_job"], False),
    ("ALTER TYPE state RENAME VALUE 'open' TO 'new'", ["open_jobs"], False),
    ("DROP TABLE jobs", ["add_job", "open_jobs", "set_title", "titles"], False),
    ("ALTER TABLE jobs ADD note text; END; DROP TABLE jobs", [], False),
]
COLUMNS_SQL = "SELECT string_agg(attname || ' ' || atttypid::regtype, ', ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = 'jobs'::regclass"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(OLD_QUERIES, OLD_MUTATIONS)
    directory, path = cluster.write_application(QUERIES, MUTATIONS), cluster.directory / "migration.sql"
    subprocess.run(["muster", "deploy", directory, "--database-url", cluster.database.url, "--keep-old"], check=True, capture_output=True)
    columns = cluster.run_sql(COLUMNS_SQL)
    for sql, expected, should_pass in CASES if has_trigger else CASES[:1]:
        path.write_bytes(sql.encode())
        result = subprocess.run(["muster", "check", "--database-url", cluster.database.url, "--migration", path],
                                capture_output=True, text=True, check=False)
        names = [line.split()[2] for line in result.stdout.splitlines() if line.startswith("would break ")]
        require_promise((names, result.returncode == 0) == (expected, should_pass), f"{sql}: {result.stdout}{result.stderr}")
        require_promise(cluster.run_sql(COLUMNS_SQL) == columns, f"{sql} was committed")


run_reproducer(check)
