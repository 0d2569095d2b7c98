"""A guarded edit is applied after `SET status = coalesce(:status, status)` on a row that the office has labelled.

Control: the update assigns `:status` alone.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, status text NOT NULL CHECK (status <> ''), title text, label text, updated_at timestamptz);
INSERT INTO jobs VALUES (1, 1, 'open'), (2, 1, 'open');
"""
QUERIES = {"jobs": "SELECT id, status, title FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "set_job": f"UPDATE jobs SET status = :status, title = :title {OWN_ROW}",
    "patch_job": f"UPDATE jobs SET status = coalesce(:status, status), title = coalesce(:title, title) {OWN_ROW}",
    "advance_job": f"UPDATE jobs SET status = :status {OWN_ROW} AND status = :expected_status",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("jobs")
    device.set_online(False)
    cluster.run_sql("UPDATE jobs SET label = 'office' WHERE id = 1")
    device.run_mutation("patch_job" if has_trigger else "set_job", id=1, status="started", title="Pump")
    device.run_mutation("advance_job", id=1, status="done", expected_status="started")
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(codes == [], f"a valid write is rejected, although no earlier one was rejected or skipped a row: {codes}")


run_reproducer(check)
