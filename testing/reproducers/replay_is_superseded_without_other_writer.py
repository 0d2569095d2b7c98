"""After a restore, a confirmed write is applied again if only its own device has written its row.

The backup is a crash-consistent copy, like a disk snapshot, and the same device changed the row just before it.
Control: 3 s pass between that write and the backup.
"""

import signal
import time

from harness import Postgres, create_data_directory, require_promise, run_command, run_reproducer


def check(cluster, has_trigger):
    node = cluster.start()
    backup = Postgres(cluster.stack, cluster.directory / "backup", port=cluster.database.port)
    create_data_directory(backup.directory)
    device = cluster.open_device("all_tickets")
    device.run_mutation("rename_ticket", id=1, title="before the backup")
    cluster.wait_for_value("SELECT title FROM tickets WHERE id = 1", "before the backup")
    time.sleep(0 if has_trigger else 3)
    cluster.database.stop("immediate")
    run_command("cp", "-aT", cluster.database.directory, backup.directory)
    cluster.database.start()
    device.run_mutation("rename_ticket", id=1, title="after the backup")
    device.wait_until_settled()
    device.set_online(False)
    node.stop(signal.SIGTERM)
    cluster.database.stop()
    cluster.database = backup
    backup.start()
    assert cluster.run_sql("SELECT title FROM tickets WHERE id = 1") == "before the backup"
    run_command("muster", "restore", "--no-revocations", "--database-url", backup.url)
    node.start()
    device.set_online(True)
    time.sleep(3)
    device.wait_until_settled()
    title = cluster.run_sql("SELECT title FROM tickets WHERE id = 1")
    require_promise(title == "after the backup", f"the title is {title!r}; rejections: {[report['code'] for report in device.get_rejections()]}")


run_reproducer(check)
