"""AT1, EN1: after one sector of the cached attachments is damaged, a device without unsent files can add files again.

Control: no sector is damaged.
"""

import os
import signal
from pathlib import Path

from clients_finds_support import add_photo, download_file, start_application, try_add_file, wait_for_uploads
from harness import require_promise, run_reproducer

PAGE_SIZE = 16384
# The schema, the root of the table `chunks`, and the root of its index.
PAGE_INDEXES = [0, 5, 6]


def check(cluster, has_trigger):
    start_application(cluster)
    author = cluster.open_device("my_photos")
    hashes = [add_photo(author, photo_id, 20_000)[0] for photo_id in range(5)]
    wait_for_uploads(author)
    failures = []
    for page_index in PAGE_INDEXES:
        device = cluster.open_device("my_photos")
        assert all(download_file(device, file_hash) == "stored" for file_hash in hashes)
        device.stop(signal.SIGTERM)
        if has_trigger:
            with Path(f"{device.store_path}-attachments").open("r+b") as file:
                file.seek(page_index * PAGE_SIZE)
                file.write(bytes(4096))
        device.start()
        for _ in range(3):
            reply = try_add_file(device, os.urandom(2000))
            device.restart()
        if "error" in reply:
            failures.append(f"page {page_index}: {reply['error']['code']}")
    require_promise(not failures, f"after three openings, add_attachment still fails: {failures}")


run_reproducer(check)
