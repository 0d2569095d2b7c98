"""After a restore, deploying a lost catalog of 5416902 again does not bring back a mutation whose id the upgrade has changed.

Its confirmed write is never replayed, and blocks the device. Control: the mutation names its row by the primary key.
"""

import os
from unittest.mock import patch

from access_support import is_true_within, try_deployment
from harness import require_promise, run_command, run_reproducer
from operator_support import create_base_backup, restore_base_backup, run_muster

SCHEMA = """
CREATE TABLE contacts (id int PRIMARY KEY, owner_id int NOT NULL, code int NOT NULL, note text, deleted_at timestamptz);
CREATE UNIQUE INDEX ON contacts (owner_id, code) WHERE deleted_at IS NULL;
INSERT INTO contacts VALUES (1, 1, 1)"""
QUERIES = {"contacts": "SELECT id, note FROM contacts WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATION = "UPDATE contacts SET note = :note WHERE owner_id = :auth_owner_id AND {} = :key AND deleted_at IS NULL"


def check(cluster, has_trigger):
    def deploy_with_release(mutations):
        directory = cluster.write_application(QUERIES, mutations)
        run_command(os.environ["MUSTER_RELEASE"], "deploy", directory, "--database-url", cluster.database.url)

    mutations = {"set_note": MUTATION.format("code" if has_trigger else "id")}
    cluster.start_database(SCHEMA)
    deploy_with_release({})
    with patch.dict(os.environ, PATH=os.path.dirname(os.environ["MUSTER_RELEASE"])):
        node = cluster.start_node()
    backup_directory = create_base_backup(cluster)
    deploy_with_release(mutations)
    catalog_path = cluster.export_catalog()
    assert not try_deployment(cluster, QUERIES, mutations, "--keep-old")
    node.stop()
    node.start()
    device = cluster.open_device("contacts", options=("--catalog", catalog_path))
    device.run_mutation("set_note", key=1, note="confirmed")
    device.wait_until_settled()

    restore_base_backup(cluster, backup_directory, is_declared=False)
    assert not try_deployment(cluster, QUERIES, mutations, "--keep-old")
    run_muster(cluster, "restore", "--no-revocations")
    is_replayed = is_true_within(lambda: cluster.run_sql("SELECT note FROM contacts") == "confirmed", 30)
    require_promise(is_replayed, f"the confirmed write is not replayed: {device.get_status()['blocked_write']}")


run_reproducer(check, known_failure="the confirmed write is not replayed")
