"""SEC-10: a comparison of records in a join's ON fails on no row that the claims exclude.

It fails on a row whose quantity equals `:n`. `muster deploy` may refuse the query. Control: the other tenant's row has another quantity.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE lines (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders, quantity int NOT NULL);
INSERT INTO orders VALUES (1, 1), (2, 2), (3, 1);
INSERT INTO lines VALUES (1, 1, 2), (2, 2, {quantity}), (3, 3, 5);
ANALYZE;
"""
SECRET = 4711
CONDITION = "(CASE WHEN l.quantity = :n::int THEN ROW(1, 2) ELSE ROW(1) END) = ROW(1)"


def check(cluster, has_trigger):
    cluster.access = "link: orders.id -> lines.order_id"
    cluster.start_database(SCHEMA.format(quantity=SECRET if has_trigger else 7))
    sql = f"SELECT l.id, rank() OVER (ORDER BY l.id) FROM orders o JOIN lines l ON l.order_id = o.id AND {CONDITION} WHERE o.owner_id = :auth_owner_id"
    if try_deployment(cluster, {"ranks": sql}, {}):
        return "refused"
    cluster.start_node()
    device, statuses = start_device(cluster, "user1", owner_id=1), {}
    for number in (SECRET - 1, SECRET):
        statuses[number] = fetch_result(device, "ranks", n=number)["status"]
        device.unsubscribe("ranks")
    require_promise(set(statuses.values()) == {"current"}, f"another tenant's row has the quantity {SECRET}, and the statuses by argument are {statuses}")


run_reproducer(check)
