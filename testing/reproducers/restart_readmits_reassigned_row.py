#!/usr/bin/env python3
"""A restart does not bring back a reassigned job.

While the device's writes wait for a row lock, the office reassigns a job for which it has logged a part. The job leaves
both lists. The user then saves an edit from a form that was still open, and the application restarts.
Control: the edit is of another job.
"""

from harness import require_promise, run_reproducer, wait_until
from offline_support import MUTATIONS, SCHEMA

QUERIES = {
    "my_jobs": "SELECT id, title FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id",
    "jobs_with_parts": """
        SELECT id, title FROM jobs j WHERE owner_id = :auth_owner_id AND EXISTS (SELECT FROM part_usage WHERE job_id = j.id) ORDER BY id""",
}
LOG_PART = "INSERT INTO part_usage SELECT :id, j.id, 1 FROM jobs j WHERE j.id = :job_id AND j.owner_id = :auth_owner_id"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {**MUTATIONS, "log_part": LOG_PART})
    device = cluster.open_device(*QUERIES)
    cluster.database.open_session().run_sql("BEGIN; SELECT FROM jobs WHERE id = 5 FOR UPDATE")
    device.run_mutation("rename_job", id=5, title="waits")
    device.run_mutation("log_part", id=10, job_id=4)
    cluster.run_sql("UPDATE jobs SET owner_id = 2 WHERE id = 4")
    wait_until(lambda: 4 not in device.get_ids("my_jobs") + device.get_ids("jobs_with_parts"), "job 4 has left both lists")
    device.run_mutation("rename_job", id=4 if has_trigger else 3, title="edited")
    expected = device.get_ids("jobs_with_parts")
    device.restart("--offline")
    actual = device.get_ids("jobs_with_parts")
    require_promise(actual == expected, f"a restart changed jobs_with_parts from {expected} to {actual}; my_jobs has {device.get_ids('my_jobs')}")


run_reproducer(check)
