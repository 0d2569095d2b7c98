"""P4, P1: after the upgrade from 0.4.0, `WHERE owner_id = :auth_owner_id` is served on a table with an index on (status, owner_id).

Control: the index is on (owner_id, status).
"""

import os
import subprocess

from harness import require_promise, run_command, run_reproducer

SCHEMA = "CREATE TABLE tasks (id int PRIMARY KEY, owner_id int NOT NULL, status text NOT NULL); INSERT INTO tasks VALUES (1, 1, 'open');"
QUERIES = {"my_tasks": "SELECT id, status FROM tasks WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_status": "UPDATE tasks SET status = :status WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.access = ""
    cluster.start_database(SCHEMA + f"CREATE INDEX ON tasks ({'status, owner_id' if has_trigger else 'owner_id, status'})")
    arguments = ["deploy", cluster.write_application(QUERIES, MUTATIONS), "--database-url", cluster.database.url]
    run_command(os.environ["MUSTER_RELEASE_0_4"], *arguments)
    result = subprocess.run(["muster", *arguments], capture_output=True, text=True, check=False)
    errors = [line.split("error: ")[-1] for line in result.stderr.splitlines() if "error: " in line]
    require_promise(result.returncode == 0, f"the unchanged application is refused: {errors}")


run_reproducer(check)
