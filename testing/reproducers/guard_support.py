"""Makes two offline edits of a note that another writer has edited once."""

from harness import require_promise

SCHEMA = """
CREATE TABLE notes (id bigint PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL DEFAULT 1, body text NOT NULL);
CREATE TABLE versions (note_id bigint REFERENCES notes, revision int, PRIMARY KEY (note_id, revision));
CREATE VIEW live_notes AS SELECT * FROM notes;
INSERT INTO notes (id, owner_id, body) VALUES (1, 1, 'original');
"""
QUERIES = {"all_notes": "SELECT id, revision, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
EDIT_SQL = "UPDATE notes SET body = :body, revision = revision + 1 WHERE id = :id AND owner_id = :auth_owner_id AND"


def check_second_edit(cluster, sql):
    cluster.start(SCHEMA, QUERIES, {"edit_note": sql})
    device = cluster.open_device("all_notes")
    device.set_online(False)
    cluster.run_sql("UPDATE notes SET body = 'other writer', revision = 2; INSERT INTO versions VALUES (1, 2)")
    for body in ("first edit", "second edit"):
        device.run_mutation("edit_note", id=1, body=body, seen=device.get_rows("all_notes")[0]["revision"])
    device.set_online(True)
    device.wait_until_settled()
    require_promise(device.get_rows("all_notes")[0]["body"] == "other writer", "the second edit overwrote the other writer")
