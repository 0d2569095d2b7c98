"""A job that gets the key by a DELETE and an INSERT during a move does not lose its notes.

Control: the job is replaced before the move.
"""

from harness import require_promise, run_reproducer
from key_move_support import start_move
from shards_finds_support import JOB_LAYOUT, JOB_SCHEMA, is_sql_accepted, start_two_shards, try_shard_command

SCHEMA = JOB_SCHEMA + "CREATE TABLE notes (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs DEFERRABLE INITIALLY DEFERRED)"
REPLACE_SQL = "BEGIN; DELETE FROM jobs WHERE id = 2; INSERT INTO jobs VALUES (2, 1); COMMIT"


def check(cluster, has_trigger):
    shard_set, source, target = start_two_shards(cluster, SCHEMA, JOB_LAYOUT + '\nreference = { notes = "job_id" }')
    source.run_sql("INSERT INTO jobs VALUES (1, 1), (2, 2); INSERT INTO notes VALUES (1, 1), (2, 2)")
    if not has_trigger:
        source.run_sql(REPLACE_SQL)
    # The lock and the open writer only extend the time between the comparison and the switch, as a large table does.
    target_session, writer_session = target.database.open_session(), source.database.open_session()
    target_session.run_sql("BEGIN; LOCK notes IN SHARE MODE")
    process = start_move(shard_set)
    target.wait_for_value("SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND relation = 'notes'::regclass", "t")
    writer_session.run_sql("BEGIN; UPDATE jobs SET title = 'open' WHERE id = 1")
    target_session.run_sql("COMMIT")
    assert any("writes rows of the key" in line for line in process.stderr)
    if has_trigger:
        is_sql_accepted(source, REPLACE_SQL)
    writer_session.run_sql("COMMIT")
    output = process.communicate(timeout=120)[1]
    assert has_trigger or process.returncode == 0, output
    try_shard_command(shard_set, "purge", 1)
    ids = [shard.run_sql("SELECT id FROM notes ORDER BY id").split() for shard in shard_set.shards]
    require_promise("2" in ids[0] + ids[1], f"the move and the purge have succeeded, and the shards have the notes {ids} of [1, 2]")


run_reproducer(check)
