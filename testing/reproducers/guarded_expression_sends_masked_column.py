"""A device must receive `right(number, 4)` and not `number`, also if the query has a HAVING.

Control: the query has no HAVING.
"""

import signal

from access_support import fetch_result, read_store_bytes, start_device
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE cards (id int PRIMARY KEY, owner_id int NOT NULL, number text NOT NULL);
CREATE TABLE payments (id int PRIMARY KEY, card_id int NOT NULL REFERENCES cards, amount int NOT NULL);
INSERT INTO cards VALUES (1, 1, 'MASKED_PREFIX_1111');
INSERT INTO payments VALUES (1, 1, 5), (2, 1, 6);
"""
QUERY = """-- inputs: cards, payments
SELECT c.id, right(c.number, 4) AS last_digits, sum(p.amount) AS total
FROM cards c JOIN payments p ON p.card_id = c.id WHERE c.owner_id = :auth_owner_id GROUP BY c.id"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {"card_totals": QUERY + (" HAVING sum(p.amount) > 0" if has_trigger else "")}, {})
    device = start_device(cluster, "user1", owner_id=1)
    result = fetch_result(device, "card_totals")
    assert result["rows"] == [{"id": 1, "last_digits": "1111", "total": 11}], result
    device.stop(signal.SIGTERM)
    require_promise(b"MASKED_PREFIX" not in read_store_bytes(device),
                    "the query selects right(number, 4), and the store contains the whole number")


run_reproducer(check)
