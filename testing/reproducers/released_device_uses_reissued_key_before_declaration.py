"""`undeclared_restore_skips_check_of_reissued_key.py` with a store of 0.2.0, which stores no position with its writes.

Control: the restore is declared first.
"""

import undeclared_restore_skips_check_of_reissued_key
from harness import run_reproducer
from operator_support import wait_for_saved_history
from release_support import ReleasedDevice


def check(cluster, has_trigger):
    undeclared_restore_skips_check_of_reissued_key.check(cluster, has_trigger, ReleasedDevice, wait_for_saved_history)


run_reproducer(check)
