"""A shard that is restored to a time before a key's move refuses plain SQL writes of that key, once its node has fenced it.

Control: the shard is not restored.
"""

import shutil

from harness import require_promise, run_command, run_reproducer
from operator_support import ShardSet, create_base_backup, run_muster

SCHEMA = "CREATE TABLE jobs (id int PRIMARY KEY, region_id int NOT NULL)"


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, SCHEMA, {"jobs": "SELECT id FROM jobs WHERE region_id = :auth_region_id"}, {}, 'key = { jobs = "region_id" }')
    source, _ = shard_set.add_shard(), shard_set.add_shard()
    shard_set.run_command("assign", 1, 0)
    backup_directory = create_base_backup(source)
    shard_set.run_command("move", 1, 1)
    if has_trigger:
        source.database.stop("immediate")
        shutil.rmtree(source.database.directory)
        run_command("cp", "-a", backup_directory, source.database.directory)
        source.database.start()
        run_muster(source, "restore", "--no-revocations")
    shard_set.restart_nodes()
    source.wait_for_value("SELECT count(*) FROM muster.shard_keys WHERE NOT is_fenced", 0)
    source.run_sql("DO $$ BEGIN INSERT INTO jobs VALUES (1, 1); EXCEPTION WHEN object_in_use THEN NULL; END $$")
    require_promise(source.run_sql("SELECT count(*) FROM jobs") == "0", "the former shard accepts the write")


run_reproducer(check)
