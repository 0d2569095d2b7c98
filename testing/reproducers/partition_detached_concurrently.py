"""Rows of a partition stay out of its former table's lists after DETACH PARTITION CONCURRENTLY.

While the detachment waits for a reader, the table no longer has the partition's rows, but pgoutput still sends their
changes. The partition has the CHECK constraint that PostgreSQL's manual recommends for ATTACH PARTITION. The background
audit is off, because it can reach the only view within the timeout.

Control: the partition is updated after the detachment has finished.
"""

from database_support import require_settled
from harness import run_reproducer

SCHEMA = """
CREATE TABLE jobs (id bigint, year int, owner_id int NOT NULL, title text NOT NULL, PRIMARY KEY (id, year)) PARTITION BY LIST (year);
CREATE INDEX ON jobs (owner_id);
CREATE TABLE jobs_2025 PARTITION OF jobs (CHECK (year = 2025)) FOR VALUES IN (2025);
CREATE TABLE jobs_2026 PARTITION OF jobs FOR VALUES IN (2026);
"""
QUERIES = {"jobs": "SELECT id, year, title FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id, year"}
MUTATIONS = {"rename_job": "UPDATE jobs SET title = :title WHERE id = :id AND year = :year AND owner_id = :auth_owner_id"}
UPDATE_SQL = "UPDATE jobs_2025 SET title = 'archived'"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, MUTATIONS)
    cluster.start_node(audit_interval_ms=0)
    cluster.run_sql("INSERT INTO jobs VALUES (1, 2025, 1, 'job'), (2, 2026, 1, 'job')")
    device = cluster.open_device("jobs")
    reader, migration = cluster.database.open_session(), cluster.database.open_session()
    reader.run_sql("BEGIN; SELECT count(*) FROM jobs")
    migration.send_sql("ALTER TABLE jobs DETACH PARTITION jobs_2025 CONCURRENTLY")
    cluster.wait_for_value("SELECT count(*) FROM pg_inherits WHERE inhdetachpending", 1)
    require_settled(device)
    if has_trigger:
        cluster.run_sql(UPDATE_SQL)
    reader.run_sql("COMMIT")
    migration.read_output()
    if not has_trigger:
        cluster.run_sql(UPDATE_SQL)
    # The device has processed the partition's update once it shows this later one.
    cluster.run_sql("UPDATE jobs SET title = 'last commit'")
    require_settled(device)


run_reproducer(check)
