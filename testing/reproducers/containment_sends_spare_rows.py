"""A public list with LIMIT gets no spare rows for `tags @> :auth_tags`, which an empty claim makes true for every row.

Control: the list has no condition.
"""

import signal

from access_support import fetch_result, read_store_bytes, start_device
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE players (id int PRIMARY KEY, name text NOT NULL, tags text[] NOT NULL);
INSERT INTO players SELECT id, CASE WHEN id > 3 THEN 'AFTER_THE_LIMIT' ELSE 'shown' END, '{a}' FROM generate_series(1, 6) AS id;
"""


def check(cluster, has_trigger):
    condition = "WHERE tags @> :auth_tags" if has_trigger else ""
    cluster.start(SCHEMA, {"top_three": f"-- access: public\nSELECT id, name FROM players {condition} ORDER BY id LIMIT 3"}, {})
    device = start_device(cluster, "user1", tags=[])
    assert len(fetch_result(device, "top_three")["rows"]) == 3
    device.stop(signal.SIGTERM)
    require_promise(b"AFTER_THE_LIMIT" not in read_store_bytes(device), "the store contains a row after the LIMIT")


run_reproducer(check)
