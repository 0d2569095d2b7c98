"""A restore by the manual rejects confirmed writes as `definition_retired` if their mutation was retired after they were applied.

The write is confirmed, a later deployment retires its version, and the database is restored to a time before the write.
Step 2 of docs/restores.md repeats the deployment. Nobody else has touched the row.
Control: both deployments use --keep-old.
"""

import shutil

from harness import TICKET_MUTATIONS, TICKET_QUERIES, require_promise, run_command, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, run_muster, wait_for_verdicts


def check(cluster, has_trigger):
    node = cluster.start()
    device = cluster.open_device("all_tickets")
    backup_directory = create_base_backup(cluster)
    device.run_mutation("rename_ticket", id=1, title="confirmed")
    wait_for_verdicts(device)
    mutations = {**TICKET_MUTATIONS, "rename_ticket": TICKET_MUTATIONS["rename_ticket"] + " AND quantity >= 0"}
    deployment = ("deploy", cluster.write_application(TICKET_QUERIES, mutations), "--retire-old" if has_trigger else "--keep-old")
    run_muster(cluster, *deployment)

    node.stop()
    device.wait_for_status("all_tickets", "stale")
    cluster.database.stop("immediate")
    shutil.rmtree(cluster.database.directory)
    run_command("cp", "-a", backup_directory, cluster.database.directory)
    cluster.database.start()
    run_muster(cluster, *deployment)
    run_muster(cluster, "restore", "--no-revocations")
    node.start()
    wait_for_verdicts(device)
    title = cluster.run_sql("SELECT title FROM tickets WHERE id = 1")
    require_promise(title == "confirmed", f"the title is {title!r}, expected 'confirmed'; rejections: {list_rejection_codes(device)}")


run_reproducer(check, known_failure="definition_retired")
