"""`purge` deletes only rows that are proven to have moved, and `assign` serves no outdated rows unnoticed. The controls are the same runs."""

from harness import require_promise, run_cases, wait_until
from key_move_support import require_failure
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup
from shards_finds_support import JOB_LAYOUT, JOB_SCHEMA, open_shard_device, start_two_shards

SEED_SQL = "INSERT INTO jobs VALUES (1, 1, 'first'), (2, 1, 'second'), (3, 1, 'third'), (4, 2, 'other')"
IDS_SQL = "SELECT array_agg(id ORDER BY id) FROM jobs"


def move_seeded_key(cluster):
    shard_set, source, target = start_two_shards(cluster)
    source.run_sql(SEED_SQL)
    shard_set.run_command("move", 1, 1)
    return shard_set, source, target


def purge_names_rows_that_bypassed_the_fence(cluster, _):
    shard_set, source, target = move_seeded_key(cluster)
    source.run_sql("ALTER TABLE jobs DISABLE TRIGGER USER; UPDATE jobs SET title = 'late' WHERE id = 2; INSERT INTO jobs VALUES (5, 1)")
    require_failure(lambda: shard_set.run_command("purge", 1), "the rows {2}, {5} of shard 0")
    require_promise(source.run_sql(IDS_SQL) == "{1,2,3,4,5}", "a row was deleted")
    target.run_sql("INSERT INTO jobs VALUES (5, 1)")
    require_failure(lambda: shard_set.run_command("purge", 1), "the rows {2} of shard 0")
    shard_set.run_command("purge", 1, "--discard-unproven-rows")
    require_promise(source.run_sql(IDS_SQL) == "{4}", "a row is left")


def purge_follows_migrations_and_later_writes(cluster, _):
    for name, sql in {"dropped": "DROP title", "rewritten": "ADD token uuid DEFAULT gen_random_uuid(), ALTER id TYPE bigint"}.items():
        shard_set, source, target = move_seeded_key(type(cluster)(cluster.stack, cluster.directory / name))
        target.run_sql("UPDATE jobs SET title = 'new' WHERE id = 1; DELETE FROM jobs WHERE id = 2")
        for shard in (source, target):
            shard.run_sql(f"ALTER TABLE jobs {sql}; VACUUM (FULL, FREEZE) jobs")
        shard_set.run_command("purge", 1)
        require_promise((source.run_sql(IDS_SQL), target.run_sql("SELECT count(*) FROM muster.row_proofs")) == ("{4}", "0"), "something is left")


def purge_keeps_rows_that_a_restore_of_the_target_has_lost(cluster, _):
    """The target's backup is from an earlier stay of the key."""
    shard_set, source, target = move_seeded_key(cluster)
    shard_set.run_command("purge", 1)
    backup_directory = create_base_backup(target)
    for arguments in (("move", 1, 0), ("purge", 1)):
        shard_set.run_command(*arguments)
    source.run_sql("INSERT INTO jobs VALUES (5, 1)")
    shard_set.run_command("move", 1, 1)
    target.nodes.clear()
    restore_base_backup(target, backup_directory)
    require_failure(lambda: shard_set.run_command("purge", 1), "may have its only rows")
    shard_set.run_command("assign", 1, 1)
    require_failure(lambda: shard_set.run_command("purge", 1), "the rows {5} of shard 0")


def assignment_refuses_the_former_rows(cluster, _):
    shard_set, _source, target = move_seeded_key(cluster)
    target.run_sql("INSERT INTO jobs VALUES (5, 1)")
    shard_set.run_command("fence", 1)
    require_failure(lambda: shard_set.run_command("assign", 1, 0), "outdated rows")


def assignment_after_a_restore_reports_the_lost_write(cluster, _):
    """The write ran between the second move and the third, and the restored shard has the key as it was after the first."""
    mutations = {"add_job": "INSERT INTO jobs (id, region_id) VALUES (:id, :auth_region_id)"}
    shard_set, source, target = start_two_shards(cluster, mutations=mutations, has_nodes=True)
    device = open_shard_device(shard_set, 1, 1, "jobs")
    for arguments in (("move", 1, 1), ("purge", 1)):
        shard_set.run_command(*arguments)
    backup_directory = create_base_backup(target)
    for arguments in (("move", 1, 0), ("purge", 1)):
        shard_set.run_command(*arguments)
    device.run_mutation("add_job", id=1)
    source.wait_for_value(IDS_SQL, "{1}")
    wait_until(lambda: not device.get_status()["pending_write_count"], "the write is confirmed")
    device.set_online(False)
    for arguments in (("move", 1, 1), ("purge", 1)):
        shard_set.run_command(*arguments)
    restore_base_backup(target, backup_directory)
    for arguments in (("fence", 1), ("assign", 1, 1)):
        shard_set.run_command(*arguments)
    device.set_online(True)
    device.run_mutation("add_job", id=2)
    target.wait_for_value("SELECT count(*) FROM jobs WHERE id = 2", 1)
    wait_until(lambda: not device.get_status()["pending_write_count"], "the later write is confirmed")
    require_promise(target.run_sql(IDS_SQL) == "{1,2}" or list_rejection_codes(device) == [("add_job", "lost")],
                    f"the jobs are {target.run_sql(IDS_SQL)}, and the rejections are {list_rejection_codes(device)}")


def move_checks_constraints_of_partitions_and_exclusions(cluster, _):
    schema = JOB_SCHEMA + """CREATE TABLE events (id int PRIMARY KEY, region_id int NOT NULL, job_id int, span int4range) PARTITION BY RANGE (id);
        CREATE TABLE early_events PARTITION OF events (FOREIGN KEY (job_id) REFERENCES jobs,
            EXCLUDE USING gist ((span * int4range(0, 100)) WITH &&) WHERE (id > 0) DEFERRABLE) FOR VALUES FROM (-10) TO (10);
        CREATE TABLE late_events PARTITION OF events DEFAULT"""
    shard_set, source, target = start_two_shards(cluster, schema, JOB_LAYOUT.replace("}", ', events = "region_id" }'))
    source.run_sql(SEED_SQL + "; INSERT INTO events VALUES (1, 1, 4, '[1,2)'), (2, 1, 1, '[5,7)'), (-1, 1, 1, '[6,7)'), (20, 1, 99, '[6,7)')")
    target.run_sql("INSERT INTO events VALUES (3, 3, NULL, '[6,9)')")
    require_failure(lambda: shard_set.run_command("move", 1, 1), "the row {1} refers by")
    source.run_sql("UPDATE events SET job_id = 1 WHERE id = 1")
    require_failure(lambda: shard_set.run_command("move", 1, 1), "the row {2} conflicts by")
    source.run_sql("UPDATE events SET span = '[5,6)' WHERE id = 2")
    for arguments in (("move", 1, 1), ("purge", 1)):
        shard_set.run_command(*arguments)


run_cases(purge_names_rows_that_bypassed_the_fence, purge_follows_migrations_and_later_writes, purge_keeps_rows_that_a_restore_of_the_target_has_lost,
          assignment_refuses_the_former_rows, assignment_after_a_restore_reports_the_lost_write, move_checks_constraints_of_partitions_and_exclusions)
