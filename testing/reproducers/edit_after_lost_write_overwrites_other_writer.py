"""A pending edit whose revision came from a write that a restore reports as `lost` overwrites another writer's edit.

Control: no sign-out, so the first write is replayed and rejected, and the second is `dependency_rejected`.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer

SCHEMA = """CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL, body text);
INSERT INTO notes VALUES (1, 1, 0, 'base')"""
QUERIES = {"notes": "SELECT id, revision, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"edit_note": """UPDATE notes SET body = :body, revision = revision + 1
    WHERE id = :id AND revision = :revision AND owner_id = :auth_owner_id"""}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("notes")
    backup_directory = create_base_backup(cluster)
    device.run_mutation("edit_note", id=1, revision=0, body="first")
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("edit_note", id=1, revision=1, body="second")
    if has_trigger:
        device.send_request("sign_out")
        device.send_request("set_token", token=device.token)
    restore_with_other_writer(cluster, backup_directory, device, "UPDATE notes SET body = 'other', revision = 1")
    body = cluster.run_sql("SELECT body FROM notes")
    require_promise(body == "other", f"the other writer's text is overwritten with {body!r}; rejections: {list_rejection_codes(device)}")


run_reproducer(check)
