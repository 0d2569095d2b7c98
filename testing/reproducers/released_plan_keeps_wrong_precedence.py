"""A query that the last release compiled wrongly, such as `-a ^ 2`, stays `current` and wrong until it is deployed again.

A catalog has no SQL, and that plan is the right one for `-(a ^ 2)`, so a node cannot recognize it.

Control: the new version deploys the query.
"""

import os

from database_support import require_no_wrong_current_result
from harness import run_command, run_reproducer

SCHEMA = "CREATE TABLE readings (id int PRIMARY KEY, owner_id int NOT NULL, actual int); INSERT INTO readings VALUES (1, 1, 9);"
QUERIES = {"squares": "SELECT id, (-actual ^ 2)::int AS square FROM readings WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.queries = QUERIES
    program = os.environ["MUSTER_RELEASE"] if has_trigger else "muster"
    run_command(program, "deploy", cluster.write_application(QUERIES, {}), "--database-url", cluster.database.url)
    cluster.start_node()
    device = cluster.open_device()
    device.subscribe("squares")
    device.wait_for_status("squares", "current")
    require_no_wrong_current_result(device, delay_s=0)


run_reproducer(check, known_failure="squares is current")
