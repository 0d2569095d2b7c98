"""SHD-6: after the upgrade from 0.4.0, a key can move to a new shard, and installed applications keep their re-executed queries there.

The query uses every column of a table. The operator adds a shard, deploys the unchanged application there, and moves a key.
Control: the first deployment is also made with this release.
"""

import os

from harness import Cluster, Node, require_promise, run_command, run_reproducer
from operator_support import ShardSet
from shards_finds_support import JOB_LAYOUT, JOB_SCHEMA, open_shard_device, try_shard_command

# The sort column is not selected, so the query is re-executed.
QUERIES = {"jobs": "SELECT id FROM jobs WHERE region_id = :auth_region_id ORDER BY title, id"}


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, JOB_SCHEMA, QUERIES, {}, JOB_LAYOUT)
    source = Cluster(cluster.stack, cluster.directory / "shard0")
    source.start_database(JOB_SCHEMA + "INSERT INTO jobs VALUES (1, 1)")
    application = source.write_application(QUERIES, {})
    (application / "shards.toml").write_text(JOB_LAYOUT)
    run_command(os.environ["MUSTER_RELEASE_0_4"] if has_trigger else "muster", "deploy", application, "--database-url", source.database.url)
    bundled_catalog = source.export_catalog()
    source.deploy_application(QUERIES, {})
    source.nodes.append(Node(source, source.database.url, {}))
    shard_set.shards.append(source)
    shard_set.run_command("assign", 1, 0)

    target = shard_set.add_shard()
    shard_set.restart_nodes()
    device = open_shard_device(shard_set, 1, 1, "jobs", ("--catalog", bundled_catalog))
    move = try_shard_command(shard_set, "move", 1, 1)
    require_promise(move.returncode == 0, f"the move is refused: {move.stderr.strip()}")
    target.run_sql("INSERT INTO jobs VALUES (2, 1)")
    device.wait_for_commits()
    require_promise(device.get_ids("jobs") == [1, 2], f"the installed application has {device.last_results['jobs']}")


run_reproducer(check)
