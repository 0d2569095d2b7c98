"""An edit that the application has submitted before any report must not overwrite another writer, also if the device reads the rejection while
the request is still on its way.

Control: the request arrives before the device goes online.
"""

import json

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL, body text NOT NULL);
INSERT INTO notes VALUES (1, 1, 1, 'seed');
"""
QUERIES = {"my_notes": "SELECT id, revision, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {
    "edit_note": "UPDATE notes SET body = :body, revision = revision + 1 WHERE id = :id AND owner_id = :auth_owner_id AND revision = :revision",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_notes")
    device.set_online(False)
    device.run_mutation("edit_note", id=1, revision=1, body="first edit")
    cluster.run_sql("UPDATE notes SET body = 'office', revision = 2")
    shown_row = device.get_rows("my_notes")[0]
    assert shown_row == {"id": 1, "revision": 2, "body": "first edit"}, shown_row
    edit = {"op": "mutate", "mutation": "edit_note", "args": {"id": 1, "revision": shown_row["revision"], "body": "second edit"}}
    edit_line, online_line = (json.dumps({"id": 1, **request}) for request in (edit, {"op": "set_online", "online": True}))
    print(*([online_line, edit_line] if has_trigger else [edit_line, online_line]), sep="\n", end="", file=device.process.stdin, flush=True)
    if has_trigger:
        wait_until(lambda: any(event["event"] == "rejection" for event in device.events), "the first edit is rejected")
    print(file=device.process.stdin, flush=True)
    wait_until(lambda: device.replies.qsize() == 2, "both requests are answered")
    for _ in range(2):
        device.replies.get()
    device.wait_until_settled()
    body, codes = cluster.run_sql("SELECT body FROM notes"), [report["code"] for report in device.get_rejections()]
    require_promise(body == "office", f"the office's text was overwritten with {body!r} by an edit that was submitted before the device went online; rejections: {codes}")
    return str(codes)


run_reproducer(check)
