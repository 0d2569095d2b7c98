#!/usr/bin/env python3
"""An offline insert with a server-generated key shows in the queries that are derived from its list.

Control: the device supplies the key.
"""

from harness import require_promise, run_reproducer
from offline_support import format_result, wait_until_current

SCHEMA = """
CREATE TABLE notes (id bigserial PRIMARY KEY, owner_id int NOT NULL, topic text NOT NULL, body text NOT NULL);
INSERT INTO notes (owner_id, topic, body) VALUES (1, 'boiler', 'first')"""
QUERIES = {
    "my_notes": "SELECT id, topic, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id",
    "boiler_notes": "SELECT id, body FROM my_notes WHERE topic = 'boiler'",
    "note_count": "SELECT count(*) FROM my_notes",
}
MUTATIONS = {
    "add_note": "INSERT INTO notes (owner_id, topic, body) VALUES (:auth_owner_id, 'boiler', :body)",
    "add_keyed_note": "INSERT INTO notes (id, owner_id, topic, body) VALUES (100, :auth_owner_id, 'boiler', :body)",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device()
    for query in QUERIES:
        device.subscribe(query)
    wait_until_current(device)
    device.set_online(False)
    device.run_mutation("add_note" if has_trigger else "add_keyed_note", body="second")
    for step in ("the write", "a restart"):
        assert len(device.get_rows("my_notes")) == 2
        require_promise(len(device.get_rows("boiler_notes")) == 2 and device.get_rows("note_count") == [{"count": 2}],
                        f"after {step} my_notes has 2 rows, note_count is {device.get_rows('note_count')}, "
                        f"and boiler_notes has {format_result(device.last_results['boiler_notes'])}")
        device.restart("--offline")


run_reproducer(check)
