"""EN4, EN6: signing out erases the cached attachments, also if one of them is damaged and the device has an unsent file.

Control: no sector is damaged.
"""

import os
import signal
from pathlib import Path

from clients_finds_support import add_file, download_file, start_application, wait_for_uploads
from harness import require_promise, run_reproducer

PAGE_SIZE, FILE_COUNT = 16384, 12


def check(cluster, has_trigger):
    start_application(cluster)
    author = cluster.open_device("my_photos")
    contents = [b"confidential%03d " % index * 800 for index in range(FILE_COUNT)]
    hashes = [add_file(author, content) for content in contents]
    for photo_id, file_hash in enumerate(hashes):
        author.run_mutation("add_photo", id=photo_id, hash=file_hash)
    wait_for_uploads(author)
    device = cluster.open_device("my_photos")
    assert all(download_file(device, file_hash) == "stored" for file_hash in hashes)
    add_file(device, os.urandom(20_000))
    device.stop(signal.SIGTERM)
    path = Path(f"{device.store_path}-attachments")
    if has_trigger:
        offset = path.read_bytes().index(contents[0][:64]) // PAGE_SIZE * PAGE_SIZE
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(bytes(4096))
    device.start()
    reply = device.try_request("sign_out")
    device.token = None
    for _ in range(2):
        device.restart()
        device.wait_until_idle()
    connection = device.get_status()["connection"]
    device.stop(signal.SIGTERM)
    stored = b"".join(file.read_bytes() for file in cluster.directory.glob(f"{device.store_path.name}*"))
    count = sum(content[:4000] in stored for content in contents)
    require_promise(count == 0, f"two openings after signing out, the store is {connection} and has {count} of {FILE_COUNT} cached files; sign_out gave {reply}")


run_reproducer(check)
