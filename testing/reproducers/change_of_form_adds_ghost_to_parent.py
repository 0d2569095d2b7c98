"""When an update derives a query from an unchanged list, that list gets no row that has never matched it.

The edit of closed job 5 waits for a lock. Control: there is no update.
"""

from harness import require_promise, run_reproducer, wait_until
from offline_support import MUTATIONS, SCHEMA, format_result, open_bundled_device, update_application

QUERY = "SELECT id, title, priority, status FROM jobs WHERE owner_id = :auth_owner_id AND {} ORDER BY id"
QUERIES = {"open_jobs": QUERY.format("status <> 'closed'"), "later_jobs": QUERY.format("priority > 2")}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = open_bundled_device(cluster, *QUERIES)
    cluster.database.open_session().run_sql("BEGIN; SELECT FROM jobs WHERE id = 5 FOR UPDATE")
    device.set_online(False)
    device.run_mutation("rename_job", id=5, title="edited")
    if has_trigger:
        update_application(cluster, device, {**QUERIES, "later_jobs": "SELECT id, title FROM open_jobs WHERE priority > 2 ORDER BY id"})
    device.set_online(True)
    wait_until(lambda: device.get_status()["blocked_write"], "the edit waits")
    device.wait_for_status("later_jobs", "current")
    device.get_status()
    require_promise(5 not in device.get_ids("open_jobs"), f"the open jobs have a closed one: {format_result(device.last_results['open_jobs'])}")


run_reproducer(check)
