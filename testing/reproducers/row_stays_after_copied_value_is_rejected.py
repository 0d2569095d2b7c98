"""A follow-up job that has copied its status from a rejected write leaves the list of that status.

A lock delays the insert's verdict. Control: there is no follow-up job.
"""

from harness import require_promise, run_reproducer, wait_until
from offline_support import MUTATIONS, OWN_JOB, SCHEMA

QUERY = "SELECT id, title, status FROM jobs WHERE owner_id = :auth_owner_id AND status = '{}' ORDER BY id"
QUERIES = {"assigned_jobs": QUERY.format("assigned"), "started_jobs": QUERY.format("started")}
JOB_MUTATIONS = {
    **MUTATIONS,
    "start_job": f"UPDATE jobs SET status = 'started' {OWN_JOB} AND priority > 1",
    "copy_job": f"INSERT INTO jobs (id, owner_id, status, title) SELECT :new_id, :auth_owner_id, status, title FROM jobs {OWN_JOB}",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, JOB_MUTATIONS)
    device = cluster.open_device(*QUERIES)
    cluster.database.open_session().run_sql("BEGIN; SELECT FROM jobs WHERE id = 2 FOR UPDATE")
    device.set_online(False)
    device.run_mutation("start_job", id=1)
    device.run_mutation("rename_job", id=2, title="edited")
    if has_trigger:
        device.run_mutation("copy_job", id=1, new_id=9)
    device.set_online(True)
    wait_until(device.get_rejections, "the start is rejected")
    require_promise(device.get_ids("started_jobs") == [], f"after the rejection, the started jobs are {device.get_rows('started_jobs')}")


run_reproducer(check)
