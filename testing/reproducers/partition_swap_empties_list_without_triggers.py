"""Regression test: without the event triggers, a list must not show a migration's rows without its change of partitions or enum labels (P2, SCH2).

One transaction replaces a row by an attached partition, replaces a detached partition by a row, and renames a label in an enum
and in a text column. It holds the lock of the nodes' poll until the device can have received that. Control: the triggers exist.
"""

from harness import require_promise, run_reproducer
from stress_support import poll_until

SCHEMA = """
CREATE TABLE attached (id int PRIMARY KEY, owner_id int NOT NULL) PARTITION BY RANGE (id);
CREATE TABLE attached_1 PARTITION OF attached FOR VALUES FROM (0) TO (10);
CREATE TABLE attached_2 (LIKE attached INCLUDING ALL);
CREATE TABLE detached (LIKE attached INCLUDING ALL) PARTITION BY RANGE (id);
CREATE TABLE detached_1 PARTITION OF detached FOR VALUES FROM (0) TO (10);
CREATE TABLE detached_2 PARTITION OF detached FOR VALUES FROM (10) TO (20);
CREATE TYPE job_status AS ENUM ('open');
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, status job_status);
CREATE TABLE reports (id int PRIMARY KEY REFERENCES jobs, status_name text);
INSERT INTO attached VALUES (1, 1); INSERT INTO attached_2 VALUES (11, 1); INSERT INTO detached VALUES (1, 1);
INSERT INTO jobs VALUES (1, 1, 'open'); INSERT INTO reports VALUES (1, 'open')"""
QUERIES = {name: f"SELECT id FROM {name} WHERE owner_id = :auth_owner_id ORDER BY id" for name in ("attached", "detached")} | {
    "renamed": "SELECT j.id, status, status_name FROM jobs j JOIN reports r ON r.id = j.id WHERE owner_id = :auth_owner_id ORDER BY j.id"}
MIGRATION_SQL = """
BEGIN;
DELETE FROM attached; ALTER TABLE attached ATTACH PARTITION attached_2 FOR VALUES FROM (10) TO (20);
INSERT INTO detached VALUES (11, 1); ALTER TABLE detached DETACH PARTITION detached_1;
ALTER TYPE job_status RENAME VALUE 'open' TO 'active'; UPDATE reports SET status_name = 'active';
COMMIT"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    if has_trigger:
        cluster.run_sql("DROP EVENT TRIGGER muster_ddl; DROP EVENT TRIGGER muster_repair; SELECT muster.record_table_states()")
    cluster.start_node(audit_interval_ms=0)
    device, migration = cluster.open_device(*QUERIES), cluster.database.open_session()
    earlier_rows = {name: device.get_rows(name) for name in QUERIES}
    migration.run_sql(f"SELECT pg_advisory_lock('muster.tables'::regclass::oid::integer, 0); {MIGRATION_SQL}")
    expected_rows = {name: [earlier_rows[name], device.get_expected_rows(name)] for name in QUERIES}

    def find_wrong_rows():
        return {name: result["rows"] for name in QUERIES for result in device.list_results(name)
                if result["status"] == "current" and result["rows"] not in expected_rows[name]}

    poll_until(find_wrong_rows, 2)
    migration.run_sql("SELECT pg_advisory_unlock_all()")
    device.wait_until_settled()
    require_promise(not find_wrong_rows(), f"current results that the database never had: {find_wrong_rows()}")


run_reproducer(check)
