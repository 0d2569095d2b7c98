"""Regression test: `muster check` accepts a join through a category that all tenants share, if the categories record who has edited them.

Control: that column has no foreign key, and the query is refused.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE tenants (id int PRIMARY KEY);
CREATE TABLE users (id int PRIMARY KEY, tenant_id int REFERENCES tenants);
CREATE TABLE categories (id int PRIMARY KEY, updated_by int {});
CREATE TABLE jobs (id int PRIMARY KEY, tenant_id int NOT NULL REFERENCES tenants, category_id int REFERENCES categories);
CREATE TABLE invoices (id int PRIMARY KEY, tenant_id int NOT NULL REFERENCES tenants, category_id int REFERENCES categories);
CREATE TABLE photos (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs, category_id int REFERENCES categories);
INSERT INTO tenants VALUES (1), (2);
INSERT INTO categories VALUES (1);
INSERT INTO jobs VALUES (1, 1, 1), (2, 2, 1);
INSERT INTO invoices TABLE jobs;
INSERT INTO photos TABLE jobs"""
QUERY = "SELECT id FROM {} WHERE category_id IN (SELECT category_id FROM jobs WHERE tenant_id = :auth_tenant_id) ORDER BY id"


def check(cluster, has_trigger):
    cluster.access = ""
    cluster.start_database(SCHEMA.format(has_trigger * "REFERENCES users"))
    tables = [table for table in ("invoices", "photos") if not try_deployment(cluster, {table: QUERY.format(table)}, {}, "--keep-old")]
    if not tables:
        return "(refused)"
    assert not try_deployment(cluster, {table: QUERY.format(table) for table in tables}, {}, "--keep-old")
    cluster.start_node()
    device = start_device(cluster, "user1", tenant_id=1)
    tables = [table for table in tables if {"id": 2} in fetch_result(device, table)["rows"]]
    require_promise(not tables, f"tenant 1 reads the rows of tenant 2 in {tables}")


run_reproducer(check)
