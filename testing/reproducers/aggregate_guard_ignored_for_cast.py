"""A CASE whose condition is an aggregate protects a cast, and the query fails once the cast is needed.

Control: every code is a number.
"""

from access_support import fetch_result, start_device
from harness import require_promise, run_reproducer

SCHEMA = "CREATE TABLE items (id int PRIMARY KEY, owner_id int NOT NULL, code text NOT NULL); INSERT INTO items VALUES (1, 1, '{code}')"
QUERY = """-- inputs: items
SELECT code, CASE WHEN count(*) > 1 THEN code::int END AS number FROM items WHERE owner_id = :auth_owner_id GROUP BY code"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format(code="x" if has_trigger else "1"), {"numbers": QUERY}, {})
    device = start_device(cluster, "user1", owner_id=1)
    result = fetch_result(device, "numbers")
    require_promise(result["rows"] == device.get_expected_rows("numbers"), f"PostgreSQL has a row, and the status is {result['status']}")
    if has_trigger:
        cluster.run_sql("INSERT INTO items VALUES (2, 1, 'x')")
        device.wait_for_status("numbers", "error")
        cluster.run_sql("UPDATE items SET code = '7'")
        device.wait_until_settled()


run_reproducer(check)
