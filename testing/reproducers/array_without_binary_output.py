"""One update of a row with an unselected `ean13[]` column stops every list of the node.

pgoutput cannot send an array of a type without a binary output function, so the change stream fails at that row. The
node abandons its slot and rebuilds all views. A new slot waits for open transactions, so with one open, a list of
another table gets no update. `muster deploy` accepts the table, and no query reports an error.

Control: the column is `text[]`. The transaction is open in both runs.
"""

from database_support import require_settled, try_deploy
from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, run_reproducer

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
    if refusal := try_deploy(cluster, QUERIES, TICKET_MUTATIONS):
        return refusal
    cluster.start_node()
    device = cluster.open_device("all_tickets")
    cluster.database.open_session().run_sql("BEGIN; INSERT INTO report_runs VALUES (1)")
    cluster.run_sql("UPDATE parts SET stock = stock + 1; UPDATE tickets SET owner_id = 2 WHERE id = 1")
    require_settled(device)


run_reproducer(check, known_failure="all_tickets")
