"""Regression test: after an edit that names its row by a UNIQUE column is rejected, a valid write whose guard reads another row of that table is `dependency_rejected`.

The device lacks the row that links the guard to that table. The other writer gives the edited row's number to a new row.
Control: the rejected edit names its row by the primary key.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, number int NOT NULL UNIQUE, revision int NOT NULL);
CREATE TABLE items (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders, note text);
INSERT INTO orders VALUES (1, 1, 1, 1), (2, 1, 2, 1);
INSERT INTO items VALUES (1, 1), (2, 2);
"""
QUERIES = {"my_orders": "SELECT id, number, revision FROM orders WHERE owner_id = :auth_owner_id ORDER BY id"}
REVISE = "UPDATE orders SET revision = revision + 1 WHERE {} = :key AND owner_id = :auth_owner_id AND revision = :revision"
ANNOTATE = """UPDATE items SET note = 'checked' FROM orders
WHERE items.id = :id AND orders.id = order_id AND owner_id = :auth_owner_id AND revision = :revision"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {"revise": REVISE.format("number" if has_trigger else "id"), "annotate": ANNOTATE})
    device = cluster.open_device("my_orders")
    device.set_online(False)
    device.run_mutation("revise", key=1, revision=1)
    device.run_mutation("annotate", id=1, revision=2)
    device.run_mutation("annotate", id=2, revision=1)
    cluster.run_sql("UPDATE orders SET revision = 2, number = 9 WHERE id = 1; INSERT INTO orders VALUES (3, 1, 1, 7)")
    device.set_online(True)
    device.wait_until_settled()
    assert cluster.run_sql("SELECT note IS NULL FROM items WHERE id = 1") == "t", "the dependent write was applied"
    require_promise(cluster.run_sql("SELECT note FROM items WHERE id = 2") == "checked", "the independent write was rejected")


run_reproducer(check)
