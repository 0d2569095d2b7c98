"""WR5, P2: an undone claim leaves a derived list, although the parent keeps that job for an earlier write.

Control: the office does not close the job, so the parent has it as a member.
"""

from harness import require_promise, run_reproducer

SCHEMA = """CREATE TABLE jobs (id int PRIMARY KEY, region_id int NOT NULL, owner_id int NOT NULL, status text NOT NULL DEFAULT 'open', minutes int NOT NULL DEFAULT 0);
INSERT INTO jobs SELECT n, 1, least(n, 2) FROM generate_series(1, 30) n"""
QUERIES = {
    "region_jobs": "SELECT id, owner_id, minutes FROM jobs WHERE region_id = :auth_region_id AND status = 'open'",
    "my_jobs": "SELECT id, owner_id, minutes FROM region_jobs WHERE owner_id = :auth_owner_id ORDER BY id",
}
ROW = "WHERE id = :id AND region_id = :auth_region_id"
MUTATIONS = {"log_minutes": f"UPDATE jobs SET minutes = minutes + 5 {ROW}", "claim_job": f"UPDATE jobs SET owner_id = :auth_owner_id {ROW}"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device, session = cluster.open_device(token=cluster.create_token(1, extra_claims=("--claim", "region_id=1"))), cluster.database.open_session()
    device.subscribe("my_jobs")
    device.wait_for_commits()
    session.run_sql("BEGIN; SELECT FROM jobs WHERE id = 1 FOR NO KEY UPDATE")
    device.run_mutation("log_minutes", id=1)
    device.run_mutation("log_minutes", id=2)
    device.wait_until_blocked()
    cluster.run_sql(f"UPDATE jobs SET status = 'closed' WHERE id = {2 if has_trigger else 3}")
    device.wait_for_commits()
    device.set_online(False)
    device.wait_until_idle()
    rows = device.get_rows("my_jobs")
    device.send_request("undo_write", mutation_id=device.send_request("mutate", mutation="claim_job", args={"id": 2})["mutation_id"])
    device.wait_until_idle()
    require_promise(device.get_rows("my_jobs") == rows, f"my_jobs had {rows} before the claim, and has {device.get_rows('my_jobs')} after its undo")


run_reproducer(check)
