"""A device that is restored to a time when its write was accepted reports that the write's replay has since been rejected.

It signs out before it connects, which erases the write, so the report has no name. Control: it does not sign out.
"""

import shutil

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer


def check(cluster, has_trigger):
    cluster.start()
    device = cluster.open_device("all_tickets")
    backup_directory = create_base_backup(cluster)
    device.run_mutation("rename_ticket", id=1, title="confirmed")
    device.wait_until_settled()
    device.stop()
    copy_directory = cluster.directory / "device_backup"
    copy_directory.mkdir()
    for path in cluster.directory.glob(f"{device.store_path.name}*"):
        shutil.copy(path, copy_directory)
    device.start()
    restore_with_other_writer(cluster, backup_directory, device, "UPDATE tickets SET title = 'later' WHERE id = 1")
    cluster.nodes[0].stop()
    device.store_path = copy_directory / device.store_path.name
    device.restart()
    if has_trigger:
        device.send_request("sign_out")
        device.send_request("set_token", token=device.token)
    cluster.nodes[0].start()
    device.wait_until_settled()
    codes = list_rejection_codes(device)
    require_promise(codes == [("", "lost") if has_trigger else ("rename_ticket", "superseded")],
                    f"the write is lost, and the device reports {codes}")
    device.send_request("acknowledge_rejection", mutation_id=1)
    cluster.database.stop()
    cluster.database.start()
    device.run_mutation("add_quantity", id=2, amount=1)
    device.wait_until_settled()
    require_promise(not device.get_rejections(), "a dismissed report has returned in a new epoch")


run_reproducer(check)
