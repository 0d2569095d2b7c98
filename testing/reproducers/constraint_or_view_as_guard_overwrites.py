"""The edit after a rejected one overwrites no other writer, if only a unique key, a check or a view compares its revision.

Control: the office edits nothing, so each edit is applied.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL, previous_revision int, body text,
    CHECK (revision > previous_revision));
INSERT INTO notes SELECT n, 1, 1 FROM generate_series(1, 3) AS n;
CREATE TABLE edits (note_id int, seen int, owner_id int NOT NULL, PRIMARY KEY (note_id, seen));
CREATE VIEW current_edits AS SELECT edits.* FROM edits JOIN notes ON notes.id = note_id AND revision = seen;
"""
QUERIES = {"notes": "SELECT id, revision, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
INSERT_SQL = "INSERT INTO edits (note_id, seen, owner_id) VALUES (:id, :seen, :auth_owner_id)"
MUTATIONS = {
    "by_unique_key": f"{INSERT_SQL};\nUPDATE notes SET body = :body, revision = :seen + 1 {OWN_ROW}",
    "by_check": f"UPDATE notes SET body = :body, previous_revision = revision, revision = :seen + 1 {OWN_ROW}",
    "by_view": f"""{INSERT_SQL};\nUPDATE notes SET body = :body, revision = revision + 1 {OWN_ROW}
        AND EXISTS (SELECT 1 FROM current_edits WHERE note_id = :id AND current_edits.owner_id = :auth_owner_id)""",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("notes")
    wrong_names = []
    for note_id, name in enumerate(MUTATIONS, 1):
        device.set_online(False)
        if has_trigger:
            cluster.run_sql(f"UPDATE notes SET body = 'office', revision = 2 WHERE id = {note_id}")
        if has_trigger and name == "by_unique_key":
            cluster.run_sql(f"INSERT INTO edits VALUES ({note_id}, 1, 1)")
        for seen in (1, 2):
            device.run_mutation(name, id=note_id, seen=seen, body="device")
        device.set_online(True)
        wait_for_verdicts(device)
        if cluster.run_sql(f"SELECT body FROM notes WHERE id = {note_id}") != ("office" if has_trigger else "device"):
            wrong_names.append(name)
    require_promise(not wrong_names, f"the text is wrong after {', '.join(wrong_names)}")


run_reproducer(check, known_failure="the text is wrong after by_unique_key, by_check, by_view")
