"""Regression test: the upgrade from 5416902 must not adopt the new meaning of a kept mutation whose column was renamed before it.

One release runs the application's migration, and then the new `muster deploy`. Control: the upgrade precedes the migration.
"""

import os

from access_support import try_deployment
from harness import require_promise, run_command, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE assignments (id int PRIMARY KEY, job_id int REFERENCES jobs, owner_id int NOT NULL);
CREATE TABLE drafts (id int PRIMARY KEY, job_id int REFERENCES jobs);
INSERT INTO jobs VALUES (1, 1), (2, 2);
INSERT INTO assignments VALUES (1, 1, 1), (2, 2, 2);
INSERT INTO drafts VALUES (1, 1), (2, 2)"""
QUERIES = {"my_jobs": "SELECT id FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATION = "DELETE FROM drafts WHERE job_id IN (SELECT {} FROM assignments WHERE owner_id = :auth_owner_id)"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    mutations = {"clear_drafts": MUTATION.format("job_id")}
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(QUERIES, mutations), "--database-url", cluster.database.url)
    catalog_path = cluster.export_catalog()
    if not has_trigger:
        cluster.deploy_application(QUERIES, mutations)
    cluster.run_sql("ALTER TABLE assignments RENAME job_id TO assigned_job_id")
    if refusal := try_deployment(cluster, QUERIES, {"clear_drafts": MUTATION.format("assigned_job_id")}, "--keep-old"):
        assert has_trigger, refusal
        return "(refused at deployment)"
    cluster.start_node()
    device = cluster.open_device("my_jobs", options=("--catalog", catalog_path))
    device.run_mutation("clear_drafts")
    wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], "the write waits or is decided")
    require_promise(cluster.run_sql("SELECT count(*) FROM drafts WHERE job_id = 2") == "1", "user 1 has deleted the drafts of every user")


run_reproducer(check)
