"""A running node of 0.3.0 keeps serving after the new `muster deploy` and a restart of PostgreSQL.

Control: the new deployment is left out.
"""

import os
from unittest.mock import patch

from database_support import require_settled, try_deploy
from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, run_command, run_reproducer


def check(cluster, has_trigger):
    release = os.environ["MUSTER_LAST_RELEASE"]
    cluster.start_database(TICKET_SCHEMA)
    cluster.queries = TICKET_QUERIES
    run_command(release, "deploy", cluster.write_application(TICKET_QUERIES, TICKET_MUTATIONS), "--database-url", cluster.database.url)
    with patch.dict(os.environ, {"PATH": f"{os.path.dirname(release)}:{os.environ['PATH']}"}):
        cluster.start_node()
        device = cluster.open_device("next_tickets")
    if has_trigger and (refusal := try_deploy(cluster, TICKET_QUERIES, TICKET_MUTATIONS)):
        return refusal
    cluster.run_sql("UPDATE tickets SET title = 'after the deployment' WHERE id = 1")
    device.wait_until_settled()
    cluster.database.stop()
    cluster.database.start()
    cluster.run_sql("UPDATE tickets SET title = 'after the restart' WHERE id = 1")
    require_settled(device)


run_reproducer(check)
