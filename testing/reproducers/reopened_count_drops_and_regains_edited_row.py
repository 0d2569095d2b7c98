"""A count that is opened again must keep the reassigned row of a blocked edit.

Control: the count stays open.
"""

from derived_update_support import SITE_SQL
from harness import require_promise, run_reproducer, wait_until
from offline_support import MUTATIONS, SCHEMA, open_bundled_device

OPEN_JOBS = "FROM jobs WHERE owner_id = :auth_owner_id AND status = 'assigned'"
QUERIES = {"open_jobs": f"SELECT id, title, minutes {OPEN_JOBS} ORDER BY id LIMIT 50", "job_count": f"SELECT count(*) AS total {OPEN_JOBS}"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA + SITE_SQL, QUERIES, MUTATIONS)
    device = open_bundled_device(cluster, "open_jobs", "job_count")
    device.run_mutation("rename_job", id=1, title="edited")
    cluster.run_sql("UPDATE jobs SET owner_id = 2 WHERE id <= 2")
    wait_until(lambda: device.get_rows("job_count") == [{"total": 3}], "only the job without a write has left")
    start_index = len(device.events)
    if has_trigger:
        device.unsubscribe("job_count")
    cluster.run_sql("UPDATE jobs SET minutes = 7 WHERE id = 4")
    wait_until(lambda: device.get_rows("open_jobs")[-1]["minutes"] == 7, "the list has a newer checkpoint")
    if has_trigger:
        device.subscribe("job_count")
    device.wait_for_status("job_count", "current")
    assert device.get_status()["pending_write_count"] == 1
    totals = [(result["status"], result["rows"][0]["total"]) for result in device.list_results("job_count", start_index)]
    require_promise(all(total == 3 for _, total in totals), f"the edited job has left the count before its verdict: {totals}")


run_reproducer(check)
