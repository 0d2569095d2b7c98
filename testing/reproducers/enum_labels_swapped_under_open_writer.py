"""A list settles to PostgreSQL's result if two enum labels are swapped while a writer is open.

The stream has the writer's rows with their old labels, which the enum still has. The background audit is off.

Control: the writer commits before the swap.
"""

from database_support import require_settled
from harness import run_reproducer

SCHEMA = """
CREATE TYPE side AS ENUM ('left', 'right');
CREATE TABLE doors (id int PRIMARY KEY, owner_id int NOT NULL, side side NOT NULL);
CREATE INDEX ON doors (owner_id);
INSERT INTO doors VALUES (1, 1, 'left');
"""
QUERIES = {"doors": "SELECT id, side FROM doors WHERE owner_id = :auth_owner_id ORDER BY id"}
SWAP_SQL = """BEGIN; ALTER TYPE side RENAME VALUE 'left' TO 'other'; ALTER TYPE side RENAME VALUE 'right' TO 'left';
              ALTER TYPE side RENAME VALUE 'other' TO 'right'; COMMIT"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    cluster.start_node(audit_interval_ms=0)
    device = cluster.open_device("doors")
    writer = cluster.database.open_session()
    writer.run_sql("BEGIN; INSERT INTO doors VALUES (2, 1, 'left')" + ("" if has_trigger else "; COMMIT; BEGIN"))
    cluster.run_sql(SWAP_SQL)
    device.wait_until_settled()
    writer.run_sql("COMMIT")
    require_settled(device)


run_reproducer(check)
