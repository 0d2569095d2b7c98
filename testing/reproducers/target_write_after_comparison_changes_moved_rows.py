"""A data migration that runs on each shard during a move changes the moved rows once.

Control: the migration runs on both shards before the move.
"""

from harness import require_promise, run_reproducer
from key_move_support import start_move, start_shards
from shards_finds_support import is_sql_accepted

MIGRATION_SQL = "UPDATE jobs SET weight = weight * 1000"


def check(cluster, has_trigger):
    shard_set = start_shards(cluster, has_nodes=False)
    source, target = shard_set.shards
    source.run_sql("UPDATE jobs SET weight = 2")
    if not has_trigger:
        source.run_sql(MIGRATION_SQL)
        target.run_sql(MIGRATION_SQL)
    # The lock and the open writer only extend the time between the comparison and the switch, as a large table does.
    target_session, writer_session = target.database.open_session(), source.database.open_session()
    target_session.run_sql("BEGIN; LOCK marks IN SHARE MODE")
    process = start_move(shard_set)
    target.wait_for_value("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND relation = 'marks'::regclass", "t")
    writer_session.run_sql("BEGIN; UPDATE stock SET used_count = 1 WHERE depot_id = 1")
    target_session.run_sql("COMMIT")
    assert any("writes rows of the key" in line for line in process.stderr)
    if has_trigger:
        source.run_sql(MIGRATION_SQL)
        target.wait_for_value("SELECT weight FROM jobs WHERE id = 1", 2000)
        is_sql_accepted(target, MIGRATION_SQL)
    writer_session.run_sql("COMMIT")
    output = process.communicate(timeout=120)[1]
    assert has_trigger or process.returncode == 0, output
    weights = [shard.run_sql("SELECT weight FROM jobs WHERE id = 1") for shard in shard_set.shards]
    require_promise(process.returncode != 0 or weights[0] == weights[1],
                    f"the move has succeeded, and the weight of job 1 is {weights[0]} on the source and {weights[1]} on the target")


run_reproducer(check)
