"""Regression test: the upgrade from 5416902 adopts a captured name if the subquery's table was replaced by a copy from before the last deployment.

Control: the copy's new column has another name.
"""

import os

from access_support import apply_mutation, try_deployment
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE assignments (number int PRIMARY KEY);
CREATE TABLE new_assignments (number int PRIMARY KEY, {} int);
CREATE TABLE drafts (id int PRIMARY KEY, owner_id int NOT NULL, job_id int NOT NULL, body text);
INSERT INTO assignments VALUES (1);
INSERT INTO new_assignments VALUES (1);
INSERT INTO drafts VALUES (1, 1, 1)"""
QUERIES = {"drafts": "SELECT id, body FROM drafts WHERE owner_id = :auth_owner_id"}
MUTATIONS = {"set_drafts": """-- unrestricted: assignments
UPDATE drafts SET body = :body WHERE owner_id = :auth_owner_id AND EXISTS (SELECT FROM assignments WHERE number = job_id)"""}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA.format("job_id" if has_trigger else "other_id"))
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(QUERIES, MUTATIONS), "--database-url", cluster.database.url)
    cluster.run_sql("DROP TABLE assignments; ALTER TABLE new_assignments RENAME TO assignments")
    if try_deployment(cluster, QUERIES, MUTATIONS, "--keep-old"):
        return "(refused)"
    cluster.start_node()
    rejection = apply_mutation(cluster.open_device("drafts"), "set_drafts", body="valid")
    require_promise(rejection or cluster.run_sql("SELECT body FROM drafts"), "the write is confirmed without its effect")


run_reproducer(check)
