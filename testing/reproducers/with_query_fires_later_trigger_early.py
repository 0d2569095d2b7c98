"""MU1: an AFTER trigger that is created after the deployment runs after the rest of a statement with WITH, as in psql.

The trigger stores the number of an order's lines, which the rest of the statement inserts. Control: the trigger is deferred.
"""

from harness import run_reproducer
from with_query_support import check_line_count


def check(cluster, has_trigger):
    return check_line_count(cluster, is_deferred=not has_trigger, is_created_later=True)


run_reproducer(check)
