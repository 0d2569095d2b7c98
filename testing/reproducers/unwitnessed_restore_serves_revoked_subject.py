"""A node with an empty data directory refuses a subject that was revoked after the backup from which its database is restored.

Control: the operator declares the restore before the node starts.
"""

import shutil
import signal

from harness import Device, require_promise, run_command, run_reproducer, wait_until
from operator_support import create_base_backup, run_muster


def check(cluster, has_trigger):
    node, token = cluster.start(), cluster.create_token(1)
    backup_directory = create_base_backup(cluster)
    run_muster(cluster, "revoke", "--subject", "user1")
    revocations_path = cluster.directory / "revocations.json"
    revocations_path.write_text(run_muster(cluster, "revocations"))
    cluster.wait_for_nodes()
    node.stop(signal.SIGTERM)
    cluster.database.stop("immediate")
    shutil.rmtree(node.directory / "cache")
    shutil.rmtree(cluster.database.directory)
    run_command("cp", "-a", backup_directory, cluster.database.directory)
    cluster.database.start()
    if not has_trigger:
        run_muster(cluster, "restore", "--revocations", revocations_path)
    node.start()
    device = Device(cluster, 1, token)
    device.start()
    wait_until(lambda: device.get_status()["connection"] in ("connected", "signed_out", "token_required"), "the node has answered")
    require_promise(device.get_status()["connection"] != "connected", "the revoked subject is served")


run_reproducer(check, known_failure="the revoked subject is served")
