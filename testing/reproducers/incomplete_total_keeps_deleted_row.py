"""P2, P3: a grouped query that is incomplete behind a rejection shows neither the rejected write's reassigned job nor a deleted one.

Control: the earlier write is accepted, so the query stays complete.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, status text NOT NULL);
CREATE TABLE tasks (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs ON DELETE CASCADE, minutes int NOT NULL);
INSERT INTO jobs SELECT n, 1, 'open' FROM generate_series(1, 3) AS n; INSERT INTO tasks VALUES (1, 1, 5), (2, 3, 5);
"""
QUERIES = {"totals": """-- inputs: tasks
    SELECT j.id, sum(t.minutes) AS minutes FROM jobs j LEFT JOIN tasks t ON t.job_id = j.id
    WHERE owner_id = :auth_owner_id AND status = 'open' GROUP BY j.id ORDER BY j.id"""}
MUTATIONS = {"close_job": f"UPDATE jobs SET status = 'closed' {OWN_ROW}", "delete_job": f"DELETE FROM jobs {OWN_ROW}"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("totals")
    device.set_online(False)
    device.run_mutation("close_job", id=1)
    device.unsubscribe("totals")
    if has_trigger:
        cluster.run_sql("UPDATE jobs SET owner_id = 2 WHERE id = 1")
    device.restart()
    assert len(wait_for_verdicts(device)) == has_trigger
    device.set_online(False)
    device.subscribe("totals")
    device.run_mutation("delete_job", id=2)
    require_promise(device.get_ids("totals") == [3], f"the jobs are {device.get_ids('totals')}; expected [3]")


run_reproducer(check)
