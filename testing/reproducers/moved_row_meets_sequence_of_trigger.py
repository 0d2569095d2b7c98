"""After a key's move, the target does not issue a moved row's primary key again, although only a trigger uses the sequence.

Control: each shard's sequence has its own range, and the move is not refused for an unrelated sequence.
"""

import subprocess

from harness import require_promise, run_reproducer
from operator_support import ShardSet

SCHEMA = """
CREATE SEQUENCE job_ids;
CREATE SEQUENCE invoice_numbers;
CREATE TABLE jobs (id int PRIMARY KEY, region_id int NOT NULL);
CREATE FUNCTION set_id() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.id := nextval('job_ids'); RETURN NEW; END $$;
CREATE TRIGGER set_id BEFORE INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION set_id();
"""


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, SCHEMA, {"jobs": "SELECT id FROM jobs WHERE region_id = :auth_region_id"}, {}, 'key = { jobs = "region_id" }')
    source, target = shard_set.add_shard(), shard_set.add_shard()
    shard_set.run_command("assign", 1, 0)
    if not has_trigger:
        source.run_sql("SELECT setval('job_ids', 1000), nextval('invoice_numbers')")
        target.run_sql("ALTER SEQUENCE job_ids START 1000000 RESTART")
    source.run_sql("INSERT INTO jobs (region_id) VALUES (1)")
    result = subprocess.run(list(map(str, shard_set.get_command("move", 1, 1))), capture_output=True, text=True, check=False)
    if has_trigger and "job_ids has yet to issue" in result.stderr:
        return "(the move is refused)"
    assert result.returncode == 0, result.stderr
    row_count = target.run_sql("INSERT INTO jobs (region_id) VALUES (1) ON CONFLICT DO NOTHING; SELECT count(*) FROM jobs")
    require_promise(row_count == "2", "a new row gets the key of a moved one")


run_reproducer(check)
