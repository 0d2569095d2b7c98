"""A list that is ordered by ICU text exceeds its LIMIT only by rows that it marks as having an unknown rank.

An insert follows an edit that may have made room for it. Only the server's ICU can tell.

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
    result = device.last_results["first_notes"]
    unranked_ids = [ids[row["index"]] for row in result["pending_rows"] if row["has_unknown_rank"]]
    expected = ([20, 2, 3, 1], [20, 1], True) if has_trigger else ([20, 2, 3], [], False)
    shown = (ids, unranked_ids, result["is_awaiting_confirmation"])
    require_promise(shown == expected, f"the rows, those of unknown rank and the awaiting flag are {shown}")
    device.set_online(True)
    device.wait_until_settled()
    require_promise(device.get_ids("first_notes") == [20, 2, 3], f"the confirmed list is {device.get_ids('first_notes')}")


run_reproducer(check)
