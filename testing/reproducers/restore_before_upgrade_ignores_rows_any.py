"""Regression test: a restore of a backup from before the upgrade from 5416902 must keep a mutation's `-- rows: any`.

The application and its catalog id are the same in both releases, so no catalog is newer than the backup, which lacks
the annotation. The writes must wait for a deployment, with that reason.
Control: the backup is taken after the upgrade.
"""

import os

from harness import require_promise, run_command, run_reproducer, wait_until
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, wait_for_database

SCHEMA = """
CREATE EXTENSION citext;
CREATE TABLE invitations (id int PRIMARY KEY, owner_id int NOT NULL, email citext NOT NULL UNIQUE);
CREATE TABLE members (id int PRIMARY KEY, owner_id int NOT NULL, email citext NOT NULL)"""
QUERIES = {"my_members": "SELECT id FROM members WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"add_member": """-- rows: any
DELETE FROM invitations WHERE email = :email AND owner_id = :auth_owner_id;
INSERT INTO members (id, owner_id, email) VALUES (:id, :auth_owner_id, :email)"""}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(QUERIES, MUTATIONS), "--database-url", cluster.database.url)
    backup_directory = create_base_backup(cluster) if has_trigger else None
    cluster.deploy_application(QUERIES, MUTATIONS)
    assert cluster.run_sql("SELECT count(*) FROM muster.catalogs") == "1"
    backup_directory = backup_directory or create_base_backup(cluster)
    cluster.start_node()
    device = cluster.open_device("my_members")
    device.run_mutation("add_member", id=1, email="confirmed@example.com")
    device.wait_until_settled()
    device.assert_no_rejection()
    device.set_online(False)
    device.run_mutation("add_member", id=2, email="pending@example.com")
    restore_base_backup(cluster, backup_directory)
    device.set_online(True)
    if has_trigger:
        wait_until(lambda: device.get_rejections() or "run muster deploy" in str(device.get_status()["blocked_write"]), device.get_status)
        cluster.deploy_application(QUERIES, MUTATIONS)
    wait_for_database(cluster, device)
    require_promise(device.get_ids("my_members") == [1, 2], f"valid writes are rejected after the restore: {list_rejection_codes(device)}")


run_reproducer(check)
