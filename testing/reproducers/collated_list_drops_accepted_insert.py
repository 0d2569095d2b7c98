"""In a list that is ordered by ICU text, an accepted insert stays while a later edit of another row's text is pending.

A lock delays the edit's verdict. Control: the collation is "C".
"""

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, title text COLLATE "{}" NOT NULL);
INSERT INTO notes SELECT n, 1, chr(97 + n) FROM generate_series(1, 9) n;
"""
QUERIES = {"first_notes": "SELECT id, title FROM notes WHERE owner_id = :auth_owner_id ORDER BY title, id LIMIT 3"}
MUTATIONS = {
    "create_note": "INSERT INTO notes VALUES (:id, :auth_owner_id, :title)",
    "rename_note": "UPDATE notes SET title = :title WHERE id = :id AND owner_id = :auth_owner_id",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA.format("und-x-icu" if has_trigger else "C"), QUERIES, MUTATIONS)
    device, session = cluster.open_device(*QUERIES), cluster.database.open_session()
    session.run_sql("BEGIN; SELECT FROM notes WHERE id = 1 FOR UPDATE")
    device.set_online(False)
    device.run_mutation("create_note", id=20, title="dd")
    start_index = len(device.events)
    device.run_mutation("rename_note", id=1, title="z")
    assert 20 in device.get_ids("first_notes")
    device.set_online(True)
    wait_until(lambda: device.last_results["first_notes"]["watermark"] == 1, "the insert is confirmed")
    device.restart()
    session.run_sql("ROLLBACK")
    device.wait_until_settled()
    history = device.list_shown_ids("first_notes", start_index)
    require_promise(all(20 in ids for ids in history), f"the inserted row left and returned: {history}")


run_reproducer(check)
