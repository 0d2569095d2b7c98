"""An installed older application keeps working after a move to a newly added shard, or the move is refused.

Control: the shard is added before the second deployment.
"""

from harness import poll_until, require_promise, run_reproducer
from operator_support import ShardSet
from shards_finds_support import JOB_LAYOUT, open_shard_device, try_shard_command

SCHEMA = "CREATE TABLE jobs (id int PRIMARY KEY, region_id int NOT NULL, title text, color text)"
OWN_ROW = "WHERE id = :id AND region_id = :auth_region_id"
OLD_QUERIES = {"jobs": "SELECT id, title FROM jobs WHERE region_id = :auth_region_id ORDER BY id"}
NEW_QUERIES = {"jobs": "SELECT id, title, color FROM jobs WHERE region_id = :auth_region_id ORDER BY id"}
OLD_MUTATIONS = {"edit_job": f"UPDATE jobs SET title = :title {OWN_ROW}"}
NEW_MUTATIONS = {"edit_job": f"UPDATE jobs SET title = :title, color = :color {OWN_ROW}"}


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, SCHEMA, OLD_QUERIES, OLD_MUTATIONS, JOB_LAYOUT)
    source = shard_set.add_shard()
    if not has_trigger:
        shard_set.add_shard()
    source.run_sql("INSERT INTO jobs VALUES (1, 1, 'seed')")
    shard_set.run_command("assign", 1, 0)
    shard_set.restart_nodes()
    device = open_shard_device(shard_set, 1, 1, "jobs", ("--catalog", source.export_catalog()))
    device.set_online(False)
    device.run_mutation("edit_job", id=1, title="pending")

    shard_set.queries, shard_set.mutations = NEW_QUERIES, NEW_MUTATIONS
    for shard in shard_set.shards:
        shard.deploy_application(NEW_QUERIES, NEW_MUTATIONS)
    if has_trigger:
        shard_set.add_shard()
        shard_set.restart_nodes()
    result = try_shard_command(shard_set, "move", 1, 1)
    assert has_trigger or result.returncode == 0, result.stderr
    device.set_online(True)
    is_settled = poll_until(lambda: not device.get_status()["pending_write_count"] and device.last_results["jobs"]["status"] == "current", 35)
    require_promise(is_settled, f"35 s after the move, the list is {device.last_results['jobs']['status']}, "
                    f"and blocked_write is {device.get_status()['blocked_write']}")
    device.assert_no_rejection()


run_reproducer(check)
