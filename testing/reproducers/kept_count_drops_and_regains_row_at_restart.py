"""A count never loses and regains the row of a blocked write after an update that makes it a derived query.

Control: the update has the other direction, from a derived count to one with hashed keys.
"""

from derived_update_support import SITE_SQL
from harness import require_promise, run_reproducer, wait_until
from offline_support import MUTATIONS, SCHEMA, open_bundled_device, update_application

OPEN_JOBS = "FROM jobs WHERE owner_id = :auth_owner_id AND status = 'assigned'"
QUERIES = {"open_jobs": f"SELECT id, title {OPEN_JOBS} ORDER BY id LIMIT 50", "job_count": f"SELECT count(*) AS total {OPEN_JOBS}",
           "my_jobs": "SELECT id, title, status FROM jobs WHERE owner_id = :auth_owner_id"}
DERIVED_COUNT = {"job_count": "SELECT count(*) AS total FROM my_jobs WHERE status = 'assigned'"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA + SITE_SQL, QUERIES | ({} if has_trigger else DERIVED_COUNT), MUTATIONS)
    device = open_bundled_device(cluster, "open_jobs", "job_count")
    device.run_mutation("rename_job", id=1, title="edited")
    cluster.run_sql("UPDATE jobs SET owner_id = 2 WHERE id <= 2")
    wait_until(lambda: device.get_rows("job_count") == [{"total": 3}], "only the job without a write has left")
    start_index = len(device.events)
    update_application(cluster, device, QUERIES | (DERIVED_COUNT if has_trigger else {}))
    for _ in range(3):
        device.restart()
        device.wait_until_blocked()
        device.wait_for_status("open_jobs", "current")
    assert device.get_status()["pending_write_count"] == 1
    totals = [(result["status"], result["rows"][0]["total"]) for result in device.list_results("job_count", start_index)]
    require_promise({total for _, total in totals} == {3}, f"the edited job has left the count before its verdict: {totals}")


run_reproducer(check)
