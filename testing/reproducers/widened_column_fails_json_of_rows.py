"""A query with `json_agg` of whole rows is adapted when an integer column is widened.

Control: the column keeps its type.
"""

from access_support import fetch_result, is_true_within
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE parts (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs, quantity int NOT NULL);
INSERT INTO jobs VALUES (1, 1);
INSERT INTO parts VALUES (1, 1, 1)"""
QUERIES = {"jobs": "SELECT id, (SELECT json_agg(p) FROM parts p WHERE p.job_id = j.id) AS parts FROM jobs j WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {})
    device = cluster.open_device(options=("--catalog", cluster.export_catalog()))
    assert fetch_result(device, "jobs")["status"] == "current"
    if has_trigger:
        cluster.run_sql("ALTER TABLE jobs ALTER id TYPE bigint; ALTER TABLE parts ALTER job_id TYPE bigint")
    cluster.run_sql("UPDATE parts SET quantity = 4711")
    is_adapted = is_true_within(lambda: device.last_results["jobs"]["status"] == "current" and "4711" in str(device.get_rows("jobs")), 30)
    require_promise(is_adapted, f"the query is not adapted: {device.last_results['jobs'].get('message')}")


run_reproducer(check)
