"""A key on two shards is served only by the one that is earlier in `shard_database_urls`.

Shard 1 began as a copy of shard 0 and still lists its key. Its node's `database_url` is another text than its entry of `shard_database_urls`.
Control: the two texts are equal.
"""

from harness import Cluster, Device, Node, Postgres, poll_until, require_promise, run_reproducer
from operator_support import ShardSet, create_base_backup
from shards_finds_support import JOB_LAYOUT, JOB_QUERIES, JOB_SCHEMA

MUTATIONS = {"add_job": "INSERT INTO jobs (id, region_id) VALUES (:id, :auth_region_id)"}


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, JOB_SCHEMA, JOB_QUERIES, MUTATIONS, JOB_LAYOUT)
    original = shard_set.add_shard()
    original.run_sql("INSERT INTO jobs VALUES (1, 1)")
    shard_set.run_command("assign", 1, 0)
    copy = Cluster(cluster.stack, cluster.directory / "shard1")
    copy.database = Postgres(copy.stack, create_base_backup(original, "clone"))
    copy.database.start()
    # The SQL that `muster shards assign` of 0.4.0 prints for a copy. It leaves the keys.
    copy.run_sql("""UPDATE muster.database_ids SET is_own = false; INSERT INTO muster.database_ids VALUES (gen_random_uuid(), true);
                    CALL muster.create_hash_secret()""")
    copy.nodes.append(Node(copy, copy.database.url + ("&application_name=node" if has_trigger else ""), {}))
    shard_set.shards.append(copy)
    shard_set.restart_nodes()
    shard_set.run_command("assign", 3, 1)
    original.run_sql("INSERT INTO jobs VALUES (2, 1)")

    device = Device(copy, 1, shard_set.create_token(1, 1))
    device.start()
    device.subscribe("jobs")
    device.wait_for_status("jobs", "current")
    device.run_mutation("add_job", id=3)
    assert poll_until(lambda: not device.get_status()["pending_write_count"], 30), device.get_status()
    device.wait_for_commits()
    device.assert_no_rejection()
    ids = original.run_sql("SELECT id FROM jobs WHERE region_id = 1 ORDER BY id").split()
    require_promise(ids == ["1", "2", "3"] and device.get_ids("jobs") == [1, 2, 3],
                    f"the insert of job 3 is confirmed, the key's shard has {ids}, and the device shows {device.get_ids('jobs')} as current")


run_reproducer(check)
