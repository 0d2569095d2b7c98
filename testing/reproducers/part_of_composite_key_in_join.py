"""A join on one column of a key (tenant_id, id) must not list the rows of other tenants.

Control: the join also equates tenant_id.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE invoices (tenant_id int, id int, PRIMARY KEY (tenant_id, id));
CREATE TABLE invoice_lines (tenant_id int, invoice_id int, line_number int, description text NOT NULL,
    PRIMARY KEY (tenant_id, invoice_id, line_number), FOREIGN KEY (tenant_id, invoice_id) REFERENCES invoices);
INSERT INTO invoices VALUES (1, 7), (2, 7);
INSERT INTO invoice_lines VALUES (1, 7, 1, 'line of tenant 1'), (2, 7, 1, 'line of tenant 2');
"""
QUERY = """SELECT l.description FROM invoice_lines l JOIN invoices i ON i.id = l.invoice_id {tenant_condition}
WHERE i.tenant_id = :auth_tenant_id ORDER BY l.description"""


def check(cluster, has_trigger):
    cluster.access = ""
    cluster.start_database(SCHEMA)
    sql = QUERY.format(tenant_condition="" if has_trigger else "AND i.tenant_id = l.tenant_id")
    if refusal := try_deployment(cluster, {"my_lines": sql}, {}):
        assert has_trigger, refusal
        return "(refused at deployment)"
    cluster.start_node()
    rows = fetch_result(start_device(cluster, "user1", tenant_id=1), "my_lines")["rows"]
    require_promise("tenant 2" not in str(rows), f"the list of tenant 1 is {rows}")


run_reproducer(check)
