"""WR8, P1: while a query fails for a missing column, a write that names one of its hashes waits, and is not rejected.

Control: the column keeps its name.
"""

from clients_finds_support import add_photo, start_application, wait_for_uploads
from database_support import list_rejection_codes, require_verdicts
from harness import poll_until, require_promise, run_reproducer

QUERIES = {"my_photos": "SELECT id, job_id, hash, caption FROM photos WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    start_application(cluster, queries=QUERIES)
    author = cluster.open_device()
    file_hash, _ = add_photo(author, 1)
    wait_for_uploads(author)
    device = cluster.open_device("my_photos")
    device.set_online(False)
    device.run_mutation("save_photo", id=1, hash=file_hash, caption="edited")
    if has_trigger:
        cluster.run_sql("ALTER TABLE photos RENAME job_id TO order_id")
        cluster.wait_for_nodes()
    device.set_online(True)
    poll_until(lambda: device.get_status()["pending_write_count"] == 0, 5)
    if has_trigger:
        cluster.run_sql("ALTER TABLE photos RENAME order_id TO job_id")
    require_verdicts(device)
    caption = cluster.run_sql("SELECT caption FROM photos")
    require_promise(caption == "edited", f"the caption is {caption!r}, expected 'edited'; rejections: {list_rejection_codes(device)}")


run_reproducer(check)
