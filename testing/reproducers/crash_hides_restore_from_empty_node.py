"""`crash_hides_undeclared_restore.py` with a node whose disk is empty.

Control: no crash.
"""

import restart_hides_undeclared_restore
from harness import run_reproducer


def check(cluster, has_trigger):
    restart_hides_undeclared_restore.check(cluster, has_trigger, "immediate")


run_reproducer(check)
