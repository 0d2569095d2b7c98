"""DW3: an edit that follows a rejection does not overwrite a row that the office replaces (DELETE and INSERT in one transaction) while a write waits for it.

Edit 1 is rejected, and edit 2 expects the version that edit 1 would have made, which the office's new row has.
`check_waiting_edit`: edit 2 itself waits for the office's transaction. A trigger has the guard.
`check_waiting_earlier_write`: a plain update of another column waits for it, and its version then counts as seen. A function has the guard.
Control: the office commits before the write runs.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_cases

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL CHECK (body <> ''), revision int NOT NULL, is_pinned boolean);
CREATE TABLE counters (id int PRIMARY KEY, owner_id int NOT NULL, value int NOT NULL);
INSERT INTO notes VALUES (1, 1, 'first', 0);
INSERT INTO counters VALUES (1, 1, 0);
"""
TRIGGER_SQL = """
CREATE FUNCTION check_revision() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN IF NEW.revision <> OLD.revision + 1 THEN RAISE 'the revision is stale'; END IF; RETURN NEW; END $$;
CREATE TRIGGER check_revision BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION check_revision();
"""
FUNCTION_SQL = """
CREATE FUNCTION edit_note(owner int, note_id int, new_revision int, new_body text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE notes SET body = new_body, revision = new_revision WHERE id = note_id AND owner_id = owner AND revision = new_revision - 1;
    IF NOT FOUND THEN RAISE 'the revision is stale'; END IF;
END $$;
"""
REPLACE_SQL = "BEGIN; DELETE FROM notes WHERE id = 1; INSERT INTO notes VALUES (1, 1, 'office', 1)"
QUERIES = {"notes": "SELECT id, body, revision FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
COUNT_SQL = f"UPDATE counters SET value = value + 1 {OWN_ROW}"
UPDATE_SQL = f"UPDATE notes SET body = :body, revision = :revision {OWN_ROW}"
AWAIT_WAITER_SQL = """DO $$ BEGIN
    WHILE NOT EXISTS (SELECT FROM pg_locks WHERE transactionid = pg_current_xact_id()::xid AND NOT granted) LOOP PERFORM pg_sleep(0.001); END LOOP;
END $$"""


def open_offline_device(cluster, schema, mutations):
    cluster.start(schema, QUERIES, mutations)
    device = cluster.open_device("notes")
    device.wait_for_commits()
    device.set_online(False)
    return device


def require_office_body(cluster, device):
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    body = cluster.run_sql("SELECT body FROM notes")
    require_promise(body == "office", f"the body is {body!r}, and the rejections are {codes}")


def check_waiting_edit(cluster, has_trigger):
    device = open_offline_device(cluster, SCHEMA + TRIGGER_SQL, {"edit_note": UPDATE_SQL, "count": COUNT_SQL})
    device.run_mutation("edit_note", id=1, revision=1, body="")
    device.run_mutation("count", id=1)
    device.run_mutation("edit_note", id=1, revision=2, body="device")
    # This lock only lets the office's transaction begin between the two edits.
    blocker, office = cluster.database.open_session(), cluster.database.open_session()
    blocker.run_sql("BEGIN; UPDATE counters SET value = 5")
    device.set_online(True)
    device.wait_until_blocked()
    office.run_sql(REPLACE_SQL)
    office.send_sql(f"{AWAIT_WAITER_SQL}; COMMIT" if has_trigger else "COMMIT")
    if not has_trigger:
        office.read_output()
    blocker.run_sql("COMMIT")
    require_office_body(cluster, device)


def check_waiting_earlier_write(cluster, has_trigger):
    device = open_offline_device(cluster, SCHEMA + FUNCTION_SQL, {
        "edit_note": "SELECT edit_note(:auth_owner_id, :id, :revision, :body)", "pin_note": f"UPDATE notes SET is_pinned = true {OWN_ROW}"})
    device.run_mutation("pin_note", id=1)
    device.run_mutation("edit_note", id=1, revision=1, body="draft")
    device.run_mutation("edit_note", id=1, revision=2, body="device")
    office = cluster.database.open_session()
    office.run_sql(REPLACE_SQL)
    office.send_sql(f"{AWAIT_WAITER_SQL}; COMMIT" if has_trigger else "COMMIT")
    if not has_trigger:
        office.read_output()
    device.set_online(True)
    require_office_body(cluster, device)


run_cases(check_waiting_edit, check_waiting_earlier_write)
