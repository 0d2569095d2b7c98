"""Regression test: `muster check` accepts a join through a shared category to a table that belongs to a tenant through a user or an optional parent.

Control: those tables have a mandatory `job_id` too, and the queries are refused.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE tenants (id int PRIMARY KEY);
CREATE TABLE categories (id int PRIMARY KEY);
CREATE TABLE technicians (id int PRIMARY KEY, tenant_id int NOT NULL REFERENCES tenants);
CREATE TABLE jobs (id int PRIMARY KEY, tenant_id int NOT NULL REFERENCES tenants, category_id int REFERENCES categories);
CREATE TABLE expenses (id int PRIMARY KEY, technician_id int NOT NULL REFERENCES technicians, category_id int REFERENCES categories);
CREATE TABLE photos (id int PRIMARY KEY, job_id int REFERENCES jobs, category_id int REFERENCES categories);
INSERT INTO tenants VALUES (1), (2);
INSERT INTO categories VALUES (1);
INSERT INTO technicians VALUES (1, 1), (2, 2);
INSERT INTO jobs VALUES (1, 1, 1), (2, 2, 1);
INSERT INTO expenses TABLE jobs;
INSERT INTO photos TABLE jobs;
"""
CONTROL_SQL = "ALTER TABLE expenses ADD job_id int NOT NULL DEFAULT 2 REFERENCES jobs; ALTER TABLE photos ALTER job_id SET NOT NULL"
QUERY = "SELECT id FROM {} WHERE category_id IN (SELECT category_id FROM jobs WHERE tenant_id = :auth_tenant_id) ORDER BY id"


def check(cluster, has_trigger):
    cluster.access = ""
    cluster.start_database(SCHEMA + ("" if has_trigger else CONTROL_SQL))
    tables = [table for table in ("expenses", "photos") if not try_deployment(cluster, {table: QUERY.format(table)}, {}, "--keep-old")]
    if not tables:
        return "(refused)"
    assert not try_deployment(cluster, {table: QUERY.format(table) for table in tables}, {}, "--keep-old")
    cluster.start_node()
    device = start_device(cluster, "user1", tenant_id=1)
    tables = [table for table in tables if {"id": 2} in fetch_result(device, table)["rows"]]
    require_promise(not tables, f"tenant 1 reads the rows of tenant 2 in {tables}")


run_reproducer(check)
