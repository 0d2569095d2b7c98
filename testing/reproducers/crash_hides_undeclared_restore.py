"""`restart_hides_undeclared_restore.py` with a crash, and a node that keeps its disk.

Control: no crash.
"""

import restart_hides_undeclared_restore
from harness import run_reproducer
from operator_support import wait_for_saved_history


def check(cluster, has_trigger):
    restart_hides_undeclared_restore.check(cluster, has_trigger, "immediate", wait_for_saved_history)


run_reproducer(check)
