"""Regression test: a new partial or expression index, and a deployment of unchanged SQL with `--keep-old`, change the row count of a pending write.

Control: the new unique index is a plain one, which gives the mutation a new id.
"""

from access_support import try_deployment, wait_for_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE invitations (id int PRIMARY KEY, owner_id int NOT NULL, email text NOT NULL, deleted_at timestamptz);
CREATE TABLE members (id int PRIMARY KEY, owner_id int NOT NULL)"""
QUERIES = {"my_members": "SELECT id FROM members WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"add_member": "DELETE FROM invitations WHERE owner_id = :auth_owner_id AND email = :email AND deleted_at IS NULL;\n"
                           "INSERT INTO members (id, owner_id) VALUES (:id, :auth_owner_id)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_members", options=("--catalog", cluster.export_catalog()))
    device.set_online(False)
    device.run_mutation("add_member", id=1, email="uninvited@example.com")
    cluster.run_sql("CREATE UNIQUE INDEX ON invitations (owner_id, email)" + has_trigger * " WHERE deleted_at IS NULL")
    assert not try_deployment(cluster, QUERIES, MUTATIONS, "--keep-old")
    device.set_online(True)
    codes = [own["code"] for own in wait_for_verdicts(device)]
    require_promise(not codes, f"a write that is valid for its version is rejected: {codes}")


run_reproducer(check)
