"""Rewrites a table, and inserts a row before any node has polled for DDL."""

from harness import require_promise
from stress_support import poll_until

SCHEMA = """
CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL, price int);
CREATE TABLE quotes (id int PRIMARY KEY REFERENCES parts, price int);
INSERT INTO parts VALUES (1, 1, 5);
INSERT INTO quotes VALUES (1, 7)"""
REWRITE_SQL = "ALTER TABLE parts ALTER price TYPE int USING price * 100"


def deploy_parts(cluster, query, lacks_triggers):
    """Starts the database, and deploys `query` under the name `parts`."""
    cluster.start_database(SCHEMA)
    cluster.deploy_application({"parts": query}, {})
    if lacks_triggers:
        cluster.run_sql("DROP EVENT TRIGGER muster_ddl; DROP EVENT TRIGGER muster_repair; SELECT muster.record_table_states()")


def has_mixed_result(device):
    return any({5, 700} <= {value for row in result["rows"] for value in row.values()} for result in device.list_results("parts"))


def check_rewrite(cluster, query, change_sql, lacks_triggers):
    """`change_sql` writes the price 700. The migration holds the poll's lock until the device can have received that."""
    deploy_parts(cluster, query, lacks_triggers)
    cluster.start_node(audit_interval_ms=0)
    device, migration = cluster.open_device("parts"), cluster.database.open_session()
    migration.run_sql(f"SELECT pg_advisory_lock('muster.tables'::regclass::oid::integer, 0); {REWRITE_SQL}; {change_sql}")
    poll_until(lambda: has_mixed_result(device), 2)
    migration.run_sql("SELECT pg_advisory_unlock_all()")
    device.wait_until_settled()
    require_promise(not has_mixed_result(device), "the list had prices in two units")
