"""An edit of a row from after a restore is reported while an older large set is open whose JSON has one of its arguments.

Control: the device does not open the set.
"""

from harness import require_promise, run_reproducer
from operator_support import create_backup_before_checkpoint, restore_base_backup, wait_for_database
from version_support import MUTATIONS, NOTE_ID, QUERIES, SCHEMA

ASSET_SCHEMA = """ALTER TABLE notes ADD body text;
CREATE TABLE assets (id int PRIMARY KEY, owner_id int NOT NULL, attributes jsonb NOT NULL);
INSERT INTO assets SELECT id, 1, jsonb_build_object('code', 'A' || id) FROM generate_series(1001, 2500) AS id"""
ASSETS_SQL = "SELECT id, attributes FROM assets WHERE owner_id = :auth_owner_id ORDER BY id"


def check(cluster, has_trigger):
    cluster.start_database(f"{SCHEMA}; {ASSET_SCHEMA}")
    cluster.deploy_application(QUERIES | {"assets": ASSETS_SQL}, {"edit_note": MUTATIONS["edit_note"].replace("SET", "SET body = :body,")})
    cluster.start_node(set_row_count=1000)
    device = cluster.open_device("notes", "assets")
    device.unsubscribe("assets")
    device.restart()
    restore_base_backup(cluster, create_backup_before_checkpoint(cluster, device))
    cluster.run_sql("UPDATE notes SET revision = 2")
    device.wait_until_settled()
    device.set_online(False)
    if has_trigger:
        device.subscribe("assets")
    device.run_mutation("edit_note", id=NOTE_ID, body="new", revision=2)
    device.run_mutation("edit_note", id=NOTE_ID, body="A1400", revision=3)
    device.set_online(True)
    wait_for_database(cluster, device)
    bodies = [rejection["args"]["body"] for rejection in device.get_rejections()]
    require_promise(bodies == ["A1400"] * has_trigger, f"the edits with these bodies are rejected: {bodies}")


run_reproducer(check)
