"""Regression test: a pending edit overwrites another device's confirmed write, whose replay has produced the version of a lost edit by the office.

Control: there is no restore, so the stale edit is rejected.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, restore_with_other_writer

SCHEMA = "CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, version int NOT NULL, body text); INSERT INTO notes VALUES (1, 1, 1, '')"
QUERIES = {"notes": "SELECT id, version, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
EDIT_SQL = "UPDATE notes SET body = {}, version = version + 1 WHERE id = :id AND owner_id = :auth_owner_id"
MUTATIONS = {"append_text": EDIT_SQL.format("body || :text"), "edit_note": EDIT_SQL.format(":text") + " AND version = :seen"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device, stale_device = cluster.open_device("notes"), cluster.open_device("notes", token=cluster.create_token(1, "other"))
    backup_directory = create_base_backup(cluster)
    cluster.run_sql("UPDATE notes SET version = 2, body = 'office'")
    stale_device.wait_until_settled()
    stale_device.set_online(False)
    stale_device.run_mutation("edit_note", id=1, text="stale", seen=2)
    device.run_mutation("append_text", id=1, text=" confirmed")
    device.wait_until_settled()
    if has_trigger:
        restore_with_other_writer(cluster, backup_directory, device, "")
    stale_device.set_online(True)
    stale_device.wait_until_settled()
    body = cluster.run_sql("SELECT body FROM notes")
    require_promise("confirmed" in body, f"the stale edit overwrote a confirmed write: the body is {body!r}")


run_reproducer(check)
