"""The edit after a rejected one overwrites no other writer, if an upsert compares the version of an argument's element.

Control: the same upsert with VALUES.
"""

from access_support import wait_for_verdicts
from harness import require_promise, run_reproducer

SCHEMA = "CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL, body text); INSERT INTO notes VALUES (1, 1, 1, 'first')"
QUERIES = {"notes": "SELECT id, revision, body FROM notes WHERE owner_id = :auth_owner_id"}
UPSERT = """INSERT INTO notes (id, owner_id, revision, body) {source}
ON CONFLICT (id) DO UPDATE SET body = excluded.body, revision = notes.revision + 1
WHERE notes.owner_id = :auth_owner_id AND notes.revision = excluded.revision"""
MUTATIONS = {"save_note": UPSERT.format(source="VALUES (:id, :auth_owner_id, :seen, :body)"), "save_notes": UPSERT.format(
    source="SELECT id, :auth_owner_id, seen, body FROM jsonb_to_recordset(:items) AS item (id int, seen int, body text)")}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("notes")
    device.set_online(False)
    cluster.run_sql("UPDATE notes SET body = 'office', revision = 2")
    for seen in (1, 2):
        item = {"id": 1, "seen": seen, "body": "device"}
        device.run_mutation("save_notes", items=[item]) if has_trigger else device.run_mutation("save_note", **item)
    device.set_online(True)
    codes = [own["code"] for own in wait_for_verdicts(device)]
    require_promise(cluster.run_sql("SELECT body FROM notes") == "office", f"the office's text is overwritten; the rejections are {codes}")


run_reproducer(check)
