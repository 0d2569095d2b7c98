"""EN4, EN6: signing out erases a file that the server has, also if the user has picked it again in a form that was cancelled.

Control: the file is added once.
"""

import signal

from clients_finds_support import add_file, start_application, wait_for_uploads
from harness import require_promise, run_reproducer

CONTENT = b"confidential" * 1000


def check(cluster, has_trigger):
    start_application(cluster)
    device = cluster.open_device("my_photos")
    device.run_mutation("add_photo", id=1, hash=add_file(device, CONTENT))
    wait_for_uploads(device)
    if has_trigger:
        add_file(device, CONTENT)
    device.send_request("sign_out")
    upload_count = device.get_status()["pending_upload_count"]
    device.stop(signal.SIGTERM)
    names = [path.name for path in cluster.directory.glob(f"{device.store_path.name}*") if b"confidential" in path.read_bytes()]
    require_promise(not names, f"after signing out with {upload_count} unsent attachments, the file's bytes are in {names}")


run_reproducer(check)
