"""Backups, restores and shards for the reproducers of the operator's commands."""

import json
import shutil
import time

from harness import Cluster, Node, create_data_directory, run_command, wait_until

# Longer than the half second before a backup in which a changed row counts as written after it.
CLOCK_MARK_DELAY_S = 1.5
REWIND_SQL = """SELECT format('SELECT setval(%L, %s, %L);', format('%I.%I', schemaname, sequencename), coalesce(last_value, start_value),
    last_value IS NOT NULL) FROM pg_sequences WHERE schemaname <> 'muster'"""


def run_muster(cluster, *arguments):
    return run_command("muster", *arguments, "--database-url", cluster.database.url)


def create_base_backup(cluster, name="backup"):
    time.sleep(CLOCK_MARK_DELAY_S)
    backup_directory = cluster.directory / name
    create_data_directory(backup_directory)
    cluster.database.run_tool("pg_basebackup", "-d", cluster.database.url, "-D", backup_directory, "-c", "fast", "--no-sync")
    return backup_directory


def restore_base_backup(cluster, backup_directory, is_declared=True, reissues_keys=False):
    """Follows docs/restores.md: stops the nodes, restores, declares the restore and starts the nodes.

    `reissues_keys` sets the sequences back, so that a later insert gets the key that it would have got before the declaration.
    """
    for node in cluster.nodes:
        node.stop()
    cluster.database.stop("immediate")
    shutil.rmtree(cluster.database.directory)
    run_command("cp", "-a", backup_directory, cluster.database.directory)
    cluster.database.start()
    if is_declared:
        rewind_sql = cluster.run_sql(REWIND_SQL) if reissues_keys else ""
        run_muster(cluster, "restore", "--no-revocations")
        cluster.run_sql(rewind_sql)
    for node in cluster.nodes:
        node.start()


def create_backup_before_checkpoint(cluster, device):
    """Returns a backup that lacks a commit which `device` has seen, though no row differs."""
    backup_directory = create_base_backup(cluster)
    device.set_online(False)
    device.set_online(True)
    device.wait_for_commits()
    return backup_directory


def wait_for_saved_history(cluster):
    """Returns when the first node's disk has a position and a clock mark that are later than the call."""
    path = cluster.nodes[0].directory / "cache" / "released-history"
    for _ in range(4 * path.exists()):
        sql = "SELECT max(marked_at) FROM muster.clock_marks"
        content, marked_at = path.read_bytes(), cluster.run_sql(sql)
        wait_until(lambda: path.read_bytes() != content and cluster.run_sql(sql) != marked_at, "the node saves its history")


def wipe_node(cluster):
    """Stops the first node, and empties its disk."""
    cluster.nodes[0].stop()
    shutil.rmtree(cluster.nodes[0].directory / "cache")


def wait_for_verdicts(device, timeout_s=30):
    """Waits until every query is current and no write is pending, twice, so that a replay has time to start."""
    for _ in range(2):
        time.sleep(1)
        device.wait_until_settled(timeout_s=timeout_s)


def list_rejection_codes(device):
    return [(rejection["mutation"], rejection["code"]) for rejection in device.get_rejections()]


class ShardSet:
    """Shards with one node each. The shard key is the claim `region_id`."""

    def __init__(self, cluster, schema, queries, mutations):
        self.cluster, self.schema, self.queries, self.mutations, self.shards = cluster, schema, queries, mutations, []

    def add_shard(self):
        shard = Cluster(self.cluster.stack, self.cluster.directory / f"shard{len(self.shards)}")
        shard.start_database(self.schema)
        shard.deploy_application(self.queries, self.mutations)
        shard.nodes.append(Node(shard, shard.database.url, {}))
        self.shards.append(shard)
        return shard

    def restart_nodes(self):
        """Gives each node the URLs of all shards, and starts or restarts it."""
        urls = json.dumps([shard.database.url for shard in self.shards])
        for node in (shard.nodes[0] for shard in self.shards):
            path = node.directory / "muster.toml"
            path.write_text(path.read_text().split("[routing]")[0] + f'[routing]\nshard_claim = "region_id"\nshard_database_urls = {urls}\n')
            if hasattr(node, "process"):
                node.stop()
            node.start()

    def get_command(self, *arguments):
        return ["muster", "shards", *(word for shard in self.shards for word in ("--database-url", shard.database.url)), *arguments]

    def run_command(self, *arguments):
        return run_command(*self.get_command(*arguments))

    def create_token(self, owner_id, region_id):
        return self.cluster.create_token(owner_id, extra_claims=("--claim", f"region_id={region_id}"))


def restore_with_other_writer(cluster, backup_directory, device, sql):
    """Restores while `device` is offline, runs `sql`, and returns when the device's writes have their verdicts."""
    device.set_online(False)
    restore_base_backup(cluster, backup_directory, reissues_keys=bool(sql))
    cluster.run_sql(sql)
    device.set_online(True)
    wait_for_database(cluster, device)


def wait_for_database(cluster, device):
    """Waits until the database has decided every write of `device`, and the device has the verdicts."""
    sql = f"SELECT coalesce(sum(sequence), 0) FROM muster.write_streams WHERE subject = 'user{device.owner_id}'"
    wait_until(lambda: int(cluster.run_sql(sql)) == device.get_status()["last_mutation_id"],
               lambda: f"{cluster.run_sql(sql)} writes are decided: {device.get_status()} {cluster.nodes[0].log_path.read_text()[-600:]}")
    device.wait_until_settled()
