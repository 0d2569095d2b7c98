"""A backlog of 7,000 plain inserts, of which every second is rejected, settles within 30 s on an idle server.

Control: no job is reassigned.
"""

import json
import time

from harness import SETTLE_TIMEOUT_S, poll_until, require_promise, run_reproducer

WRITE_COUNT = 7000
SCHEMA = """
CREATE TABLE jobs (id bigint PRIMARY KEY, owner_id int NOT NULL, priority int NOT NULL DEFAULT 0);
CREATE TABLE tasks (id bigint PRIMARY KEY, job_id bigint NOT NULL REFERENCES jobs, label text NOT NULL);
CREATE INDEX ON tasks (job_id);
INSERT INTO jobs VALUES (0, 1), (1, 1);
"""
QUERIES = {"my_jobs": "SELECT id, priority FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"add_task": "INSERT INTO tasks (id, job_id, label) SELECT :id, id, :label FROM jobs WHERE id = :job_id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_jobs")
    device.set_online(False)
    for index in range(WRITE_COUNT):
        request = {"id": 1, "op": "mutate", "mutation": "add_task", "args": {"id": index, "job_id": index % 2, "label": "task"}}
        print(json.dumps(request), file=device.process.stdin, flush=True)
    assert all(device.replies.get(timeout=SETTLE_TIMEOUT_S).get("ok") for _ in range(WRITE_COUNT))
    if has_trigger:
        cluster.run_sql("UPDATE jobs SET owner_id = 2 WHERE id = 0")
    device.set_online(True)
    start_time = time.monotonic()
    is_settled = poll_until(lambda: not device.get_status()["pending_write_count"], SETTLE_TIMEOUT_S)
    require_promise(is_settled, f"after {SETTLE_TIMEOUT_S} s, {device.get_status()['pending_write_count']} of {WRITE_COUNT} writes are pending")
    return f"after {time.monotonic() - start_time:.1f} s"


run_reproducer(check)
