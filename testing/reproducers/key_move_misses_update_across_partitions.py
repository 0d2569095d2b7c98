"""A move leaves no dangling reference if a parent loses the key by an UPDATE that changes its partition.

Control: the table is not partitioned.
"""

from harness import require_promise, run_reproducer
from key_move_support import start_move
from operator_support import ShardSet

JOBS = "CREATE TABLE jobs (id int, region_id int, PRIMARY KEY (region_id, id))"
PARTITIONS = """ PARTITION BY LIST (region_id);
CREATE TABLE first_jobs PARTITION OF jobs FOR VALUES IN (1); CREATE TABLE other_jobs PARTITION OF jobs DEFAULT"""
CHILDREN = """;
CREATE TABLE tasks (id int PRIMARY KEY, region_id int NOT NULL, job_id int NOT NULL, FOREIGN KEY (region_id, job_id) REFERENCES jobs ON UPDATE CASCADE);
CREATE TABLE notes (id int PRIMARY KEY, task_id int NOT NULL REFERENCES tasks);
CREATE TABLE regions (id int PRIMARY KEY)"""
LAYOUT = 'key = { jobs = "region_id", regions = "id" }\nreference = { tasks = "job_id", notes = "task_id" }'
QUERIES = {"regions": "SELECT id FROM regions WHERE id = :auth_region_id"}


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, JOBS + (PARTITIONS if has_trigger else "") + CHILDREN, QUERIES, {}, LAYOUT)
    source, target = shard_set.add_shard(), shard_set.add_shard()
    source.run_sql("INSERT INTO jobs VALUES (1, 1); INSERT INTO tasks VALUES (1, 1, 1); INSERT INTO notes VALUES (1, 1)")
    shard_set.run_command("assign", 1, 0)
    target_session = target.database.open_session()
    target_session.run_sql("BEGIN; LOCK notes IN SHARE MODE")
    process = start_move(shard_set)
    target.wait_for_value("SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = 'notes'::regclass", 1)
    try:
        source.run_sql("UPDATE jobs SET region_id = 2 WHERE id = 1")
    except AssertionError as error:
        assert "cannot get or lose it" in str(error), error
        return "(the update was refused)"
    target_session.run_sql("COMMIT")
    output = process.communicate(timeout=60)[1]
    count = target.run_sql("SELECT count(*) FROM notes WHERE task_id NOT IN (SELECT id FROM tasks)")
    require_promise(process.returncode != 0 or count == "0", f"the update and the move succeeded, and {count} notes of the target refer to a missing task")
    return output


run_reproducer(check)
