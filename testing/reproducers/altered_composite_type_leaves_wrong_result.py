"""A list follows ALTER TYPE on the composite type of one of its columns.

Control: no migration.
"""

import time

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TYPE address AS (door_code text, street text);
CREATE TABLE sites (id int PRIMARY KEY, owner_id int NOT NULL, address address NOT NULL);
INSERT INTO sites SELECT n, 1, ROW('1234', 'Main')::address FROM generate_series(1, 50) n"""
QUERY = "SELECT id, {} FROM sites WHERE owner_id = :auth_owner_id ORDER BY id"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    try:
        cluster.deploy_application({"sites": QUERY.format("address")}, {})
    except AssertionError as error:
        if "address" in str(error):
            return f"(the deployment is refused: {error})"
        raise
    # A device receives the text of a composite value.
    cluster.queries["sites"] = QUERY.format("address::text AS address")
    cluster.start_node(audit_interval_ms=0)
    device = cluster.open_device("sites")
    if has_trigger:
        cluster.run_sql("ALTER TYPE address DROP ATTRIBUTE door_code")
    device.restart()

    def find_problem():
        return device.last_results["sites"]["status"] != "error" and device.find_difference("sites")

    deadline = time.monotonic() + 12
    while find_problem() and time.monotonic() < deadline:
        time.sleep(1)
    problem = find_problem()
    require_promise(not problem, f"12 s after the reconnect, {problem}")


run_reproducer(check)
