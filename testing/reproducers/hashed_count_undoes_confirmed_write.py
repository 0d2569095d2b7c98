#!/usr/bin/env python3
"""A count without `-- keys:` does not rise again when the write that lowered it is confirmed.

Offline, the device closes a job with parts, and reopens one without parts. A row lock delays the second write.
The device's lists have every job and every part with its link.
Control: the count declares its keys.
"""

from harness import require_promise, run_reproducer, wait_until
from offline_support import OWN_JOB, SCHEMA

# The hashes are random, and with this many parts the device never picks exactly the entries of job 1.
MORE_PARTS = "INSERT INTO part_usage SELECT n, 1 + n % 2, 1 FROM generate_series(4, 60) n"
OWN_PARTS = "FROM part_usage p JOIN jobs j ON j.id = p.job_id WHERE j.owner_id = :auth_owner_id"
QUERIES = {
    "my_jobs": "SELECT id, status FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id",
    "my_parts": f"SELECT p.id, p.job_id {OWN_PARTS} ORDER BY p.id",
}
COUNT = f"SELECT count(*) {OWN_PARTS} AND j.status = 'assigned'"


def check(cluster, has_trigger):
    queries = {**QUERIES, "open_part_count": COUNT if has_trigger else f"-- keys: jobs, part_usage\n{COUNT}"}
    cluster.start(SCHEMA + MORE_PARTS, queries, {"set_status": f"UPDATE jobs SET status = :status {OWN_JOB}"})
    device = cluster.open_device(*queries)
    device.set_online(False)
    device.run_mutation("set_status", id=1, status="closed")
    device.run_mutation("set_status", id=5, status="assigned")
    counts, start_index = [device.get_rows("open_part_count")[0]["count"]], len(device.events)
    session = cluster.database.open_session()
    session.run_sql("BEGIN; SELECT FROM jobs WHERE id = 5 FOR UPDATE")
    device.set_online(True)
    wait_until(lambda: device.last_results["my_jobs"]["watermark"] == 1, "the first write is confirmed")
    session.run_sql("COMMIT")
    device.wait_until_settled()
    counts += [result["rows"][0]["count"] for result in device.list_results("open_part_count", start_index)]
    require_promise(counts == sorted(counts, reverse=True), f"open_part_count rose again: {counts}")


run_reproducer(check)
