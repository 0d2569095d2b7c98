"""After a restore, the edit after a rejected one overwrites no version of the backup that its device had not shown.

The device's list is a re-executed result whose next run waits for a lock, while another list shows a commit that the restore loses.
Control: no restore.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_cases, wait_until
from operator_support import create_base_backup, restore_base_backup

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL, body text);
CREATE TABLE counters (id int PRIMARY KEY, owner_id int NOT NULL, value int NOT NULL);
INSERT INTO notes VALUES (1, 1, 1, 'first'); INSERT INTO counters VALUES (1, 1, 0);
CREATE FUNCTION read_after_lock(body text) RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN
    PERFORM pg_advisory_xact_lock_shared(77); RETURN body; END $$;
CREATE FUNCTION edit_note(own_id int, note_id int, seen int, new_body text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE notes SET body = new_body, revision = revision + 1 WHERE id = note_id AND owner_id = own_id AND revision = seen;
    IF NOT FOUND THEN RAISE 'conflict'; END IF; END $$;
CREATE FUNCTION check_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.revision <> OLD.revision + 1 THEN RAISE 'conflict'; END IF; RETURN NEW; END $$;
CREATE TRIGGER check_revision BEFORE UPDATE OF body ON notes FOR EACH ROW EXECUTE FUNCTION check_revision();
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;
CREATE TRIGGER keep_row BEFORE UPDATE ON counters FOR EACH ROW EXECUTE FUNCTION keep_row();
"""
QUERIES = {"notes": "SELECT id, revision, read_after_lock(body) AS body FROM notes WHERE owner_id = :auth_owner_id",
           "counters": "SELECT id, value FROM counters WHERE owner_id = :auth_owner_id"}
MUTATIONS = {"call_edit": "SELECT edit_note(:auth_owner_id, :id, :seen, :body)",
             "store_edit": f"UPDATE notes SET body = :body, revision = :seen + 1 {OWN_ROW}",
             "touch_note": f"UPDATE notes SET revision = revision {OWN_ROW}",
             "set_counter": f"-- no version: keep_row\nUPDATE counters SET value = :value {OWN_ROW}"}


def check_edits(cluster, has_trigger, mutation, touches_note=False):
    cluster.access += "\nfunction: read_after_lock reads notes"
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    session = cluster.database.open_session()
    session.run_sql("SELECT pg_advisory_lock(77)")
    cluster.run_sql("UPDATE notes SET body = 'office', revision = 2")
    backup_directory = create_base_backup(cluster)
    cluster.run_sql("UPDATE counters SET value = 1")
    wait_until(lambda: device.get_rows("counters")[0]["value"] == 1, "the other list advances")
    device.set_online(False)
    session.run_sql("SELECT pg_advisory_unlock(77)")
    assert device.get_rows("notes")[0]["revision"] == 1
    if touches_note:
        device.run_mutation("touch_note", id=1)
    for seen in (1, 2):
        device.run_mutation(mutation, id=1, seen=seen, body="device")
    device.run_mutation("set_counter", id=1, value=7)
    if has_trigger:
        restore_base_backup(cluster, backup_directory)
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(cluster.run_sql("SELECT body FROM notes") == "office", f"the office's text is overwritten; the rejections are {codes}")
    require_promise(cluster.run_sql("SELECT value FROM counters") == "7", f"the independent write is lost; the rejections are {codes}")


def guard_in_function(cluster, has_trigger):
    check_edits(cluster, has_trigger, "call_edit")


def guard_in_trigger(cluster, has_trigger):
    check_edits(cluster, has_trigger, "store_edit")


def own_version_hides_unseen_one(cluster, has_trigger):
    check_edits(cluster, has_trigger, "call_edit", touches_note=True)


run_cases(guard_in_function, guard_in_trigger, own_version_hides_unseen_one)
