"""SHD-3, RST-11: a pending write runs on its key's new shard, also if that shard began as a copy of the old one.

Trigger: a shard is added as docs/shards.md describes for a copy, and a key then moves to it. Nothing is restored, and nobody else writes.
Control: the new shard begins as an empty database.
"""

from access_support import wait_for_verdicts
from harness import require_promise, run_reproducer
from operator_support import ShardSet
from shards_finds_support import JOB_LAYOUT, JOB_QUERIES, JOB_SCHEMA, add_cloned_shard, open_shard_device

MUTATIONS = {"rename_job": "UPDATE jobs SET title = :title WHERE id = :id AND region_id = :auth_region_id"}


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, JOB_SCHEMA, JOB_QUERIES, MUTATIONS, JOB_LAYOUT)
    source = shard_set.add_shard()
    source.run_sql("INSERT INTO jobs VALUES (1, 1)")
    shard_set.run_command("assign", 1, 0)
    shard_set.restart_nodes()
    if has_trigger:
        target = add_cloned_shard(shard_set, 3)
        target.run_sql("DELETE FROM jobs")
    else:
        target = shard_set.add_shard()
        shard_set.restart_nodes()
    device = open_shard_device(shard_set, 1, 1, "jobs")
    device.wait_for_commits()
    device.set_online(False)
    device.run_mutation("rename_job", id=1, title="offline edit")
    shard_set.run_command("move", 1, 1)
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(target.run_sql("SELECT title FROM jobs") == "offline edit", f"an uncontested edit is rejected: {codes}")


run_reproducer(check)
