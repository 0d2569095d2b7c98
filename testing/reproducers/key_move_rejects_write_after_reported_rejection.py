"""After its key has moved, a valid write that calls a function is `dependency_rejected` for a rejection that its device had reported.

The device restarts with a pending write, so the server compares the time of each rejection with that of the write's position.
The new shard has no time for a position of the old one. Control: the key does not move.
"""

from harness import Device, require_promise, run_reproducer
from operator_support import ShardSet

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, region_id int NOT NULL, body text CHECK (body <> ''));
CREATE FUNCTION edit_note(note_id int, new_body text) RETURNS void LANGUAGE sql AS 'UPDATE notes SET body = new_body WHERE id = note_id';
"""
QUERIES = {"notes": "-- access: public\nSELECT id, body FROM notes ORDER BY id"}
MUTATIONS = {
    "set_body": "-- access: public\nUPDATE notes SET body = :body WHERE id = :id",
    "edit_note": "-- access: public\nSELECT edit_note(:id, :body)",
}


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, SCHEMA, QUERIES, MUTATIONS, 'key = { notes = "region_id" }')
    source, target = shard_set.add_shard(), shard_set.add_shard()
    source.run_sql("INSERT INTO notes VALUES (1, 1, 'seed'), (2, 1, 'seed')")
    shard_set.run_command("assign", 1, 0)
    shard_set.restart_nodes()
    device = Device(source, 1, shard_set.create_token(1, 1), ("--url", target.nodes[0].url))
    device.start()
    device.subscribe("notes")
    device.wait_until_settled()
    device.run_mutation("set_body", id=1, body="")
    device.wait_until_settled()
    # The device shows a position that has a time after the rejection.
    source.wait_for_value(f"SELECT count(*) > 0 FROM muster.position_times WHERE marked_at > '{source.run_sql('SELECT now()')}'", "t")
    source.run_sql("UPDATE notes SET body = 'marker' WHERE id = 1")
    device.wait_until_settled()

    device.set_online(False)
    device.run_mutation("set_body", id=1, body="pending")
    device.restart("--offline")
    device.run_mutation("edit_note", id=2, body="edited")
    if has_trigger:
        shard_set.run_command("move", 1, 1)
        device.cluster = target
    device.set_online(True)
    device.wait_until_settled()
    codes = [rejection["code"] for rejection in device.get_rejections()]
    require_promise(device.get_rows("notes")[1]["body"] == "edited", f"the rejections are {codes}")


run_reproducer(check, known_failure="dependency_rejected")
