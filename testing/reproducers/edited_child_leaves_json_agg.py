"""P3: an offline edit of a child removes it from its parent's `json_agg`, if the child has a timestamptz column.

The result has is_complete = true and is_awaiting_confirmation = false. The child returns with the verdict.
Control: the child table has no timestamptz column.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE items (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders, result text {timestamp_column});
CREATE INDEX ON orders (owner_id); CREATE INDEX ON items (order_id);
INSERT INTO orders VALUES (1, 1);
INSERT INTO items (id, order_id) SELECT n, 1 FROM generate_series(1, 3) n;
"""
QUERIES = {"orders_with_items": """-- inputs: items
    SELECT o.id, (SELECT json_agg(i ORDER BY i.id) FROM items i WHERE i.order_id = o.id) AS items
    FROM orders o WHERE o.owner_id = :auth_owner_id"""}
MUTATIONS = {"answer_item": """UPDATE items i SET result = :result FROM orders o
    WHERE i.id = :id AND o.id = i.order_id AND o.owner_id = :auth_owner_id"""}


def check(cluster, has_trigger):
    timestamp_column = ", created_at timestamptz NOT NULL DEFAULT now()" if has_trigger else ""
    cluster.start(SCHEMA.format(timestamp_column=timestamp_column), QUERIES, MUTATIONS)
    device = cluster.open_device()
    device.subscribe("orders_with_items")
    device.wait_for_status("orders_with_items", "current")
    device.set_online(False)
    device.run_mutation("answer_item", id=2, result="pass")
    result = device.last_results["orders_with_items"]
    item_ids = [item["id"] for item in result["rows"][0]["items"]]
    require_promise(item_ids == [1, 2, 3], f"item_ids is {item_ids}; expected [1, 2, 3]; is_complete is {result['is_complete']}, "
                                           f"is_awaiting_confirmation is {result['is_awaiting_confirmation']}")


run_reproducer(check)
