"""A top-5 list stays exact after 40 offline deletions if another list has its rows. Otherwise it is an exact prefix.

The other list is closed, and lacks a column. A new last note must be left out, or be marked as having an unknown rank.
Then the device reconnects while a row lock keeps its writes pending, and the office reassigns a row that the other list supplied.

Control: the device deletes only 3 notes, which the spare rows replace.
"""

from harness import require_promise, run_reproducer, wait_until

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, rank int NOT NULL, title text NOT NULL);
INSERT INTO notes SELECT n, 1, n, 'note' FROM generate_series(1, 80) n;
"""
MY_NOTES = "FROM notes WHERE owner_id = :auth_owner_id"
QUERIES = {
    "first_notes": f"SELECT id, rank, title {MY_NOTES} ORDER BY rank, id LIMIT 5",
    "fixed_notes": f"-- spare rows: 3\nSELECT id, rank {MY_NOTES} ORDER BY rank, id LIMIT 5",
    "page_of_notes": f"SELECT id, rank {MY_NOTES} ORDER BY rank, id LIMIT :count",
    "all_notes": f"SELECT id, rank {MY_NOTES} ORDER BY id",
}
MUTATIONS = {
    "create_note": "INSERT INTO notes VALUES (:id, :auth_owner_id, :id, 'new')",
    "delete_note": "DELETE FROM notes WHERE id = :id AND owner_id = :auth_owner_id",
}


def require_list(device, query, expected_ids, unranked_ids=()):
    """Only a list with `unranked_ids` may be incomplete."""
    result, ids = device.last_results[query], device.get_ids(query)
    shown = (ids, [ids[row["index"]] for row in result["pending_rows"] if row["has_unknown_rank"]], result["is_complete"])
    expected = ([*expected_ids, *unranked_ids], list(unranked_ids), not unranked_ids)
    require_promise(shown == expected, f"the rows, unranked rows and is_complete of {query} are {shown}, expected {expected}")


def write_offline(device, deletion_count):
    device.set_online(False)
    device.run_mutation("create_note", id=1000)
    for note_id in range(1, deletion_count + 1):
        device.run_mutation("delete_note", id=note_id)
    device.restart("--offline")


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    for query, arguments, window_size in [("first_notes", {}, 30), ("page_of_notes", {"count": 5}, 50)]:
        device = cluster.open_device()
        device.subscribe(query, **arguments)
        device.wait_until_settled()
        deletion_count = window_size - 2 if has_trigger else 3
        write_offline(device, deletion_count)
        expected_ids = range(deletion_count + 1, window_size + 1)[:5]
        require_list(device, query, expected_ids, [1000] if has_trigger else [])
        device.stop()

    queries, deletion_count = ["first_notes", "fixed_notes"], 40 if has_trigger else 3
    device = cluster.open_device(*queries, "all_notes")
    device.wait_for_commits()
    device.set_online(False)
    device.unsubscribe("all_notes")
    write_offline(device, deletion_count)
    first_id, *other_ids = range(deletion_count + 1, deletion_count + 7)
    for query in queries:
        require_list(device, query, [first_id, *other_ids[:4]])

    session = cluster.database.open_session()
    session.run_sql("BEGIN; SELECT FROM notes WHERE id = 1 FOR UPDATE")
    cluster.run_sql(f"UPDATE notes SET owner_id = 2 WHERE id = {first_id}")
    start_index = len(device.events)
    device.set_online(True)
    wait_until(lambda: first_id not in device.get_ids("first_notes"), "the reassigned note has left")
    require_list(device, "first_notes", other_ids)
    session.run_sql("COMMIT")
    device.wait_until_settled()
    for query in queries:
        history = device.list_shown_ids(query, start_index)
        require_promise(all(ids in ([first_id, *other_ids[:4]], other_ids) for ids in history), f"{query} showed {history}")


run_reproducer(check)
