#!/usr/bin/env python3
"""A crash between storing a rejection and storing its checkpoint removes a shown, confirmed row that has an accepted edit.

The script kills the device when its log of writes changes, and repeats that until it has hit the interval between the two.

Control: the first write is accepted too.
"""

import time
from pathlib import Path

from harness import TICKET_SCHEMA, require_promise, run_reproducer

ATTEMPT_COUNT = 40


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA + "ALTER TABLE tickets ADD CHECK (quantity >= 0)")
    device = cluster.open_device("all_tickets")
    log_path = Path(f"{device.store_path}-wal")
    for attempt in range(ATTEMPT_COUNT):
        device.set_online(False)
        device.run_mutation("add_quantity", id=1, amount=-1 if has_trigger else 1)
        device.run_mutation("rename_ticket", id=1, title=f"edit {attempt}")
        device.set_online(True)
        modified_at, deadline = log_path.stat().st_mtime_ns, time.monotonic() + 0.5
        while log_path.stat().st_mtime_ns == modified_at and time.monotonic() < deadline:
            pass
        time.sleep(attempt % 5 / 5000)
        device.restart("--offline")
        require_promise(1 in device.get_ids("all_tickets"), f"the edited row is missing after crash {attempt + 1}")
        device.set_online(True)
        device.wait_until_settled()


run_reproducer(check)
