"""A restart adds no row beyond the LIMIT to a derived list. One write removed that row from the parent and is
confirmed, and a later one that restores it is pending behind a row lock.

Control: the device does not connect, so no write is confirmed.
"""

from harness import require_promise, run_reproducer, wait_until
from offline_support import MUTATIONS, OWN_JOB, SCHEMA, wait_until_current

QUERIES = {
    "open_jobs": "SELECT id, priority FROM jobs WHERE owner_id = :auth_owner_id AND status <> 'closed'",
    "first_jobs": "SELECT id, priority FROM open_jobs ORDER BY priority, id LIMIT 2",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {**MUTATIONS, "set_status": f"UPDATE jobs SET status = :status {OWN_JOB}"})
    device = cluster.open_device()
    device.subscribe("first_jobs")
    wait_until_current(device)
    device.set_online(False)
    device.run_mutation("set_status", id=4, status="closed")
    device.run_mutation("rename_job", id=5, title="edited")
    device.run_mutation("set_status", id=4, status="assigned")
    if has_trigger:
        cluster.database.open_session().run_sql("BEGIN; SELECT FROM jobs WHERE id = 5 FOR UPDATE")
        device.set_online(True)
        wait_until(lambda: device.get_status()["watermark"] == 1, "the first write is confirmed")
        device.wait_for_status("first_jobs", "current")
        device.set_online(False)
    device.run_mutation("rename_job", id=3, title="edited")
    expected_ids = device.get_ids("first_jobs")
    device.restart("--offline")
    require_promise(device.get_ids("first_jobs") == expected_ids,
                    f"the ids were {expected_ids} before the restart, and are {device.get_ids('first_jobs')}")


run_reproducer(check)
