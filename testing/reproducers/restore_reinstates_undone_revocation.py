"""A restore that brings back an undone revocation does not make the device erase the writes that it should replay.

The backup is taken while a subject is revoked. The operator undoes the revocation, saves `muster revocations`, and the
device makes confirmed writes. `muster restore --revocations FILE` must not silently keep a revocation that FILE lacks.

Control: the backup is taken after the revocation is undone.
"""

import shutil
import subprocess
import time

from harness import require_promise, run_command, run_reproducer
from operator_support import create_base_backup, run_muster, wait_for_verdicts

WRITE_COUNT = 5


def check(cluster, has_trigger):
    node = cluster.start()
    run_muster(cluster, "revoke", "--subject", "user1")
    backup_directory = create_base_backup(cluster) if has_trigger else None
    run_muster(cluster, "revoke", "--subject", "user1", "--undo")
    revocations_path = cluster.directory / "revocations.json"
    revocations_path.write_text(run_muster(cluster, "revocations"))
    backup_directory = backup_directory or create_base_backup(cluster)
    cluster.wait_for_nodes()
    device = cluster.open_device("all_tickets")
    for ticket_id in range(100, 100 + WRITE_COUNT):
        device.run_mutation("create_ticket", id=ticket_id, due_at="2030-01-01T00:00:00Z")
    device.wait_until_settled()

    node.stop()
    cluster.database.stop("immediate")
    shutil.rmtree(cluster.database.directory)
    run_command("cp", "-a", backup_directory, cluster.database.directory)
    cluster.database.start()
    undo_command = ["muster", "revoke", "--subject", "user1", "--undo", "--database-url", cluster.database.url]
    try:
        output = run_muster(cluster, "restore", "--revocations", revocations_path)
    except AssertionError as error:
        if "user1" in str(error):
            return f"(the declaration is refused: {error})"
        raise
    node.start()
    time.sleep(8)
    connection = device.get_status()["connection"]

    # This fails if the declaration has removed the revocation.
    subprocess.run(undo_command, capture_output=True, check=False)
    cluster.wait_for_nodes()
    device.send_request("set_token", token=cluster.create_token(1))
    wait_for_verdicts(device)
    row_count = int(cluster.run_sql("SELECT count(*) FROM tickets WHERE id >= 100"))
    reports = [(rejection["code"], rejection["args"]) for rejection in device.get_rejections()]
    require_promise(row_count == WRITE_COUNT, f"{WRITE_COUNT - row_count} of {WRITE_COUNT} confirmed writes are gone from the database and the device; "
                                              f"muster restore printed {output!r}; the device was {connection}; reports: {reports}")


run_reproducer(check)
