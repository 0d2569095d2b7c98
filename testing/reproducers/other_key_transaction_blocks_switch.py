"""An open REPEATABLE READ transaction that has written only another key does not keep a move from switching.

Control: the transaction is READ COMMITTED.
"""

import time

from harness import require_promise, run_reproducer
from key_move_support import start_move, start_shards


def check(cluster, has_trigger):
    shard_set = start_shards(cluster, has_nodes=False)
    source, target = shard_set.shards
    target_session, other_key_session, writer_session = target.database.open_session(), *(source.database.open_session() for _ in range(2))
    target_session.run_sql("BEGIN; LOCK marks IN SHARE MODE")
    process = start_move(shard_set)
    target.wait_for_value("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND relation = 'marks'::regclass", "t")
    isolation_level = "REPEATABLE READ" if has_trigger else "READ COMMITTED"
    other_key_session.run_sql(f"BEGIN ISOLATION LEVEL {isolation_level}; UPDATE jobs SET weight = 1 WHERE id = 2")
    target_session.run_sql("COMMIT")

    deadline, wait_max_s = time.monotonic() + 30, 0
    while process.poll() is None and time.monotonic() < deadline:
        started_at = time.monotonic()
        try:
            writer_session.run_sql("UPDATE stock SET used_count = used_count + 1 WHERE depot_id = 1")
        except AssertionError as error:
            assert "has moved" in str(error), error
            process.wait(30)
        else:
            wait_max_s = max(wait_max_s, time.monotonic() - started_at)
        time.sleep(0.02)
    require_promise(process.poll() == 0, f"key 1 has not switched within 30 s, and its writer waited up to {wait_max_s:.2f} s at a time")


run_reproducer(check)
