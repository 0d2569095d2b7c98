"""An uncontested write returns, also if the restored database is dumped and loaded again before its device replays.

Control: there is only one restore.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, run_muster, wait_for_database


def check(cluster, has_trigger):
    node, database = cluster.start(), cluster.database
    device = cluster.open_device("all_tickets")
    backup_directory = create_base_backup(cluster)
    device.run_mutation("delete_ticket", id=1)
    device.wait_until_settled()
    device.set_online(False)
    restore_base_backup(cluster, backup_directory)
    if has_trigger:
        node.stop()
        database.run_tool("pg_dump", "-Fc", "-f", database.directory / "backup.dump", database.url)
        database.run_tool("pg_restore", "--clean", "--if-exists", "-d", database.url, database.directory / "backup.dump")
        run_muster(cluster, "restore", "--no-revocations")
        node.start()
    device.set_online(True)
    wait_for_database(cluster, device)
    codes = list_rejection_codes(device)
    require_promise(not codes, f"nobody else wrote the row, and the rejections are {codes}")


run_reproducer(check, known_failure="superseded")
