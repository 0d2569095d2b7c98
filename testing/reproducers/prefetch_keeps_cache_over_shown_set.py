"""B1, AT3, FLT-4: on a full disk, cached attachments give way before a shown list does, also if the application keeps prefetching them.

Control: the application does not prefetch.
"""

import os
import time

from clients_finds_support import QUERIES, SCHEMA, add_photo, get_file_state, start_application, wait_for_uploads
from harness import require_promise, run_reproducer
from offline_support import SmallDisk

FILE_COUNT, FILE_SIZE, WRITE_COUNT, ROW_COUNT = 8, 1_500_000, 30, 40_000
PARTS = f"""
CREATE TABLE parts (id int PRIMARY KEY, owner_id int NOT NULL, name text NOT NULL);
INSERT INTO parts SELECT n, 1, md5(n::text) FROM generate_series(1, {ROW_COUNT}) n;
"""


def check(cluster, has_trigger):
    start_application(cluster, SCHEMA + PARTS, {**QUERIES, "parts": "SELECT id, name FROM parts WHERE owner_id = :auth_owner_id ORDER BY id"})
    disk = SmallDisk(cluster, size_mb=28)
    device = disk.open_device("my_photos")
    device.subscribe("parts")
    device.wait_for_status("parts", "current")
    device.wait_until_idle()
    hashes = [add_photo(device, photo_id, FILE_SIZE)[0] for photo_id in range(FILE_COUNT)]
    wait_for_uploads(device)
    device.set_online(False)
    # A file that was used within 5 s is not evicted.
    time.sleep(6)
    disk.fill_disk()
    replies = []
    for _ in range(WRITE_COUNT):
        if has_trigger:
            device.send_request("prefetch_attachments", hashes=[row["hash"] for row in device.get_rows("my_photos")])
        replies.append(device.try_request("mutate", mutation="set_caption", args={"id": 1, "caption": os.urandom(50_000).hex()}))
    failure_count = sum("error" in reply for reply in replies)
    cached_count = sum(get_file_state(device, file_hash) == "stored" for file_hash in hashes)
    result = device.last_results["parts"]
    require_promise((failure_count, result["row_count"]) == (0, ROW_COUNT),
                    f"the list is {result['status']} with {result['row_count']} of {ROW_COUNT} rows, and {failure_count} of {WRITE_COUNT} "
                    f"writes of 100 kB failed, while {cached_count} of {FILE_COUNT} files of {FILE_SIZE} bytes stayed in the cache")


run_reproducer(check)
