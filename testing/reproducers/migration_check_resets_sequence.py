"""`muster check --migration` undoes the migration's `setval`.

Control: the migration uses `RESTART`, which is transactional.
"""

import subprocess

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE categories (id serial PRIMARY KEY, name text NOT NULL);
INSERT INTO categories (name) SELECT 'category ' || n FROM generate_series(1, 40) AS n;
"""
QUERIES = {"categories": "-- access: public\nSELECT id, name FROM categories ORDER BY id"}
SEED_SQL = "DELETE FROM categories; INSERT INTO categories VALUES (1, 'repair'), (2, 'inspection');"
TRIGGER_SQL = SEED_SQL + "SELECT setval('categories_id_seq', (SELECT max(id) FROM categories));"
CONTROL_SQL = SEED_SQL + "ALTER SEQUENCE categories_id_seq RESTART 3;"
INSERT_SQL = "INSERT INTO categories (name) VALUES ('new')"


def check_migration(cluster, sql):
    path = cluster.directory / "migration.sql"
    path.write_text(sql)
    return subprocess.run(["muster", "check", "--database-url", cluster.database.url, "--migration", path], capture_output=True, text=True, check=False)


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    result = check_migration(cluster, TRIGGER_SQL if has_trigger else CONTROL_SQL)
    assert has_trigger or result.returncode == 0, result.stderr
    try:
        cluster.run_sql(INSERT_SQL)
    except AssertionError as error:
        require_promise("duplicate key" not in str(error), f"after a check that exited with {result.returncode}, an insert fails: {' '.join(str(error).split())}")
        raise


run_reproducer(check)
