"""SHD-4: while another shard's database does not answer, a device gets a file that its own shard has.

The device prefetches 8 files that are not uploaded yet, and then a stored one.

Control: the other shard answers.
"""

import base64
import os
import time

from harness import Cluster, Proxy, poll_until, require_promise, run_reproducer, wait_until
from shards_finds_support import JOB_SCHEMA, open_shard_device, start_two_shards

QUERIES = {"jobs": "SELECT id, hash FROM jobs WHERE region_id = :auth_region_id ORDER BY id"}
MUTATIONS = {"add_job": "INSERT INTO jobs (id, region_id, hash) VALUES (:id, :auth_region_id, :hash)"}


def get_state(device, attachment_hash):
    return device.send_request("get_attachment_status", hash=attachment_hash)["attachment"]["state"]


def check(cluster, has_trigger):
    Cluster.access += "\nattachments: jobs.hash"
    shard_set, own_shard, other_shard = start_two_shards(
        cluster, JOB_SCHEMA + "ALTER TABLE jobs ADD hash text", queries=QUERIES, mutations=MUTATIONS, has_nodes=True)
    proxy, node = Proxy(cluster.stack, other_shard.database.port), own_shard.nodes[0]
    config_path = node.directory / "muster.toml"
    config_path.write_text(config_path.read_text().replace(f":{other_shard.database.port}/", f":{proxy.port}/"))
    node.stop()
    node.start()
    writer, reader = (open_shard_device(shard_set, owner_id, 1, "jobs") for owner_id in (1, 2))
    stored_hash = writer.send_request("add_attachment", data=base64.b64encode(os.urandom(1000)).decode())["attachment"]["hash"]
    writer.run_mutation("add_job", id=100, hash=stored_hash)
    wait_until(lambda: get_state(writer, stored_hash) == "stored", "the file is uploaded")
    missing_hashes = [f"blake3:{os.urandom(32).hex()}" for _ in range(8)]
    own_shard.run_sql("".join(f"INSERT INTO jobs VALUES ({index}, 1, NULL, '{value}');" for index, value in enumerate(missing_hashes)))
    reader.wait_for_commits()

    proxy.is_downstream_paused = has_trigger
    started_at = time.monotonic()
    reader.send_request("prefetch_attachments", hashes=[*missing_hashes, stored_hash])
    is_stored = poll_until(lambda: get_state(reader, stored_hash) == "stored", 30)
    require_promise(is_stored, "a file of 1,000 bytes on the device's own shard is not downloaded after 30 s")
    return f"({time.monotonic() - started_at:.1f} s)"


run_reproducer(check)
