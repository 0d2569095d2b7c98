"""SQL2: `muster check` accepts a table with a virtual generated column, and `muster deploy` refuses it.

No query reads that column, and VIRTUAL is the default of PostgreSQL 18. A check in CI must predict the refusal.
The server is that of MUSTER_NEWEST_POSTGRES_BIN.

Control: the column is STORED.
"""

import os
import subprocess

from database_support import try_deploy
from harness import Postgres, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE visits (id bigint PRIMARY KEY, owner_id int NOT NULL, minutes int NOT NULL,
                     hours numeric GENERATED ALWAYS AS (minutes / 60.0) {storage});
CREATE INDEX ON visits (owner_id);
"""
QUERIES = {"my_visits": "SELECT id, minutes FROM visits WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_minutes": "UPDATE visits SET minutes = :minutes WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.database = Postgres(cluster.stack, cluster.directory / "postgres", os.environ["MUSTER_NEWEST_POSTGRES_BIN"])
    cluster.database.initialize()
    cluster.database.start()
    cluster.run_sql(SCHEMA.format(storage="" if has_trigger else "STORED"))
    result = subprocess.run(["muster", "check", cluster.write_application(QUERIES, MUTATIONS), "--database-url", cluster.database.url],
                            capture_output=True, text=True, check=False)
    refusal = try_deploy(cluster, QUERIES, MUTATIONS)
    require_promise(bool(result.returncode) == bool(refusal), f"muster check exited with {result.returncode}; muster deploy: {refusal}")


run_reproducer(check)
