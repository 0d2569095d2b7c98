"""A child moves although its parent was uncommitted at its insertion, under a deferred foreign key.

Control: the parent commits before the child's INSERT.
"""

from harness import poll_until, require_promise, run_reproducer
from key_move_support import start_move
from operator_support import ShardSet

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, region_id int NOT NULL);
CREATE TABLE notes (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs DEFERRABLE INITIALLY DEFERRED);
"""
LAYOUT = 'key = { jobs = "region_id" }\nreference = { notes = "job_id" }'
QUERIES = {"jobs": "SELECT id FROM jobs WHERE region_id = :auth_region_id ORDER BY id"}
COUNT_SQL = "SELECT count(*) FROM notes"


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, SCHEMA, QUERIES, {}, LAYOUT)
    source, target = shard_set.add_shard(), shard_set.add_shard()
    source.run_sql("INSERT INTO jobs VALUES (1, 1)")
    shard_set.run_command("assign", 1, 0)
    # The lock holds the move in its copy, after it has created its triggers.
    target_session, parent_session, child_session = (shard.database.open_session() for shard in (target, source, source))
    target_session.run_sql("BEGIN; LOCK notes IN SHARE MODE")
    process = start_move(shard_set)
    target.wait_for_value("SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = 'notes'::regclass", 1)
    parent_session.run_sql("BEGIN; INSERT INTO jobs VALUES (2, 1)" + ("" if has_trigger else "; COMMIT"))
    child_session.run_sql("BEGIN; INSERT INTO notes VALUES (1, 2)")
    if has_trigger:
        parent_session.run_sql("COMMIT")
    target_session.run_sql("COMMIT")
    poll_until(lambda: process.poll() is not None, 5)
    child_session.run_sql("COMMIT")
    output = process.communicate(timeout=60)[1]
    assert process.returncode == 0, output
    assert source.run_sql(COUNT_SQL) == "1"
    shard_set.run_command("purge", 1)
    counts = [shard.run_sql(COUNT_SQL) for shard in shard_set.shards]
    require_promise(counts == ["0", "1"], f"the note was committed, and after purge the old shard has {counts[0]} notes and the new one {counts[1]}")


run_reproducer(check)
