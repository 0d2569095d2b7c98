"""A restore rejects no pending edit whose version is from the backup, from a replay or from its device's earlier pending writes.

It rejects those of note 3, whose version another writer has reached since. Control: there is no other writer.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, restore_with_other_writer

SCHEMA = """CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, code int NOT NULL UNIQUE, edits int NOT NULL DEFAULT 0,
                    body text, is_read boolean NOT NULL DEFAULT false);
INSERT INTO notes SELECT id, 1, id FROM generate_series(1, 5) AS id"""
QUERIES = {"notes": "SELECT id, edits, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
EDIT_SQL = "UPDATE notes SET body = 'device', edits = edits + 1 WHERE edits = :seen AND owner_id = :auth_owner_id"
INSERT_SQL = "INSERT INTO notes (id, owner_id, code) VALUES (:id, :auth_owner_id, :id)"
MUTATIONS = {
    "edit_note": f"{EDIT_SQL} AND id = :id",
    "edit_by_code": f"{EDIT_SQL} AND code = :id",
    "put_note": f"""{INSERT_SQL} ON CONFLICT (id) DO UPDATE SET body = 'device', edits = notes.edits + 1
        WHERE notes.edits = :seen AND notes.owner_id = :auth_owner_id""",
    "delete_note": "DELETE FROM notes WHERE id = :id AND edits = :seen AND owner_id = :auth_owner_id",
    "create_note": INSERT_SQL,
    "read_notes": "UPDATE notes SET is_read = true WHERE id > 3 AND owner_id = :auth_owner_id",
}
GUARDED_NAMES = ("edit_note", "edit_by_code", "put_note", "delete_note")


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("notes")
    # One for each guarded write to note 3, so that none depends on another.
    other_devices = [cluster.open_device("notes", token=cluster.create_token(1, name)) for name in GUARDED_NAMES]
    backup_directory = create_base_backup(cluster)
    cluster.run_sql("UPDATE notes SET body = 'lost', edits = 1 WHERE id = 3")
    device.run_mutation("edit_note", id=1, seen=0)
    device.run_mutation("create_note", id=6)
    for own in (device, *other_devices):
        own.wait_until_settled()
        own.set_online(False)
    device.run_mutation("create_note", id=7)
    device.run_mutation("read_notes")
    for note_id in (1, 2, 4, 6, 7):
        for index, name in enumerate(GUARDED_NAMES):
            device.run_mutation(name, id=note_id, seen=index + (note_id == 1))
    for own, name in zip(other_devices, GUARDED_NAMES, strict=True):
        own.run_mutation(name, id=3, seen=1)
    restore_with_other_writer(cluster, backup_directory, device, f"UPDATE notes SET body = 'other', edits = 1 WHERE id = 3 AND {has_trigger}")
    require_promise(not device.get_rejections(), f"valid writes are rejected: {device.get_rejections()}")
    for own in other_devices:
        own.set_online(True)
        own.wait_until_settled()
    codes = [[rejection["code"] for rejection in own.get_rejections()] for own in other_devices]
    require_promise(codes == [["superseded" if has_trigger else "no_row"]] * 4, f"the writes to note 3 have the rejections {codes}")


run_reproducer(check)
