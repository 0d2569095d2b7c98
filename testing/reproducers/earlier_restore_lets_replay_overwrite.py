"""The record of an earlier restore's replay does not let a later restore's replay overwrite a newer write.

A first restore replays a write to a ticket whose title is 'ticket'. The title is then changed to 'on_hold', a second
backup is taken, and a device sets the title to 'closed'. After the second restore another writer sets it to 'ticket',
which the replay must not take for an unchanged value.

Control: no first restore, and the replay is rejected as `superseded`.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, wait_for_verdicts


def check(cluster, has_trigger):
    cluster.start()
    device = cluster.open_device("all_tickets")
    first_backup_directory = create_base_backup(cluster, "first_backup")
    device.run_mutation("set_note", id=1, note="note")
    device.wait_until_settled()
    if has_trigger:
        restore_base_backup(cluster, first_backup_directory)
        wait_for_verdicts(device)

    cluster.run_sql("UPDATE tickets SET title = 'on_hold' WHERE id = 1")
    second_backup_directory = create_base_backup(cluster, "second_backup")
    device.run_mutation("rename_ticket", id=1, title="closed")
    device.wait_until_settled()
    device.set_online(False)
    restore_base_backup(cluster, second_backup_directory)
    cluster.run_sql("UPDATE tickets SET title = 'ticket' WHERE id = 1")
    device.set_online(True)
    wait_for_verdicts(device)
    title, rejections = cluster.run_sql("SELECT title FROM tickets WHERE id = 1"), list_rejection_codes(device)
    require_promise(title == "ticket", f"the replay overwrote a later write: the title is {title!r}; rejections: {rejections}")
    return f"(rejections {rejections})"


run_reproducer(check)
