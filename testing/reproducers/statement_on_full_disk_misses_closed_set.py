"""Rows that a statement on a full disk has brought into a list stay when the large set that had them is closed.

The list was confirmed after the set. Control: the disk is not full.
"""

from flagged_items_support import MUTATIONS, QUERIES, SCHEMA
from harness import require_promise, run_reproducer, wait_until
from offline_support import SmallDisk


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    disk = SmallDisk(cluster, size_mb=30)
    device = disk.open_device("flagged_items")
    device.subscribe("first_items")
    device.wait_for_status("first_items", "current")
    device.unsubscribe("first_items")
    cluster.run_sql("UPDATE items SET is_flagged = true WHERE id = 3000")
    wait_until(lambda: device.get_ids("flagged_items") == [3000], "the list is ahead of the set")
    device.set_online(False)
    device.subscribe("first_items")
    wait_until(lambda: not device.get_status()["has_background_work"], "the set is indexed")
    if has_trigger:
        disk.fill_disk()
    device.run_mutation("flag_items", last_id=600)
    shown_ids = [device.get_ids("flagged_items")]
    device.unsubscribe("first_items")
    device.get_status()
    shown_ids.append(device.get_ids("flagged_items"))
    device.restart("--offline")
    shown_ids.append(device.get_ids("flagged_items"))
    # The rows of an older set push no confirmed row beyond the LIMIT.
    require_promise(shown_ids == [[1, 2, 3, 3000]] * 3, f"after the write, the set's closing and a restart, the list had {shown_ids}")
    device.subscribe("first_items")
    device.wait_for_status("first_items", "stale")
    require_promise([row["is_flagged"] for row in device.get_rows("first_items")] == [True] * 2, "the reopened set lacks the statement")


run_reproducer(check)
