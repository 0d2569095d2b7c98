"""P1, SHD-3, RST-1: with a shard that began as a copy, each confirmed write is applied once, or reported. It needs MUSTER_RELEASE_0_4.

Control: the original is not restored or removed, unless a case says otherwise.
"""

import os
import shutil
from pathlib import Path
from unittest.mock import patch

from access_support import wait_for_verdicts
from harness import Cluster, Node, poll_until, require_promise, run_cases
from operator_support import ShardSet, create_base_backup, list_rejection_codes, restore_base_backup, run_muster
from shards_finds_support import JOB_LAYOUT, is_sql_accepted, open_shard_device, start_cloned_shard, try_shard_command

SCHEMA = """CREATE TABLE jobs (id int PRIMARY KEY, region_id int NOT NULL, visit_count int NOT NULL DEFAULT 0);
INSERT INTO jobs VALUES (1, 1), (2, 2)"""
QUERIES = {"jobs": "SELECT id, visit_count FROM jobs WHERE region_id = :auth_region_id ORDER BY id"}
MUTATIONS = {"add_visit": "UPDATE jobs SET visit_count = visit_count + 1 WHERE id = :id AND region_id = :auth_region_id"}


def start_original(cluster, keys=(1, 2)):
    """Returns the ShardSet, its shard, a backup, and an offline device of each region whose one write the backup lacks."""
    shard_set = ShardSet(cluster, SCHEMA, QUERIES, MUTATIONS, JOB_LAYOUT)
    original = shard_set.add_shard()
    for key in keys:
        shard_set.run_command("assign", key, 0)
    shard_set.restart_nodes() if keys else original.nodes[0].start()
    devices = [open_shard_device(shard_set, key, key, "jobs") for key in (1, 2)]
    backup_directory = create_base_backup(original)
    for key, device in enumerate(devices, 1):
        add_visit(device, key)
        device.set_online(False)
    return shard_set, original, backup_directory, devices


def add_visit(device, key):
    device.run_mutation("add_visit", id=key)
    wait_for_verdicts(device)


def separate_copy(shard_set):
    """Runs the SQL that `muster shards assign` prints on the last shard."""
    shard_set.shards[-1].run_sql(try_shard_command(shard_set, "assign", 9, len(shard_set.shards) - 1).stderr.split("run this on it: ")[1])


def require_visits(shard, device, key, expected_count, expected_codes=()):
    """Connects `device` to `shard`, and adds a visit before the comparison."""
    device.cluster, device.options = shard, ()
    device.restart()
    device.wait_for_commits()
    add_visit(device, key)

    def read_outcome():
        return int(shard.run_sql(f"SELECT visit_count FROM jobs WHERE id = {key}")), [code for _, code in list_rejection_codes(device)]
    expected = expected_count, list(expected_codes)
    require_promise(poll_until(lambda: read_outcome() == expected, 15), f"job {key} has the visits and rejections {read_outcome()}; expected {expected}")


def split_single_database(cluster, has_trigger):
    """The database had no keys when it was copied, and is restored before either device has connected again."""
    shard_set, original, backup_directory, devices = start_original(cluster, keys=())
    copy = start_cloned_shard(shard_set)
    separate_copy(shard_set)
    shard_set.run_command("assign", 2, 1)
    if has_trigger:
        restore_base_backup(original, backup_directory)
    shard_set.run_command("assign", 1, 0)
    shard_set.restart_nodes()
    require_visits(original, devices[0], 1, 2)
    require_visits(copy, devices[1], 2, 2)


def split_by_fence(cluster, has_trigger):
    """The copy gets a key with `fence` and `assign`."""
    shard_set, original, backup_directory, devices = start_original(cluster)
    shard_set.run_command("fence", 2)
    copy = start_cloned_shard(shard_set)
    separate_copy(shard_set)
    shard_set.run_command("assign", 2, 1)
    shard_set.restart_nodes()
    if has_trigger:
        restore_base_backup(original, backup_directory)
    require_visits(original, devices[0], 1, 2)
    require_visits(copy, devices[1], 2, 2)


def check_move_after_restore(cluster, has_trigger, keys):
    shard_set, original, backup_directory, devices = start_original(cluster, keys)
    copy = start_cloned_shard(shard_set)
    separate_copy(shard_set)
    copy.run_sql("DELETE FROM jobs")
    if has_trigger:
        restore_base_backup(original, backup_directory)
    shard_set.run_command("assign", 1, 0)
    shard_set.restart_nodes()
    shard_set.run_command("move", 1, 1)
    require_visits(copy, devices[0], 1, *((1, ["lost"]) if has_trigger else (2,)))


def move_after_restore(cluster, has_trigger):
    """The moved rows lack a write whose verdict the copy has."""
    check_move_after_restore(cluster, has_trigger, (1, 2))


def move_after_restore_of_single_database(cluster, has_trigger):
    check_move_after_restore(cluster, has_trigger, ())


def replace_original(cluster, has_trigger):
    """The copy has the only streams, and passes them to a third shard before their device connects."""
    shard_set, original, _, devices = start_original(cluster)
    original.nodes[0].stop()
    start_cloned_shard(shard_set)
    separate_copy(shard_set)
    if has_trigger:
        del shard_set.shards[0]
        shard_set.cluster = Cluster(cluster.stack, cluster.directory / "later")
    else:
        shard_set.run_command("fence", 1)
    shard_set.run_command("assign", 1, len(shard_set.shards) - 1)
    target = shard_set.add_shard()
    target.run_sql("DELETE FROM jobs")
    shard_set.run_command("move", 1, len(shard_set.shards) - 1)
    shard_set.restart_nodes()
    require_visits(target, devices[0], 1, 2)


def copy_by_dump(cluster, has_trigger):
    shard_set, original, backup_directory, devices = start_original(cluster)
    devices[1].run_mutation("add_visit", id=2)
    shard_set.run_command("fence", 2)
    copy = Cluster(cluster.stack, cluster.directory / "shard1")
    copy.start_database("SELECT")
    original.database.run_tool("pg_dump", "-Fc", "-f", original.database.directory / "dump", original.database.url)
    copy.database.run_tool("pg_restore", "-d", copy.database.url, original.database.directory / "dump")
    copy.nodes.append(Node(copy, copy.database.url, {}))
    shard_set.shards.append(copy)
    separate_copy(shard_set)
    shard_set.run_command("assign", 2, 1)
    shard_set.restart_nodes()
    if has_trigger:
        restore_base_backup(original, backup_directory)
    require_visits(original, devices[0], 1, 2)
    require_visits(copy, devices[1], 2, 3)


def copy_of_last_release(cluster, has_trigger):
    """0.4.0 makes the copy and runs a write on it. The original loses an epoch before a later node has seen both."""
    with patch.dict(os.environ, PATH=f"{Path(os.environ['MUSTER_RELEASE_0_4']).parent}:{os.environ['PATH']}"):
        shard_set, original, backup_directory, devices = start_original(cluster)
        original.database.stop()
        original.database.start()
        shard_set.restart_nodes()
        shard_set.run_command("fence", 2)
        copy = start_cloned_shard(shard_set)
        separate_copy(shard_set)
        shard_set.run_command("assign", 2, 1)
        shard_set.restart_nodes()
        require_visits(copy, devices[1], 2, 2)
        for shard in shard_set.shards:
            shard.nodes[0].stop()
    if has_trigger:
        original.database.stop("immediate")
        shutil.rmtree(original.database.directory)
        backup_directory.rename(original.database.directory)
        original.database.start()
    run_muster(original, "deploy", original.directory / "app", "--database-url", copy.database.url)
    if has_trigger:
        run_muster(original, "restore", "--no-revocations")
    shard_set.restart_nodes()
    require_visits(original, devices[0], 1, 2)
    require_visits(copy, devices[1], 2, 3)
    require_promise(poll_until(lambda: copy.run_sql("SELECT count(DISTINCT epoch) FROM muster.clock_marks") == "1", 60), "the copy has the original's epochs")
    epochs = [set(shard.run_sql("SELECT epoch FROM muster.clock_marks").split()) for shard in shard_set.shards]
    require_promise(len(epochs[1]) == 1 and epochs[0].isdisjoint(epochs[1]), f"the shards have the epochs {epochs}; expected one for the copy")
    require_promise(copy.run_sql("SELECT shard_key FROM muster.shard_keys WHERE NOT is_fenced") == "2", "the copy offers the original's key")


def unknown_table(cluster, has_trigger):
    """No copy keeps a table that nobody has judged. Control: the schema has only Muster's tables."""
    shard = ShardSet(cluster, SCHEMA, QUERIES, MUTATIONS).add_shard()
    if has_trigger:
        shard.run_sql("CREATE TABLE muster.later_verdicts (subject text)")
    require_promise(is_sql_accepted(shard, "CALL muster.separate_copy()") != has_trigger, "the separation ignores the schema's tables")


run_cases(split_single_database, split_by_fence, move_after_restore, move_after_restore_of_single_database, replace_original,
          copy_by_dump, copy_of_last_release, unknown_table)
