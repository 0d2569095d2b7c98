"""`muster check --migration` lists a mutation that assigns a renamed enum label.

Control: the migration renames the column.
"""

import subprocess

from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TYPE state AS ENUM ('open', 'submitted');
CREATE TABLE counts (id int PRIMARY KEY, owner_id int NOT NULL, state state NOT NULL);
INSERT INTO counts VALUES (1, 1, 'open');
"""
QUERIES = {"my_counts": "SELECT id, state FROM counts WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"submit_count": f"UPDATE counts SET state = 'submitted' {OWN_ROW}"}


def check(cluster, has_trigger):
    migration_sql = "ALTER TYPE state RENAME VALUE 'submitted' TO 'sent'" if has_trigger else "ALTER TABLE counts RENAME state TO status"
    cluster.start(SCHEMA, QUERIES, MUTATIONS, jit="off")
    device = cluster.open_device("my_counts", options=("--catalog", cluster.export_catalog()))
    migration_path = cluster.directory / "migration.sql"
    migration_path.write_text(migration_sql)
    result = subprocess.run(["muster", "check", "--database-url", cluster.database.url, "--migration", migration_path],
                            capture_output=True, text=True, check=False)
    cluster.run_sql(migration_sql)
    cluster.wait_for_nodes()
    device.run_mutation("submit_count", id=1)
    device.wait_until_blocked()
    require_promise("submit_count" in result.stdout + result.stderr,
                    f"the check exited with {result.returncode} and did not name submit_count, whose write waits: {device.get_status()['blocked_write']}")


run_reproducer(check)
