"""A loaded dump is as old as its last clock mark, so a write from before an earlier restore is reported although nobody contested it.

Control: there is only one restore, and the write returns.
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
    require_promise(codes == [("delete_ticket", "superseded")] * has_trigger, f"the rejections are {codes}")
    assert cluster.run_sql("SELECT count(*) FROM tickets WHERE id = 1") == str(int(has_trigger))


run_reproducer(check)
