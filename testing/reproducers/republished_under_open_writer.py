"""A reassigned row leaves its list although its table returns to the publication while the writer is open.

ALTER PUBLICATION ... ADD TABLE does not wait for writers, and the change stream omits a change that was made while the
table was unpublished. The background audit is off, because it can reach the only view within the timeout.

Control: the writer commits before the table is added again.
"""

import time

from database_support import require_settled
from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, run_reproducer


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA)
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    cluster.start_node(audit_interval_ms=0)
    device = cluster.open_device("all_tickets")
    cluster.run_sql("ALTER PUBLICATION muster DROP TABLE tickets")
    writer = cluster.database.open_session()
    writer.run_sql("BEGIN; UPDATE tickets SET owner_id = 2 WHERE id = 1" + ("" if has_trigger else "; COMMIT; BEGIN"))
    migration = cluster.database.open_session()
    migration.send_sql("ALTER PUBLICATION muster ADD TABLE tickets")
    time.sleep(4)
    writer.run_sql("COMMIT")
    migration.read_output()
    require_settled(device, is_error_allowed=True)


run_reproducer(check)
