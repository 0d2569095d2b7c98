"""UPG-1: the upgrade from 0.4.0 asks for no decision on an unchanged insert that may have several rows. It needs MUSTER_RELEASE_0_4.

Control: this release makes both deployments.
"""

import os

from access_support import try_deployment
from harness import require_promise, run_command, run_reproducer

SCHEMA = "CREATE TABLE tasks (id bigint PRIMARY KEY, owner_id int NOT NULL)"
MUTATIONS = {"add_tasks": "INSERT INTO tasks (id, owner_id) SELECT unnest(:ids::bigint[]), :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    program = os.environ["MUSTER_RELEASE_0_4"] if has_trigger else "muster"
    run_command(program, "deploy", cluster.write_application({}, MUTATIONS), "--database-url", cluster.database.url)
    for _ in range(2):
        error = try_deployment(cluster, {}, MUTATIONS)
        require_promise(not error, f"the deployment of the same files fails: {error}")


run_reproducer(check)
