"""A write that a nearly full disk accepts survives a crash that is followed by damage to the write-ahead log.

The store has no reserve, and the disk has room for one copy of the larger write but not for two. Control: the log stays intact.
"""

import signal

from harness import require_promise, run_reproducer
from offline_support import SmallDisk


def check(cluster, has_trigger):
    cluster.start()
    disk = SmallDisk(cluster)
    device = disk.open_device("next_tickets")
    device.stop(signal.SIGTERM)
    disk.run_shell("rm store-reserve")
    disk.fill_disk()
    disk.run_shell("truncate --size=-240K filler")
    device.start("--offline")
    saved_sizes = {}
    for ticket_id, size in enumerate([150_000, 1000], start=1):
        if device.try_request("mutate", mutation="rename_ticket", args={"id": ticket_id, "title": "x" * size}).get("ok"):
            saved_sizes[ticket_id] = size
        device.stop()
        if has_trigger:
            disk.run_shell("test ! -s store-wal || printf damage | dd of=store-wal conv=notrunc")
        device.start("--offline")
    assert saved_sizes, "no write was saved"
    disk.run_shell("rm filler")
    device.set_online(True)
    device.wait_until_settled()
    for ticket_id, size in saved_sizes.items():
        require_promise(cluster.run_sql(f"SELECT length(title) FROM tickets WHERE id = {ticket_id}") == str(size),
                        f"the saved write of {size} bytes is not applied; the rejections are {[item['code'] for item in device.get_rejections()]}")


run_reproducer(check)
