"""The edit after a rejected one overwrites no row that reached the device while the first edit was pending and covered it.

Control: the second edit is made before the device reconnects.
"""

import time

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE notes (id bigint PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL DEFAULT 1, body text NOT NULL);
CREATE TABLE labels (id bigint PRIMARY KEY, owner_id int NOT NULL, name text NOT NULL);
CREATE FUNCTION check_revision() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF NEW.revision <> OLD.revision + 1 THEN RAISE 'somebody else has edited the note'; END IF;
    RETURN NEW;
END $$;
CREATE TRIGGER check_revision BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION check_revision();
INSERT INTO notes (id, owner_id, body) VALUES (1, 1, 'original');
INSERT INTO labels VALUES (1, 1, 'label');
"""
QUERIES = {"all_notes": "SELECT id, revision, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "edit_note": "UPDATE notes SET body = :body, revision = :revision WHERE id = :id AND owner_id = :auth_owner_id",
    "rename_label": "UPDATE labels SET name = :name WHERE id = :id AND owner_id = :auth_owner_id",
}
OFFICE_BODY = "text of the office"


def append_text(device, text):
    row = device.get_rows("all_notes")[0]
    device.run_mutation("edit_note", id=1, body=row["body"] + text, revision=row["revision"] + 1)


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("all_notes")
    device.set_online(False)
    device.run_mutation("rename_label", id=1, name="renamed")
    append_text(device, ", first edit")
    cluster.run_sql(f"UPDATE notes SET body = '{OFFICE_BODY}', revision = 2")
    session = cluster.database.open_session()
    session.run_sql("BEGIN; SELECT FROM labels FOR UPDATE")
    # The seen time of a position has a granularity of 1 s.
    time.sleep(3)
    if not has_trigger:
        append_text(device, ", second edit")
    device.set_online(True)
    device.wait_until_blocked()
    device.wait_for_commits()
    if has_trigger:
        append_text(device, ", second edit")
    shown_bodies = device.list_shown_values("all_notes", 1, "body")
    session.run_sql("COMMIT")
    device.wait_until_settled()
    rejected_bodies = [rejection["args"]["body"] for rejection in device.get_rejections()]
    assert "original, first edit" in rejected_bodies, rejected_bodies
    body = cluster.run_sql("SELECT body FROM notes")
    require_promise(OFFICE_BODY in body or OFFICE_BODY in shown_bodies,
                    f"the first edit was rejected, and the second replaced {OFFICE_BODY!r}, which no result had shown, with {body!r}")


run_reproducer(check)
