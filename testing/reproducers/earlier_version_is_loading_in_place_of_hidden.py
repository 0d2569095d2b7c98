"""A query that shows its earlier, derived version after an application update becomes `hidden` when its claim changes.

Control: there is no update.
"""

from harness import require_promise, run_reproducer
from offline_support import MUTATIONS, SCHEMA, format_result, open_bundled_device, update_application

PARENT = "SELECT id, title, priority FROM jobs WHERE owner_id = :auth_owner_id"
QUERIES = {"my_jobs": PARENT, "urgent_jobs": "SELECT id, title FROM my_jobs WHERE priority < 3 ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = open_bundled_device(cluster, "urgent_jobs")
    device.set_online(False)
    if has_trigger:
        update_application(cluster, device, {**QUERIES, "urgent_jobs": PARENT + " AND priority < 3 ORDER BY id"})
    assert device.get_ids("urgent_jobs") == [1, 2]
    device.send_request("set_token", token=cluster.create_token(2, subject="user1"))
    result = device.last_results["urgent_jobs"]
    require_promise(result["status"] == "hidden", f"the list has {format_result(result)}")


run_reproducer(check)
