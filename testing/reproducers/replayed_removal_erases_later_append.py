"""Regression test: a replay never overwrites a later write.

Trigger: one device removes a tag with `array_remove`, and another then adds it again. After a restore, the later write is
replayed first.
Control: the devices replay in the original order.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, wait_for_database

SCHEMA = "CREATE TABLE jobs (id int PRIMARY KEY, tags text[] NOT NULL); INSERT INTO jobs VALUES (1, '{urgent}')"
QUERIES = {"jobs": "-- access: public\nSELECT id, tags FROM jobs ORDER BY id"}
MUTATIONS = {"remove_tag": "-- access: public\nUPDATE jobs SET tags = array_remove(tags, :tag) WHERE id = :id",
             "add_tag": "-- access: public\nUPDATE jobs SET tags = array_append(tags, :tag) WHERE id = :id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    devices = [cluster.open_device("jobs", owner_id=owner_id) for owner_id in (1, 2)]
    backup_directory = create_base_backup(cluster)
    for device, mutation in zip(devices, MUTATIONS, strict=True):
        device.run_mutation(mutation, id=1, tag="urgent")
        device.wait_until_settled()
        device.set_online(False)
    assert cluster.run_sql("SELECT tags FROM jobs") == "{urgent}"

    restore_base_backup(cluster, backup_directory)
    for device in reversed(devices) if has_trigger else devices:
        device.set_online(True)
        wait_for_database(cluster, device)
    tags = cluster.run_sql("SELECT tags FROM jobs")
    require_promise("urgent" in tags, f"the tags are {tags}, although the last confirmed write added urgent; "
                    f"rejections: {[list_rejection_codes(device) for device in devices]}")


run_reproducer(check)
