"""The erasure of a revoked device, which a crash at any fsync interrupts, continues at the next opening, also offline.

Control: the device is killed after the erasure.
"""

from clients_finds_support import add_file, start_application, wait_for_uploads
from harness import poll_until, require_promise, run_reproducer
from operator_support import run_muster
from store_fault_support import has_text, iterate_crashes

SECRET = "confidential_caption"


def check(cluster, has_trigger):
    start_application(cluster)
    original = cluster.open_device("my_photos")
    file_hash = add_file(original, b"photo" * 100)
    original.run_mutation("add_photo", id=1, hash=file_hash)
    original.run_mutation("set_caption", id=1, caption=SECRET)
    wait_for_uploads(original)
    original.wait_until_settled()
    original.stop()
    run_muster(cluster, "revoke", "--subject", "user1")
    cluster.wait_for_nodes()

    erased_count = 0
    for sync_number, device in iterate_crashes(original, SECRET, has_trigger):
        device.start("--offline")
        device.subscribe("my_photos")
        if not device.get_rows("my_photos"):
            erased_count += 1
            prefix = f"after a crash at fsync {sync_number}, the list is erased, but"
            require_promise(poll_until(lambda device=device: not has_text(device, SECRET), 30), f"{prefix} the files keep a row")
            require_promise(not device.try_request("read_attachment", hash=file_hash, offset=0).get("data"), f"{prefix} the attachment can be read")
        device.stop()
    assert erased_count, "the device never received the revocation"


run_reproducer(check)
