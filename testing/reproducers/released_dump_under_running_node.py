"""`released_backup_under_running_node.py` with a dump.

Control: the node restarts.
"""

import released_backup_under_running_node
from harness import run_reproducer


def check(cluster, has_trigger):
    released_backup_under_running_node.check(cluster, has_trigger, uses_dump=True)


run_reproducer(check)
