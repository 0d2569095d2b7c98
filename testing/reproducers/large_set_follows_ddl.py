"""Regression test: a large set, which the audit skips, keeps no old row after DDL that has no row events.

Control: the query is small enough to be a list.
"""

from database_support import require_settled
from harness import run_reproducer

SCHEMA = """
CREATE TYPE state AS ENUM ('open', 'closed');
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, state state NOT NULL, price int NOT NULL) PARTITION BY RANGE (id);
CREATE TABLE old_jobs PARTITION OF jobs FOR VALUES FROM (0) TO (10);
CREATE TABLE new_jobs PARTITION OF jobs FOR VALUES FROM (10) TO (MAXVALUE);
INSERT INTO jobs SELECT n, 1, 'open', 1 FROM generate_series(1, {}) n;
"""
QUERIES = {"jobs": "SELECT id, state, price FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA.format(12000 if has_trigger else 20))
    cluster.deploy_application(QUERIES, {})
    cluster.start_node(audit_interval_ms=0)
    device, writer = cluster.open_device("jobs"), cluster.database.open_session()
    for before_sql, writer_sql, ddl in [
        ("", "SELECT", "ALTER TABLE jobs ALTER price TYPE int USING price * 100"),
        ("", "SELECT", "ALTER TABLE jobs DETACH PARTITION old_jobs CONCURRENTLY; UPDATE old_jobs SET price = 0"),
        ("", "UPDATE jobs SET owner_id = 2 WHERE id = 10", "ALTER TYPE state RENAME VALUE 'open' TO 'active'"),
        ("ALTER PUBLICATION muster DROP TABLE jobs", "DELETE FROM jobs WHERE id = 11", "ALTER PUBLICATION muster ADD TABLE jobs"),
    ]:
        cluster.run_sql(before_sql)
        writer.run_sql(f"BEGIN; {writer_sql}")
        cluster.run_sql(ddl)
        require_settled(device, is_error_allowed=True)
        writer.run_sql("COMMIT")
        require_settled(device)


run_reproducer(check)
