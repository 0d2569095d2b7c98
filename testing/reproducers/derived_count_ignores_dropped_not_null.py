"""A derived count(column) skips the NULLs that the column gets after DROP NOT NULL.

Control: the column is nullable from the start.
"""

import time

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, technician_id int NOT NULL);
CREATE INDEX ON jobs (owner_id);
INSERT INTO jobs VALUES (1, 1, 7), (2, 1, 7), (3, 1, 8);
"""
DROP_CONSTRAINT = "ALTER TABLE jobs ALTER technician_id DROP NOT NULL;"
QUERIES = {
    "my_jobs": "SELECT id, technician_id FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id",
    "assigned_count": "SELECT count(technician_id) AS total FROM my_jobs",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA + ("" if has_trigger else DROP_CONSTRAINT), QUERIES, {})
    device = cluster.open_device("my_jobs")
    device.subscribe("assigned_count")
    device.wait_for_status("assigned_count", "current")
    cluster.run_sql(DROP_CONSTRAINT + "UPDATE jobs SET technician_id = NULL WHERE id = 1")
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        result = device.last_results["assigned_count"]
        if result["status"] == "error" or (result["status"], result["rows"]) == ("current", [{"total": 2}]):
            return
        time.sleep(0.2)
    require_promise(False, f"assigned_count is {result['status']} with {result['rows']}; expected 2 or an error. my_jobs has {device.get_rows('my_jobs')}")


run_reproducer(check)
