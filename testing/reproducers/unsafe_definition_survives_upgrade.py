"""After an upgrade, a mutation that the last release deployed must wait if it reaches other tenants' rows.

An annotated mutation of the same catalog must go on, and nothing is deployed again.
Control: the mutation also compares tenant_id with the claim, and applies.
"""

import os

from access_support import apply_mutation, start_device
from harness import require_promise, run_command, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE invoices (tenant_id int, id int, status text NOT NULL, PRIMARY KEY (tenant_id, id));
CREATE TABLE invoice_lines (tenant_id int, invoice_id int, line_number int,
    PRIMARY KEY (tenant_id, invoice_id, line_number), FOREIGN KEY (tenant_id, invoice_id) REFERENCES invoices);
CREATE TABLE tags (id int PRIMARY KEY);
INSERT INTO invoices VALUES (1, 7, 'open'), (2, 7, 'open');
INSERT INTO invoice_lines VALUES (1, 7, 1), (2, 7, 1);
"""
QUERIES = {"my_invoices": "SELECT id, status FROM invoices WHERE tenant_id = :auth_tenant_id ORDER BY id"}
VOID_INVOICE = """UPDATE invoices SET status = 'void' WHERE tenant_id = :auth_tenant_id AND id = :invoice_id;
DELETE FROM invoice_lines WHERE invoice_id = :invoice_id"""
ADD_TAG = "-- unrestricted: tags\nINSERT INTO tags SELECT :id FROM invoices WHERE tenant_id = :auth_tenant_id AND id = 7"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    mutations = {"add_tag": ADD_TAG, "void_invoice": VOID_INVOICE + ("" if has_trigger else " AND tenant_id = :auth_tenant_id")}
    directory = cluster.write_application(QUERIES, mutations)
    run_command(os.environ["MUSTER_RELEASE"], "deploy", directory, "--database-url", cluster.database.url)
    cluster.start_node()
    device = start_device(cluster, "user1", tenant_id=1)
    require_promise(apply_mutation(device, "add_tag", id=1) is None, "the annotated mutation was rejected")
    device.run_mutation("void_invoice", invoice_id=7)
    wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], "the write waits or is decided")
    tenants = cluster.run_sql("SELECT array_agg(tenant_id ORDER BY tenant_id) FROM invoice_lines")
    require_promise(tenants == ("{1,2}" if has_trigger else "{2}"), f"the tenants {tenants} still have lines")
    require_promise(not device.get_rejections(), "the write was rejected")


run_reproducer(check)
