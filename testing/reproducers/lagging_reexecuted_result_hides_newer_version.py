"""The edit after a rejected one overwrites no version that a lagging re-executed result did not show.

A function has the guard. The query's next run waits for a lock, while another list advances beyond the office's edit.
Control: the device goes offline before the office's edit.
"""

from access_support import wait_for_verdicts
from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL, body text);
CREATE TABLE counters (id int PRIMARY KEY, owner_id int NOT NULL, value int NOT NULL);
INSERT INTO notes VALUES (1, 1, 1, 'first'); INSERT INTO counters VALUES (1, 1, 0);
CREATE FUNCTION read_after_lock(body text) RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN
    PERFORM pg_advisory_xact_lock_shared(77); RETURN body; END $$;
CREATE FUNCTION edit_note(own_id int, note_id int, seen int, new_body text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE notes SET body = new_body, revision = revision + 1 WHERE id = note_id AND owner_id = own_id AND revision = seen;
    IF NOT FOUND THEN RAISE 'conflict'; END IF; END $$;
"""
QUERIES = {"notes": "SELECT id, revision, read_after_lock(body) AS body FROM notes WHERE owner_id = :auth_owner_id",
           "counters": "SELECT id, value FROM counters WHERE owner_id = :auth_owner_id"}
MUTATIONS = {"edit_note": "SELECT edit_note(:auth_owner_id, :id, :seen, :body)"}


def check(cluster, has_trigger):
    cluster.access += "\nfunction: read_after_lock reads notes"
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    device.set_online(has_trigger)
    session = cluster.database.open_session()
    session.run_sql("SELECT pg_advisory_lock(77)")
    edited_at = cluster.run_sql("UPDATE notes SET body = 'office', revision = 2; SELECT now()")
    cluster.wait_for_value(f"SELECT count(*) > 0 FROM muster.position_times WHERE marked_at > timestamptz '{edited_at}' + '1 s'", "t")
    cluster.run_sql("UPDATE counters SET value = 1")
    wait_until(lambda: device.get_rows("counters")[0]["value"] == has_trigger, "the other list advances")
    device.set_online(False)
    session.run_sql("SELECT pg_advisory_unlock(77)")
    assert device.get_rows("notes")[0]["revision"] == 1
    for seen in (1, 2):
        device.run_mutation("edit_note", id=1, seen=seen, body="device")
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(cluster.run_sql("SELECT body FROM notes") == "office", f"the office's text is overwritten; the rejections are {codes}")


run_reproducer(check)
