"""P2: an offline claim brings in lines that the device lacks. Each total that they can belong to is unknown, and the others stay.

Control: the device renames an order that it has.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, owner_id int, title text);
CREATE TABLE lines (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders, kind text NOT NULL, quantity int NOT NULL);
INSERT INTO orders VALUES (1, 1), (2, NULL);
INSERT INTO lines VALUES (1, 1, 'part', 3), (2, 2, 'part', 4);
"""
LINES = "FROM lines l JOIN orders o ON o.id = l.order_id WHERE o.owner_id = :auth_owner_id"
# Each query with its totals after the claim.
CASES = {
    "total": (f"SELECT sum(quantity) AS total {LINES}", [None]),
    "by_kind": (f"SELECT kind, sum(quantity) AS total {LINES} GROUP BY kind", [None]),
    "by_order": (f"SELECT order_id, sum(quantity) AS total {LINES} GROUP BY order_id ORDER BY order_id", [3]),
    "window_by_kind": (f"SELECT l.id, sum(quantity) OVER (PARTITION BY kind) AS total {LINES} ORDER BY l.id", [None]),
    "window_by_order": (f"SELECT l.id, sum(quantity) OVER (PARTITION BY o.id) AS total {LINES} ORDER BY l.id", [3]),
    "subquery": ("""SELECT id, (SELECT count(*) FROM lines WHERE order_id = o.id) AS total FROM orders o
                    WHERE owner_id = :auth_owner_id ORDER BY id""", [1, None]),
}
MUTATIONS = {"claim": "-- access: public\nUPDATE orders SET owner_id = :auth_owner_id WHERE id = :id AND owner_id IS NULL",
             "rename": "UPDATE orders SET title = 'renamed' WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    queries = {name: f"-- inputs: all\n{sql}" for name, (sql, _) in CASES.items()}
    cluster.start(SCHEMA, queries | {"free": "-- access: public\nSELECT id, owner_id FROM orders WHERE owner_id IS NULL"}, MUTATIONS)
    device = cluster.open_device(*queries, "free")

    def list_totals():
        return {name: [row["total"] for row in device.get_rows(name)] for name in CASES}
    expected = {name: totals for name, (_, totals) in CASES.items()} if has_trigger else list_totals()
    device.set_online(False)
    device.run_mutation("claim" if has_trigger else "rename", id=2 if has_trigger else 1)
    require_promise(list_totals() == expected, f"the totals are {list_totals()}; expected {expected}")
    flags = {result["is_awaiting_confirmation"] for name, result in device.last_results.items() if name in CASES}
    require_promise(flags == {has_trigger}, f"is_awaiting_confirmation is {flags}")
    device.set_online(True)
    device.wait_until_settled()


run_reproducer(check)
