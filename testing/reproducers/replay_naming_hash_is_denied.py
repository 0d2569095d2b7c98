"""ST10, P1: after a restore, a replayed write may name a hash to which an earlier write of the same push gives the right.

A technician claims a photo row, and then saves its form with the unchanged hash, without downloading the file. A restore loses both writes.

Control: the device has downloaded the file, so its proof is the content.
"""

from clients_finds_support import MUTATIONS, add_photo, download_file, restore_database, start_application, wait_for_uploads
from database_support import list_rejection_codes
from harness import poll_until, require_promise, run_reproducer
from operator_support import create_base_backup

CLAIM_PHOTO = "-- unrestricted: photos\nUPDATE photos SET owner_id = :auth_owner_id WHERE id = :id AND owner_id = 0"


def check(cluster, has_trigger):
    start_application(cluster, mutations={**MUTATIONS, "claim_photo": CLAIM_PHOTO})
    office = cluster.open_device(owner_id=0)
    file_hash, _ = add_photo(office, 1)
    wait_for_uploads(office)
    office.stop()
    device = cluster.open_device("my_photos")
    backup_directory = create_base_backup(cluster)
    device.run_mutation("claim_photo", id=1)
    device.wait_until_settled()
    assert has_trigger or download_file(device, file_hash) == "stored"
    device.run_mutation("save_photo", id=1, hash=file_hash, caption="confirmed")
    device.wait_until_settled()
    device.assert_no_rejection()

    def get_row():
        return cluster.run_sql("SELECT owner_id, caption FROM photos")

    assert get_row() == "1|confirmed", get_row()
    restore_database(cluster, backup_directory, [device])
    poll_until(lambda: get_row() == "1|confirmed" or device.get_rejections(), 30)
    require_promise(get_row() == "1|confirmed", f"the row is {get_row()!r}, expected '1|confirmed'; rejections: {list_rejection_codes(device)}")


run_reproducer(check)
