"""Without the event triggers, a `current` list mixes rows from before and after a rewrite of its table, until a node's next poll.

The migration holds the poll's lock, so that the interval does not end before the check. Control: the triggers exist.
"""

from harness import SETTLE_TIMEOUT_S, require_promise, run_reproducer
from stress_support import poll_until

SCHEMA = "CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL, price int); INSERT INTO parts VALUES (1, 1, 5)"
QUERIES = {"parts": "SELECT id, price FROM parts WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    if has_trigger:
        cluster.run_sql("DROP EVENT TRIGGER muster_ddl; DROP EVENT TRIGGER muster_repair; SELECT muster.record_table_states()")
    cluster.start_node(audit_interval_ms=0)
    device = cluster.open_device("parts")
    migration = cluster.database.open_session()
    migration.run_sql("""SELECT pg_advisory_lock('muster.tables'::regclass::oid::integer, 0);
                         ALTER TABLE parts ALTER price TYPE int USING price * 100; INSERT INTO parts VALUES (2, 1, 700)""")
    poll_until(lambda: 2 in device.get_ids("parts"), SETTLE_TIMEOUT_S if has_trigger else 1)
    migration.run_sql("SELECT pg_advisory_unlock_all()")
    device.wait_until_settled()
    prices = [[row["price"] for row in result["rows"]] for result in device.list_results("parts")]
    require_promise([5, 700] not in prices, "the list had prices in two units")


run_reproducer(check, known_failure="prices in two units")
