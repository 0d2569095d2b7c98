"""P4, P1: after the upgrade from 0.4.0, `WHERE owner_id = :auth_owner_id` is served on a table with an index on (status, owner_id).

The deployment names the line that declares the column, and changes nothing without it. With it, the installed application keeps working.
Control: the index is on (owner_id, status), which needs no line.
"""

import os

from access_support import try_deployment
from harness import require_promise, run_command, run_reproducer

SCHEMA = "CREATE TABLE tasks (id int PRIMARY KEY, owner_id int NOT NULL, status text NOT NULL); INSERT INTO tasks VALUES (1, 1, 'open');"
QUERIES = {"my_tasks": "SELECT id, status FROM tasks WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_status": "UPDATE tasks SET status = :status WHERE id = :id AND owner_id = :auth_owner_id"}
DECLARATION = "polymorphic: tasks.owner_id by nothing"


def require_service(device, status):
    device.run_mutation("set_status", id=1, status=status)
    device.wait_until_settled()
    require_promise(device.get_rows("my_tasks") == [{"id": 1, "status": status}], f"the write is not applied: {device.get_rejections()}")


def check(cluster, has_trigger):
    cluster.access, cluster.queries = "", QUERIES
    cluster.start_database(SCHEMA + f"CREATE INDEX ON tasks ({'status, owner_id' if has_trigger else 'owner_id, status'})")
    run_command(os.environ["MUSTER_RELEASE_0_4"], "deploy", cluster.write_application(QUERIES, MUTATIONS), "--database-url", cluster.database.url)
    catalog_path = cluster.export_catalog()
    if has_trigger:
        refusal = try_deployment(cluster, QUERIES, MUTATIONS)
        require_promise(f"`{DECLARATION}`" in str(refusal), f"the deployment does not name the declaration: {refusal}")
        require_promise(cluster.run_sql("SELECT count(*) FROM muster.definitions WHERE suspension IS NOT NULL") == "0", "a definition is suspended")
        cluster.access = DECLARATION
    refusal = try_deployment(cluster, QUERIES, MUTATIONS)
    require_promise(refusal is None, f"the unchanged SQL is refused: {refusal}")
    cluster.start_node()
    require_service(cluster.open_device("my_tasks", options=("--catalog", catalog_path)), "done")


run_reproducer(check)
