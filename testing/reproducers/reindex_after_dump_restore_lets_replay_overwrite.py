"""After a restore from a dump and `REINDEX CONCURRENTLY`, a replay overwrites no write made since the restore.

Control: no REINDEX, and the replay is rejected as `superseded`.
"""

import time

from harness import require_promise, run_command, run_reproducer
from operator_support import CLOCK_MARK_DELAY_S, list_rejection_codes, run_muster, wait_for_verdicts


def check(cluster, has_trigger):
    node = cluster.start()
    database, dump_path = cluster.database, cluster.directory / "dump"
    device = cluster.open_device("all_tickets")
    time.sleep(CLOCK_MARK_DELAY_S)
    run_command(database.binary_directory / "pg_dump", "-Fc", "-d", database.url, "-f", dump_path)
    device.run_mutation("rename_ticket", id=1, title="before_restore")
    device.wait_until_settled()
    device.set_online(False)

    node.stop()
    run_command(database.binary_directory / "pg_restore", "--clean", "--if-exists", "-d", database.url, dump_path)
    run_muster(cluster, "restore", "--no-revocations")
    node.start()
    cluster.run_sql("UPDATE tickets SET title = 'after_restore' WHERE id = 1")
    if has_trigger:
        cluster.run_sql("REINDEX TABLE CONCURRENTLY tickets")
    device.set_online(True)
    wait_for_verdicts(device)
    title, rejections = cluster.run_sql("SELECT title FROM tickets WHERE id = 1"), list_rejection_codes(device)
    require_promise(title == "after_restore", f"the replay overwrote a later write: the title is {title!r}; rejections: {rejections}")
    return f"(rejections {rejections})"


run_reproducer(check)
