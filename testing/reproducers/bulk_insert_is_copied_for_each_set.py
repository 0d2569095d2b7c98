"""A node stays within the memory formula in "Sizing" when one transaction's rows enter many large sets.

60 users each have a large set of one tenant's readings with a start id of their own, and then disconnect. One
transaction inserts 50 MB.

Control: the inserted rows belong to another tenant.
"""

import time

from harness import require_promise, run_reproducer
from stress_support import INPUT_FACTOR, get_peak_memory_mb, limit_memory, poll_until

SET_COUNT = 60
LAST_ID = 20_000 + 50_000 * INPUT_FACTOR
LIMITS = {"view_memory_mb": 256, "set_memory_mb": 128, "push_memory_mb": 32}
FORMULA_MB = (LIMITS["view_memory_mb"] + LIMITS["set_memory_mb"] + 1.5 * LIMITS["push_memory_mb"] + 2) * 4 / 3 + 1024
SCHEMA = """
CREATE TABLE readings (id bigint PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL);
INSERT INTO readings SELECT n, 1, '' FROM generate_series(1, 10200) n;
"""
QUERIES = {"readings_since": "SELECT id, body FROM readings WHERE owner_id = :auth_owner_id AND id >= :start_id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    node = cluster.start_node(partition_count=2, **LIMITS)
    limit_memory(node.process, FORMULA_MB)
    for index in range(SET_COUNT):
        device = cluster.open_device(token=cluster.create_token(1, f"user{index}"), options=["--result-row-count-max", "100"])
        device.subscribe("readings_since", start_id=index)
        device.wait_for_status("readings_since", "current")
        device.stop()
    initial_mb = get_peak_memory_mb(node.process)
    cluster.run_sql(f"INSERT INTO readings SELECT n, {1 if has_trigger else 2}, repeat(md5(n::text), 32) FROM generate_series(20001, {LAST_ID}) n")
    poll_until(lambda: get_peak_memory_mb(node.process) > FORMULA_MB, 20)
    time.sleep(3)
    peak_mb = get_peak_memory_mb(node.process)
    detail = f"one transaction of 50 MB raised the node's peak memory from {initial_mb} to {peak_mb} MB; the formula gives {FORMULA_MB:.0f} MB"
    require_promise(peak_mb <= FORMULA_MB, detail)
    return detail


run_reproducer(check)
