"""P1, RST-1, ST10: after a declared restore of a shard, its devices replay or report their lost writes, also if another shard began as a copy of it.

Trigger: a write is confirmed after the backup. A second shard is added as docs/shards.md describes for a copy. The first shard is restored
and declared. The device never changes its key or shard.
Control: the second shard begins as an empty database.
"""

from harness import poll_until, require_promise, run_reproducer
from operator_support import ShardSet, create_base_backup, list_rejection_codes, restore_base_backup
from shards_finds_support import JOB_LAYOUT, JOB_SCHEMA, add_cloned_shard, open_shard_device

QUERIES = {"jobs": "SELECT id, title FROM jobs WHERE region_id = :auth_region_id ORDER BY id"}
MUTATIONS = {"rename_job": "UPDATE jobs SET title = :title WHERE id = :id AND region_id = :auth_region_id"}


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, JOB_SCHEMA, QUERIES, MUTATIONS, JOB_LAYOUT)
    original = shard_set.add_shard()
    original.run_sql("INSERT INTO jobs VALUES (1, 1, 'backup')")
    shard_set.run_command("assign", 1, 0)
    shard_set.restart_nodes()
    device = open_shard_device(shard_set, 1, 1, "jobs")
    backup_directory = create_base_backup(original)
    device.run_mutation("rename_job", id=1, title="confirmed")
    original.wait_for_value("SELECT title FROM jobs", "confirmed")
    device.wait_for_commits()
    if has_trigger:
        add_cloned_shard(shard_set, 3).run_sql("DELETE FROM jobs")
    else:
        shard_set.add_shard()
        shard_set.restart_nodes()
        shard_set.run_command("assign", 3, 1)

    device.set_online(False)
    restore_base_backup(original, backup_directory)
    device.set_online(True)
    is_recovered = poll_until(lambda: original.run_sql("SELECT title FROM jobs") == "confirmed" or device.get_rejections(), 30)
    device.wait_for_commits()
    require_promise(is_recovered, f"the confirmed write is lost: the device shows {device.get_rows('jobs')} as current, "
                    f"with {device.get_status()['pending_write_count']} pending writes and the rejections {list_rejection_codes(device)}")


run_reproducer(check)
