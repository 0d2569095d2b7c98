"""Views without subscribers are evicted for a new view of another partition.

With `view_memory_mb = 64` and 8 partitions, users open and close lists until the budget is full of views without
subscribers. Another user's list of 16 MB must then load, and the node must return to its budget.

Control: the earlier users open no lists.
"""

import time

from harness import require_promise, run_reproducer
from stress_support import describe_result, poll_until

USER_COUNT, TIMEOUT_S = 24, 40
SCHEMA = f"""
CREATE TABLE notes (id bigint PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL);
CREATE INDEX ON notes (owner_id, id);
INSERT INTO notes SELECT owner_id * 100000 + n, owner_id, repeat('x', 5000)
FROM generate_series(2, {USER_COUNT + 1}) owner_id, generate_series(1, 600) n;
INSERT INTO notes SELECT n, 1, repeat('x', 8000) FROM generate_series(1, 2000) n;
"""
QUERIES = {"recent_notes": "SELECT id, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id DESC LIMIT 2000"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    node = cluster.start_node(partition_count=8, view_memory_mb=64)
    for owner_id in range(2, USER_COUNT + 2) if has_trigger else []:
        device = cluster.open_device(owner_id=owner_id)
        device.subscribe("recent_notes")
        device.wait_for_status("recent_notes", "current")
        device.unsubscribe("recent_notes")
        time.sleep(0.1)
        device.stop()
    device = cluster.open_device()
    device.subscribe("recent_notes")
    is_current = poll_until(lambda: device.last_results["recent_notes"]["status"] == "current", TIMEOUT_S)
    require_promise(is_current, f"after {TIMEOUT_S} s, the node's only subscribed query is "
                    f"{describe_result(device.last_results['recent_notes'])}; views without subscribers take "
                    f"{node.get_metric('muster_view_memory_bytes') / 2**20:.0f} of 64 MB")
    device.wait_until_settled()
    require_promise(poll_until(lambda: node.get_metric("muster_view_memory_bytes") <= 64 << 20, TIMEOUT_S), "the views exceed 64 MB")


run_reproducer(check)
