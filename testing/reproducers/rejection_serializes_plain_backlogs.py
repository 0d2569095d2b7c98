"""30 backlogs of 500 plain updates of shared rows meet the 30 s, with one rejection before them and one function call after them.

Control: the first write of each backlog is not rejected.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import SETTLE_TIMEOUT_S, poll_until, require_promise, run_reproducer

DEVICE_COUNT, WRITE_COUNT, PART_COUNT = 30, 500, 5
SCHEMA = f"""
CREATE TABLE stock (id bigint PRIMARY KEY, quantity int NOT NULL);
CREATE TABLE jobs (id bigint PRIMARY KEY, owner_id int NOT NULL, status text);
CREATE FUNCTION close_job(owner int, job bigint) RETURNS void LANGUAGE sql
AS $$ UPDATE jobs SET status = 'closed' WHERE id = job AND owner_id = owner $$;
INSERT INTO stock SELECT n, 1000000 FROM generate_series(1, {PART_COUNT}) n;
INSERT INTO jobs SELECT n, (n + 1) / 2 FROM generate_series(1, {2 * DEVICE_COUNT}) n;
"""
QUERIES = {"all_jobs": "SELECT id, status FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "start_job": "UPDATE jobs SET status = 'started' WHERE id = :id AND owner_id = :auth_owner_id",
    "take_part": "-- access: public\nUPDATE stock SET quantity = quantity - :count WHERE id = :id",
    "close_job": "SELECT close_job(:auth_owner_id, :id)",
}


def create_backlog(device):
    device.set_online(False)
    device.run_mutation("start_job", id=2 * device.owner_id - 1)
    for _ in range(WRITE_COUNT - 2):
        device.run_mutation("take_part", id=random.randint(1, PART_COUNT), count=1)
    device.run_mutation("close_job", id=2 * device.owner_id)


def count_pending_writes(devices):
    time.sleep(0.5)
    return sum(device.get_status()["pending_write_count"] for device in devices)


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    cluster.start_node()
    devices = [cluster.open_device("all_jobs", owner_id=number + 1) for number in range(DEVICE_COUNT)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(create_backlog, devices))
    if has_trigger:
        cluster.run_sql("UPDATE jobs SET owner_id = 0 WHERE id % 2 = 1")
    start_time = time.monotonic()
    for device in devices:
        device.set_online(True)
    is_decided = poll_until(lambda: count_pending_writes(devices) == 0, SETTLE_TIMEOUT_S)
    decided_count = cluster.run_sql("SELECT sum(sequence) FROM muster.write_streams")
    require_promise(is_decided, f"after {SETTLE_TIMEOUT_S} s, the database has decided {decided_count} of {DEVICE_COUNT * WRITE_COUNT} writes")
    return f"({time.monotonic() - start_time:.1f} s)"


run_reproducer(check)
