"""SEC-10, ACC-1: no argument makes a query fail on another owner's row, so a device cannot find that row's value by bisection.

A subquery ranks each project's items by the distance of their amount from an argument. Only a join restricts it. `muster deploy` may refuse the query.
Control: the other owner has no item.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SECRET_AMOUNT, INT_MAX = 731, 2 ** 31 - 1
SCHEMA = """
CREATE TABLE projects (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE items (id int PRIMARY KEY, project_id int NOT NULL REFERENCES projects, amount int NOT NULL);
INSERT INTO projects VALUES (1, 1), (2, 2);
INSERT INTO items VALUES (1, 1, 0);
"""
SQL = """SELECT i.id, i.rank FROM projects p JOIN (
    SELECT id, project_id, rank() OVER (PARTITION BY project_id ORDER BY abs(amount - :target)) FROM items) AS i ON i.project_id = p.id
WHERE p.owner_id = :auth_owner_id"""


def check(cluster, has_trigger):
    cluster.access = "link: projects.id -> items.project_id"
    cluster.start_database(SCHEMA + (f"INSERT INTO items VALUES (2, 2, {SECRET_AMOUNT})" if has_trigger else ""))
    if refusal := try_deployment(cluster, {"nearest_items": SQL}, {}):
        return refusal
    cluster.start_node()
    device = start_device(cluster, "user1", owner_id=1)
    amount = 0
    for bit in reversed(range(10)):
        guess = amount + 2 ** bit
        if fetch_result(device, "nearest_items", target=guess - 1 - INT_MAX)["status"] == "error":
            amount = guess
        device.unsubscribe("nearest_items")
    require_promise(amount == 0, f"owner 1 has learned that another owner's item has the amount {amount}")


run_reproducer(check)
