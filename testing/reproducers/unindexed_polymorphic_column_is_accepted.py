"""A claim on a polymorphic column that has no index, and that `access.conf` does not declare, returns no row of another type.

Control: the column is declared.
"""

from harness import run_reproducer
from polymorphic_support import check_alerts


def check(cluster, has_trigger):
    return check_alerts(cluster, is_declared=not has_trigger, index_sql="")


run_reproducer(check, known_failure="reads the alert of team 1")
