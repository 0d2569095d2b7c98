"""RES4: a replayed write is applied over a value from the backup.

Trigger: after a restore, a migration widens another column, which rewrites the table. The replay of a confirmed edit is
then `superseded`, although nobody has changed a value.
Control: there is no migration.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer


def check(cluster, has_trigger):
    cluster.start()
    device = cluster.open_device("next_tickets")
    backup_directory = create_base_backup(cluster)
    device.run_mutation("rename_ticket", id=1, title="renamed")
    device.wait_until_settled()
    restore_with_other_writer(cluster, backup_directory, device, "ALTER TABLE tickets ALTER quantity TYPE bigint" if has_trigger else "")
    title = cluster.run_sql("SELECT title FROM tickets WHERE id = 1")
    require_promise(title == "renamed", f"the confirmed edit is lost; rejections: {list_rejection_codes(device)}")


run_reproducer(check, known_failure="the confirmed edit is lost")
