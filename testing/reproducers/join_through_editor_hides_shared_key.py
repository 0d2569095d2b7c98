"""Regression test: `muster check` accepts a join through a category that all tenants share, if the query reaches it through its `updated_by`.

A column such as `updated_by` gives a table no tenant, so the join needs `invoices.tenant_id` too.
Control: the query compares that column with the claim, and is accepted.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE tenants (id int PRIMARY KEY);
CREATE TABLE users (id int PRIMARY KEY, tenant_id int NOT NULL REFERENCES tenants);
CREATE TABLE categories (id int PRIMARY KEY, updated_by int REFERENCES users);
CREATE TABLE invoices (id int PRIMARY KEY, tenant_id int NOT NULL REFERENCES tenants, category_id int REFERENCES categories);
INSERT INTO tenants VALUES (1), (2);
INSERT INTO users VALUES (1, 1), (2, 2);
INSERT INTO categories VALUES (1, 1);
INSERT INTO invoices VALUES (1, 1, 1), (2, 2, 1)"""
QUERY = "SELECT i.id FROM invoices i JOIN categories c ON c.id = i.category_id JOIN users u ON u.id = c.updated_by WHERE u.tenant_id = :auth_tenant_id"


def check(cluster, has_trigger):
    cluster.access = ""
    cluster.start_database(SCHEMA)
    if refusal := try_deployment(cluster, {"invoices": QUERY + ("" if has_trigger else " AND i.tenant_id = :auth_tenant_id")}, {}):
        assert has_trigger and "no claim restricts" in refusal, refusal
        return "(refused)"
    cluster.start_node()
    rows = fetch_result(start_device(cluster, "user1", tenant_id=1), "invoices")["rows"]
    require_promise(rows == [{"id": 1}], f"the list of tenant 1 is {rows}")


run_reproducer(check)
