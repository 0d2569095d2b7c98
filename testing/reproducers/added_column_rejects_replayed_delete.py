"""Regression test: a replayed delete is `superseded` with no other writer, if a column was added after an earlier replay changed its row.

Promise: a replayed write is applied over a value from the backup or from an earlier replay.
Control: the column is added before the first replay.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, wait_for_database

MIGRATION_SQL = "ALTER TABLE tickets ADD IF NOT EXISTS reference text"


def check(cluster, has_trigger):
    cluster.start()
    first_device, second_device = [cluster.open_device("all_tickets", token=cluster.create_token(1, subject)) for subject in ("other", "user1")]
    backup_directory = create_base_backup(cluster)
    first_device.run_mutation("rename_ticket", id=1, title="renamed")
    first_device.wait_until_settled()
    second_device.run_mutation("delete_ticket", id=1)
    wait_for_database(cluster, second_device)
    for device in (first_device, second_device):
        device.set_online(False)
    restore_base_backup(cluster, backup_directory)
    if not has_trigger:
        cluster.run_sql(MIGRATION_SQL)
    first_device.set_online(True)
    cluster.wait_for_value("SELECT title FROM tickets WHERE id = 1", "renamed")
    cluster.run_sql(MIGRATION_SQL)
    second_device.set_online(True)
    wait_for_database(cluster, second_device)
    require_promise(not second_device.get_rejections(), f"an uncontested replay is rejected: {list_rejection_codes(second_device)}")


run_reproducer(check)
