"""DW4: a write that leaves out a row under `-- rows: any`, whose version it would have raised, diverges.

The mutation stores the expected revision in the row, and its second statement compares the two columns. The office edits the note
while the device is offline. Edit 1 skips the row, and edit 2 overwrites the office's text. Nothing is rejected.
Control: the second statement must affect its row.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL, revision int NOT NULL DEFAULT 0, base_revision int);
INSERT INTO notes VALUES (1, 1, 'first');
"""
QUERIES = {"notes": "SELECT id, body, revision FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
EDIT_SQL = f"""UPDATE notes SET base_revision = :seen {OWN_ROW};
-- rows: {{}}
UPDATE notes SET body = :body, revision = revision + 1 {OWN_ROW} AND base_revision = revision"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {"edit_note": EDIT_SQL.format("any" if has_trigger else "one")})
    device = cluster.open_device("notes")
    device.wait_for_commits()
    device.set_online(False)
    cluster.run_sql("UPDATE notes SET body = 'office', revision = 1")
    device.run_mutation("edit_note", id=1, seen=0, body="draft")
    device.run_mutation("edit_note", id=1, seen=1, body="device")
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    body = cluster.run_sql("SELECT body FROM notes")
    require_promise(body == "office", f"the body is {body!r}, and the rejections are {codes}")


run_reproducer(check)
