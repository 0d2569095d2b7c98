"""A shard that was added as a copy of another does not serve the original's keys.

Control: the new shard begins as an empty database.
"""

import time

from harness import Device, require_promise, run_reproducer
from operator_support import ShardSet
from shards_finds_support import JOB_LAYOUT, JOB_QUERIES, JOB_SCHEMA, add_cloned_shard

MUTATIONS = {"add_job": "INSERT INTO jobs (id, region_id) VALUES (:id, :auth_region_id)"}


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, JOB_SCHEMA, JOB_QUERIES, MUTATIONS, JOB_LAYOUT)
    original = shard_set.add_shard()
    original.run_sql("INSERT INTO jobs VALUES (1, 1)")
    shard_set.run_command("assign", 1, 0)
    if has_trigger:
        try:
            new_shard = add_cloned_shard(shard_set, 3)
        except AssertionError as error:
            assert "muster exited" in str(error), error
            return f"(the assignment is refused: {error})"
    else:
        new_shard = shard_set.add_shard()
        shard_set.restart_nodes()
        shard_set.run_command("assign", 3, 1)
    original.run_sql("INSERT INTO jobs VALUES (2, 1)")

    device = Device(new_shard, 1, shard_set.create_token(1, 1))
    device.start()
    device.subscribe("jobs")
    device.wait_for_status("jobs", "current")
    device.run_mutation("add_job", id=3)
    time.sleep(5)
    device.wait_for_commits()
    device.assert_no_rejection()
    assert not device.get_status()["pending_write_count"], device.get_status()
    ids = original.run_sql("SELECT id FROM jobs WHERE region_id = 1 ORDER BY id").split()
    require_promise(ids == ["1", "2", "3"] and device.get_ids("jobs") == [1, 2, 3],
                    f"the insert of job 3 is confirmed, the key's shard has {ids}, and the device shows {device.get_ids('jobs')} as current")


run_reproducer(check)
