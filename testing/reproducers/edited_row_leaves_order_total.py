"""P3: raising a line's quantity offline lowers `sum(quantity * unit_price)`, because the sum omits the edited line.

The query has `-- inputs: lines` and only built-in operators. Control: a second query selects both columns.
"""

from decimal import Decimal

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE lines (id int PRIMARY KEY, owner_id int NOT NULL, quantity int NOT NULL, unit_price numeric(10, 2) NOT NULL);
CREATE INDEX ON lines (owner_id);
INSERT INTO lines VALUES (1, 1, 1, 10), (2, 1, 1, 100);
"""
QUERIES = {"order_total": "-- inputs: lines\nSELECT sum(quantity * unit_price) AS total FROM lines WHERE owner_id = :auth_owner_id",
           "order_lines": "SELECT id, quantity, unit_price FROM lines WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_quantity": "UPDATE lines SET quantity = :quantity WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device()
    for query in ["order_total"] if has_trigger else QUERIES:
        device.subscribe(query)
        device.wait_for_status(query, "current")
    device.set_online(False)
    device.run_mutation("set_quantity", id=2, quantity=2)
    result = device.last_results["order_total"]
    total = result["rows"][0]["total"]
    require_promise(total is None or Decimal(total) == 210,
                    f"total is {total}; expected 210 or unknown; is_awaiting_confirmation is {result['is_awaiting_confirmation']}, "
                    f"pending_rows is {result['pending_rows']}")


run_reproducer(check)
