"""DW3: the edit after a rejected or skipped one overwrites no other writer, also after a migration has replaced the table by a copy.

Trigger: the first edit gets its verdict, which the device does not receive. The device edits again while offline. A migration copies the
table and swaps the names, as one does to partition a table or to reorder its columns, and `muster deploy` follows.
Control: no migration.
"""

from harness import OWN_ROW, require_promise, run_cases
from hidden_code_support import NOTE_QUERIES, NOTE_SCHEMA, push_writes

MIGRATION_SQL = """BEGIN; CREATE TABLE new_notes (LIKE notes INCLUDING ALL); INSERT INTO new_notes TABLE notes;
DROP TABLE notes; ALTER TABLE new_notes RENAME TO notes; COMMIT"""


def check_edits(cluster, has_trigger, schema, edit_sql):
    node = cluster.start(NOTE_SCHEMA + schema, NOTE_QUERIES, {"edit_note": edit_sql})
    device = cluster.open_device("notes")
    node.proxy.is_downstream_paused = True
    cluster.run_sql("UPDATE notes SET body = 'office', revision = 2 WHERE id = 1")
    device.run_mutation("edit_note", id=1, seen=1, body="second")
    cluster.wait_for_value("SELECT sum(sequence) FROM muster.write_streams", 1)
    device.set_online(False)
    node.proxy.cut_connections()
    node.proxy.is_downstream_paused = False
    device.run_mutation("edit_note", id=1, seen=2, body="device")
    if has_trigger:
        cluster.run_sql(MIGRATION_SQL)
    cluster.deploy_application()
    cluster.wait_for_nodes()
    codes = push_writes(device, [])
    body = cluster.run_sql("SELECT body FROM notes WHERE id = 1")
    require_promise(body == "office", f"the office's text is overwritten with {body!r}; the rejections are {codes}")


def guard_in_constraint(cluster, has_trigger):
    check_edits(cluster, has_trigger, "ALTER TABLE notes ADD previous int, ADD CHECK (revision > previous)",
                f"UPDATE notes SET body = :body, previous = revision, revision = :seen + 1 {OWN_ROW}")


def function_returns_false(cluster, has_trigger):
    check_edits(cluster, has_trigger, """
        CREATE FUNCTION edit_note(note_id int, owner int, seen int, new_body text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
            UPDATE notes SET body = new_body, revision = revision + 1 WHERE id = note_id AND owner_id = owner AND revision = seen;
            RETURN FOUND; END $$""", "SELECT edit_note(:id, :auth_owner_id, :seen, :body)")


run_cases(guard_in_constraint, function_returns_false)
