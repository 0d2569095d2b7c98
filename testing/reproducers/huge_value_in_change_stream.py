"""A value of 600 MB in a column that no query selects neither fills a node's memory nor stops its lists.

The same transaction also changes rows of a list, before and after that value. Another writing transaction is open, so a
new slot would give no updates.

Control: the value has 1 MB.
"""

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from stress_support import get_peak_memory_mb

SIZE_MB, TIMEOUT_S = 600, 120
SCHEMA = TICKET_SCHEMA + """
CREATE TABLE attachments (id bigint PRIMARY KEY, owner_id int NOT NULL, content text NOT NULL);
CREATE TABLE report_runs (id int PRIMARY KEY);
"""
QUERIES = {**TICKET_QUERIES, "attachments": "SELECT id FROM attachments WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, TICKET_MUTATIONS)
    nodes = [cluster.start_node(partition_count=2) for _ in range(2)]
    cluster.wait_for_value("SELECT count(*) FROM pg_replication_slots WHERE active", 1)
    device = cluster.open_device("all_tickets", "attachments")
    cluster.database.open_session().run_sql("BEGIN; INSERT INTO report_runs VALUES (1)")
    cluster.run_sql(f"""BEGIN; DELETE FROM tickets WHERE id = 1;
                        INSERT INTO attachments VALUES (1, 1, repeat(repeat('x', 1 << 20), {SIZE_MB if has_trigger else 1}));
                        DELETE FROM tickets WHERE id = 2; COMMIT""")
    device.wait_until_settled(timeout_s=TIMEOUT_S)
    device.run_mutation("rename_ticket", id=3, title="later")
    device.wait_until_settled(timeout_s=TIMEOUT_S)
    peak_mb = max(get_peak_memory_mb(node.process) for node in nodes)
    require_promise(peak_mb < SIZE_MB, f"a node's memory reached {peak_mb} MB")
    return f"the peak memory is {peak_mb} MB"


run_reproducer(check)
