"""After a deployment with `--keep-old` removes an argument again, a connected application can still open that query.

Control: no earlier deployment lacked the argument.
"""

from argument_rollback_support import open_device_with_argument, remove_argument
from harness import SETTLE_TIMEOUT_S, require_promise, run_reproducer


def check(cluster, has_trigger):
    def has_new_catalog():
        # A refused request opens no subscription, which would keep the old catalog.
        return device.try_request("subscribe", query="first_tickets", args={}).get("ok")

    device = open_device_with_argument(cluster, has_trigger)
    if remove_argument(cluster, has_new_catalog, SETTLE_TIMEOUT_S if has_trigger else 5):
        reply = device.try_request("subscribe", query="first_tickets", args={"last_id": 4})
        require_promise(reply.get("ok"), f"the query cannot be opened: {reply}")


run_reproducer(check, known_failure="the query cannot be opened")
