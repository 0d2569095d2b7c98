"""A move and its purge fire no ENABLE ALWAYS trigger of the application. A refusal is accepted.

Control: the trigger has the default mode.
"""

from harness import require_promise, run_reproducer
from shards_finds_support import JOB_LAYOUT, JOB_SCHEMA, start_two_shards, try_shard_command

SCHEMA = JOB_SCHEMA + """CREATE TABLE outbox (operation text);
CREATE FUNCTION enqueue() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO outbox VALUES (TG_OP); RETURN NULL; END $$;
CREATE TRIGGER enqueue AFTER INSERT OR DELETE ON jobs FOR EACH ROW EXECUTE FUNCTION enqueue();"""


def check(cluster, has_trigger):
    schema = SCHEMA + ("ALTER TABLE jobs ENABLE ALWAYS TRIGGER enqueue" if has_trigger else "")
    shard_set, source, _ = start_two_shards(cluster, schema, JOB_LAYOUT + '\nignored = ["outbox"]')
    source.run_sql("INSERT INTO jobs VALUES (1, 1)")
    result = try_shard_command(shard_set, "move", 1, 1)
    assert has_trigger or result.returncode == 0, result.stderr
    try_shard_command(shard_set, "purge", 1)
    operations = [shard.run_sql("TABLE outbox").split() for shard in shard_set.shards]
    require_promise(operations == [["INSERT"], []], f"after one insert, the shards' outboxes have {operations}")


run_reproducer(check)
