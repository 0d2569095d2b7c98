"""P1, P4, B3: a backlog of 500 writes that name attachments is decided, and the lists settle.

The device has not downloaded the files, so the proof of each is a gallery query whose arguments have 17 kB.

Control: the backlog has 450 writes.
"""

from harness import run_reproducer
from limits_finds_support import get_photo_hash, get_photo_id, require_writes_are_decided, start_photo_cluster

PHOTO_COUNT = 1000


def check(cluster, has_trigger):
    start_photo_cluster(cluster, 1, PHOTO_COUNT)
    device = cluster.open_device("notes")
    device.subscribe("selected_photos", ids=[get_photo_id(index) for index in range(PHOTO_COUNT)])
    device.wait_for_status("selected_photos", "current")
    device.set_online(False)
    write_count = 500 if has_trigger else 450
    for index in range(write_count):
        device.run_mutation("add_to_report", id=index, hash=get_photo_hash(index))
    cluster.run_sql("UPDATE notes SET body = 'changed'")
    device.set_online(True)
    require_writes_are_decided(device)
    cluster.wait_for_value("SELECT count(*) FROM report_photos", write_count)


run_reproducer(check)
