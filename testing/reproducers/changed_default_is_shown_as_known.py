#!/usr/bin/env python3
"""A pending insert marks the default that a column had at the deployment as predicted.

Control: no migration changes the default.
"""

from harness import require_promise, run_reproducer

SCHEMA = "CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, priority int NOT NULL DEFAULT 1)"
QUERIES = {"my_notes": "SELECT id, priority FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {"add_note": "INSERT INTO notes (id, owner_id) VALUES (:id, :auth_owner_id)"})
    device = cluster.open_device(*QUERIES)
    device.set_online(False)
    if has_trigger:
        cluster.run_sql("ALTER TABLE notes ALTER priority SET DEFAULT 2")
    device.run_mutation("add_note", id=1)
    pending = device.last_results["my_notes"]
    device.set_online(True)
    device.wait_until_settled()
    marks = pending["pending_rows"][0]
    require_promise(pending["rows"] == device.get_rows("my_notes") or "priority" in marks["unknown_columns"] + marks["predicted_columns"],
                    f"the old default was shown as known: {pending['rows']}")


run_reproducer(check)
