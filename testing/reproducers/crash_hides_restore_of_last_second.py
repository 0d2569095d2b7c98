"""`crash_hides_undeclared_restore.py` with a backup that has the last clock mark, as one from the last second does.

The node loses its disk, so only the device knows of the lost commit. Control: no crash.
"""

import restart_hides_undeclared_restore
from harness import run_reproducer


def check(cluster, has_trigger):
    restart_hides_undeclared_restore.check(cluster, has_trigger, "immediate", has_later_marks=False)


run_reproducer(check)
