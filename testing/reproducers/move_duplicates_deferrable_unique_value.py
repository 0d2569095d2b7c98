"""A move fails if a value of a DEFERRABLE unique constraint is in use on the target.

Control: the constraint is not deferrable.
"""

from harness import require_promise, run_reproducer
from shards_finds_support import JOB_SCHEMA, start_two_shards, try_shard_command


def check(cluster, has_trigger):
    schema = JOB_SCHEMA + f"ALTER TABLE jobs ADD UNIQUE (title) {'DEFERRABLE' if has_trigger else ''}"
    shard_set, source, target = start_two_shards(cluster, schema)
    source.run_sql("INSERT INTO jobs VALUES (1, 1, 'J-100')")
    target.run_sql("INSERT INTO jobs VALUES (2, 3, 'J-100')")
    result = try_shard_command(shard_set, "move", 1, 1)
    ids = target.run_sql("SELECT id FROM jobs WHERE title = 'J-100' ORDER BY id").split()
    require_promise(result.returncode != 0, f"the move has succeeded, and the target's jobs {ids} have the same unique title")


run_reproducer(check)
