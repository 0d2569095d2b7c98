"""A move switches while the application keeps truncating an `ignored` table.

Control: DELETE instead of TRUNCATE.
"""

import subprocess

from harness import require_promise, run_reproducer, start_process
from key_move_support import start_shards
from shards_finds_support import try_shard_command


def check(cluster, has_trigger):
    shard_set = start_shards(cluster, job_count=20000, has_nodes=False)
    statement = "TRUNCATE logs" if has_trigger else "DELETE FROM logs"
    process = start_process(cluster.stack, *shard_set.shards[0].database.get_psql_command(), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    print(f"{statement} \\watch 0.1", file=process.stdin, flush=True)
    result = try_shard_command(shard_set, "move", 1, 1, "--retry-s", 20)
    require_promise(result.returncode == 0, f"the move has failed after {result.stderr.count('retrying')} retries: {result.stderr.splitlines()[-1]}")


run_reproducer(check)
