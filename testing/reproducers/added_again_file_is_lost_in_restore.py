"""AT3, ST10: a device uploads a file that a restore has lost, also if the user has added its bytes a second time.

The backup has the accepted write and lacks the end of its upload.

Control: the file is added once.
"""

from clients_finds_support import add_file, add_photo, get_file_state, restore_database, start_application, wait_for_uploads
from harness import poll_until, require_promise, run_reproducer
from operator_support import create_base_backup


def check(cluster, has_trigger):
    node = start_application(cluster)
    device = cluster.open_device("my_photos")
    node.proxy.upstream_bytes_per_s = 50_000
    file_hash, content = add_photo(device, 1, size=5_000_000)
    device.wait_until_settled()
    backup_directory = create_base_backup(cluster)

    def is_stored():
        return cluster.run_sql(f"SELECT muster.read_attachment('{file_hash}') IS NOT NULL") == "t"

    assert not is_stored(), "the upload has ended before the backup"
    node.proxy.upstream_bytes_per_s = None
    wait_for_uploads(device)
    assert is_stored()
    if has_trigger:
        add_file(device, content)
    restore_database(cluster, backup_directory, [device])
    require_promise(poll_until(is_stored, 30), f"30 s after the restore the server lacks the file, whose state on the device is "
                    f"{get_file_state(device, file_hash)}; is_synced is {device.get_status()['is_synced']}")


run_reproducer(check)
