"""A device that changes from a moved key to another key of the old shard gets its verdicts before `purge`.

Control: the key is purged.
"""

from harness import poll_until, require_promise, run_reproducer
from shards_finds_support import JOB_SCHEMA, open_shard_device, start_two_shards

MUTATIONS = {"rename_job": "UPDATE jobs SET title = :title WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    shard_set, source, _ = start_two_shards(cluster, JOB_SCHEMA + "ALTER TABLE jobs ADD owner_id int", mutations=MUTATIONS, has_nodes=True)
    source.run_sql("INSERT INTO jobs VALUES (1, 1, 'seed', 1), (2, 2, 'seed', 1)")
    device = open_shard_device(shard_set, 1, 1, "jobs")
    device.set_online(False)
    device.run_mutation("rename_job", id=1, title="pending")
    shard_set.run_command("move", 1, 1)
    if not has_trigger:
        shard_set.run_command("purge", 1)
    device.send_request("set_token", token=shard_set.create_token(1, 2))
    device.run_mutation("rename_job", id=2, title="later")
    device.set_online(True)
    is_decided = poll_until(lambda: not device.get_status()["pending_write_count"], 35)
    status = device.get_status()
    require_promise(is_decided, f"after 35 s, {status['pending_write_count']} writes are pending, and blocked_write is {status['blocked_write']}")


run_reproducer(check)
