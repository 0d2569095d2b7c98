"""`muster deploy --retire-old` does not retire a query with unchanged SQL after one of its integers is widened.

Control: no migration.
"""

from harness import poll_until, require_promise, run_reproducer
from operator_support import run_muster

SCHEMA = """
CREATE TABLE stock (id int PRIMARY KEY, owner_id int NOT NULL, quantity int NOT NULL);
INSERT INTO stock VALUES (1, 1, 2);
"""
QUERIES = {"low_stock": "SELECT id, quantity * 2 AS order_count FROM stock WHERE owner_id = :auth_owner_id AND quantity < 5 ORDER BY id"}
REMOVED_QUERIES = {"all_stock": "SELECT id FROM stock WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {**QUERIES, **REMOVED_QUERIES}, {})
    device = cluster.open_device("low_stock", options=["--catalog", cluster.export_catalog()])
    if has_trigger:
        cluster.run_sql("ALTER TABLE stock ALTER quantity TYPE bigint")
        cluster.wait_for_nodes()
        device.wait_until_settled()
    run_muster(cluster, "deploy", cluster.write_application(QUERIES, {}), "--retire-old")
    has_failed = poll_until(lambda: device.last_results["low_stock"]["status"] == "error", 12)
    require_promise(not has_failed, f"the unchanged query has failed: {device.last_results['low_stock'].get('message')}")


run_reproducer(check)
