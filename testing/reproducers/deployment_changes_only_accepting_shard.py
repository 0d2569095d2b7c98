"""A deployment changes no shard if the deploying role does not own a newly read table on one of them.

Control: the role owns the table on both shards.
"""

import subprocess

from harness import require_promise, run_reproducer
from shards_finds_support import JOB_QUERIES, JOB_SCHEMA, start_two_shards


def check(cluster, has_trigger):
    shard_set, first_shard, _ = start_two_shards(cluster, JOB_SCHEMA + "CREATE TABLE sites (id int PRIMARY KEY, region_id int NOT NULL)")
    for shard in shard_set.shards:
        shard.run_sql("""CREATE ROLE owner LOGIN REPLICATION; ALTER DATABASE postgres OWNER TO owner; ALTER SCHEMA muster OWNER TO owner;
            ALTER TABLE jobs OWNER TO owner; GRANT ALL ON sites TO owner""")
        shard.deploy_application()
        if shard is first_shard or not has_trigger:
            shard.run_sql("ALTER TABLE sites OWNER TO owner")
    directory = first_shard.write_application({**JOB_QUERIES, "sites": "SELECT id FROM sites WHERE region_id = :auth_region_id"}, {})
    urls = [word for shard in shard_set.shards for word in ("--database-url", shard.database.url.replace("postgres@", "owner@"))]
    result = subprocess.run(["muster", "deploy", str(directory), *urls], capture_output=True, text=True, check=False)
    assert has_trigger or result.returncode == 0, result.stderr
    counts = [shard.run_sql("SELECT count(*) FROM muster.catalogs") for shard in shard_set.shards]
    require_promise(counts[0] == counts[1], f"the shards have {counts} catalogs after: {result.stderr.splitlines()[-2:]}")


run_reproducer(check)
