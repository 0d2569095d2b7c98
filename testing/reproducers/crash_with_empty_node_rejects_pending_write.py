"""`clean_restart_rejects_pending_write.py` with a crash in place of the restart, and a node that loses its disk.

Control: the node keeps its disk.
"""

import clean_restart_rejects_pending_write
from harness import run_reproducer
from operator_support import wipe_node


def check(cluster, has_trigger):
    clean_restart_rejects_pending_write.check(cluster, True, ("immediate",), wipe_node if has_trigger else lambda cluster: None)


run_reproducer(check)
