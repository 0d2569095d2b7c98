"""Reads that fail with EIO during one opening of an offline device cost none of its intact lists.

Control: no read fails.
"""

import signal

from harness import require_promise, run_reproducer
from store_fault_support import iterate_read_failures


def check(cluster, has_trigger):
    cluster.start()
    original = cluster.open_device("all_tickets")
    original.set_online(False)
    original.run_mutation("rename_ticket", id=1, title="edited")
    expected_rows = original.get_rows("all_tickets")
    original.stop(signal.SIGTERM)

    for fault, device in iterate_read_failures(original, {"op": "subscribe", "query": "all_tickets"}, has_trigger):
        device.start("--offline")
        device.subscribe("all_tickets")
        rows, status = device.get_rows("all_tickets"), device.last_results["all_tickets"]["status"]
        require_promise(rows == expected_rows, f"after {fault}, the next opening shows {status} with {len(rows)} rows")
        device.stop()


run_reproducer(check)
