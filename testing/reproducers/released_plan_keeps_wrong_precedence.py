"""A query that the last release compiled wrongly, such as `-a ^ 2`, is never `current` and wrong.

Control: the new version deploys the query.
"""

import os

from access_support import fetch_result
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
    assert fetch_result(device, "squares")["status"] == "current" or has_trigger
    require_no_wrong_current_result(device)


run_reproducer(check)
