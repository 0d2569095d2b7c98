"""`--keep-old=NAME` resumes a suspended query and mutation whose new versions need no annotation, and `--keep-old` alone does not.

Control: the old versions pass the access check.
"""

import os

from access_support import start_device, try_deployment, wait_for_verdicts
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE comments (id int PRIMARY KEY, subject_type text NOT NULL, subject_id int NOT NULL);
INSERT INTO jobs VALUES (7, 1);
INSERT INTO comments VALUES (1, 'Job', 7);
"""
CONDITION = "subject_id IN (SELECT id FROM jobs WHERE owner_id = :auth_owner_id)"
TYPED_CONDITION = f"{CONDITION} AND subject_type = 'Job'"


def create_definitions(condition, prefix):
    return ({f"{prefix}_comments": f"SELECT id FROM comments WHERE {condition}"},
            {f"{prefix}_deletion": f"DELETE FROM comments WHERE id = :id AND {condition}"})


def check(cluster, has_trigger):
    cluster.access = "polymorphic: comments.subject_id by subject_type\nlink: jobs.id -> comments.subject_id"
    cluster.start_database(SCHEMA)
    directory = cluster.write_application(*create_definitions(CONDITION if has_trigger else TYPED_CONDITION, "old"))
    run_command(os.environ["MUSTER_RELEASE"], "deploy", directory, "--database-url", cluster.database.url)
    catalog_path = cluster.export_catalog()
    definitions = create_definitions(TYPED_CONDITION, "new")
    refusal = try_deployment(cluster, *definitions, "--keep-old")
    require_promise(bool(refusal) == has_trigger, f"--keep-old without a name gives {refusal}")
    refusal = try_deployment(cluster, *definitions, "--keep-old=old_comments,old_deletion")
    require_promise(not refusal, refusal)
    listing = run_command("muster", "definitions", "--database-url", cluster.database.url)
    require_promise("old_comments" in listing and "suspended" not in listing, listing)
    node = cluster.start_node()
    device = start_device(cluster, "user1", owner_id=1)
    node.stop()
    device.restart("--catalog", catalog_path)
    device.run_mutation("old_deletion", id=1)
    node.start()
    require_promise(not wait_for_verdicts(device) and cluster.run_sql("SELECT count(*) FROM comments") == "0", "the old write is not applied")


run_reproducer(check)
