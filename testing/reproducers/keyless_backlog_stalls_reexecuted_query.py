"""B3, WR1: with 500 pending updates without a key and an open re-executed query of 10,000 rows, the device keeps saving writes.

An update also finds a row by a value that an earlier one has assigned. Control: the updates name a primary key.
"""

import time

from harness import SETTLE_TIMEOUT_S, require_promise, run_reproducer

ROW_COUNT, BACKLOG_COUNT, WRITE_COUNT = 10_000, 500, 30
SCHEMA = f"""
CREATE TABLE tasks (id int PRIMARY KEY, owner_id int NOT NULL, job_id int NOT NULL, status text NOT NULL);
CREATE INDEX ON tasks (owner_id);
INSERT INTO tasks SELECT n, 1, n / 5, 'open' FROM generate_series(1, {ROW_COUNT}) n;
"""
OWN = "owner_id = :auth_owner_id"
QUERIES = {"report": f"SELECT id, owner_id, job_id, status, ntile(4) OVER (ORDER BY id) AS part FROM tasks WHERE {OWN}"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {"close_tasks": f"UPDATE tasks SET status = 'done' WHERE {'job_id' if has_trigger else 'id'} = :id AND {OWN}",
                                    "move_tasks": f"UPDATE tasks SET job_id = :id WHERE job_id = :job_id AND {OWN}"})
    device = cluster.open_device()
    device.subscribe("report")
    device.wait_for_commits()
    device.set_online(False)
    device.unsubscribe("report")
    for number in range(1, BACKLOG_COUNT + 1):
        device.run_mutation("close_tasks", id=number)
    device.subscribe("report")
    start = time.monotonic()
    for count in range(1, WRITE_COUNT + 1):
        device.run_mutation("close_tasks", id=BACKLOG_COUNT + count)
        duration_s = time.monotonic() - start
        require_promise(duration_s < SETTLE_TIMEOUT_S, f"{count} offline writes took {duration_s:.0f} s, in which the device answered nothing else")
    device.run_mutation("move_tasks", job_id=1000, id=5000)
    device.run_mutation("close_tasks", id=5000)
    device.wait_until_idle()
    row = device.get_rows("report")[4999]
    require_promise((row["job_id"], row["status"]) == (5000, "done"), f"a task that was moved and closed is {row}")
    return f"{WRITE_COUNT} writes took {duration_s:.1f} s"


run_reproducer(check)
