"""WR1, P4, MU3: a write with a long list of keys, within the 1 MiB of arguments, does not hang its device.

The user selects 40,000 of 60,000 assets and marks them as inspected, with the mutation of docs/mutations.md. The arguments
have 230 kB. `mutate` must return, and the write must settle.

Control: the same 40,000 rows are named by a range of keys.
"""

import json
import queue
import time

from harness import require_promise, run_reproducer

ROW_COUNT, KEY_COUNT = 60_000, 40_000
SCHEMA = f"""
CREATE TABLE assets (id int PRIMARY KEY, owner_id int NOT NULL, is_inspected boolean NOT NULL DEFAULT false);
INSERT INTO assets SELECT n, 1 FROM generate_series(1, {ROW_COUNT}) n;
ANALYZE assets;
"""
QUERIES = {"assets": "SELECT id, is_inspected FROM assets WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "inspect_listed": "-- rows: all\nUPDATE assets SET is_inspected = true WHERE id = ANY (:ids) AND owner_id = :auth_owner_id",
    "inspect_range": "-- rows: any\nUPDATE assets SET is_inspected = true WHERE id <= :last_id AND owner_id = :auth_owner_id",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("assets")
    mutation, arguments = ("inspect_listed", {"ids": list(range(1, KEY_COUNT + 1))}) if has_trigger else ("inspect_range", {"last_id": KEY_COUNT})
    start_time = time.monotonic()
    try:
        reply = device.send_line(json.dumps({"id": 1, "op": "mutate", "mutation": mutation, "args": arguments}))
        if not reply.get("ok"):
            return f"the write was refused: {reply['error']}"
        duration_s = time.monotonic() - start_time
        device.wait_until_settled()
    except queue.Empty:
        require_promise(False, f"the device answers no request {time.monotonic() - start_time:.0f} s after a write with {KEY_COUNT} keys")
    return f"mutate took {duration_s:.1f} s"


run_reproducer(check)
