"""A checkpoint that removes a row while a write waits holds only the queries that cannot decide that row.

Control: the write does not wait.
"""

from harness import require_promise, run_cases, wait_until
from offline_support import SCHEMA

FREE_JOB = "INSERT INTO jobs (id, owner_id, title) VALUES (6, 0, 'free')"
LOCK_TRIGGERS = """
CREATE FUNCTION take_lock() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(TG_ARGV[0]::int); RETURN NULL; END';
CREATE TRIGGER take_lock BEFORE INSERT ON part_usage EXECUTE FUNCTION take_lock(1);
CREATE TRIGGER take_lock AFTER UPDATE ON jobs FOR EACH ROW EXECUTE FUNCTION take_lock(2)"""
CLOSED_JOBS = "SELECT id FROM jobs WHERE status = 'closed' ORDER BY id"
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


def accepted_insert_stays_after_a_needless_claim_is_rejected(cluster, has_trigger):
    """Job 5 is the device's own, and closed. Its claim is rejected, a part is added, and its reopening waits."""
    query = f"SELECT id, job_id FROM part_usage WHERE job_id IN (SELECT id {OWN_JOBS} AND status = 'assigned') ORDER BY id"
    cluster.start(SCHEMA + LOCK_TRIGGERS, {"open_parts": query, "closed_jobs": f"-- access: public\n{CLOSED_JOBS}"}, {
        "claim_job": CLAIM.replace(" WHERE", ", status = 'assigned' WHERE"),
        "add_part": "-- access: public\nINSERT INTO part_usage VALUES (:id, :job_id, 1)",
        "reopen_job": "-- access: public\nUPDATE jobs SET status = 'assigned' WHERE id = :id"})
    device, session = cluster.open_device("open_parts", "closed_jobs"), cluster.database.open_session()
    session.run_sql(f"SELECT pg_advisory_lock(1), pg_advisory_lock(2) WHERE {has_trigger}")
    device.set_online(False)
    device.run_mutation("claim_job", id=5)
    device.run_mutation("add_part", id=9, job_id=5)
    device.run_mutation("reopen_job", id=5)
    device.wait_until_idle()
    assert 9 in device.get_ids("open_parts")
    start_index = len(device.events)
    device.set_online(True)
    for lock, pending_count in [(1, 2), (2, 1)]:
        wait_until(lambda count=pending_count: device.get_status()["pending_write_count"] <= count, "the next write is decided")
        session.run_sql(f"SELECT pg_advisory_unlock({lock})")
    device.wait_until_settled()
    history = device.list_shown_ids("open_parts", start_index)
    require_promise(all(9 in ids for ids in history), f"part 9 has left and returned: {history}")


run_cases(parts_of_a_reassigned_job_leave_during_a_claim, part_that_moves_to_a_claimed_job_stays,
          accepted_insert_stays_after_a_needless_claim_is_rejected)
