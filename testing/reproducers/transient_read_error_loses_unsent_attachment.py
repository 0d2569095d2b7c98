"""Reads that fail with EIO during one opening do not make a device give up the only, intact copy of a saved write's file.

Control: no read fails.
"""

import signal

from clients_finds_support import add_photo, get_file_state, start_application
from harness import require_promise, run_reproducer
from store_fault_support import iterate_read_failures


def check(cluster, has_trigger):
    start_application(cluster)
    original = cluster.open_device("my_photos")
    original.set_online(False)
    file_hash, _ = add_photo(original, 1, 50_000)
    original.stop(signal.SIGTERM)

    for fault, device in iterate_read_failures(original, {"op": "read_attachment", "hash": file_hash, "offset": 0}, has_trigger):
        device.start("--offline")
        is_readable = device.try_request("read_attachment", hash=file_hash, offset=0).get("data")
        require_promise(is_readable and device.get_status()["pending_upload_count"] == 1,
                        f"after {fault} and a restart, the file is {get_file_state(device, file_hash)}")
        device.stop()


run_reproducer(check)
