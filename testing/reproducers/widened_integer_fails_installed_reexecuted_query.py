"""P4, TY1: after a column is widened to `bigint` and the application is deployed, an installed version of a re-executed query gets a large value.

Control: the value fits an `integer`.
"""

from harness import require_promise, run_reproducer, wait_until

SCHEMA = "CREATE TABLE files (id int PRIMARY KEY, owner_id int NOT NULL, size int NOT NULL); INSERT INTO files VALUES (1, 1, 1);"
QUERIES = {"sizes": "SELECT size FROM files WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {})
    device, size = cluster.open_device("sizes", options=("--catalog", cluster.export_catalog())), 2 ** 40 if has_trigger else 7
    cluster.run_sql("ALTER TABLE files ALTER size TYPE bigint")
    cluster.deploy_application()
    cluster.wait_for_nodes()
    cluster.run_sql(f"UPDATE files SET size = {size}")

    def has_size():
        return [int(row["size"]) for row in device.get_rows("sizes")] == [size]
    wait_until(lambda: has_size() or device.last_results["sizes"]["status"] == "error", "the query has an outcome")
    require_promise(has_size(), f"the query fails: {device.last_results['sizes'].get('message')}")


run_reproducer(check)
