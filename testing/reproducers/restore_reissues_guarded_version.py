"""A pending edit whose version guard names a revision that a restore has lost does not overwrite the writer who gets that revision again.

The lost revision is the device's own confirmed edit, which a sign-out has erased. Control: no sign-out.
"""

from guard_support import EDIT_SQL, QUERIES, SCHEMA
from harness import require_promise, run_reproducer
from operator_support import create_base_backup, restore_with_other_writer


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {"edit_note": f"{EDIT_SQL} revision = :seen"})
    device = cluster.open_device("all_notes")
    backup_directory = create_base_backup(cluster)
    device.run_mutation("edit_note", id=1, body="first edit", seen=1)
    device.wait_until_settled()
    if has_trigger:
        device.send_request("sign_out")
        device.send_request("set_token", token=device.token)
        device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("edit_note", id=1, body="second edit", seen=2)
    restore_with_other_writer(cluster, backup_directory, device, "UPDATE notes SET body = 'other writer', revision = revision + 1")
    require_promise(device.get_rows("all_notes")[0]["body"] == "other writer", "the pending edit overwrote a text that its device never saw")


run_reproducer(check)
