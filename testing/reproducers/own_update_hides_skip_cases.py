"""DW3, DW4: a write that meets an unseen row and may keep its old values diverges, also if the device has first updated another column of that row.

No fault and no race. The office edits a note while the device is offline. The device pins the note and edits it twice. The guard silently
skips edit 1, and edit 2 matches the office's revision and overwrites its text. Nothing is rejected.
`check_case`: the guard is a CASE, in an application without triggers or functions, and the pin is an update by key.
`check_trigger`: a trigger returns OLD for a stale revision, and the pin is an update by a list of keys.
`check_function`: a function returns false, with the same pin. A possible skip accepts every unchecked own version (`is_possible`).
`check_upsert`: the CASE is in an upsert's DO UPDATE.
Control: the device pins another note.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_cases

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL, revision int NOT NULL DEFAULT 0, is_pinned boolean);
INSERT INTO notes VALUES (1, 1, 'first'), (2, 1, 'first');
"""
TRIGGER_SQL = """
CREATE FUNCTION keep_newer() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN IF NEW.revision <> OLD.revision + 1 THEN RETURN OLD; END IF; RETURN NEW; END $$;
CREATE TRIGGER keep_newer BEFORE UPDATE OF body ON notes FOR EACH ROW EXECUTE FUNCTION keep_newer();
"""
FUNCTION_SQL = """
CREATE FUNCTION edit_note(owner int, note_id int, seen int, new_body text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN UPDATE notes SET body = new_body, revision = seen + 1 WHERE id = note_id AND owner_id = owner AND revision = seen; RETURN FOUND; END $$;
"""
UPSERT_SQL = """INSERT INTO notes (id, owner_id, body, revision) VALUES (:id, :auth_owner_id, :body, :seen + 1) ON CONFLICT (id) DO UPDATE
    SET body = CASE WHEN notes.revision < excluded.revision THEN excluded.body ELSE notes.body END, revision = greatest(notes.revision, excluded.revision)
    WHERE notes.owner_id = :auth_owner_id"""
PIN_SQL = f"UPDATE notes SET is_pinned = true {OWN_ROW}"
PIN_LIST_SQL = "-- rows: all\nUPDATE notes SET is_pinned = true WHERE id = ANY (:ids) AND owner_id = :auth_owner_id"
QUERIES = {"notes": "SELECT id, body, revision FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
CASE_SQL = f"""UPDATE notes SET body = CASE WHEN revision = :seen THEN :body ELSE body END,
    revision = CASE WHEN revision = :seen THEN revision + 1 ELSE revision END {OWN_ROW}"""


def check_edits(cluster, schema, edit_sql, pin_sql, pin_arguments):
    cluster.start(schema, QUERIES, {"edit_note": edit_sql, "pin_note": pin_sql})
    device = cluster.open_device("notes")
    device.wait_for_commits()
    device.set_online(False)
    cluster.run_sql("UPDATE notes SET body = 'office', revision = 1 WHERE id = 1")
    device.run_mutation("pin_note", **pin_arguments)
    device.run_mutation("edit_note", id=1, seen=0, body="draft")
    device.run_mutation("edit_note", id=1, seen=1, body="device")
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    body = cluster.run_sql("SELECT body FROM notes WHERE id = 1")
    require_promise(body == "office", f"the body is {body!r}, and the rejections are {codes}")


def check_case(cluster, has_trigger):
    check_edits(cluster, SCHEMA, CASE_SQL, PIN_SQL, {"id": 1 if has_trigger else 2})


def check_upsert(cluster, has_trigger):
    check_edits(cluster, SCHEMA, UPSERT_SQL, PIN_SQL, {"id": 1 if has_trigger else 2})


def check_trigger(cluster, has_trigger):
    check_edits(cluster, SCHEMA + TRIGGER_SQL, f"UPDATE notes SET body = :body, revision = :seen + 1 {OWN_ROW}", PIN_LIST_SQL, {"ids": [1 if has_trigger else 2]})


def check_function(cluster, has_trigger):
    check_edits(cluster, SCHEMA + FUNCTION_SQL, "SELECT edit_note(:auth_owner_id, :id, :seen, :body)", PIN_LIST_SQL, {"ids": [1 if has_trigger else 2]})


run_cases(check_case, check_upsert, check_trigger, check_function)
