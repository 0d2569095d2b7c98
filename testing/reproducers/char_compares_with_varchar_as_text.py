"""Regression test: a comparison of `char(n)` with `varchar` must ignore the trailing spaces of both, as PostgreSQL does.

Control: the `varchar` has no trailing space.
"""

from access_support import fetch_result, start_device
from harness import require_promise, run_reproducer

SCHEMA = "CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL, code char(4), imported_code varchar(10))"
QUERY = "SELECT id FROM parts WHERE owner_id = :auth_owner_id AND code = imported_code ORDER BY id"


def check(cluster, has_trigger):
    imported_code = "AB  " if has_trigger else "AB"
    cluster.start(f"{SCHEMA}; INSERT INTO parts VALUES (1, 1, 'AB', '{imported_code}')", {"matching_parts": QUERY}, {})
    device = start_device(cluster, "user1", owner_id=1)
    assert fetch_result(device, "matching_parts")["status"] == "current"
    difference = device.find_difference("matching_parts")
    require_promise(not difference, difference)


run_reproducer(check)
