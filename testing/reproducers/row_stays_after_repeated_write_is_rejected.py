"""A job that was started twice leaves the started list when both starts are rejected, although its edit is pending.

Locks separate the verdicts. Control: both rejections arrive together.
"""

from harness import require_promise, run_reproducer, wait_until
from offline_support import MUTATIONS, OWN_JOB, SCHEMA

QUERY = "SELECT id, title, status FROM jobs WHERE owner_id = :auth_owner_id AND status = '{}' ORDER BY id"
QUERIES = {"assigned_jobs": QUERY.format("assigned"), "started_jobs": QUERY.format("started")}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {**MUTATIONS, "start_job": f"UPDATE jobs SET status = 'started' {OWN_JOB} AND priority > 1"})
    device, sessions = cluster.open_device(*QUERIES), [cluster.database.open_session() for _ in range(2)]
    for job_id, session in enumerate(sessions, 2):
        session.run_sql(f"BEGIN; SELECT FROM jobs WHERE id = {job_id} FOR UPDATE")
    device.set_online(False)
    device.run_mutation("start_job", id=1)
    if has_trigger:
        device.run_mutation("rename_job", id=2, title="edited")
    device.run_mutation("start_job", id=1)
    device.run_mutation("rename_job", id=3, title="edited")
    device.run_mutation("rename_job", id=1, title="edited")
    device.set_online(True)
    wait_until(device.get_rejections, "the first start is rejected")
    sessions[0].run_sql("ROLLBACK")
    wait_until(lambda: len(device.get_rejections()) == 2, "the second start is rejected")
    require_promise(device.get_ids("started_jobs") == [], f"after both rejections, the started jobs are {device.get_rows('started_jobs')}")


run_reproducer(check)
