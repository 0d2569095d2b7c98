"""`--keep-old` must keep serving a renamed query of a table with row-level security.

Control: the new catalog also has the query under its old name.
"""

import signal
import time

from harness import require_promise, run_reproducer
from operator_support import run_muster

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL);
ALTER TABLE jobs ENABLE ROW LEVEL SECURITY;
INSERT INTO jobs VALUES (1, 1), (2, 1);
"""
SQL = "-- replaces policies: jobs\nSELECT id FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"


def check(cluster, has_trigger):
    node = cluster.start(SCHEMA, {"my_jobs": SQL}, {})
    device = cluster.open_device("my_jobs", options=("--catalog", cluster.export_catalog()))
    queries = {"assigned_jobs": SQL} if has_trigger else {"assigned_jobs": SQL, "my_jobs": SQL}
    run_muster(cluster, "deploy", cluster.write_application(queries, {}), "--keep-old")
    node.stop(signal.SIGTERM)
    cluster.run_sql("UPDATE jobs SET owner_id = 2 WHERE id = 1")
    node.start()
    deadline = time.monotonic() + 35
    while device.find_difference("my_jobs") and time.monotonic() < deadline:
        time.sleep(0.5)
    difference = device.find_difference("my_jobs")
    require_promise(not difference, f"the kept query shows {device.get_ids('my_jobs')}, expected [2]: {difference}")


run_reproducer(check)
