"""`undeclared_restore_skips_check_of_reissued_key.py` with a device of the last release, which stores no position with its writes.

Control: the restore is declared first.
"""

import undeclared_restore_skips_check_of_reissued_key
from harness import run_reproducer
from invoice_support import ReleasedDevice
from operator_support import wait_for_saved_history


def check(cluster, has_trigger):
    undeclared_restore_skips_check_of_reissued_key.check(cluster, has_trigger, ReleasedDevice, wait_for_saved_history)


run_reproducer(check)
