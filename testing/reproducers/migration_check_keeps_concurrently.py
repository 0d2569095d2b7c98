"""`muster check --migration` accepts `DETACH PARTITION ... CONCURRENTLY`.

Control: the migration lacks `CONCURRENTLY`.
"""

import subprocess

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE events (id int, day date, owner_id int NOT NULL, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
CREATE TABLE events_2020 PARTITION OF events FOR VALUES FROM ('2020-01-01') TO ('2021-01-01');
"""
QUERIES = {"events": "SELECT id, day FROM events WHERE owner_id = :auth_owner_id"}
MIGRATION_SQL = "ALTER TABLE events DETACH PARTITION events_2020 {};"


def check_migration(cluster, sql):
    path = cluster.directory / "migration.sql"
    path.write_text(sql)
    return subprocess.run(["muster", "check", "--database-url", cluster.database.url, "--migration", path], capture_output=True, text=True, check=False)


def check(cluster, has_trigger):
    migration_sql = MIGRATION_SQL.format("CONCURRENTLY" if has_trigger else "")
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    result = check_migration(cluster, migration_sql)
    cluster.run_sql(migration_sql)
    require_promise(result.returncode == 0, f"psql runs the harmless migration, and the check fails: {result.stderr.partition('migration.sql: ')[2].strip()}")


run_reproducer(check)
