"""Regression test: the upgrade's `muster deploy --retire-old` retires a mutation whose SQL has not changed, and its valid pending writes are rejected.

The changelog prescribes that option for a corrected definition, and a deployment script may always pass it. Control: `--keep-old`.
"""

import os

from access_support import try_deployment, wait_for_verdicts
from harness import Device, require_promise, run_command, run_reproducer

SCHEMA = """
CREATE TABLE contacts (id int PRIMARY KEY, owner_id int NOT NULL, code text NOT NULL, note text, deleted_at timestamptz);
CREATE UNIQUE INDEX ON contacts (owner_id, code) WHERE deleted_at IS NULL;
INSERT INTO contacts VALUES (1, 1, 'a')"""
QUERIES = {"contacts": "SELECT id, note FROM contacts WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_note": "UPDATE contacts SET note = :note WHERE owner_id = :auth_owner_id AND code = :code AND deleted_at IS NULL"}


def check(cluster, has_trigger):
    option = "--retire-old" if has_trigger else "--keep-old"
    cluster.start_database(SCHEMA)
    directory = cluster.write_application(QUERIES, MUTATIONS)
    run_command(os.environ["MUSTER_RELEASE"], "deploy", directory, "--database-url", cluster.database.url, option)
    device = Device(cluster, 1, cluster.create_token(1), ("--catalog", cluster.export_catalog()))
    assert not try_deployment(cluster, QUERIES, MUTATIONS, option)
    cluster.start_node()
    device.start()
    device.run_mutation("set_note", code="a", note="valid")
    codes = [own["code"] for own in wait_for_verdicts(device)]
    require_promise(not codes, f"a write of an unchanged mutation is rejected: {codes}")


run_reproducer(check)
