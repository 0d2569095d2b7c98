"""`purge` succeeds if a moved table inherits from another.

Control: the tables are unrelated.
"""

from harness import require_promise, run_reproducer
from shards_finds_support import JOB_SCHEMA, start_two_shards, try_shard_command

LAYOUT = 'key = { jobs = "region_id", events = "region_id", events_2026 = "region_id" }'


def check(cluster, has_trigger):
    child = "(PRIMARY KEY (id)) INHERITS (events)" if has_trigger else "(LIKE events INCLUDING ALL)"
    schema = JOB_SCHEMA + f"CREATE TABLE events (id int PRIMARY KEY, region_id int NOT NULL); CREATE TABLE events_2026 {child}"
    shard_set, source, _ = start_two_shards(cluster, schema, LAYOUT)
    source.run_sql("INSERT INTO jobs VALUES (1, 1); INSERT INTO events_2026 VALUES (1, 1), (2, 2)")
    result = try_shard_command(shard_set, "move", 1, 1)
    if result.returncode != 0:
        assert has_trigger, result.stderr
        return "(the move is refused)"
    result = try_shard_command(shard_set, "purge", 1)
    require_promise(result.returncode == 0, f"purge has failed: {result.stderr.strip()}")


run_reproducer(check)
