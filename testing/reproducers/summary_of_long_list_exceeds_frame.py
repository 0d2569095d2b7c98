"""P4, ST1, LS6: a list within `view_row_count_max` and `view_size_mb` settles after a node's restart.

A device preloads a list of 1,800,000 rows, below the default of 2,000,000, on a node with `view_size_mb = 1024`. While the
node is down, one row changes.

A `Summary` has a varint of about 5 bytes for each row, which exceeds the node's frame of 8 MiB from 1.7 million rows on. So
`Queries::send_summaries` (device/src/queries/subscriptions.rs) must omit the rows beyond a limit.

Control: the list has 1,600,000 rows.
"""

import json
import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer, wait_until

QUERIES = TICKET_QUERIES | {"codes": "SELECT id FROM codes WHERE owner_id = :auth_owner_id ORDER BY id LIMIT 1900000"}
TIMEOUT_S = 400


def is_synced(device):
    """The device answers no request while it stores the list."""
    time.sleep(0.5)
    print(json.dumps({"id": 1, "op": "get_status"}), file=device.process.stdin, flush=True)
    status = device.replies.get(timeout=TIMEOUT_S)["status"]
    require_promise("exceed" not in (status["last_error"] or ""), f"the device is not synced: {status['last_error']}")
    return status["connection"] == "connected" and status["is_synced"]


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA + f"""
        CREATE TABLE codes (id int NOT NULL, owner_id int NOT NULL);
        INSERT INTO codes SELECT n, 1 FROM generate_series(1, {1_800_000 if has_trigger else 1_600_000}) n;
        ALTER TABLE codes ADD PRIMARY KEY (id);
        ANALYZE codes""")
    cluster.deploy_application(QUERIES, TICKET_MUTATIONS)
    node = cluster.start_node(has_proxy=False, view_size_mb=1024)
    device = cluster.open_device("next_tickets")
    device.send_request("subscribe", query="codes", args={}, is_preload=True)
    wait_until(lambda: is_synced(device), "the device has the list", TIMEOUT_S)
    node.stop()
    cluster.run_sql("DELETE FROM codes WHERE id = 1")
    node.start()
    wait_until(lambda: is_synced(device), "the device has the list after the restart", TIMEOUT_S)


run_reproducer(check)
