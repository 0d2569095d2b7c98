"""Regression test: after a restore, a pending call that updates 20,000 rows with a version exceeds the statement timeout in every attempt.

Control: there is no restore.
"""

from harness import run_reproducer
from order_version_support import require_applied_writes

SCHEMA = """INSERT INTO orders SELECT n, 1 FROM generate_series(1001, 21000) AS n;
CREATE FUNCTION touch_orders(owner int) RETURNS void LANGUAGE sql SECURITY DEFINER AS $$
    UPDATE orders SET version = coalesce(version, 0) + 1 WHERE owner_id = owner $$"""
MUTATIONS = {"touch_orders": "SELECT touch_orders(:auth_owner_id)"}
WRITES = [("touch_orders", {})]


def check(cluster, has_trigger):
    require_applied_writes(cluster, has_trigger, SCHEMA, MUTATIONS, WRITES)


run_reproducer(check)
