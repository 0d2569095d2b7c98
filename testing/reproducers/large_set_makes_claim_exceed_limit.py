"""P2: a list with LIMIT 5 has at most 5 rows if the device can decide them.

The device claims an order that an open, current list has with every column of the condition, while a large set has a later position.
The positions agree again within about 1 s, so the script tries up to 8 devices. Control: the large set is not open.
"""

import time

from harness import require_promise, run_reproducer
from triage_support import MUTATIONS, OWN_OPEN, QUERIES, SCHEMA

DEPOT_SCHEMA = SCHEMA + """
ALTER TABLE orders ADD depot_id int NOT NULL DEFAULT 1;
INSERT INTO orders (id, due_day) VALUES (100, 15);
INSERT INTO orders (id, owner_id, due_day) SELECT n, 2, n FROM generate_series(1000, 1600) n;
"""
SELECT_ORDERS = "-- access: public\nSELECT id, owner_id, status, due_day FROM orders"
DEPOT_QUERIES = {
    **QUERIES,
    "unassigned_orders": f"{SELECT_ORDERS} WHERE owner_id IS NULL AND status = 'open' ORDER BY due_day, id LIMIT 50",
    "depot_orders": f"{SELECT_ORDERS} WHERE depot_id = 1",
    "derived_orders": f"SELECT id, due_day FROM depot_orders WHERE {OWN_OPEN} ORDER BY due_day, id LIMIT 5",
}
CLAIM_SQL = "-- access: public\nUPDATE orders SET owner_id = :auth_owner_id WHERE id = :id AND owner_id IS NULL"


def check(cluster, has_trigger):
    cluster.start_database(DEPOT_SCHEMA)
    cluster.deploy_application(DEPOT_QUERIES, {**MUTATIONS, "claim_order": CLAIM_SQL})
    cluster.start_node(set_row_count=400)
    for _ in range(8):
        device = cluster.open_device("next_orders", "unassigned_orders")
        if has_trigger:
            device.subscribe("derived_orders")
            device.wait_for_status("derived_orders", "current")
        cluster.run_sql("UPDATE orders SET due_day = due_day + 1 WHERE id = 1000")
        time.sleep(0.1)
        device.set_online(False)
        device.run_mutation("claim_order", id=100)
        device.wait_until_idle()
        ids, expected = device.get_ids("next_orders"), [1, 100, 2, 3, 4]
        require_promise(ids == expected, f"the list with LIMIT 5 has the ids {ids}; expected {expected}")
        device.stop()


run_reproducer(check)
