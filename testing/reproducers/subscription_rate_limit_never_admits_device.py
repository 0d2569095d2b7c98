"""P4, P1, LIM-1: a device that the subscription rate has refused connects once the rate allows its subscriptions.

One user has five devices, each with 1,000 queries (the documented maximum) and one pending write, and they connect
together. The burst of 4,000 subscriptions admits four. At 200 subscriptions per second, the fifth is due after 5 s.

Control: the fifth device connects 6 s after the others.
"""

import time

from harness import SETTLE_TIMEOUT_S, TICKET_MUTATIONS, TICKET_SCHEMA, poll_until, require_promise, run_reproducer
from stress_support import count_current_results

DEVICE_COUNT, QUERY_COUNT = 5, 1000
QUERIES = {"ticket": "SELECT id, title FROM tickets WHERE owner_id = :auth_owner_id AND id = :id"}
# P4's deadline, after the time in which the rate refills a whole burst.
TIMEOUT_S = SETTLE_TIMEOUT_S + 20


def is_settled(device):
    return count_current_results(device, "ticket") == QUERY_COUNT and not device.get_status()["pending_write_count"]


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA, QUERIES, TICKET_MUTATIONS)
    devices = [cluster.open_device() for _ in range(DEVICE_COUNT)]
    for device in devices:
        device.run_mutation("add_quantity", id=1, amount=0)
        device.wait_until_settled()
        device.set_online(False)
        for ticket_id in range(QUERY_COUNT):
            device.send_request("subscribe", query="ticket", args={"id": ticket_id})
        device.run_mutation("add_quantity", id=1, amount=1)
    for device in devices[:-1]:
        device.set_online(True)
    if not has_trigger:
        time.sleep(6)
    devices[-1].set_online(True)
    poll_until(lambda: time.sleep(1) or all(map(is_settled, devices)), TIMEOUT_S)
    for device in devices:
        status = device.get_status()
        require_promise(is_settled(device),
                        f"after {TIMEOUT_S} s, a device is {status['connection']}, with {count_current_results(device, 'ticket')} of {QUERY_COUNT} "
                        f"queries current and {status['pending_write_count']} pending writes: {status['last_error']}")


run_reproducer(check)
