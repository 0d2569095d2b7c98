"""After a rejected edit, a list that is opened again offline shows a row that never existed: its own old body with another list's new revision.

The row is unmarked, so the next edit passes its version guard and overwrites a body that the user has never seen.

Control: the device makes no first edit, so nothing is rejected while the list is closed.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, title text NOT NULL, body text NOT NULL, revision int NOT NULL);
INSERT INTO notes VALUES (1, 1, 'old title', 'old body', 1);
"""
QUERIES = {
    "note_titles": "SELECT id, title, revision FROM notes WHERE owner_id = :auth_owner_id ORDER BY id",
    "note_details": "SELECT id, title, body, revision FROM notes WHERE owner_id = :auth_owner_id ORDER BY id",
}
GUARD = "revision = revision + 1 WHERE id = :id AND owner_id = :auth_owner_id AND revision = :revision"
MUTATIONS = {"set_title": f"UPDATE notes SET title = :title, {GUARD}", "set_body": f"UPDATE notes SET body = :body, {GUARD}"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    device.unsubscribe("note_details")
    device.set_online(False)
    cluster.run_sql("UPDATE notes SET title = 'new title', body = 'new body', revision = 2")
    if has_trigger:
        device.run_mutation("set_title", id=1, title="my title", revision=1)
    device.set_online(True)
    device.wait_until_settled()
    assert len(device.get_rejections()) == has_trigger
    device.set_online(False)
    device.subscribe("note_details")
    result = device.last_results["note_details"]
    for row in result["rows"]:
        if row.get("body"):
            device.run_mutation("set_body", id=1, body=row["body"] + ", edited", revision=row["revision"])
    device.set_online(True)
    device.wait_until_settled()
    body = cluster.run_sql("SELECT body FROM notes")
    require_promise(body.startswith("new body"), f"a row that never existed was shown: {result['rows']}, with pending_rows "
                    f"{result['pending_rows']} and is_awaiting_confirmation {result['is_awaiting_confirmation']}; the body is now {body!r}")


run_reproducer(check)
