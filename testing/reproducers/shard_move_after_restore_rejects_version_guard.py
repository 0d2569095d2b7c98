"""A pending edit with the backup's version is `superseded` if its shard key moves after a restore. There is no other writer.

Control: the key does not move.
"""

from harness import require_promise, run_reproducer, wait_until
from operator_support import ShardSet, create_base_backup, list_rejection_codes, restore_base_backup

SCHEMA = "CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, version int NOT NULL)"
QUERIES = {"notes": "SELECT id, version FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"edit_note": "UPDATE notes SET version = version + 1 WHERE id = :id AND owner_id = :auth_owner_id AND version = :seen"}
INSERT_SQL = "INSERT INTO notes VALUES (1, 1, 1)"


def check(cluster, has_trigger):
    shards = ShardSet(cluster, SCHEMA, QUERIES, MUTATIONS)
    source, target = shards.add_shard(), shards.add_shard()
    shards.run_command("assign", 1, 0)
    shards.restart_nodes()
    source.run_sql(INSERT_SQL)
    device = source.open_device("notes", token=shards.create_token(1, 1))
    device.set_online(False)
    device.run_mutation("edit_note", id=1, seen=1)
    restore_base_backup(source, create_base_backup(source))
    if has_trigger:
        shards.run_command("fence", 1)
        target.run_sql(INSERT_SQL)
        shards.run_command("assign", 1, 1)
    device.set_online(True)
    wait_until(lambda: not device.get_status()["pending_write_count"], "the write has a verdict")
    codes = list_rejection_codes(device)
    require_promise(not codes, f"an uncontested edit is rejected: {codes}")


run_reproducer(check, known_failure="an uncontested edit is rejected")
