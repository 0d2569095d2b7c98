"""A pending edit is rejected if another device's replay has produced its version without a guard, although no edit was lost.

Control: that replay has a guard, and the one without a guard is the editing device's own.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer
from version_support import MUTATIONS, NOTE_ID, QUERIES, SCHEMA


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    other_device, device = cluster.open_device("notes"), cluster.open_device("notes", token=cluster.create_token(1, "editor"))
    backup_directory = create_base_backup(cluster)
    if has_trigger:
        other_device.run_mutation("touch_note", id=NOTE_ID)
    else:
        other_device.run_mutation("edit_note", id=NOTE_ID, revision=1)
    other_device.wait_until_settled()
    device.run_mutation("touch_note", id=NOTE_ID)
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("edit_note", id=NOTE_ID, revision=3)
    restore_with_other_writer(cluster, backup_directory, other_device, "")
    device.set_online(True)
    device.wait_until_settled()
    require_promise(not device.get_rejections(), f"an uncontested edit is rejected: {list_rejection_codes(device)}")


run_reproducer(check, known_failure="an uncontested edit is rejected")
