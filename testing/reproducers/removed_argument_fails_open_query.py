"""A deployment with `--keep-old` leaves a connected application its open query, also if it removes an argument again.

Control: no earlier deployment lacked the argument.
"""

from argument_rollback_support import open_device_with_argument, remove_argument
from harness import require_promise, run_reproducer


def check(cluster, has_trigger):
    def is_broken():
        return device.last_results["first_tickets"]["status"] == "error" or device.get_ids("first_tickets") != [1, 2, 3, 4]

    device = open_device_with_argument(cluster, has_trigger)
    device.subscribe("first_tickets", last_id=4)
    device.wait_until_settled()
    require_promise(not remove_argument(cluster, is_broken, 5), f"the open query has changed: {device.last_results['first_tickets']}")


run_reproducer(check)
