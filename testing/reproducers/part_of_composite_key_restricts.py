"""A mutation that equates one column of a key (tenant_id, id) must not delete the rows of other tenants with that number.

Control: the second statement also compares tenant_id with the claim.
"""

from access_support import apply_mutation, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE invoices (tenant_id int, id int, status text NOT NULL, PRIMARY KEY (tenant_id, id));
CREATE TABLE invoice_lines (tenant_id int, invoice_id int, line_number int, description text NOT NULL,
    PRIMARY KEY (tenant_id, invoice_id, line_number), FOREIGN KEY (tenant_id, invoice_id) REFERENCES invoices);
INSERT INTO invoices VALUES (1, 7, 'open'), (2, 7, 'open');
INSERT INTO invoice_lines VALUES (1, 7, 1, 'line of tenant 1'), (2, 7, 1, 'line of tenant 2');
"""
QUERIES = {"my_invoices": "SELECT id, status FROM invoices WHERE tenant_id = :auth_tenant_id ORDER BY id"}
MUTATION = """UPDATE invoices SET status = 'void' WHERE tenant_id = :auth_tenant_id AND id = :invoice_id;
DELETE FROM invoice_lines WHERE invoice_id = :invoice_id"""


def check(cluster, has_trigger):
    cluster.access = ""
    cluster.start_database(SCHEMA)
    sql = MUTATION if has_trigger else MUTATION + " AND tenant_id = :auth_tenant_id"
    if refusal := try_deployment(cluster, QUERIES, {"void_invoice": sql}):
        assert has_trigger, refusal
        return "(refused at deployment)"
    cluster.start_node()
    apply_mutation(start_device(cluster, "user1", tenant_id=1), "void_invoice", invoice_id=7)
    row_count = cluster.run_sql("SELECT count(*) FROM invoice_lines WHERE tenant_id = 2")
    require_promise(row_count == "1", f"after a write of tenant 1, tenant 2 has {row_count} invoice lines; expected 1")


run_reproducer(check)
