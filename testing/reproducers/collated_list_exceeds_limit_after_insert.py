"""A list that is ordered by ICU text keeps its LIMIT when an insert follows an edit that may have made room for it.

Control: the collation is "C", whose order the device knows.
"""

from harness import require_promise, run_reproducer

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
    device = cluster.open_device(*QUERIES)
    device.set_online(False)
    device.run_mutation("rename_note", id=1, title="z")
    device.run_mutation("create_note", id=20, title="a")
    ids = device.get_ids("first_notes")
    require_promise(len(ids) == 3, f"the list exceeds its limit with {ids}")


run_reproducer(check, known_failure="the list exceeds its limit with [20, 2, 3, 1]")
