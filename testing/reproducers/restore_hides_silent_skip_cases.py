"""DW3, "Skipped rows": after a physical restore, the edit after a silently skipped one overwrites no other writer.

Trigger: the office edits a note whose list the device has closed. A backup has that edit, and lacks a later commit that the device sees in
another list. The device reopens the note offline and edits it twice. The backup is restored and declared.
Control: no restore.
"""

from harness import OWN_ROW, require_promise, run_cases
from hidden_code_support import NOTE_QUERIES, NOTE_SCHEMA, push_writes
from operator_support import create_base_backup, restore_base_backup

SCHEMA = NOTE_SCHEMA + "CREATE TABLE counters (id int PRIMARY KEY, owner_id int NOT NULL, value int); INSERT INTO counters VALUES (1, 1, 0);"
QUERIES = NOTE_QUERIES | {"counters": "SELECT id, value FROM counters WHERE owner_id = :auth_owner_id"}


def check_edits(cluster, has_trigger, schema, first_sql, second_sql):
    cluster.start(SCHEMA + schema, QUERIES, {"first_edit": first_sql, "second_edit": second_sql})
    device = cluster.open_device(*QUERIES)
    device.unsubscribe("notes")
    device.set_online(False)
    cluster.run_sql("UPDATE notes SET body = 'office', revision = 2 WHERE id = 1")
    backup_directory = create_base_backup(cluster)
    cluster.run_sql("UPDATE counters SET value = 1")
    device.set_online(True)
    device.wait_until_settled()
    device.set_online(False)
    device.subscribe("notes")
    assert device.get_rows("notes")[0]["revision"] == 1
    device.run_mutation("first_edit", id=1, seen=1, body="second")
    device.run_mutation("second_edit", id=1, seen=2, body="device")
    if has_trigger:
        restore_base_backup(cluster, backup_directory)
    codes = push_writes(device, [])
    body = cluster.run_sql("SELECT body FROM notes WHERE id = 1")
    require_promise(body == "office", f"the office's text is overwritten with {body!r}; the rejections are {codes}")


def function_returns_false(cluster, has_trigger):
    edit_sql = "SELECT edit_note(:id, :auth_owner_id, :seen, :body)"
    check_edits(cluster, has_trigger, """
        CREATE FUNCTION edit_note(note_id int, owner int, seen int, new_body text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
            UPDATE notes SET body = new_body, revision = revision + 1 WHERE id = note_id AND owner_id = owner AND revision = seen;
            RETURN FOUND; END $$""", edit_sql, edit_sql)


def case_keeps_old_values(cluster, has_trigger):
    check_edits(cluster, has_trigger, "",
                f"""UPDATE notes SET body = CASE WHEN revision = :seen THEN :body ELSE body END,
                    revision = CASE WHEN revision = :seen THEN revision + 1 ELSE revision END {OWN_ROW}""",
                f"UPDATE notes SET body = :body, revision = revision + 1 {OWN_ROW} AND revision = :seen")


run_cases(function_returns_false, case_keeps_old_values)
