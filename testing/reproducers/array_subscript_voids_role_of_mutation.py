"""docs/access.md: a role grants every row if no condition relates a claim to a row. This mutation of 0.4.0 must deploy again.

Control: the condition has no subscript.
"""

import os
import subprocess

from harness import require_promise, run_command, run_reproducer

SCHEMA = "CREATE TABLE jobs (id int PRIMARY KEY, status text, tags text[])"


def check(cluster, has_trigger):
    condition = "tags[1] = 'urgent'" if has_trigger else "'urgent' = ANY (tags)"
    mutations = {"escalate": f"UPDATE jobs SET status = 'escalated' WHERE id = :id AND 'admin' = ANY (:auth_roles) AND {condition}"}
    queries = {"jobs": "SELECT id, status FROM jobs WHERE 'admin' = ANY (:auth_roles) ORDER BY id"}
    cluster.start_database(SCHEMA)
    arguments = ["deploy", cluster.write_application(queries, mutations), "--database-url", cluster.database.url]
    run_command(os.environ["MUSTER_RELEASE_0_4"], *arguments)
    result = subprocess.run(["muster", *arguments], capture_output=True, text=True, check=False)
    errors = [line.split("error: ")[-1] for line in result.stderr.splitlines() if "error: " in line]
    require_promise(result.returncode == 0, f"the unchanged application is refused: {errors}")


run_reproducer(check)
