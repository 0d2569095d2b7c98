"""A list never shows a wrong label, and settles to PostgreSQL's result, if two enum labels are swapped while a writer is open.

The stream has the writer's rows with their old labels, which the enum still has. The background audit is off.

Control: the writer commits before the swap.
"""

from database_support import require_settled
from harness import require_promise, run_reproducer
from stress_support import poll_until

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
    require_settled(device, is_error_allowed=has_trigger)
    start_index = len(device.events)
    # No node can record that the writer has ended before the stream has delivered its row.
    blocker = cluster.database.open_session()
    blocker.run_sql("BEGIN; SELECT pg_advisory_xact_lock('muster.tables'::regclass::oid::integer, 0)")
    writer.run_sql("COMMIT")
    poll_until(lambda: 2 in device.get_ids("doors"), 2)
    blocker.run_sql("COMMIT")
    require_settled(device)
    require_promise("left" not in device.list_shown_values("doors", 2, "side", start_index), "the writer's row was shown with its old label")


run_reproducer(check)
