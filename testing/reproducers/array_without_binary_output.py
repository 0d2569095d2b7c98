"""An update of a row with an unselected `ean13[]` column stops no list of the node.

pgoutput cannot send an array of a type without a binary output function. A writing transaction is open, so a new slot
would give no updates.

Control: the column is `text[]`. The transaction is open in both runs.
"""

from database_support import require_settled
from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE EXTENSION isn;
CREATE TABLE parts (id bigint PRIMARY KEY, owner_id int NOT NULL, stock int NOT NULL, barcodes {element_type}[]);
CREATE INDEX ON parts (owner_id);
INSERT INTO parts VALUES (1, 2, 0, '{{4006381333931}}');
CREATE TABLE report_runs (id int PRIMARY KEY);
"""
QUERIES = {**TICKET_QUERIES, "parts": "SELECT id, stock FROM parts WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA.format(element_type="ean13" if has_trigger else "text"))
    cluster.deploy_application(QUERIES, TICKET_MUTATIONS)
    nodes = [cluster.start_node() for _ in range(2)]
    cluster.wait_for_value("SELECT count(*) FROM pg_replication_slots WHERE active", 1)
    device, parts_device = cluster.open_device("all_tickets"), cluster.open_device("parts", owner_id=2)
    cluster.database.open_session().run_sql("BEGIN; INSERT INTO report_runs VALUES (1)")
    cluster.run_sql("UPDATE parts SET stock = stock + 1; UPDATE tickets SET owner_id = 2 WHERE id = 1")
    require_settled(device)
    require_settled(parts_device)
    for ticket_id in range(2, 5):
        cluster.run_sql(f"""BEGIN; DELETE FROM tickets WHERE id = {ticket_id}; UPDATE parts SET stock = stock + 1;
                            UPDATE tickets SET quantity = quantity + 1; COMMIT""")
    require_settled(device)
    require_settled(parts_device)
    for node in nodes:
        require_promise(node.get_metric("muster_stream_resets_total") == 1, "a node has rebuilt all its views")


run_reproducer(check)
