"""SHD-7, SHD-11: a shard that has outdated rows of another shard's key refuses their SQL writes, and accepts those of its own keys.

The controls are the same runs.
"""

from harness import require_promise, run_cases
from operator_support import create_base_backup, restore_base_backup
from shards_finds_support import JOB_LAYOUT, JOB_SCHEMA, add_cloned_shard, is_sql_accepted, start_two_shards

SCHEMA = JOB_SCHEMA + "CREATE TABLE notes (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs ON DELETE CASCADE);"
LAYOUT = JOB_LAYOUT + '\nreference = { notes = "job_id" }'
SEED_SQL = "INSERT INTO jobs VALUES (1, 1), (2, 2); INSERT INTO notes VALUES (1, 1), (2, 2)"
WRITES = ["INSERT INTO jobs VALUES (9, #)", "UPDATE jobs SET title = 'new' WHERE id = #", "INSERT INTO notes VALUES (9, #)", "UPDATE notes SET id = 9 WHERE id = #"]
TRIGGERS_SQL = "SELECT count(*) FROM pg_trigger WHERE tgname = 'muster_guard_outdated'"


def require_keys(shard, expected):
    """`expected` has the keys of 1 and 2 for which `shard` accepts all of WRITES. It accepts none for the other."""
    for key in (1, 2):
        for sql in (write.replace("#", str(key)) for write in WRITES):
            is_accepted = is_sql_accepted(shard, f"BEGIN; {sql}; ROLLBACK")
            require_promise(is_accepted == (key in expected), f"{sql} is {'accepted' if is_accepted else 'refused'}; expected the keys {expected}")


def restored_shard(cluster, _):
    shard_set, source, target = start_two_shards(cluster, SCHEMA, LAYOUT, has_nodes=True)
    source.run_sql(SEED_SQL)
    backup_directory = create_base_backup(source)
    shard_set.run_command("move", 1, 1)
    target.database.stop()
    restore_base_backup(source, backup_directory)
    require_keys(source, [])
    target.database.start()
    source.wait_for_value("SELECT count(*) FROM muster.list_unchecked_keys()", 0)
    require_keys(source, [2])
    shard_set.run_command("fence", 1)
    shard_set.run_command("assign", 1, 1)
    source.deploy_application()
    require_keys(source, [2])
    source.run_sql("DELETE FROM jobs WHERE region_id = 1")
    for arguments in (("move", 1, 0), ("purge", 1)):
        shard_set.run_command(*arguments)
    require_keys(source, [1, 2])
    source.deploy_application()
    require_promise(source.run_sql(TRIGGERS_SQL) == "0", "the deployment leaves triggers that refuse no key")


def copied_shard(cluster, _):
    shard_set, original, _target = start_two_shards(cluster, SCHEMA, LAYOUT)
    original.run_sql(SEED_SQL)
    copy = add_cloned_shard(shard_set, 4)
    require_keys(copy, [])
    copy.run_sql("INSERT INTO jobs VALUES (4, 4); INSERT INTO notes VALUES (4, 4)")
    shard_set.run_command("fence", 2)
    require_keys(copy, [2])
    shard_set.run_command("assign", 2, 0)
    require_keys(copy, [])
    shard_set.run_command("fence", 2)
    shard_set.run_command("assign", 2, 2)
    require_keys(copy, [2])
    copy.run_sql("""BEGIN; CREATE FUNCTION touch_job() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            UPDATE jobs SET title = 'touched' WHERE id = OLD.job_id; RETURN NULL; END $$;
        CREATE TRIGGER touch_job AFTER DELETE ON notes FOR EACH ROW EXECUTE FUNCTION touch_job();
        DELETE FROM muster.outdated_keys WHERE shard_key = '1'; DELETE FROM notes WHERE id = 1; DELETE FROM jobs WHERE id = 1; ROLLBACK""")
    copy.run_sql("ALTER TABLE jobs RENAME region_id TO area_id; UPDATE jobs SET title = 'new' WHERE id = 4; INSERT INTO notes VALUES (5, 4)")


run_cases(restored_shard, copied_shard)
