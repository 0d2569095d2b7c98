"""A division that only an aggregate protects fails exactly if PostgreSQL's does, and its operands stay on the node.

Control: no divisor is zero.
"""

import signal

from access_support import fetch_result, is_true_within, read_store_bytes, start_device
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE items (id int PRIMARY KEY, owner_id int NOT NULL, name text NOT NULL, quantity int NOT NULL, amount int NOT NULL);
INSERT INTO items VALUES (1, 1, 'HIDDEN_OPERAND', 2, 1), (2, 1, 'HIDDEN_OPERAND', {quantity}, 0);
"""
QUERY = """-- inputs: items
SELECT id, length(trim(name)) / quantity AS ratio FROM items WHERE owner_id = :auth_owner_id GROUP BY id HAVING sum(amount) > 0 ORDER BY id"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(quantity=0 if has_trigger else 7), {"ratios": QUERY}, {})
    device = start_device(cluster, "user1", owner_id=1)
    result = fetch_result(device, "ratios")
    require_promise(result["rows"] == [{"id": 1, "ratio": 7}], f"HAVING excludes the zero, and the result is {result}")
    cluster.run_sql("UPDATE items SET amount = 1")

    def has_expected_result():
        return device.last_results["ratios"]["status"] == "error" if has_trigger else device.get_ids("ratios") == [1, 2]

    require_promise(is_true_within(has_expected_result, 60), f"HAVING includes every row, and the result is {device.last_results['ratios']}")
    device.stop(signal.SIGTERM)
    require_promise(b"HIDDEN_OPERAND" not in read_store_bytes(device), "the store contains items.name")


run_reproducer(check)
