"""AT1, WR2: a file that is refused because it is too large for the disk leaves room for later ones.

Control: the file fits, and the application removes it.
"""

import os

from clients_finds_support import start_application, try_add_file
from harness import poll_until, require_promise, run_reproducer
from offline_support import SmallDisk


def check(cluster, has_trigger):
    start_application(cluster)
    disk = SmallDisk(cluster, size_mb=40)
    device = disk.open_device("my_photos")
    path = cluster.directory / "video"
    path.write_bytes(os.urandom(50_000_000 if has_trigger else 20_000_000))
    reply = device.try_request("add_attachment", path=str(path))
    if has_trigger:
        assert reply["error"]["code"] == "store_full", reply
    else:
        device.send_request("remove_attachment", hash=reply["attachment"]["hash"])

    def get_used_size():
        return int(disk.run_shell("cat store-attachments* | wc -c"))

    poll_until(lambda: get_used_size() < 5_000_000, 30)
    used_size, reply = get_used_size(), try_add_file(device, os.urandom(1_000_000))
    require_promise("ok" in reply, f"30 s after the refusal, the attachment files have {used_size} bytes, and a photo of 1 MB gives {reply}")


run_reproducer(check)
