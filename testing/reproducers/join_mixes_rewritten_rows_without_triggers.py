"""Regression test: without the event triggers, a join must not show a table from before its rewrite with a later row of another.

Control: the triggers exist.
"""

from harness import run_reproducer
from rewrite_support import check_rewrite

QUERY = "SELECT p.id, p.price, q.price AS quote FROM parts p JOIN quotes q ON q.id = p.id WHERE owner_id = :auth_owner_id"


def check(cluster, has_trigger):
    check_rewrite(cluster, QUERY, "UPDATE quotes SET price = 700", has_trigger)


run_reproducer(check)
