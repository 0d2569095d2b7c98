"""After a key's move or its assignment to a copy of its rows, `muster.read_attachment` returns the files of its rows on the new shard.

Control: the key does not move.
"""

import os

from harness import Cluster, Device, poll_until, require_promise, run_cases, wait_until
from operator_support import ShardSet

SCHEMA = "CREATE TABLE documents (id int PRIMARY KEY, region_id int NOT NULL, hash text)"
QUERIES = {"documents": "SELECT id, hash FROM documents WHERE region_id = :auth_region_id"}
MUTATIONS = {"add_document": "INSERT INTO documents (id, region_id, hash) VALUES (:id, :auth_region_id, :hash)"}
LAYOUT = 'key = { documents = "region_id" }'
FILE_SIZE = 1000
SIZE_SQL = "SELECT length(muster.read_attachment(hash)) FROM documents"


def check_file(cluster, has_trigger, move_key):
    Cluster.access += "\nattachments: documents.hash"
    shard_set = ShardSet(cluster, SCHEMA, QUERIES, MUTATIONS, LAYOUT)
    shards = [shard_set.add_shard(), shard_set.add_shard()]
    shard_set.run_command("assign", 1, 0)
    shard_set.restart_nodes()
    device = Device(shards[0], 1, shard_set.create_token(1, 1), ("--url", shards[1].nodes[0].url))
    device.start()
    device.subscribe("documents")
    device.wait_for_status("documents", "current")
    path = cluster.directory / "document.bin"
    path.write_bytes(os.urandom(FILE_SIZE))
    file_hash = device.send_request("add_attachment", path=str(path))["attachment"]["hash"]
    device.run_mutation("add_document", id=1, hash=file_hash)
    shards[0].wait_for_value(SIZE_SQL, FILE_SIZE)
    wait_until(lambda: not device.get_status()["pending_upload_count"], "the upload is confirmed")
    if has_trigger:
        move_key(shard_set, file_hash)
    owner = shards[1 if has_trigger else 0]
    assert owner.run_sql("SELECT count(*) FROM documents") == "1"
    is_readable = poll_until(lambda: owner.run_sql(SIZE_SQL) == str(FILE_SIZE), 10)
    require_promise(is_readable, "on the shard that serves the key, muster.read_attachment is NULL for an uploaded file")


def check_move(cluster, has_trigger):
    check_file(cluster, has_trigger, lambda shard_set, _: shard_set.run_command("move", 1, 1))


def check_assignment(cluster, has_trigger):
    def assign_key(shard_set, file_hash):
        shard_set.run_command("fence", 1)
        shard_set.shards[1].run_sql(f"INSERT INTO documents VALUES (1, 1, '{file_hash}')")
        shard_set.run_command("assign", 1, 1)
    check_file(cluster, has_trigger, assign_key)


run_cases(check_move, check_assignment)
