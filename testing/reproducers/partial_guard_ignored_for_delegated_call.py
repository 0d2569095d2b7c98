"""`CASE WHEN quantity <> 0 AND (subquery)` must protect a division inside a delegated function.

Control: no quantity is zero.
"""

from access_support import fetch_result, start_device
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE items (id int PRIMARY KEY, owner_id int NOT NULL, price int NOT NULL, quantity int NOT NULL);
CREATE TABLE sales (id int PRIMARY KEY, item_id int NOT NULL REFERENCES items);
"""
QUERY = """-- inputs: items
SELECT id, CASE WHEN quantity <> 0 AND (SELECT count(*) FROM sales WHERE item_id = items.id) > 0
THEN to_char(price / quantity, '999') END AS unit_price FROM items WHERE owner_id = :auth_owner_id"""


def check(cluster, has_trigger):
    cluster.start(f"{SCHEMA} INSERT INTO items VALUES (1, 1, 10, {0 if has_trigger else 2})", {"unit_prices": QUERY}, {})
    device = start_device(cluster, "user1", owner_id=1)
    fetch_result(device, "unit_prices")
    assert device.get_expected_rows("unit_prices") == [{"id": 1, "unit_price": None}]
    difference = device.find_difference("unit_prices")
    require_promise(not difference, difference)


run_reproducer(check)
