"""`-- rows: any` counts for the version that 5416902 deployed, also if the new version has a further statement or another condition.

Every version has the annotation. Control: the SQL is unchanged.
"""

import os

from access_support import apply_mutation, try_deployment
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE invitations (id int PRIMARY KEY, owner_id int NOT NULL, email text NOT NULL);
CREATE UNIQUE INDEX ON invitations (lower(email));
CREATE TABLE members (id int PRIMARY KEY, owner_id int NOT NULL)"""
QUERIES = {"my_members": "SELECT id FROM members WHERE owner_id = :auth_owner_id ORDER BY id"}
VERSIONS = [{"add_member": f"-- rows: any\nDELETE FROM invitations WHERE {condition} AND owner_id = :auth_owner_id;\n"
                           "INSERT INTO members (id, owner_id) VALUES (:id, :auth_owner_id)"}
            for condition in ("lower(email) = lower(:email)", "id = :invitation_id")]


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(QUERIES, VERSIONS[0]), "--database-url", cluster.database.url)
    catalog_path = cluster.export_catalog()
    assert not try_deployment(cluster, QUERIES, VERSIONS[has_trigger], "--keep-old")
    cluster.start_node()
    device = cluster.open_device("my_members", options=("--catalog", catalog_path))
    rejection = apply_mutation(device, "add_member", id=1, email="uninvited@example.com")
    require_promise(not rejection, f"a valid write is rejected although every version allows any row count: {rejection}")


run_reproducer(check)
