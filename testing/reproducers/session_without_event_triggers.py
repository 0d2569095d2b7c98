"""Nodes notice undone DDL of a PostgreSQL 18 session that has set event_triggers = off.

Control: the session leaves the setting on.
"""


from database_support import require_settled
from harness import run_reproducer, use_newest_postgres

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL) PARTITION BY LIST (id);
CREATE TABLE all_jobs PARTITION OF jobs DEFAULT;
INSERT INTO jobs VALUES (1, 1), (2, 1), (3, 1), (4, 1), (5, 1), (6, 1), (7, 1), (8, 1);
CREATE TYPE state AS ENUM ('open', 'done');
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, state state NOT NULL DEFAULT 'open');
INSERT INTO notes VALUES (1, 1), (2, 1), (3, 1);
"""
SWAP_LABELS_SQL = "; ".join(f"ALTER TYPE state RENAME VALUE '{old}' TO '{new}'" for old, new in [("open", "other"), ("done", "open"), ("other", "done")])
MIGRATIONS = [
    "ALTER TABLE jobs DETACH PARTITION all_jobs; DELETE FROM all_jobs WHERE id = 1; ALTER TABLE jobs ATTACH PARTITION all_jobs DEFAULT",
    "ALTER PUBLICATION muster DROP TABLE jobs; DELETE FROM jobs WHERE id = 2; ALTER PUBLICATION muster ADD TABLE jobs",
    ("ALTER PUBLICATION muster SET (publish = 'insert'); DELETE FROM jobs WHERE id = 3; "
     "ALTER PUBLICATION muster SET (publish = 'insert, update, delete, truncate')"),
    "ALTER TABLE all_jobs REPLICA IDENTITY DEFAULT; DELETE FROM jobs WHERE id = 4; ALTER TABLE all_jobs REPLICA IDENTITY FULL",
    "ALTER TABLE jobs RENAME TO tasks; DELETE FROM tasks WHERE id = 5; ALTER TABLE tasks RENAME TO jobs",
    "ALTER SCHEMA public RENAME TO other; DELETE FROM other.jobs WHERE id = 6; ALTER SCHEMA other RENAME TO public",
    "ALTER TABLE jobs RENAME owner_id TO user_id; UPDATE jobs SET user_id = 2 WHERE id = 7; ALTER TABLE jobs RENAME user_id TO owner_id",
    "ALTER TABLE notes RENAME TO tasks; DELETE FROM tasks WHERE id = 1; ALTER TABLE tasks RENAME TO notes",
    "ALTER SCHEMA public RENAME TO other; DELETE FROM other.notes WHERE id = 2; ALTER SCHEMA other RENAME TO public",
    f"{SWAP_LABELS_SQL}; UPDATE notes SET state = 'open' WHERE id = 3; {SWAP_LABELS_SQL}",
]


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application({table: f"SELECT * FROM {table} WHERE owner_id = :auth_owner_id ORDER BY id" for table in ("jobs", "notes")}, {})
    cluster.start_node(audit_interval_ms=0)
    device = cluster.open_device("jobs", "notes")
    for sql in MIGRATIONS:
        cluster.run_sql(f"SET event_triggers = {not has_trigger}; BEGIN; {sql}; COMMIT")
        require_settled(device)


use_newest_postgres()
run_reproducer(check)
