"""Of two edits in one transaction under `-- rows: any`, the second overwrites no other writer if the first is skipped.

Control: the edits are two writes.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE notes (id bigint PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL DEFAULT 1, body text NOT NULL);
INSERT INTO notes (id, owner_id, body) VALUES (1, 1, 'original');
"""
QUERIES = {"all_notes": "SELECT id, revision, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"edit_note": """-- rows: any
UPDATE notes SET body = :body, revision = revision + 1 WHERE id = :id AND owner_id = :auth_owner_id AND revision = :seen"""}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("all_notes")
    device.set_online(False)
    cluster.run_sql("UPDATE notes SET body = 'other writer', revision = 2")
    calls = [{"mutation": "edit_note", "args": {"id": 1, "body": f"edit {seen}", "seen": seen}} for seen in (1, 2)]
    if has_trigger:
        device.send_request("run_transaction", calls=calls)
    else:
        for call in calls:
            device.send_request("mutate", **call)
    device.set_online(True)
    device.wait_until_settled()
    body = device.get_rows("all_notes")[0]["body"]
    require_promise(body == "other writer", f"the first call was skipped, and the second replaced the other writer's text with {body!r}")


run_reproducer(check)
