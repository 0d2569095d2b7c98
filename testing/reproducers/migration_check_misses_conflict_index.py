"""`muster check --migration` lists an upsert that loses its index.

Control: the migration renames a column of the mutation.
"""

import subprocess

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE preferences (id serial PRIMARY KEY, owner_id int NOT NULL, name text NOT NULL, value text);
CREATE UNIQUE INDEX preference_names ON preferences (owner_id, name);
"""
QUERIES = {"preferences": "SELECT id, name FROM preferences WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATION = """INSERT INTO preferences (owner_id, name, value) VALUES (:auth_owner_id, :name, :value)
ON CONFLICT (owner_id, name) DO UPDATE SET value = excluded.value"""
ARGUMENTS = {"name": "theme", "value": "dark"}
TRIGGER_SQL = """ALTER TABLE preferences ADD deleted_at timestamptz;
DROP INDEX preference_names;
CREATE UNIQUE INDEX preference_names ON preferences (owner_id, name) WHERE deleted_at IS NULL;"""
CONTROL_SQL = "ALTER TABLE preferences RENAME value TO content"


def check_migration(cluster, sql):
    path = cluster.directory / "migration.sql"
    path.write_text(sql)
    return subprocess.run(["muster", "check", "--database-url", cluster.database.url, "--migration", path], capture_output=True, text=True, check=False)


def check(cluster, has_trigger):
    migration_sql = TRIGGER_SQL if has_trigger else CONTROL_SQL
    cluster.start(SCHEMA, QUERIES, {"save": MUTATION})
    device = cluster.open_device(*QUERIES)
    result = check_migration(cluster, migration_sql)
    cluster.run_sql(migration_sql)
    cluster.wait_for_nodes()
    device.run_mutation("save", **ARGUMENTS)
    wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], "the write is tried")
    failures = [failure for failure in (device.get_status()["blocked_write"], *device.get_rejections()) if failure]
    require_promise(not failures or "would break save " in result.stdout,
                    f"the check exited with {result.returncode} and did not list the mutation, whose write now fails with {failures}")


run_reproducer(check)
