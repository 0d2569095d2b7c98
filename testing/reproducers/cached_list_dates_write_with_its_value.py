"""An edit counts as older than a restore while an older list shows the number of its version, whatever the argument is named.

So it is reported if another writer has made its row since, and applied to the row that its own device has made.
Control: the device does not open that list.
"""

from harness import require_promise, run_reproducer
from operator_support import create_backup_before_checkpoint, restore_base_backup, wait_for_database

IDS = [f"00000000-0000-0000-0000-00000000000{number}" for number in range(3)]
SCHEMA = f"""CREATE TABLE notes (id uuid PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL DEFAULT 1);
INSERT INTO notes VALUES ('{IDS[0]}', 1)"""
SQL = "SELECT id, revision FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"
MUTATIONS = {
    "create_note": "INSERT INTO notes (id, owner_id) VALUES (:id, :auth_owner_id)",
    "edit_note": "UPDATE notes SET revision = revision + 1 WHERE id = :id AND owner_id = :auth_owner_id AND revision = :seen",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {"notes": SQL, "reversed_notes": f"{SQL} DESC"}, MUTATIONS)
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
        device.run_mutation("edit_note", id=own, seen=1)
    device.set_online(True)
    wait_for_database(cluster, device)
    reports = [(report["args"]["id"], report["code"]) for report in device.get_rejections()]
    require_promise(reports == [(IDS[1], "superseded")] * has_trigger, f"the rejections are {reports}")


run_reproducer(check)
