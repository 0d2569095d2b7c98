"""After a crash at any fsync of a change of claims, a decided write's copy of a row of the lost claim leaves the store's files.

Control: the device is killed after the erasure.
"""

from harness import TICKET_SCHEMA, poll_until, require_promise, run_reproducer
from store_fault_support import has_text, iterate_crashes

SECRET = "confidential_title"


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA + f"UPDATE tickets SET title = '{SECRET}';")
    original = cluster.open_device("all_tickets", token=cluster.create_token(1, subject="user"))
    original.run_mutation("add_quantity", id=1, amount=1)
    original.wait_until_settled()
    original.stop()
    assert has_text(original, SECRET)

    original.token = cluster.create_token(2, subject="user")
    for sync_number, device in iterate_crashes(original, SECRET, has_trigger):
        device.start()
        require_promise(poll_until(lambda device=device: not has_text(device, SECRET), 30),
                        f"after a crash at fsync {sync_number} and a restart, the store still has a row of owner 1")
        device.stop()


run_reproducer(check)
