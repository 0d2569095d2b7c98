"""`reconnect_skips_check_of_reissued_key.py` with a store of 0.2.0, which stores no position with its writes.

Control: the device does not restart.
"""

import reconnect_skips_check_of_reissued_key
from harness import run_reproducer
from release_support import ReleasedDevice

run_reproducer(lambda cluster, has_trigger: reconnect_skips_check_of_reissued_key.check(cluster, has_trigger, ReleasedDevice))
