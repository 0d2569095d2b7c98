"""A device must not store the rows after the LIMIT of a ranking within one tenant, if nothing declares spare rows.

Control: the query has the line `-- spare rows: 0`.
"""

import signal

from access_support import fetch_result, read_store_bytes, start_device
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE sellers (id int PRIMARY KEY, region_id int NOT NULL, name text NOT NULL, sales int NOT NULL);
INSERT INTO sellers VALUES (1, 1, 'first', 20), (2, 1, 'MARKER_OF_THE_SECOND', 10);
"""
QUERY = "SELECT id, name, sales FROM sellers WHERE region_id = :auth_region_id ORDER BY sales DESC, id LIMIT 1"


def check(cluster, has_trigger):
    cluster.access = ""
    cluster.start(SCHEMA, {"best_seller": ("" if has_trigger else "-- spare rows: 0\n") + QUERY}, {})
    device = start_device(cluster, "user1", region_id=1)
    assert len(fetch_result(device, "best_seller")["rows"]) == 1
    device.stop(signal.SIGTERM)
    require_promise(b"MARKER_OF_THE_SECOND" not in read_store_bytes(device), "the store has the row after the LIMIT")


run_reproducer(check)
