"""DW3, SHD-6: the edit after one that a function has silently skipped overwrites no other writer, also after its key has moved.

Trigger: the first edit commits on the old shard, and the connection breaks before its verdict. The device edits again while offline,
and the key moves.
Control: the key does not move.
"""

from harness import require_promise, run_reproducer
from hidden_code_support import push_writes
from shards_finds_support import open_shard_device, start_two_shards

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, region_id int NOT NULL, revision int NOT NULL, body text);
CREATE FUNCTION edit_note(note_id int, region int, seen int, new_body text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
    UPDATE notes SET body = new_body, revision = revision + 1 WHERE id = note_id AND region_id = region AND revision = seen;
    RETURN FOUND; END $$;
"""
QUERIES = {"notes": "SELECT id, revision, body FROM notes WHERE region_id = :auth_region_id ORDER BY id"}
MUTATIONS = {"edit_note": "SELECT edit_note(:id, :auth_region_id, :seen, :body)"}


def check(cluster, has_trigger):
    shard_set, source, target = start_two_shards(cluster, SCHEMA, 'key = { notes = "region_id" }', QUERIES, MUTATIONS, has_nodes=True)
    source.run_sql("INSERT INTO notes VALUES (1, 1, 1, 'first')")
    device = open_shard_device(shard_set, 1, 1, "notes")
    device.wait_for_commits()
    proxy = source.nodes[0].proxy
    proxy.is_downstream_paused = True
    source.run_sql("UPDATE notes SET body = 'office', revision = 2")
    device.run_mutation("edit_note", id=1, seen=1, body="second")
    source.wait_for_value("SELECT sum(sequence) FROM muster.write_streams", 1)
    device.set_online(False)
    proxy.cut_connections()
    proxy.is_downstream_paused = False
    assert device.get_rows("notes")[0]["revision"] == 1
    device.run_mutation("edit_note", id=1, seen=2, body="device")
    if has_trigger:
        shard_set.run_command("move", 1, 1)
    codes = push_writes(device, [])
    body = (target if has_trigger else source).run_sql("SELECT body FROM notes")
    require_promise(body == "office", f"the office's text is overwritten with {body!r}; the rejections are {codes}")


run_reproducer(check)
