"""A shard that is restored from before a move does not serve the moved key, also while the new shard is down.

Control: the new shard's database stays up.
"""

import time

from harness import require_promise, run_reproducer, wait_until
from operator_support import create_base_backup, restore_base_backup
from shards_finds_support import open_shard_device, start_two_shards


def check(cluster, has_trigger):
    shard_set, source, target = start_two_shards(cluster, has_nodes=True)
    backup_directory = create_base_backup(source)
    source.run_sql("INSERT INTO jobs VALUES (1, 1), (2, 1)")
    device = open_shard_device(shard_set, 1, 1, "jobs")
    shard_set.run_command("move", 1, 1)
    target.run_sql("INSERT INTO jobs VALUES (3, 1)")
    wait_until(lambda: device.get_ids("jobs") == [1, 2, 3], "the device shows the new shard's row")

    start_index = len(device.events)
    device.set_online(False)
    if has_trigger:
        target.database.stop()
    restore_base_backup(source, backup_directory)
    device.set_online(True)
    time.sleep(25)
    shown = [(result["status"], [row["id"] for row in result["rows"]]) for result in device.list_results("jobs", start_index)]
    require_promise(all(ids == [1, 2, 3] for _, ids in shown), f"the key's shard has the jobs [1, 2, 3], and the device showed {shown}")


run_reproducer(check)
