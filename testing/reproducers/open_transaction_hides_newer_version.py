"""A write in doubt must not overwrite a version that its device never saw, although that version's transaction began long before.

Control: that transaction changes the row only after the device has gone offline.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE notes (id bigint PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL DEFAULT '', revision int NOT NULL DEFAULT 1);
INSERT INTO notes VALUES (1, 1), (2, 1);
CREATE FUNCTION edit_note(owner int, note_id bigint, expected_revision int, new_body text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE notes SET body = new_body, revision = revision + 1 WHERE id = note_id AND owner_id = owner AND revision = expected_revision;
    IF NOT FOUND THEN RAISE 'conflict'; END IF;
END $$
"""
QUERIES = {"notes": "SELECT id, body, revision FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"edit_note": "SELECT edit_note(:auth_owner_id, :id, :revision, :body)"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("notes")
    session = cluster.database.open_session()
    update = "UPDATE notes SET body = 'office', revision = 2 WHERE id = 1"
    session.run_sql(f"BEGIN; {update}" if has_trigger else "BEGIN")
    # The push leaves a mark whose next_xid is above the open transaction's xid.
    device.run_mutation("edit_note", id=2, revision=1, body="earlier")
    device.wait_until_settled()
    start_time = cluster.run_sql("SELECT now()")
    cluster.wait_for_value(f"SELECT max(marked_at) > '{start_time}' FROM muster.position_times", "t")
    cluster.run_sql("INSERT INTO notes VALUES (3, 1)")
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("edit_note", id=1, revision=1, body="first")
    device.run_mutation("edit_note", id=1, revision=2, body="second")
    session.run_sql("COMMIT" if has_trigger else f"{update}; COMMIT")
    device.set_online(True)
    device.wait_until_settled()
    body = cluster.run_sql("SELECT body FROM notes WHERE id = 1")
    require_promise(body == "office", f"the body is {body!r}; rejections: {[report['code'] for report in device.get_rejections()]}")


run_reproducer(check)
