"""Regression test: the upgrade's `muster deploy --retire-old` retires a query whose SQL has not changed.

Control: `--keep-old`.
"""

import os

from access_support import fetch_result, try_deployment
from harness import Device, require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE tasks (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs);
INSERT INTO jobs VALUES (1, 1)"""
QUERIES = {"jobs": "SELECT id, (SELECT json_agg(t) FROM tasks t WHERE t.job_id = jobs.id) AS tasks FROM jobs WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(QUERIES, {}), "--database-url", cluster.database.url)
    device = Device(cluster, 1, cluster.create_token(1), ("--catalog", cluster.export_catalog()))
    if refusal := try_deployment(cluster, QUERIES, {}, "--retire-old" if has_trigger else "--keep-old"):
        assert "--keep-old=jobs" in refusal, refusal
        assert not try_deployment(cluster, QUERIES, {}, "--retire-old", "--keep-old=jobs")
    cluster.start_node()
    device.start()
    result = fetch_result(device, "jobs")
    require_promise(result["rows"] == [{"id": 1, "tasks": None}], f"the unchanged query is {result['status']}")


run_reproducer(check)
