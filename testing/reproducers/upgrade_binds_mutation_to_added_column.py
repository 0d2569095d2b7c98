"""Regression test: the upgrade from 5416902 must not adopt a column that was added to a subquery's table after the deployment.

`job_id` was the outer `drafts.job_id`. The write waits, a deployment of the same SQL is refused, and the write applies as
it was deployed once the column has another name. A name that always was the subquery's own delays nothing.
Control: the new column has another name.
"""

import os

from access_support import try_deployment
from harness import require_promise, run_command, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE assignments (number int PRIMARY KEY, is_open boolean NOT NULL);
CREATE TABLE drafts (id int PRIMARY KEY, owner_id int NOT NULL, job_id int NOT NULL REFERENCES assignments, is_open boolean, body text);
INSERT INTO assignments VALUES (1, true);
INSERT INTO drafts VALUES (1, 1, 1)"""
QUERIES = {"drafts": "SELECT id, body FROM drafts WHERE owner_id = :auth_owner_id"}
MUTATION = """-- unrestricted: assignments
UPDATE drafts SET body = :body WHERE owner_id = :auth_owner_id AND EXISTS (SELECT FROM assignments WHERE number = {})"""
MUTATIONS = {"set_drafts": MUTATION.format("job_id"), "set_open_drafts": MUTATION.format("drafts.job_id AND is_open")}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.queries = QUERIES
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(QUERIES, MUTATIONS), "--database-url", cluster.database.url)
    cluster.run_sql(f"ALTER TABLE assignments ADD {'job_id' if has_trigger else 'other_id'} int")

    def require_refusal(*options):
        refusal = try_deployment(cluster, QUERIES, MUTATIONS, *options)
        require_promise("assignments.job_id" in str(refusal) if has_trigger else not refusal, f"the refusal of the deployment is {refusal}")

    require_refusal("--keep-old")
    cluster.start_node()
    device = cluster.open_device("drafts")
    device.run_mutation("set_open_drafts", body="first")
    device.wait_until_settled()
    device.run_mutation("set_drafts", body="second")
    wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], "the write waits or is decided")
    if has_trigger:
        require_promise("assignments.job_id" in str(device.get_status()["blocked_write"]), "the write does not wait")
        require_refusal("--retire-old")
        cluster.run_sql("ALTER TABLE assignments RENAME job_id TO other_id")
        assert not try_deployment(cluster, QUERIES, MUTATIONS, "--keep-old=set_drafts")
    device.wait_until_settled()
    require_promise(cluster.run_sql("SELECT body FROM drafts") == "second", "the write is confirmed without its effect")


run_reproducer(check)
