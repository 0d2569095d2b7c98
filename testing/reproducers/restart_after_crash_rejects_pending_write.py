"""`clean_restart_rejects_pending_write.py` with a crash before the restart, and no node in between.

Control: the server only crashes.
"""

import clean_restart_rejects_pending_write
from harness import run_reproducer


def check(cluster, has_trigger):
    clean_restart_rejects_pending_write.check(cluster, True, ("immediate", "fast") if has_trigger else ("immediate",))


run_reproducer(check)
