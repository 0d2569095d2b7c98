"""SHD-7: a key column may be renamed after `purge`, and the old shard's other keys stay writable.

Control: no key has moved.
"""

from harness import BrokenPromise, run_reproducer
from key_move_support import start_shards


def check(cluster, has_trigger):
    shard_set = start_shards(cluster, has_nodes=False)
    if has_trigger:
        shard_set.run_command("move", 1, 1)
        shard_set.run_command("purge", 1)
    for shard in shard_set.shards:
        shard.run_sql("ALTER TABLE depots RENAME region_id TO area_id")
    try:
        shard_set.shards[0].run_sql("UPDATE stock SET used_count = 1 WHERE depot_id = 2")
    except AssertionError as error:
        raise BrokenPromise(f"a write of a key that never moved fails: {str(error).splitlines()[0]}") from error


run_reproducer(check)
