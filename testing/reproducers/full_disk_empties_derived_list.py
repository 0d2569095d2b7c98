"""While a full disk makes a large set's updates fail, its derived lists keep their rows.

Control: the disk is not full.
"""

import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from offline_support import SmallDisk

QUERIES = {"all_tickets": TICKET_QUERIES["all_tickets"], "ticket_search": "SELECT id, title FROM all_tickets WHERE id <= 5 ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA.replace("1, 60", "1, 12000"), QUERIES, TICKET_MUTATIONS)
    disk = SmallDisk(cluster)
    device = disk.open_device("all_tickets")
    device.subscribe("ticket_search")
    device.wait_for_status("ticket_search", "current")
    start_index = len(device.events)
    if has_trigger:
        disk.fill_disk()
    for _ in range(3):
        cluster.run_sql("UPDATE tickets SET title = md5(title) WHERE id % 50 = 9")
        time.sleep(3)
    assert all(len(result["rows"]) == 12000 for result in device.list_results("all_tickets", start_index))
    history = [(result["status"], len(result["rows"])) for result in device.list_results("ticket_search", start_index)]
    require_promise(all(row_count == 5 for _, row_count in history), f"expected 5 rows throughout, got (status, row count) {history}")


run_reproducer(check)
