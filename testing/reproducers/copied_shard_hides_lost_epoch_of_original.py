"""docs/restores.md: a pending write whose device has seen a lost commit overwrites no newer version, also if another shard began as a copy.

Trigger: PostgreSQL restarts after the backup, and a second shard is added as a copy. The device sees revision 2 and edits it offline. The first
shard is restored and declared, and the office makes another revision 2.
Control: the second shard begins as an empty database.
"""

from access_support import wait_for_verdicts
from harness import require_promise, run_reproducer
from operator_support import ShardSet, create_base_backup, restore_base_backup
from shards_finds_support import JOB_LAYOUT, add_cloned_shard, open_shard_device

SCHEMA = "CREATE TABLE jobs (id int PRIMARY KEY, region_id int NOT NULL, revision int NOT NULL, title text)"
QUERIES = {"jobs": "SELECT id, revision, title FROM jobs WHERE region_id = :auth_region_id ORDER BY id"}
MUTATIONS = {"rename_job": "UPDATE jobs SET title = :title, revision = revision + 1 WHERE id = :id AND region_id = :auth_region_id AND revision = :seen"}


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, SCHEMA, QUERIES, MUTATIONS, JOB_LAYOUT)
    original = shard_set.add_shard()
    original.run_sql("INSERT INTO jobs VALUES (1, 1, 1, 'backup')")
    shard_set.run_command("assign", 1, 0)
    shard_set.restart_nodes()
    backup_directory = create_base_backup(original)
    original.database.stop()
    original.database.start()
    shard_set.restart_nodes()
    if has_trigger:
        add_cloned_shard(shard_set, 3).run_sql("DELETE FROM jobs")
    else:
        shard_set.add_shard()
        shard_set.restart_nodes()
        shard_set.run_command("assign", 3, 1)
    original.run_sql("UPDATE jobs SET title = 'lost', revision = 2")
    device = open_shard_device(shard_set, 1, 1, "jobs")
    device.set_online(False)
    device.run_mutation("rename_job", id=1, seen=2, title="device")

    restore_base_backup(original, backup_directory)
    original.wait_for_value("SELECT count(*) FROM muster.list_unchecked_keys()", 0)
    original.run_sql("UPDATE jobs SET title = 'office', revision = 2")
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    title = original.run_sql("SELECT title FROM jobs")
    require_promise(title == "office", f"the office's title is overwritten with {title!r}; the rejections are {codes}")


run_reproducer(check)
