"""Regression test: after a function is created again with another result type, its query must fail or have PostgreSQL's values.

Control: the new function has the same result type.
"""

from access_support import is_true_within
from harness import require_promise, run_reproducer

FUNCTION_SQL = "CREATE FUNCTION to_hours(minutes int) RETURNS {} IMMUTABLE LANGUAGE sql AS 'SELECT minutes / {}';"
SCHEMA = "CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL, minutes int); INSERT INTO visits VALUES (1, 1, 105);"
QUERY = "SELECT id, to_hours(minutes) AS hours FROM visits WHERE owner_id = :auth_owner_id ORDER BY id"


def check(cluster, has_trigger):
    cluster.start(SCHEMA + FUNCTION_SQL.format("int", "60"), {"visit_hours": QUERY}, {})
    device = cluster.open_device("visit_hours")
    cluster.run_sql(f"BEGIN; DROP FUNCTION to_hours; {FUNCTION_SQL.format('float8' if has_trigger else 'int', '60.0')} COMMIT")
    is_kept = is_true_within(lambda: device.last_results["visit_hours"]["status"] == "error" or not device.find_difference("visit_hours"), 30)
    require_promise(is_kept, device.find_difference("visit_hours"))


run_reproducer(check)
