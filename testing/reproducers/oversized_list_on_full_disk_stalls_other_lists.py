"""A list that does not fit on a full disk keeps no other list from being current.

Control: the disk is not full.
"""

import time

from clients_support import poll_until
from harness import TICKET_QUERIES, require_promise, run_reproducer
from offline_support import SmallDisk

QUERIES = {**TICKET_QUERIES, "notes": "SELECT id, note FROM tickets WHERE owner_id = :auth_owner_id ORDER BY id LIMIT 60"}


def check(cluster, has_trigger):
    cluster.start(queries=QUERIES)
    disk = SmallDisk(cluster, size_mb=24)
    device = disk.open_device("next_tickets")
    device.subscribe("notes")
    device.wait_until_settled()
    if has_trigger:
        disk.fill_disk()
    cluster.run_sql("BEGIN; UPDATE tickets SET note = repeat('x', 80000); UPDATE tickets SET owner_id = 2 WHERE id = 1; COMMIT")
    wrong_at = time.monotonic()

    def is_current_for_5_s():
        nonlocal wrong_at
        if device.last_results["next_tickets"]["status"] != "current" or 1 in device.get_ids("next_tickets"):
            wrong_at = time.monotonic()
        return time.monotonic() > wrong_at + 5

    is_current = poll_until(is_current_for_5_s, 35)
    connection_count = sum(event.get("connection") == "connected" for event in device.events)
    require_promise(is_current, f"the small list is not current: it has {device.get_ids('next_tickets')} after {connection_count} connections, "
                                f"and the large one is {device.last_results['notes']['status']}")


run_reproducer(check)
