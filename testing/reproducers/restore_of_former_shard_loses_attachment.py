"""AT3: after a move, a restore of the former shard loses no file whose row is on the new shard.

Control: the key does not move.
"""

import base64
import os
import time

from harness import Cluster, poll_until, require_promise, run_reproducer, wait_until
from operator_support import create_base_backup, restore_base_backup
from shards_finds_support import JOB_SCHEMA, open_shard_device, start_two_shards

QUERIES = {"jobs": "SELECT id, hash FROM jobs WHERE region_id = :auth_region_id ORDER BY id"}
MUTATIONS = {"add_job": "INSERT INTO jobs (id, region_id, hash) VALUES (:id, :auth_region_id, :hash)"}


def check(cluster, has_trigger):
    Cluster.access += "\nattachments: jobs.hash"
    shard_set, source, _ = start_two_shards(cluster, JOB_SCHEMA + "ALTER TABLE jobs ADD hash text", queries=QUERIES, mutations=MUTATIONS, has_nodes=True)
    writer = open_shard_device(shard_set, 1, 1, "jobs")
    backup_directory = create_base_backup(source)
    attachment_hash = writer.send_request("add_attachment", data=base64.b64encode(os.urandom(1000)).decode())["attachment"]["hash"]
    writer.run_mutation("add_job", id=1, hash=attachment_hash)
    wait_until(lambda: writer.send_request("get_attachment_status", hash=attachment_hash)["attachment"]["state"] == "stored", "the upload ends")
    if has_trigger:
        shard_set.run_command("move", 1, 1)
        writer.wait_for_commits()
        time.sleep(2)
    restore_base_backup(source, backup_directory)
    if has_trigger:
        shard_set.run_command("fence", 1)
        shard_set.run_command("assign", 1, 1)
    reader = open_shard_device(shard_set, 2, 1, "jobs")
    wait_until(lambda: reader.get_ids("jobs") == [1], "the reader has the row")

    def is_downloaded():
        reader.send_request("download_attachment", hash=attachment_hash)
        time.sleep(2)
        return reader.send_request("get_attachment_status", hash=attachment_hash)["attachment"]["state"] == "stored"
    require_promise(poll_until(is_downloaded, 45), "45 s after the restore, the file is still missing, although its writer is connected and has it")


run_reproducer(check)
