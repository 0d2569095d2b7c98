"""A checkpoint that removes a row while a write waits holds only the queries that cannot decide that row.

Control: the write does not wait.
"""

from harness import require_promise, run_cases, wait_until
from offline_support import SCHEMA

FREE_JOB = "INSERT INTO jobs (id, owner_id, title) VALUES (6, 0, 'free')"
OWN_JOBS = "FROM jobs WHERE owner_id = :auth_owner_id"
QUERIES = {
    "my_jobs": f"SELECT id {OWN_JOBS} ORDER BY id",
    "my_parts": f"SELECT id, job_id FROM part_usage WHERE job_id IN (SELECT id {OWN_JOBS}) ORDER BY id",
}
CLAIM = "-- access: public\nUPDATE jobs SET owner_id = :auth_owner_id WHERE id = :id AND owner_id = 0"


def change_during_claim(cluster, has_trigger, change_sql):
    """Commits `change_sql` and a reassignment of job 4 while the claim of job 6 waits.

    Returns the device after the verdict, and its result of `my_parts` before it.
    """
    cluster.start(SCHEMA + FREE_JOB, QUERIES, {"claim_job": CLAIM})
    device, session = cluster.open_device(*QUERIES), cluster.database.open_session()
    session.run_sql(f"BEGIN; SELECT FROM jobs WHERE id = 6 AND {has_trigger} FOR NO KEY UPDATE")
    device.run_mutation("claim_job", id=6)
    if has_trigger:
        device.wait_until_blocked()
    else:
        device.wait_until_settled()
    cluster.run_sql(f"BEGIN; {change_sql}; UPDATE jobs SET owner_id = 2 WHERE id = 4; COMMIT")
    wait_until(lambda: 4 not in device.get_ids("my_jobs"), "job 4 has left the plain list")
    device.wait_until_idle()
    parts = device.last_results["my_parts"]
    session.run_sql("ROLLBACK")
    device.wait_until_settled()
    return device, parts


def parts_of_a_reassigned_job_leave_during_a_claim(cluster, has_trigger):
    _, parts = change_during_claim(cluster, has_trigger, "UPDATE jobs SET owner_id = 2 WHERE id = 2")
    require_promise([row["id"] for row in parts["rows"]] == [1, 2], f"the parts are {parts}")


def part_that_moves_to_a_claimed_job_stays(cluster, has_trigger):
    device, parts = change_during_claim(cluster, has_trigger, "UPDATE part_usage SET job_id = 6 WHERE id = 3")
    history = [ids for ids in device.list_shown_ids("my_parts") if ids]
    require_promise(all(3 in ids for ids in history), f"part 3 has left and returned: {history}")
    require_promise(not has_trigger or parts["status"] == "stale", f"the held list is {parts}")


run_cases(parts_of_a_reassigned_job_leave_during_a_claim, part_that_moves_to_a_claimed_job_stays)
