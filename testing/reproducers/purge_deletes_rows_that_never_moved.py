"""`purge` keeps the rows whose shared parent was given the moved key after the switch.

Control: the depot keeps its key.
"""

from harness import require_promise, run_reproducer
from key_move_support import start_shards
from shards_finds_support import is_sql_accepted, try_shard_command

REASSIGN_SQL = "UPDATE depots SET region_id = 1 WHERE id = 2"


def check(cluster, has_trigger):
    shard_set = start_shards(cluster, has_nodes=False)
    source, target = shard_set.shards
    source.run_sql("UPDATE stock SET used_count = 77 WHERE depot_id = 2")
    shard_set.run_command("move", 1, 1)
    if has_trigger and is_sql_accepted(source, REASSIGN_SQL):
        target.run_sql(REASSIGN_SQL)
    result = try_shard_command(shard_set, "purge", 1)
    counts = [shard.run_sql("SELECT used_count FROM stock WHERE depot_id = 2") for shard in shard_set.shards]
    require_promise("77" in counts, f"no shard has the stock of depot 2 after: {result.stdout.strip()}")


run_reproducer(check)
