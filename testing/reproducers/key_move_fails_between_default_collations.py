"""A key with a text primary key moves between databases with different default collations.

Control: both databases have the collation C.
"""

from harness import Cluster, require_promise, run_reproducer
from operator_support import ShardSet

SCHEMA = "CREATE TABLE jobs (id text PRIMARY KEY, region_id int NOT NULL)"
LAYOUT = 'key = { jobs = "region_id" }'
QUERIES = {"jobs": "SELECT count(*) FROM jobs WHERE region_id = :auth_region_id"}


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, SCHEMA, QUERIES, {}, LAYOUT)
    source = shard_set.add_shard()
    target = Cluster(cluster.stack, cluster.directory / "shard1")
    target.start_database(SCHEMA, ("--locale-provider=icu", "--icu-locale=en-US") if has_trigger else ())
    (target.write_application({}, {}) / "shards.toml").write_text(LAYOUT)
    target.deploy_application(QUERIES, {})
    shard_set.shards.append(target)
    source.run_sql("INSERT INTO jobs SELECT prefix || n, 1 FROM unnest('{a,B}'::text[]) AS prefix, generate_series(1, 3000) AS n")
    shard_set.run_command("assign", 1, 0)
    try:
        shard_set.run_command("move", 1, 1)
    except AssertionError as error:
        counts = [shard.run_sql("SELECT count(*) FROM jobs") for shard in shard_set.shards]
        require_promise("collation" in str(error), f"the shards have {counts} equal rows, and the move fails with: {str(error).splitlines()[-1]}")


run_reproducer(check)
