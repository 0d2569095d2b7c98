"""An edit must be rejected with the pending edit that it rests on, also after signing out and reopening the store.

Signing out erases the writes' images, and the next opening derives the dependencies from them.
Control: the same restart without signing out; the second edit is `dependency_rejected`.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, job_id int NOT NULL, body text NOT NULL, revision int NOT NULL);
CREATE INDEX ON notes (owner_id);
INSERT INTO notes VALUES (1, 1, 7, 'original', 1);
"""
QUERIES = {"my_notes": "SELECT id, job_id, body, revision FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
EDIT = "UPDATE notes SET body = :body, revision = revision + 1 WHERE owner_id = :auth_owner_id AND revision = :revision AND "
MUTATIONS = {"edit_job_note": f"-- rows: one\n{EDIT} job_id = :job_id", "edit_note": f"{EDIT} id = :id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("my_notes")
    device.set_online(False)
    device.run_mutation("edit_job_note", job_id=7, body="first edit", revision=1)
    device.run_mutation("edit_note", id=1, body="second edit", revision=device.get_rows("my_notes")[0]["revision"])
    cluster.run_sql("UPDATE notes SET body = 'other writer', revision = revision + 1")
    if has_trigger:
        device.send_request("sign_out")
    device.restart()
    device.wait_until_settled()
    body, codes = cluster.run_sql("SELECT body FROM notes"), [report["code"] for report in device.get_rejections()]
    require_promise(body == "other writer", f"the note's body is {body!r}, expected 'other writer'; the rejections are {codes}")
    return codes


run_reproducer(check)
