"""Regression test: `muster check` must refuse a join through a key that all tenants share, also if that key is named company_id.

Control: it is named supplier_id.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE companies (id int PRIMARY KEY);
CREATE TABLE deals (id int PRIMARY KEY, tenant_id int NOT NULL, {} int NOT NULL REFERENCES companies);
INSERT INTO companies VALUES (1);
INSERT INTO deals VALUES (1, 1, 1), (2, 2, 1);
"""
QUERY = "SELECT id FROM deals WHERE {0} IN (SELECT {0} FROM deals WHERE tenant_id = :auth_tenant_id) ORDER BY id"


def check(cluster, has_trigger):
    cluster.access = ""
    column = "company_id" if has_trigger else "supplier_id"
    cluster.start_database(SCHEMA.format(column))
    if try_deployment(cluster, {"related_deals": QUERY.format(column)}, {}):
        return "(refused at deployment)"
    cluster.start_node()
    rows = fetch_result(start_device(cluster, "user1", tenant_id=1), "related_deals")["rows"]
    require_promise(rows == [{"id": 1}], f"the list of tenant 1 is {rows}")


run_reproducer(check)
