"""A node that serves a database of 0.2.0 without a new deployment suspends a join by a key that tenants share.

The other definitions go on, and a deployment that declares the link resumes the join. Control: the join also compares the tenant.
"""

import os

from access_support import fetch_result, start_device, try_deployment
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE categories (id int PRIMARY KEY);
CREATE TABLE favourites (school_id int, category_id int REFERENCES categories, PRIMARY KEY (school_id, category_id));
CREATE TABLE jobs (id int PRIMARY KEY, school_id int NOT NULL, category_id int NOT NULL REFERENCES categories);
INSERT INTO categories VALUES (1);
INSERT INTO favourites VALUES (1, 1);
INSERT INTO jobs VALUES (1, 1, 1), (2, 2, 1);
"""
OWN_JOBS = "SELECT id FROM jobs WHERE school_id = :auth_school_id ORDER BY id"
SHARED_JOBS = "SELECT id FROM jobs WHERE category_id IN (SELECT category_id FROM favourites WHERE school_id = :auth_school_id) {} ORDER BY id"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    queries = {"own_jobs": OWN_JOBS, "shared_jobs": SHARED_JOBS.format("" if has_trigger else "AND school_id = :auth_school_id")}
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(queries, {}), "--database-url", cluster.database.url)
    cluster.start_node()
    device = start_device(cluster, "user1", school_id=1)
    require_promise(fetch_result(device, "own_jobs")["rows"] == [{"id": 1}], "the query without a join is not served")
    result = fetch_result(device, "shared_jobs")
    require_promise(result["rows"] == ([] if has_trigger else [{"id": 1}]), f"the join has the result {result}")
    if has_trigger:
        cluster.access = "link: favourites.category_id -> jobs.category_id"
        assert not try_deployment(cluster, queries, {}, "--keep-old")
        cluster.wait_for_nodes()
        result = fetch_result(start_device(cluster, "user2", school_id=1), "shared_jobs")
        require_promise(len(result["rows"]) == 2, f"the declared link is not served: {result}")


run_reproducer(check)
