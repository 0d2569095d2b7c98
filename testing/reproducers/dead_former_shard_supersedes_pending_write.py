"""A pending write is applied on a once restored shard while the key's former shard is down.

Control: the former shard stays up.
"""

from harness import poll_until, require_promise, run_reproducer, wait_until
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup
from shards_finds_support import open_shard_device, start_two_shards

MUTATIONS = {"rename_job": "UPDATE jobs SET title = :title WHERE id = :id AND region_id = :auth_region_id"}


def check(cluster, has_trigger):
    shard_set, source, target = start_two_shards(cluster, mutations=MUTATIONS, has_nodes=True)
    restore_base_backup(target, create_base_backup(target))
    source.run_sql("INSERT INTO jobs VALUES (1, 1, 'seed')")
    device = open_shard_device(shard_set, 1, 1, "jobs")
    device.set_online(False)
    device.run_mutation("rename_job", id=1, title="pending")
    shard_set.run_command("move", 1, 1)

    if has_trigger:
        source.database.stop()
    target.nodes[0].stop()
    target.nodes[0].start()
    device.set_online(True)
    poll_until(lambda: not device.get_status()["pending_write_count"], 30)
    if has_trigger:
        source.database.start()
    wait_until(lambda: not device.get_status()["pending_write_count"], "the write has a verdict")
    title = target.run_sql("SELECT title FROM jobs WHERE id = 1")
    require_promise(title == "pending", f"the title is {title!r}, and the rejections are {list_rejection_codes(device)}")


run_reproducer(check)
