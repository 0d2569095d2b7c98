"""A device with the SDK of 5416902 gets new claims, and writes before it connects. The write is rejected if a default reads a changed claim.

Its frames equal those of a device that wrote first. Control: the device has the current SDK.
"""

from depot_support import create_depot_token, open_depot_device
from harness import require_promise, run_reproducer


def check(cluster, has_trigger):
    device = open_depot_device(cluster, is_released=has_trigger)
    device.set_online(False)
    device.send_request("set_token", token=create_depot_token(cluster, 4))
    device.run_mutation("log_part", id=1)
    device.set_online(True)
    device.wait_until_settled()
    require_promise(cluster.run_sql("SELECT depot_id FROM part_usages") == "4", f"the valid write was rejected: {device.get_rejections()}")


run_reproducer(check, known_failure="claims_changed")
