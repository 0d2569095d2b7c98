"""Regression test: a pending write that must find its row is confirmed without one, after a partial unique index is dropped and the unchanged SQL is deployed.

Control: the index is a plain one, so the deployment gives the mutation a new id.
"""

from access_support import try_deployment, wait_for_verdicts
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE contacts (id int PRIMARY KEY, owner_id int NOT NULL, code text NOT NULL, note text, deleted_at timestamptz);
INSERT INTO contacts VALUES (1, 1, 'a');
CREATE UNIQUE INDEX contact_codes ON contacts (owner_id, code)"""
QUERIES = {"contacts": "SELECT id, code, note FROM contacts WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_note": "UPDATE contacts SET note = :note WHERE owner_id = :auth_owner_id AND code = :code AND deleted_at IS NULL"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA + has_trigger * " WHERE deleted_at IS NULL", QUERIES, MUTATIONS)
    device = cluster.open_device("contacts", options=("--catalog", cluster.export_catalog()))
    device.set_online(False)
    device.run_mutation("set_note", code="a", note="important")
    cluster.run_sql("UPDATE contacts SET code = 'b'; DROP INDEX contact_codes")
    assert not try_deployment(cluster, QUERIES, MUTATIONS, "--keep-old")
    device.set_online(True)
    require_promise(wait_for_verdicts(device) or cluster.run_sql("SELECT note FROM contacts"), "the note is neither stored nor rejected")


run_reproducer(check)
