"""AT3, AT4: on a disk that is smaller than the cache, a download evicts the least recently used files.

Control: the files fill half of the disk.
"""

import time

from clients_finds_support import add_photo, download_file, get_file_state, start_application, wait_for_uploads
from harness import require_promise, run_reproducer
from offline_support import SmallDisk

FILE_SIZE = 3_000_000


def check(cluster, has_trigger):
    start_application(cluster)
    author = cluster.open_device()
    hashes = [add_photo(author, photo_id, FILE_SIZE)[0] for photo_id in range(14 if has_trigger else 5)]
    wait_for_uploads(author)
    device = SmallDisk(cluster, size_mb=30).open_device("my_photos")
    for index, file_hash in enumerate(hashes):
        state = download_file(device, file_hash, timeout_s=60)
        cached_count = sum(get_file_state(device, other_hash) == "stored" for other_hash in hashes)
        require_promise(state == "stored", f"file {index + 1} is {state} after 60 s, and {cached_count} earlier files of {FILE_SIZE} bytes "
                        f"are still cached; last_error is {device.get_status()['last_error']!r}")
        time.sleep(1)


run_reproducer(check)
