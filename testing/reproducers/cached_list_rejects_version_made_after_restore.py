"""Regression test: an edit of a row that is newer than a restore is rejected, because an older list shows the number of its version.

Control: the device does not open that list.
"""

from harness import require_promise, run_reproducer
from operator_support import create_backup_before_checkpoint, list_rejection_codes, restore_base_backup, wait_for_database

IDS = [f"00000000-0000-0000-0000-00000000000{number}" for number in range(3)]
SCHEMA = f"""CREATE TABLE notes (id uuid PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL DEFAULT 1);
INSERT INTO notes VALUES ('{IDS[0]}', 1)"""
SQL = "SELECT id, revision FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"
MUTATIONS = {
    "create_note": "INSERT INTO notes (id, owner_id) VALUES (:id, :auth_owner_id)",
    "edit_note": "UPDATE notes SET revision = revision + 1 WHERE id = :id AND owner_id = :auth_owner_id AND revision = :{}",
}


def check_edits(cluster, has_trigger, parameter_name="expected_revision"):
    cluster.start(SCHEMA, {"notes": SQL, "reversed_notes": f"{SQL} DESC"}, {name: sql.format(parameter_name) for name, sql in MUTATIONS.items()})
    device = cluster.open_device("notes", "reversed_notes")
    device.unsubscribe("reversed_notes")
    device.restart()
    restore_base_backup(cluster, create_backup_before_checkpoint(cluster, device))
    cluster.run_sql(f"INSERT INTO notes VALUES ('{IDS[1]}', 1)")
    device.wait_until_settled()
    device.set_online(False)
    if has_trigger:
        device.subscribe("reversed_notes")
    device.run_mutation("create_note", id=IDS[2])
    for own in IDS[1:]:
        device.run_mutation("edit_note", id=own, **{parameter_name: 1})
    device.set_online(True)
    wait_for_database(cluster, device)
    require_promise(not device.get_rejections(), f"edits of rows that are newer than the restore are rejected: {list_rejection_codes(device)}")


if __name__ == "__main__":
    run_reproducer(check_edits)
