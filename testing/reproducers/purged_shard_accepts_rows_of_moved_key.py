"""After `purge`, the old shard refuses a row that reaches the moved key through a shared table.

Control: no purge.
"""

from harness import require_promise, run_reproducer
from key_move_support import start_shards
from shards_finds_support import is_sql_accepted

UPSERT_SQL = "INSERT INTO stock VALUES (1, 5) ON CONFLICT (depot_id) DO UPDATE SET used_count = stock.used_count + 5"


def check(cluster, has_trigger):
    shard_set = start_shards(cluster, has_nodes=False)
    source, target = shard_set.shards
    shard_set.run_command("move", 1, 1)
    if has_trigger:
        shard_set.run_command("purge", 1)
    is_accepted = is_sql_accepted(source, UPSERT_SQL)
    used_count = target.run_sql("SELECT used_count FROM stock WHERE depot_id = 1")
    require_promise(not is_accepted, f"the old shard has committed used_count + 5 for the key, and the key's shard has used_count {used_count}")


run_reproducer(check)
