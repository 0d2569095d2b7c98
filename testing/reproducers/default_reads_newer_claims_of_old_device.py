"""Regression test: a default stores the newer claim for a pending write of a device that has the SDK of 5416902, with no rejection.

Such a device does not send the claims under which it made the write. Control: the claim does not change.
"""

from depot_support import create_depot_token, open_depot_device
from harness import require_promise, run_reproducer


def check(cluster, has_trigger):
    device = open_depot_device(cluster, is_released=True)
    device.set_online(False)
    device.run_mutation("log_part", id=1)
    device.token = create_depot_token(cluster, 4 if has_trigger else 3)
    device.restart()
    device.wait_until_settled()
    depot_id = cluster.run_sql("SELECT depot_id FROM part_usages")
    require_promise(depot_id == "3" or (depot_id == "" and device.get_rejections()),
                    f"depot_id is {depot_id!r}; expected 3 or a rejection")


run_reproducer(check)
