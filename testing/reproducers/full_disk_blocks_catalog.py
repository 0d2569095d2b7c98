"""A device on a full disk that receives a newly deployed catalog keeps synchronizing, and drops a reassigned row.

Control: no catalog is deployed while the device is stopped.
"""

import signal

from harness import TICKET_QUERIES, BrokenPromise, run_reproducer
from offline_support import SmallDisk


def check(cluster, has_trigger):
    cluster.start()
    disk = SmallDisk(cluster)
    device = disk.open_device("next_tickets")
    device.stop(signal.SIGTERM)
    disk.fill_disk()
    if has_trigger:
        cluster.deploy_application({**TICKET_QUERIES, "ticket_ids": "SELECT id FROM tickets WHERE owner_id = :auth_owner_id"})
    cluster.run_sql("UPDATE tickets SET owner_id = 2 WHERE id = 1")
    cluster.wait_for_nodes()
    device.start()
    try:
        device.wait_until_settled()
    except AssertionError as error:
        raise BrokenPromise(f"{error}; it shows the ids {device.get_ids('next_tickets')}, of which 1 is reassigned; "
                            f"last_error is {device.get_status()['last_error']!r}") from error


run_reproducer(check)
