"""After a cancelled move back to a purged shard, that shard still refuses rows of the key.

Control: no move back is attempted.
"""

from harness import require_promise, run_reproducer
from key_move_support import start_shards
from shards_finds_support import is_sql_accepted, try_shard_command


def check(cluster, has_trigger):
    shard_set = start_shards(cluster, has_nodes=False)
    former_shard, serving_shard = shard_set.shards
    shard_set.run_command("move", 1, 1)
    shard_set.run_command("purge", 1)
    if has_trigger:
        # An unequal shared table fails the move after its copy.
        serving_shard.run_sql("UPDATE prices SET amount = 3")
        assert try_shard_command(shard_set, "move", 1, 0).returncode != 0, "the move back has succeeded"
        try_shard_command(shard_set, "cancel", 1)
    is_accepted = is_sql_accepted(former_shard, "INSERT INTO jobs (region_id, code) VALUES (1, 'late')")
    require_promise(not is_accepted, "shard 0 has committed a job of key 1, which shard 1 serves")


run_reproducer(check)
