"""Between a move and its purge, the replay of another key's write is applied although the parent of its row has changed.

Control: key 1 does not move.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer
from shards_finds_support import JOB_LAYOUT, JOB_SCHEMA, open_shard_device, start_two_shards

SCHEMA = JOB_SCHEMA + "CREATE TABLE notes (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs, owner_id int NOT NULL, body text)"
LAYOUT = JOB_LAYOUT + '\nreference = { notes = "job_id" }'
QUERIES = {"notes": "SELECT id, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_body": "UPDATE notes SET body = :body WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    shard_set, source, _ = start_two_shards(cluster, SCHEMA, LAYOUT, QUERIES, MUTATIONS, has_nodes=True)
    source.run_sql("INSERT INTO jobs VALUES (1, 1), (2, 2); INSERT INTO notes VALUES (1, 1, 1, 'seed'), (2, 2, 2, 'seed')")
    device = open_shard_device(shard_set, 2, 2, "notes")
    if has_trigger:
        shard_set.run_command("move", 1, 1)
    backup_directory = create_base_backup(source)
    device.run_mutation("set_body", id=2, body="confirmed")
    device.wait_until_settled()
    restore_with_other_writer(source, backup_directory, device, "UPDATE jobs SET title = 'renamed' WHERE id = 2")
    body = source.run_sql("SELECT body FROM notes WHERE id = 2")
    require_promise(body == "confirmed", f"the note's body is {body!r}, and the rejections are {list_rejection_codes(device)}")


run_reproducer(check)
