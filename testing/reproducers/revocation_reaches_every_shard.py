"""One `muster revoke` reaches every shard that it names, although an earlier one is down, and reports that one.

Control: every shard is up.
"""

import subprocess

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from operator_support import ShardSet


def run_revocation(shards, *options):
    urls = [word for shard in shards for word in ("--database-url", shard.database.url)]
    return subprocess.run(["muster", "revoke", "--subject", "user1", *urls, *options], capture_output=True, text=True, check=False)


def count_revocations(shards):
    return [int(shard.run_sql("SELECT count(*) FROM muster.revocations")) for shard in shards]


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, TICKET_SCHEMA, TICKET_QUERIES, TICKET_MUTATIONS)
    shards = [shard_set.add_shard() for _ in range(3)]
    shard_set.run_command("assign", 1, 2)
    if has_trigger:
        shards[0].database.stop()
        result = run_revocation(shards)
        require_promise(result.returncode == 1 and "shard 0:" in result.stderr, f"the failure is not reported: {result}")
        require_promise(count_revocations(shards[1:]) == [1, 1], "a shard after the stopped one lacks the revocation")
        shards[0].database.start()
    result = run_revocation(shards)
    require_promise((result.returncode, count_revocations(shards)) == (0, [1, 1, 1]), f"a shard lacks the revocation: {result}")
    result = run_revocation(shards[2:], "--undo")
    require_promise("this database is one shard" in result.stderr, f"the omitted shards are not mentioned: {result}")
    result = run_revocation(shards, "--undo")
    require_promise((result.returncode, count_revocations(shards)) == (0, [0, 0, 0]), f"a shard keeps the revocation: {result}")
    require_promise(run_revocation(shards, "--undo").returncode == 1, "an undo without a revocation succeeds")


run_reproducer(check)
