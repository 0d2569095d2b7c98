"""P4: an installed query of 0.4.0 that joins a grouped view with `jsonb_agg(jsonb_build_object(...))` is served after the upgrade.

Control: the view aggregates a plain column.
"""

import os

from harness import require_promise, run_command, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE parts (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs, name text);
INSERT INTO jobs VALUES (1, 1);
INSERT INTO parts VALUES (1, 1, 'pump');
CREATE VIEW job_parts AS SELECT job_id, jsonb_agg({}) AS items FROM parts GROUP BY job_id;
"""
OLD_SQL = "SELECT id, items FROM jobs LEFT JOIN job_parts ON job_id = id WHERE owner_id = :auth_owner_id ORDER BY id"
NEW_SQL = "SELECT id FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"


def check(cluster, has_trigger):
    cluster.access = "link: jobs.id -> parts.job_id"
    cluster.start_database(SCHEMA.format("jsonb_build_object('name', name)" if has_trigger else "name"))
    run_command(os.environ["MUSTER_RELEASE_0_4"], "deploy", cluster.write_application({"jobs": OLD_SQL}, {}), "--database-url", cluster.database.url)
    catalog_path = cluster.export_catalog()
    run_command("muster", "deploy", cluster.write_application({"jobs": NEW_SQL}, {}), "--database-url", cluster.database.url, "--keep-old=jobs")
    cluster.start_node()
    device = cluster.open_device(options=("--catalog", catalog_path))
    device.subscribe("jobs")
    wait_until(lambda: device.last_results["jobs"]["status"] in ("current", "error"), "the query has an outcome")
    result = device.last_results["jobs"]
    require_promise(result["status"] == "current", f"the kept version fails: {result.get('message')}")


run_reproducer(check)
