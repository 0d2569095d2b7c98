"""A node that restarts after a restore refuses a subject that was revoked after the backup.

The node keeps its data directory. Control: the operator declares the restore before the node starts.
"""

import signal
import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, Device, Postgres, require_promise, run_command, run_reproducer


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA)
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    backup = Postgres(cluster.stack, cluster.directory / "backup", port=cluster.database.port)
    cluster.database.stop()
    run_command("cp", "-a", cluster.database.directory, backup.directory)
    cluster.database.start()
    node = cluster.start_node()
    token, url = cluster.create_token(1), cluster.database.url
    run_command("muster", "revoke", "--subject", "user1", "--database-url", url)
    revocations_path = cluster.directory / "revocations.json"
    revocations_path.write_text(run_command("muster", "revocations", "--database-url", url))
    cluster.wait_for_nodes()
    node.stop(signal.SIGTERM)
    cluster.database.stop()
    cluster.database = backup
    backup.start()
    if not has_trigger:
        run_command("muster", "restore", "--revocations", revocations_path, "--database-url", url)
    try:
        node.start()
    except AssertionError:
        if has_trigger and "restore" in node.log_path.read_text()[-2000:]:
            return "(the node waits for the declaration)"
        raise
    device = Device(cluster, 1, token)
    device.start()
    device.subscribe("all_tickets")
    time.sleep(5)
    row_count = max(map(len, device.list_shown_ids("all_tickets")))
    require_promise(row_count == 0, f"the revoked token received {row_count} rows")


run_reproducer(check)
