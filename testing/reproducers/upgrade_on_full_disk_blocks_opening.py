"""After an upgrade on a full disk, a store with 500 pending writes of 5 kB opens and pushes them.

Control: the disk is not full.
"""

import os

from harness import Device, require_promise, run_reproducer, wait_until
from offline_support import SmallDisk

WRITE_COUNT = 500


def check(cluster, has_trigger):
    node = cluster.start()
    disk, device = SmallDisk(cluster, size_mb=24), Device(cluster, 1, cluster.create_token(1))
    arguments = ["device", "--store", disk.mount_point / "store", "--url", node.url, "--token", device.token]
    device.get_command = lambda: [*disk.wrapper, os.environ["MUSTER_RELEASE"], *arguments]
    device.start()
    device.subscribe("next_tickets")
    device.wait_until_settled()
    wait_until(lambda: not device.get_status()["has_background_work"], "the reserve is full")
    device.set_online(False)
    for _ in range(WRITE_COUNT):
        device.run_mutation("set_note", id=2, note="x" * 5000)
    device.stop()
    if has_trigger:
        disk.fill_disk()
    device.get_command = lambda: [*disk.wrapper, "muster", *arguments]
    device.subscriptions.clear()
    device.start()
    reply = device.try_request("get_status")
    require_promise(reply.get("ok"), f"the store does not open: {reply}")
    cluster.wait_for_value("SELECT length(note) FROM tickets WHERE id = 2", 5000)


run_reproducer(check)
