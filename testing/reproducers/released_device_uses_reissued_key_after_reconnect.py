"""`reconnect_skips_check_of_reissued_key.py` with a device of the last release, which stores no position with its writes.

Control: the device does not restart.
"""

import reconnect_skips_check_of_reissued_key
from harness import run_reproducer
from invoice_support import ReleasedDevice

run_reproducer(lambda cluster, has_trigger: reconnect_skips_check_of_reissued_key.check(cluster, has_trigger, ReleasedDevice))
