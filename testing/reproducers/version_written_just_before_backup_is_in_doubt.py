"""Regression test: a pending edit is rejected after a restore, although the backup has its version, written after the last clock mark.

Control: a clock mark follows that write.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup, wait_for_database

SCHEMA = "CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL); INSERT INTO notes VALUES (1, 1, 1)"
QUERIES = {"notes": "SELECT id, revision FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"edit_note": "UPDATE notes SET revision = revision + 1 WHERE id = :id AND owner_id = :auth_owner_id AND revision = :revision"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("notes")
    if has_trigger:
        cluster.database.open_session().run_sql("BEGIN; SELECT FROM muster.clock_marks FOR UPDATE")
    device.run_mutation("edit_note", id=1, revision=1)
    cluster.wait_for_value("SELECT revision FROM notes", 2)
    device.wait_until_settled()
    if not has_trigger:
        cluster.wait_for_value(f"SELECT max(marked_at) > '{cluster.run_sql('SELECT now()')}' FROM muster.clock_marks", "t")
    device.set_online(False)
    device.run_mutation("edit_note", id=1, revision=2)
    restore_base_backup(cluster, create_base_backup(cluster))
    device.set_online(True)
    wait_for_database(cluster, device)
    require_promise(not device.get_rejections(), f"an uncontested edit is rejected: {list_rejection_codes(device)}")


run_reproducer(check)
