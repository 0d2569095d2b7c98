"""On a shard that began as a copy, the operator can delete the outdated rows of the original's keys.

A trigger keeps each job's count of notes, so the deletion of a note updates its job. `muster_guard_outdated` refuses that update with 55006,
and the rows cannot be deleted child first, as their foreign key requires. `ON DELETE SET NULL` would do the same.
Control: there is no such trigger.
"""

from harness import require_promise, run_reproducer
from shards_finds_support import JOB_LAYOUT, add_cloned_shard, is_sql_accepted, start_two_shards

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, region_id int NOT NULL, note_count int NOT NULL DEFAULT 1);
CREATE TABLE notes (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs);
"""
TRIGGER_SQL = """
CREATE FUNCTION count_notes() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE jobs SET note_count = note_count - 1 WHERE id = OLD.job_id; RETURN NULL; END $$;
CREATE TRIGGER count_notes AFTER DELETE ON notes FOR EACH ROW EXECUTE FUNCTION count_notes();
"""


def check(cluster, has_trigger):
    shard_set, original, _ = start_two_shards(cluster, SCHEMA + (TRIGGER_SQL if has_trigger else ""), JOB_LAYOUT + '\nreference = { notes = "job_id" }')
    original.run_sql("INSERT INTO jobs VALUES (1, 1); INSERT INTO notes VALUES (1, 1)")
    copy = add_cloned_shard(shard_set, 4)
    require_promise(is_sql_accepted(copy, "DELETE FROM notes; DELETE FROM jobs"), "the copy refuses the deletion of its outdated rows")


run_reproducer(check, known_failure="refuses the deletion of its outdated rows")
