"""`muster restore --no-revocations` does not reinstate a revocation that was undone after the backup.

`muster revocations` printed an empty list, so the operator passes --no-revocations, and starts a new node after that.
A refusal that names the revocation keeps the promise.
Control: the operator passes the file with the empty list.
"""

import json
import shutil

from harness import require_promise, run_command, run_reproducer, wait_until
from operator_support import create_base_backup, list_rejection_codes, run_muster, wait_for_verdicts


def check(cluster, has_trigger):
    node = cluster.start()
    run_muster(cluster, "revoke", "--subject", "user1")
    backup_directory = create_base_backup(cluster)
    run_muster(cluster, "revoke", "--subject", "user1", "--undo")
    revocations_path = cluster.directory / "revocations.json"
    revocations_path.write_text(run_muster(cluster, "revocations"))
    assert json.loads(revocations_path.read_text()) == []
    cluster.wait_for_nodes()
    device = cluster.open_device("all_tickets")
    device.run_mutation("rename_ticket", id=1, title="confirmed")
    device.wait_until_settled()

    node.stop()
    shutil.rmtree(node.directory / "cache")
    cluster.database.stop("immediate")
    shutil.rmtree(cluster.database.directory)
    run_command("cp", "-a", backup_directory, cluster.database.directory)
    cluster.database.start()
    arguments = ["--no-revocations"] if has_trigger else ["--revocations", revocations_path]
    try:
        run_muster(cluster, "restore", *arguments)
    except AssertionError as error:
        assert "user1" in str(error), error
        run_muster(cluster, "revoke", "--subject", "user1", "--undo")
        run_muster(cluster, "restore", *arguments)
    node.start()
    wait_until(lambda: device.get_status()["connection"] in ("connected", "token_required"), "the device reaches the node")
    connection = device.get_status()["connection"]
    if connection == "token_required":
        run_muster(cluster, "revoke", "--subject", "user1", "--undo")
        node.stop()
        node.start()
        device.restart()
    wait_for_verdicts(device)
    title = cluster.run_sql("SELECT title FROM tickets WHERE id = 1")
    require_promise(title == "confirmed", f"a confirmed write is gone: the device was {connection}, and reports {list_rejection_codes(device)}")


run_reproducer(check)
