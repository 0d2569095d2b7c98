"""Regression test: after a restore, an edit is rejected if an older list shows the version that the device's previous write produces.

Control: the device does not open that list.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, wait_for_database
from version_support import MUTATIONS, NOTE_ID, QUERIES, SCHEMA


def touch_and_edit(device):
    device.run_mutation("touch_note", id=NOTE_ID)
    device.run_mutation("edit_note", id=NOTE_ID, revision=2)


def check(cluster, has_trigger, write_backlog=touch_and_edit):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("notes", "reversed_notes")
    device.unsubscribe("reversed_notes")
    device.restart()
    restore_base_backup(cluster, create_base_backup(cluster))
    cluster.run_sql("INSERT INTO notes VALUES (gen_random_uuid(), 1, 1)")
    device.wait_until_settled()
    device.set_online(False)
    if has_trigger:
        device.subscribe("reversed_notes")
    write_backlog(device)
    device.set_online(True)
    wait_for_database(cluster, device)
    require_promise(not device.get_rejections(), f"an edit of the device's own version is rejected: {list_rejection_codes(device)}")


if __name__ == "__main__":
    run_reproducer(check)
