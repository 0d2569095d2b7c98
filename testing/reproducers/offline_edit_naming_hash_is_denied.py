"""P1, AT2: an offline edit may name its row's unchanged hash after an earlier pending write has moved the row to another list.

The device has not downloaded the file.

Control: the first write has its verdict before the second is made.
"""

from clients_finds_support import MUTATIONS, OWN_PHOTO, SCHEMA, add_photo, start_application, wait_for_uploads
from database_support import list_rejection_codes
from harness import require_promise, run_reproducer

ARCHIVE_COLUMN = "ALTER TABLE photos ADD is_archived boolean NOT NULL DEFAULT true;"
OWN_PHOTOS = "SELECT id, hash, caption FROM photos WHERE owner_id = :auth_owner_id"
QUERIES = {"archived_photos": f"{OWN_PHOTOS} AND is_archived ORDER BY id", "open_photos": f"{OWN_PHOTOS} AND NOT is_archived ORDER BY id"}


def check(cluster, has_trigger):
    start_application(cluster, SCHEMA + ARCHIVE_COLUMN, QUERIES, {**MUTATIONS, "reopen_photo": f"UPDATE photos SET is_archived = false {OWN_PHOTO}"})
    author = cluster.open_device()
    file_hash, _ = add_photo(author, 1)
    wait_for_uploads(author)
    device = cluster.open_device(*QUERIES)
    device.set_online(not has_trigger)
    device.run_mutation("reopen_photo", id=1)
    if not has_trigger:
        device.wait_until_settled()
    device.run_mutation("save_photo", id=1, hash=file_hash, caption="edited")
    device.set_online(True)
    device.wait_until_settled()
    caption = cluster.run_sql("SELECT caption FROM photos")
    require_promise(caption == "edited", f"the caption is {caption!r}, expected 'edited'; rejections: {list_rejection_codes(device)}")


run_reproducer(check)
