"""P1, P2: a derived query of a composed query, or with the device's time, has the rows that its SQL gives.

Control: the device stays online, the schema does not change, and the time zone is UTC.
"""

import os
from datetime import datetime

from harness import OWN_ROW, require_promise, run_cases, wait_until

SCHEMA = """
CREATE TYPE order_state AS ENUM ('open', 'closed');
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, state order_state NOT NULL DEFAULT 'open',
                     due_on date NOT NULL DEFAULT current_date);
CREATE TABLE lines (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders, quantity int NOT NULL);
CREATE INDEX ON orders (owner_id); CREATE INDEX ON lines (order_id);
INSERT INTO orders VALUES (1, 1), (2, 1), (3, 2); INSERT INTO lines VALUES (1, 1, 5), (2, 1, 6), (3, 2, 7), (4, 3, 8);
"""
PARENTS = {
    "all_orders": "SELECT id FROM orders WHERE owner_id = :auth_owner_id",
    "orders_with_lines": """-- inputs: lines
        SELECT o.id, o.state, o.due_on, sum(l.quantity) AS total, json_agg(l.quantity ORDER BY l.id) AS quantities
        FROM orders o LEFT JOIN lines l ON l.order_id = o.id
        WHERE owner_id = :auth_owner_id AND due_on <= current_date + 2 GROUP BY o.id ORDER BY o.id""",
}
DERIVED = {
    "order_details": "SELECT id, total, total / 2 AS half, quantities FROM orders_with_lines WHERE id = :id AND state = 'open'",
    "device_time": "SELECT now() AS instant, localtimestamp AS local_time FROM all_orders LIMIT 1",
}
MUTATIONS = {
    "create_order": "INSERT INTO orders (id, owner_id, state, due_on) VALUES (:id, :auth_owner_id, 'open', '2020-01-01')",
    "add_line": f"INSERT INTO lines SELECT :line_id, :id, :quantity WHERE EXISTS (SELECT 1 FROM orders {OWN_ROW})",
}


def start_device(cluster):
    cluster.start(SCHEMA, PARENTS | DERIVED, MUTATIONS)
    # The harness compares a result with the SQL of its name.
    cluster.queries = {**PARENTS, "order_details": f"WITH orders_with_lines AS ({PARENTS['orders_with_lines']}) {DERIVED['order_details']}"}
    device = cluster.open_device()
    for query in PARENTS:
        device.send_request("subscribe", query=query, is_preload=True)
    wait_until(lambda: device.get_status()["is_synced"], "the preloaded queries are confirmed")
    return device


def details_open_offline(cluster, has_trigger):
    device = start_device(cluster)
    device.restart(*(["--offline"] if has_trigger else []))
    device.run_mutation("create_order", id=9)
    for order_id, expected in [(1, (1, 15, [5, 6, 4])), (9, (9, 4, [4]))]:
        device.run_mutation("add_line", id=order_id, line_id=10 + order_id, quantity=4)
        device.subscribe("order_details", id=order_id)
        if not has_trigger:
            device.wait_until_settled()
        rows = [(row["id"], row["total"], row["quantities"]) for row in device.get_rows("order_details")]
        require_promise(rows == [expected], f"order {order_id} is {device.last_results['order_details']}; expected {expected}")
        device.unsubscribe("order_details")
    device.subscribe("order_details", id=9)
    device.set_online(True)
    device.wait_until_settled()


def details_follow_a_widened_column(cluster, has_trigger):
    device = start_device(cluster)
    device.subscribe("order_details", id=1)
    if has_trigger:
        cluster.run_sql("ALTER TABLE lines ALTER quantity TYPE bigint")
    cluster.run_sql("UPDATE lines SET quantity = 2000000000 WHERE order_id = 1")
    wait_until(lambda: [row["total"] for row in device.get_rows("order_details")] == [4_000_000_000],
               lambda: f"the total is 4000000000: {device.last_results['order_details']}")


def details_fail_without_their_enum_label(cluster, has_trigger):
    device = start_device(cluster)
    device.subscribe("order_details", id=1)
    if has_trigger:
        cluster.run_sql("ALTER TYPE order_state RENAME VALUE 'open' TO 'active'")
    device.wait_for_status("order_details", "error" if has_trigger else "current")


def time_has_the_zone_of_the_device(cluster, has_trigger):
    device = start_device(cluster)
    os.environ["TZ"] = "AAA-5:45" if has_trigger else "UTC"
    device.restart("--offline")
    device.subscribe("device_time")
    [row] = device.get_rows("device_time")
    instant, local_time = (datetime.fromisoformat(row[name].removesuffix("Z")) for name in ("instant", "local_time"))
    offset_minutes, expected = (local_time - instant).total_seconds() / 60, 345 * has_trigger
    require_promise(offset_minutes == expected, f"the offset is {offset_minutes} minutes; expected {expected}")


run_cases(details_open_offline, details_follow_a_widened_column, details_fail_without_their_enum_label, time_has_the_zone_of_the_device)
