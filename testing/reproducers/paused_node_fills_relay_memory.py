"""The relay's node stays within the memory formula in "Sizing" while another node is paused.

A table has attachments of 1 MB, which no query selects. The second node is paused, and 30 transactions each set a flag
on 100 rows.

Control: the second node is not paused.
"""

import signal
import time

from harness import require_promise, run_reproducer, wait_until
from stress_support import INPUT_FACTOR, get_peak_memory_mb, limit_memory

ROW_COUNT = 3000 * INPUT_FACTOR
LIMITS = {"view_memory_mb": 256, "set_memory_mb": 128, "push_memory_mb": 32}
FORMULA_MB = (LIMITS["view_memory_mb"] + LIMITS["set_memory_mb"] + 1.5 * LIMITS["push_memory_mb"] + 2) * 4 / 3 + 1024
SCHEMA = f"""
CREATE TABLE attachments (id bigint PRIMARY KEY, owner_id int NOT NULL, is_archived boolean NOT NULL, content text NOT NULL);
INSERT INTO attachments VALUES (0, 1, false, repeat('x', 1 << 20));
INSERT INTO attachments SELECT n, 1, false, content FROM attachments, generate_series(1, {ROW_COUNT - 1}) n;
"""
QUERIES = {"newest": "SELECT id, is_archived FROM attachments WHERE owner_id = :auth_owner_id ORDER BY id DESC LIMIT 5"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    relay_node = cluster.start_node(partition_count=2, **LIMITS)
    limit_memory(relay_node.process, FORMULA_MB)
    device = cluster.open_device("newest")
    second_node = cluster.start_node(partition_count=2, **LIMITS)
    cluster.wait_for_value("SELECT count(*) FROM pg_replication_slots WHERE active", 1)
    time.sleep(1)
    if has_trigger:
        second_node.process.send_signal(signal.SIGSTOP)
    cluster.run_sql("".join(f"UPDATE attachments SET is_archived = true WHERE id / 100 = {index};" for index in range(ROW_COUNT // 100)))
    wait_until(lambda: not device.find_difference("newest"), "the list has the last update", 90 * INPUT_FACTOR)
    peak_mb = get_peak_memory_mb(relay_node.process)
    detail = f"the relay node's peak memory is {peak_mb} MB; the formula gives {FORMULA_MB:.0f} MB"
    require_promise(peak_mb <= FORMULA_MB, detail)
    return detail


run_reproducer(check)
