"""An offline device with a full disk and 100 kB of pending writes still has its large set after a restart.

Nothing needs space after the restart, and most of the reserve is unused. Control: the disk is not full.
"""

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer, wait_until
from offline_support import SmallDisk


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA.replace("1, 60", "1, 12000"), TICKET_QUERIES, TICKET_MUTATIONS)
    disk = SmallDisk(cluster)
    device = disk.open_device("all_tickets")
    device.set_online(False)
    if has_trigger:
        disk.fill_disk()
    for number in range(1, 21):
        device.run_mutation("set_note", id=number, note="x" * 5000)
    assert device.last_results["all_tickets"]["row_count"] == 12000
    device.subscriptions.clear()
    device.restart("--offline")
    # An application draws its first screen before it subscribes to a large set.
    wait_until(lambda: not device.get_status()["has_background_work"], "the device is idle")
    device.subscribe("all_tickets")
    result = device.last_results["all_tickets"]
    require_promise(result["row_count"] == 12000, f"after the restart the set is {result['status']} with {result['row_count']} of 12000 rows; "
                                                  f"the reserve has {disk.run_shell('stat -c %s store-reserve')} bytes")


run_reproducer(check)
