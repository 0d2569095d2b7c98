"""If a second restore brings a write back, the device withdraws its report, also after a sign-out.

An older backup is restored, and the replay is rejected as `superseded`. The user signs out and in, which keeps the
report. A newer backup that has the write is then restored.

Control: the user does not sign out.
"""

import time

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, wait_for_verdicts


def check(cluster, has_trigger):
    cluster.start()
    device = cluster.open_device("all_tickets")
    older_backup_directory = create_base_backup(cluster, "older_backup")
    device.run_mutation("rename_ticket", id=1, title="device")
    device.wait_until_settled()
    newer_backup_directory = create_base_backup(cluster, "newer_backup")
    device.set_online(False)

    restore_base_backup(cluster, older_backup_directory)
    cluster.run_sql("UPDATE tickets SET title = 'other_writer' WHERE id = 1")
    device.set_online(True)
    wait_for_verdicts(device)
    assert list_rejection_codes(device) == [("rename_ticket", "superseded")], list_rejection_codes(device)
    if has_trigger:
        device.send_request("sign_out")
        device.send_request("set_token", token=device.token)
        device.wait_until_settled()

    restore_base_backup(cluster, newer_backup_directory)
    wait_for_verdicts(device)
    time.sleep(3)
    title, rejections = cluster.run_sql("SELECT title FROM tickets WHERE id = 1"), list_rejection_codes(device)
    require_promise((title == "device") != bool(rejections), f"the title is {title!r}, and the device reports {rejections}")


run_reproducer(check)
