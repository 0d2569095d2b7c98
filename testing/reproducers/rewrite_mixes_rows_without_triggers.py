"""Regression test: without the event triggers, a list does not mix rows from before and after a rewrite of its table.

Control: the triggers exist.
"""

from harness import run_reproducer
from rewrite_support import check_rewrite

QUERY = "SELECT id, price FROM parts WHERE owner_id = :auth_owner_id ORDER BY id"


def check(cluster, has_trigger):
    check_rewrite(cluster, QUERY, "INSERT INTO parts VALUES (2, 1, 700)", has_trigger)


run_reproducer(check)
