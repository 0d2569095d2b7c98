"""The key's writers go on if `muster shards move` is paused while its switch copies large rows.

Control: the command is not paused.
"""

import signal
import time

from harness import poll_until, require_promise, run_reproducer
from key_move_support import start_move
from shards_finds_support import JOB_SCHEMA, open_shard_device, start_two_shards

MUTATIONS = {"add_job": "INSERT INTO jobs (id, region_id) VALUES (:id, :auth_region_id)"}
WAIT_FOR_SWITCH_SQL = """DO $$ BEGIN
    WHILE EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted) LOOP PERFORM pg_sleep(0.005); END LOOP;
    WHILE NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted) LOOP PERFORM pg_sleep(0.005); END LOOP;
END $$"""
WAIT_FOR_COPY_SQL = """DO $$ BEGIN FOR attempt IN 1 .. 3000 LOOP
    PERFORM pg_stat_clear_snapshot();
    EXIT WHEN EXISTS (SELECT FROM pg_stat_activity WHERE query LIKE 'COPY (SELECT%' AND state = 'active');
    PERFORM pg_sleep(0.001);
END LOOP; END $$"""


def check(cluster, has_trigger):
    shard_set, source, target = start_two_shards(cluster, JOB_SCHEMA, mutations=MUTATIONS, has_nodes=True)
    source.run_sql("INSERT INTO jobs SELECT generate_series(1, 100), 1")
    device = open_shard_device(shard_set, 1, 1, "jobs")
    target_session, writer_session = target.database.open_session(), source.database.open_session()
    target_session.run_sql("BEGIN; LOCK jobs IN SHARE MODE")
    process = start_move(shard_set)
    target.wait_for_value("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND relation = 'jobs'::regclass", "t")
    writer_session.run_sql("BEGIN; UPDATE jobs SET title = repeat('x', 1000000)")
    target_session.run_sql("COMMIT")
    writer_session.run_sql(f"{WAIT_FOR_SWITCH_SQL}; COMMIT; {WAIT_FOR_COPY_SQL}")
    if has_trigger:
        process.send_signal(signal.SIGSTOP)

    started_at = time.monotonic()
    device.run_mutation("add_job", id=1000)
    is_decided = poll_until(lambda: not device.get_status()["pending_write_count"], 40)
    wait_events = source.run_sql("SELECT wait_event FROM pg_stat_activity WHERE query LIKE 'COPY (SELECT%'")
    require_promise(is_decided, f"a write of the key has waited 40 s, and the switch's backend waits in {wait_events}")
    return f"({time.monotonic() - started_at:.1f} s)"


run_reproducer(check)
