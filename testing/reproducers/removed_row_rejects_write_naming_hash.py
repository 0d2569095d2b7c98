"""AT2, P1: an offline write may name a hash that its device was shown, also if another writer has deleted that row meanwhile.

The device has not downloaded the file. Control: the row stays.
"""

from clients_finds_support import add_photo, start_application, wait_for_uploads
from harness import require_promise, run_reproducer


def check(cluster, has_trigger):
    start_application(cluster)
    author = cluster.open_device()
    file_hash, _ = add_photo(author, 1)
    wait_for_uploads(author)
    device = cluster.open_device("my_photos")
    device.set_online(False)
    device.run_mutation("add_photo", id=2, hash=file_hash)
    if has_trigger:
        cluster.run_sql("DELETE FROM photos")
    device.set_online(True)
    device.wait_until_settled()
    codes = [rejection["code"] for rejection in device.get_rejections()]
    require_promise(not codes, f"the write is rejected: {codes}")


run_reproducer(check, known_failure="the write is rejected: ['attachment_denied']")
