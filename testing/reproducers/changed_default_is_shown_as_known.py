#!/usr/bin/env python3
"""A pending insert marks the default that a column had at the deployment as predicted.

Control: no migration changes the default.
"""

from harness import require_promise, run_reproducer

SCHEMA = "CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, priority int NOT NULL DEFAULT 1)"
QUERIES = {
    "my_notes": "SELECT id, priority FROM notes WHERE owner_id = :auth_owner_id ORDER BY id",
    "first_note": "SELECT id, priority FROM notes WHERE owner_id = :auth_owner_id ORDER BY priority, id LIMIT 1",
    "derived_notes": "SELECT id, priority FROM my_notes WHERE priority = 1 ORDER BY id",
    "total": "-- inputs: notes\nSELECT max(id) AS id, sum(priority)::int AS priority FROM notes WHERE owner_id = :auth_owner_id",
}
MUTATIONS = {
    "add_note": "INSERT INTO notes (id, owner_id) VALUES (:id, :auth_owner_id)",
    "raise_note": "UPDATE notes SET priority = priority + 1 WHERE id = :id AND owner_id = :auth_owner_id",
}
EXPECTED_ROWS = {"my_notes": [(1, 1), (2, 2)], "first_note": [(1, 1)], "derived_notes": [(1, 1)], "total": [(2, 3)]}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device()
    for query in QUERIES:
        device.subscribe(query)
        device.wait_for_status(query, "current")
    device.set_online(False)
    if has_trigger:
        cluster.run_sql("ALTER TABLE notes ALTER priority SET DEFAULT 2")
    for mutation, note_id in (("add_note", 1), ("add_note", 2), ("raise_note", 2)):
        device.run_mutation(mutation, id=note_id)
    for query, expected in EXPECTED_ROWS.items():
        result = device.last_results[query]
        require_promise([(row["id"], row["priority"]) for row in result["rows"]] == expected, f"{query} has {result['rows']}")
        marks = [row["predicted_columns"] for row in result["pending_rows"]]
        require_promise(marks == [["priority"]] * len(expected) or not has_trigger, f"{query} shows the old default as known: {marks}")


run_reproducer(check)
