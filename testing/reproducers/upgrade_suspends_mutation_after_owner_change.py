"""Regression test: the upgrade from 5416902 suspends a valid mutation if its subquery's table has got another owner.

Control: the table keeps its owner.
"""

import os

from access_support import try_deployment
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE ROLE application;
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE drafts (id int PRIMARY KEY, owner_id int NOT NULL, job_id int NOT NULL REFERENCES jobs, body text);
CREATE INDEX ON drafts (owner_id)"""
QUERIES = {"drafts": "SELECT id, body FROM drafts WHERE owner_id = :auth_owner_id"}
MUTATIONS = {"set_draft": "UPDATE drafts SET body = :body WHERE id = :id AND job_id IN (SELECT id FROM jobs WHERE owner_id = :auth_owner_id)"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(QUERIES, MUTATIONS), "--database-url", cluster.database.url)
    if has_trigger:
        cluster.run_sql("ALTER TABLE jobs OWNER TO application")
    refusal = try_deployment(cluster, QUERIES, MUTATIONS, "--keep-old")
    require_promise(not refusal, f"the upgrade is refused: {refusal}")


run_reproducer(check, known_failure="the upgrade is refused")
