"""AT3: a file named by a pending write is never deleted. One damaged file does not take the intact ones from an offline device.

One sector of one of 8 cached files is zeroed, and the application reads that file offline.
Control: no sector is damaged.
"""

import signal
from pathlib import Path

from clients_finds_support import add_photo, download_file, get_file_state, start_application, wait_for_uploads
from harness import require_promise, run_reproducer

PAGE_SIZE = 16384


def check(cluster, has_trigger):
    start_application(cluster)
    author = cluster.open_device("my_photos")
    contents = dict(add_photo(author, photo_id, 200_000) for photo_id in range(8))
    wait_for_uploads(author)
    device = cluster.open_device("my_photos")
    assert all(download_file(device, file_hash) == "stored" for file_hash in contents)
    damaged_hash, named_hash, *other_hashes = contents
    device.set_online(False)
    device.run_mutation("add_photo", id=100, hash=named_hash)
    device.stop(signal.SIGTERM)
    path = Path(f"{device.store_path}-attachments")
    if has_trigger:
        offset = path.read_bytes().index(contents[damaged_hash][100_000:100_016]) // PAGE_SIZE * PAGE_SIZE
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(bytes(4096))
    device.start("--offline")
    device.try_request("read_attachment", hash=damaged_hash, offset=0)
    device.wait_until_idle()
    states = [get_file_state(device, file_hash) for file_hash in [named_hash, *other_hashes]]
    require_promise(set(states) == {"stored"}, f"the pending write's intact file is {states[0]}, and the other intact ones are {states[1:]}")


run_reproducer(check)
