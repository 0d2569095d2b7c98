"""A plan of 5416902 that lacks a cast or a test for NULL fails once DDL makes that matter, and the other old plans continue.

Control: the columns are not altered.
"""

import os

from database_support import require_within
from harness import run_command, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, title varchar(5), hours int NOT NULL);
INSERT INTO jobs VALUES (1, 1, 'short', 2);
"""
OWN_JOBS = "FROM jobs WHERE owner_id = :auth_owner_id"
QUERIES = {
    "own_jobs": f"SELECT id, title, hours {OWN_JOBS}",
    "short_titles": f"SELECT id, title::varchar(5) {OWN_JOBS}",
    "job_hours": f"SELECT id, hours {OWN_JOBS}",
    "timed_jobs": "SELECT count(hours) FROM job_hours",
}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.queries = QUERIES
    arguments = ["deploy", cluster.write_application(QUERIES, {}), "--database-url", cluster.database.url, "--keep-old"]
    run_command(os.environ["MUSTER_RELEASE"], *arguments)
    catalog_path = cluster.export_catalog()
    run_command("muster", *arguments)
    cluster.start_node(audit_interval_ms=0)
    device = cluster.open_device(options=("--catalog", catalog_path))
    for name in QUERIES:
        device.subscribe(name)
        device.wait_for_status(name, "current")
    if has_trigger:
        cluster.run_sql("ALTER TABLE jobs ALTER title TYPE varchar(20), ALTER hours DROP NOT NULL; UPDATE jobs SET title = 'a longer one', hours = NULL")
        for name in ("short_titles", "timed_jobs"):
            require_within(lambda: device.last_results[name]["status"] == "error", lambda: f"{name} is {device.last_results[name]}")
    device.wait_until_settled("own_jobs")


run_reproducer(check)
