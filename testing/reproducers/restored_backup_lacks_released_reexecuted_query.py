"""OPS-4, P4: after a restore, deploying a lost catalog of 0.4.0 again brings back the installed applications' re-executed queries.

The backup precedes the deployment that has added the queries. One uses every column of a table, and one its whole row.
Control: all deployments are made with this release.
"""

import os

from database_support import require_settled
from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, run_command, run_reproducer
from operator_support import create_base_backup, restore_base_backup, run_muster

# The sort column is not selected, so the query is re-executed.
QUERIES = TICKET_QUERIES | {"agenda": "SELECT id, title, quantity, note FROM tickets WHERE owner_id = :auth_owner_id ORDER BY due_at, id",
                            "rows": "SELECT id, md5(tickets::text) AS hash FROM tickets WHERE owner_id = :auth_owner_id ORDER BY due_at, id"}


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA)
    deploy = [os.environ["MUSTER_RELEASE_0_4"] if has_trigger else "muster", "deploy", "--database-url", cluster.database.url]
    run_command(*deploy, cluster.write_application(TICKET_QUERIES, TICKET_MUTATIONS))
    backup_directory = create_base_backup(cluster)
    run_command(*deploy, cluster.write_application(QUERIES, TICKET_MUTATIONS))
    bundled_catalog = cluster.export_catalog()
    cluster.deploy_application(QUERIES, TICKET_MUTATIONS)
    node = cluster.start_node()
    device = cluster.open_device("agenda", "rows", options=["--catalog", bundled_catalog])

    node.stop()
    cluster.nodes.clear()
    restore_base_backup(cluster, backup_directory, is_declared=False)
    cluster.deploy_application()
    run_muster(cluster, "restore", "--no-revocations")
    cluster.run_sql("DELETE FROM tickets WHERE id = 1")
    node.start()
    require_settled(device)


run_reproducer(check)
