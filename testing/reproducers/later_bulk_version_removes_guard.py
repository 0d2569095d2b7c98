"""Regression test: an edit by an expression key, which 5416902 deployed, needs its row although a later version of the mutation edits many rows.

No version has `-- rows: any`. Control: the later version is not deployed.
"""

import os

from access_support import apply_mutation, try_deployment
from harness import require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE members (id int PRIMARY KEY, owner_id int NOT NULL, email text NOT NULL, note text);
CREATE UNIQUE INDEX ON members (lower(email));
INSERT INTO members VALUES (1, 2, 'reassigned@example.com')"""
QUERIES = {"my_members": "SELECT id, note FROM members WHERE owner_id = :auth_owner_id ORDER BY id"}
VERSIONS = [{"set_note": f"UPDATE members SET note = :note WHERE {condition} AND owner_id = :auth_owner_id"}
            for condition in ("lower(email) = lower(:email)", "note = ANY(:notes)")]


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(QUERIES, VERSIONS[0]), "--database-url", cluster.database.url)
    catalog_path = cluster.export_catalog()
    for mutations in VERSIONS if has_trigger else VERSIONS[:1]:
        assert not try_deployment(cluster, QUERIES, mutations, "--keep-old")
    cluster.start_node()
    device = cluster.open_device("my_members", options=("--catalog", catalog_path))
    rejection = apply_mutation(device, "set_note", email="reassigned@example.com", note="edited")
    require_promise(rejection, "the edit has changed no row, and is not rejected")


run_reproducer(check)
