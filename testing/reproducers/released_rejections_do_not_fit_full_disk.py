"""After an upgrade on a full disk, a device stores the rejections of the large writes that the last release has saved.

Control: this version has saved the writes.
"""

import os

from clients_support import poll_until
from harness import Device, require_promise, run_reproducer, wait_until
from offline_support import SmallDisk

WRITE_COUNT = 80


def check(cluster, has_trigger):
    node = cluster.start()
    disk, device = SmallDisk(cluster, size_mb=24), Device(cluster, 1, cluster.create_token(1))
    arguments = ["device", "--store", disk.mount_point / "store", "--url", node.url, "--token", device.token]
    device.get_command = lambda: [*disk.wrapper, os.environ["MUSTER_RELEASE"] if has_trigger else "muster", *arguments]
    device.start()
    device.subscribe("next_tickets")
    device.wait_until_settled()
    wait_until(lambda: not device.get_status()["has_background_work"], "the reserve is full")
    device.set_online(False)
    for _ in range(WRITE_COUNT):
        device.run_mutation("set_note", id=2, note="x" * 100_000)
    disk.fill_disk()
    while device.try_request("mutate", mutation="set_note", args={"id": 2, "note": "y" * 20_000}).get("ok"):
        pass
    device.stop()
    disk.fill_disk()
    cluster.run_sql("UPDATE tickets SET owner_id = 2 WHERE id = 2")
    device.get_command = lambda: [*disk.wrapper, "muster", *arguments]
    device.start()
    is_decided = poll_until(lambda: device.get_status()["pending_write_count"] == 0, 30)
    status = device.get_status()
    require_promise(is_decided, f"{status['pending_write_count']} writes are still pending, the list has {device.get_ids('next_tickets')}, "
                                f"and last_error is {status['last_error']}")


run_reproducer(check)
