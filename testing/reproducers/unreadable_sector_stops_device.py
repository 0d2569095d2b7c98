"""A device whose confirmed data has a sector that fails with EIO until it is rewritten pushes its write, and gets its list again.

Each page is tried in turn. Control: no read fails.
"""

import signal
from pathlib import Path

from harness import poll_until, require_promise, run_reproducer
from store_fault_support import iterate_copies, start_with_faults

PAGE_SIZE = 4096


def check(cluster, has_trigger):
    cluster.start()
    original = cluster.open_device("all_tickets")
    original.set_online(False)
    original.run_mutation("rename_ticket", id=1, title="edited")
    original.stop(signal.SIGTERM)

    offsets = range(0, Path(f"{original.store_path}-confirmed").stat().st_size, PAGE_SIZE) if has_trigger else [-1]
    for offset, device in zip(offsets, iterate_copies(original)):
        start_with_faults(device, BAD_INODE=Path(f"{device.store_path}-confirmed").stat().st_ino, BAD_OFFSET=offset)
        reply = device.try_request("subscribe", query="all_tickets")
        require_promise(reply.get("ok"), f"with a bad sector at {offset}, subscribing fails: {reply}")
        device.subscriptions["all_tickets"] = {}

        def is_synced(device=device):
            return device.get_status()["is_synced"] and not device.find_difference("all_tickets")
        require_promise(poll_until(is_synced, 60), f"with a bad sector at {offset}, the status is {device.get_status()}")
        device.stop()


run_reproducer(check)
