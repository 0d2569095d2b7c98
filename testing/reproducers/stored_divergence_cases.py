"""DW3: the edit after a rejected or skipped one overwrites no other writer, also if much has changed between their pushes.

The first edit gets its verdict, which the device does not receive. The device edits again while offline. Control: nothing changes.
"""

from harness import OWN_ROW, require_promise, run_cases
from hidden_code_support import NOTE_SCHEMA, push_writes

QUERIES = {"notes": "SELECT id, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}


def lose_verdict(cluster, schema, mutations, name, **arguments):
    """Returns the offline device."""
    node = cluster.start(NOTE_SCHEMA + schema, QUERIES, mutations)
    device = cluster.open_device("notes")
    node.proxy.is_downstream_paused = True
    cluster.run_sql("UPDATE notes SET body = 'office', revision = 2 WHERE id = 1")
    device.run_mutation(name, **arguments)
    cluster.wait_for_value("SELECT sum(sequence) FROM muster.write_streams", 1)
    device.set_online(False)
    node.proxy.cut_connections()
    node.proxy.is_downstream_paused = False
    return device


def require_office_edit(cluster, device, writes):
    codes = push_writes(device, writes)
    body = cluster.run_sql("SELECT body FROM notes WHERE id = 1")
    require_promise(body == "office", f"the office's text is overwritten with {body!r}; the rejections are {codes}")


def column_is_renamed(cluster, has_trigger):
    mutations = {"set_revision": f"UPDATE notes SET revision = :revision, note = :note {OWN_ROW}",
                 "edit_note": f"UPDATE notes SET body = :body, basis = :seen {OWN_ROW}"}
    schema = "ALTER TABLE notes ADD note text CHECK (note <> ''), ADD basis int, ADD CHECK (basis = revision)"
    device = lose_verdict(cluster, schema, mutations, "set_revision", id=1, revision=2, note="")
    device.run_mutation("edit_note", id=1, seen=2, body="device")
    if has_trigger:
        cluster.run_sql("ALTER TABLE notes RENAME revision TO version")
        cluster.wait_for_nodes()
    require_office_edit(cluster, device, [])


def device_is_offline_for_nine_days(cluster, has_trigger):
    """One in 64 of the writes between the edits expires the device's effects."""
    mutations = {"edit_note": f"-- rows: any\nUPDATE notes SET body = :body, revision = revision + 1 {OWN_ROW} AND revision = :seen",
                 "count_visit": "-- rows: any\nUPDATE visits SET total = total + 1 WHERE owner_id = :auth_owner_id"}
    schema = "CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL, total int); INSERT INTO visits VALUES (1, 1, 0)"
    device = lose_verdict(cluster, schema, mutations, "edit_note", id=1, seen=1, body="second")
    if has_trigger:
        cluster.run_sql("UPDATE muster.write_effects SET recorded_at = now() - interval '9 days'")
    require_office_edit(cluster, device, [("count_visit", {})] * 400 + [("edit_note", {"id": 1, "seen": 2, "body": "device"})])


run_cases(column_is_renamed, device_is_offline_for_nine_days)
