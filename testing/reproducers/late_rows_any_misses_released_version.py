"""Regression test: `-- rows: any` does not count for the version that 5416902 deployed, if the upgrade's first deployment lacked the line.

The installed applications' valid writes are rejected, and no deployment can correct that. Control: the first deployment has the line.
"""

import os

from access_support import apply_mutation, try_deployment
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE invitations (id int PRIMARY KEY, owner_id int NOT NULL, email text NOT NULL);
CREATE UNIQUE INDEX ON invitations (lower(email));
CREATE TABLE members (id int PRIMARY KEY, owner_id int NOT NULL)"""
QUERIES = {"my_members": "SELECT id FROM members WHERE owner_id = :auth_owner_id ORDER BY id"}
SQL = ("DELETE FROM invitations WHERE lower(email) = lower(:email) AND owner_id = :auth_owner_id;\n"
       "INSERT INTO members (id, owner_id) VALUES (:id, :auth_owner_id)")


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    directory = cluster.write_application(QUERIES, {"add_member": SQL})
    run_command(os.environ["MUSTER_RELEASE"], "deploy", directory, "--database-url", cluster.database.url)
    catalog_path = cluster.export_catalog()
    if has_trigger:
        assert not try_deployment(cluster, QUERIES, {"add_member": SQL}, "--keep-old")
    assert not try_deployment(cluster, QUERIES, {"add_member": f"-- rows: any\n{SQL}"}, "--keep-old")
    cluster.start_node()
    device = cluster.open_device("my_members", options=("--catalog", catalog_path))
    rejection = apply_mutation(device, "add_member", id=1, email="uninvited@example.com")
    require_promise(not rejection, f"a valid write is rejected although its mutation allows any row count: {rejection}")


run_reproducer(check)
