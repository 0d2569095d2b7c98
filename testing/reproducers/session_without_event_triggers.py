"""Nodes notice undone DDL of a PostgreSQL 18 session that has set event_triggers = off.

Control: the session leaves the setting on.
"""

import os

from database_support import require_settled
from harness import run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL) PARTITION BY LIST (id);
CREATE TABLE all_jobs PARTITION OF jobs DEFAULT;
INSERT INTO jobs VALUES (1, 1), (2, 1), (3, 1);
"""
MIGRATIONS = [
    "ALTER TABLE jobs DETACH PARTITION all_jobs; DELETE FROM all_jobs WHERE id = 1; ALTER TABLE jobs ATTACH PARTITION all_jobs DEFAULT",
    "ALTER PUBLICATION muster DROP TABLE jobs; DELETE FROM jobs WHERE id = 2; ALTER PUBLICATION muster ADD TABLE jobs",
]


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application({"jobs": "SELECT id FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}, {})
    cluster.start_node(audit_interval_ms=0)
    device = cluster.open_device("jobs")
    for sql in MIGRATIONS:
        cluster.run_sql(f"SET event_triggers = {not has_trigger}; BEGIN; {sql}; COMMIT")
        require_settled(device)


os.environ["MUSTER_POSTGRES_BIN"] = os.environ["MUSTER_NEWEST_POSTGRES_BIN"]
run_reproducer(check)
