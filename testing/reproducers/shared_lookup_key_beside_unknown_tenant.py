"""Regression test: `muster check` accepts a join through a key that all tenants share, such as a category, if the tenant's column has an unusual name.

Control: the other rows are also compared with the claim.
"""

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE categories (id int PRIMARY KEY);
CREATE TABLE jobs (id int PRIMARY KEY, school_id int NOT NULL, category_id int NOT NULL REFERENCES categories);
INSERT INTO categories VALUES (1);
INSERT INTO jobs VALUES (1, 1, 1), (2, 2, 1);
"""
QUERY = "SELECT id FROM jobs WHERE category_id IN (SELECT category_id FROM jobs WHERE school_id = :auth_school_id)"


def check(cluster, has_trigger):
    cluster.access = ""
    cluster.start_database(SCHEMA)
    if refusal := try_deployment(cluster, {"similar_jobs": QUERY + ("" if has_trigger else " AND school_id = :auth_school_id")}, {}):
        assert has_trigger, refusal
        return "(refused at deployment)"
    cluster.start_node()
    rows = fetch_result(start_device(cluster, "user1", school_id=1), "similar_jobs")["rows"]
    require_promise(rows == [{"id": 1}], f"the list of tenant 1 is {rows}")


run_reproducer(check)
