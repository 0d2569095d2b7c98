"""500 pending writes of 70 elements each, with a version guard, settle within 30 s on an idle server.

Control: the mutation has no version guard.
"""

import time

from harness import SETTLE_TIMEOUT_S, poll_until, require_promise, run_reproducer

WRITE_COUNT, SHELF_COUNT, SHELF_ROW_COUNT = 500, 128, 70
SCHEMA = f"""
CREATE TABLE stock (id bigint PRIMARY KEY, owner_id int NOT NULL, shelf int NOT NULL, version int NOT NULL DEFAULT 0, quantity int NOT NULL DEFAULT 0);
CREATE INDEX ON stock (owner_id, shelf);
INSERT INTO stock SELECT n, 1, n / {SHELF_ROW_COUNT} FROM generate_series(0, {SHELF_COUNT * SHELF_ROW_COUNT - 1}) n;
ANALYZE stock;
"""
QUERIES = {"first_shelf": "SELECT id, version, quantity FROM stock WHERE owner_id = :auth_owner_id AND shelf = 0 ORDER BY id"}
COUNT_SQL = """UPDATE stock SET quantity = item.quantity, version = stock.version + 1
               FROM unnest(:ids::bigint[], :quantities::int[], :versions::int[]) AS item (id, quantity, version)
               WHERE stock.id = item.id AND stock.owner_id = :auth_owner_id"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {"count_shelf": COUNT_SQL + (" AND stock.version = item.version" if has_trigger else "")})
    device = cluster.open_device("first_shelf")
    device.set_online(False)
    for index in range(WRITE_COUNT):
        version, shelf = divmod(index, SHELF_COUNT)
        ids = list(range(shelf * SHELF_ROW_COUNT, (shelf + 1) * SHELF_ROW_COUNT))
        device.run_mutation("count_shelf", ids=ids, quantities=[index] * len(ids), versions=[version] * len(ids))
    device.set_online(True)
    start_time = time.monotonic()
    is_settled = poll_until(lambda: not device.get_status()["pending_write_count"], SETTLE_TIMEOUT_S)
    device.assert_no_rejection()
    require_promise(is_settled, f"after {SETTLE_TIMEOUT_S} s, {device.get_status()['pending_write_count']} of {WRITE_COUNT} writes are pending")
    device.wait_until_settled()
    return f"after {time.monotonic() - start_time:.1f} s"


run_reproducer(check)
