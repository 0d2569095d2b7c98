"""What devices and operators' commands do on two shards, one of which may be slow or down. The controls are the same runs."""

import json
import subprocess

from harness import require_promise, run_cases, run_command, wait_until
from key_move_support import MUTATIONS, QUERIES, open_device, require_failure, start_shards
from operator_support import create_base_backup, list_rejection_codes, restore_base_backup
from release_support import LastReleaseDevice


def get_command(shard_set, *arguments):
    return ["muster", *arguments, *(word for shard in shard_set.shards for word in ("--database-url", shard.database.url))]


def reconnect(device):
    device.set_online(False)
    device.set_online(True)
    device.wait_for_commits()


def reconnect_touches_one_shard(cluster, _):
    """A new device needs the other shard for its first write, and not for its lists."""
    shard_set = start_shards(cluster)
    shard, other_shard = shard_set.shards
    device = open_device(shard_set, 1, 1)
    device.run_mutation("use", id="first")
    device.wait_until_settled()
    other_shard.nodes[0].stop()
    other_shard.run_sql("ALTER SYSTEM SET log_statement = 'all'; SELECT pg_reload_conf()")
    log_path = other_shard.database.directory / "server.log"
    wait_until(lambda: "muster.shard_keys" in log_path.read_text(), "the log has the node's statements")
    for _ in range(3):
        reconnect(device)
    require_promise("user1" not in log_path.read_text(), "the other shard was asked about the device")
    other_shard.database.stop("immediate")
    device.run_mutation("use", id="second")
    reconnect(device)
    device.wait_until_settled()
    new_device = open_device(shard_set, 2, 1)
    new_device.wait_until_settled()
    new_device.run_mutation("use", id="third")
    other_shard.database.start()
    new_device.wait_until_settled()
    require_promise(shard.run_sql("SELECT used_count FROM stock WHERE depot_id = 1") == "3", "a write is missing or repeated")


def dead_shard_exempts_no_write_from_the_restore_rule(cluster, _):
    """The write is from an epoch that the backup lacks, which could also be one of the shard that the node has never reached."""
    shard_set = start_shards(cluster)
    shard, other_shard = shard_set.shards
    device = open_device(shard_set, 1, 1)
    backup_directory = create_base_backup(shard)
    shard.database.stop()
    shard.database.start()
    shard.run_sql("UPDATE stock SET used_count = 5")
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("use", id="pending")
    restore_base_backup(shard, backup_directory)
    shard.run_sql("UPDATE stock SET used_count = 10; ALTER TABLE marks RENAME TO hidden_marks")
    device.set_online(True)
    device.wait_until_blocked()
    device.set_online(False)
    shard.nodes[0].stop()
    other_shard.database.stop("immediate")
    shard.run_sql("ALTER TABLE hidden_marks RENAME TO marks")
    shard.nodes[0].start()
    device.set_online(True)
    device.wait_until_settled()
    require_promise(list_rejection_codes(device) == [("use", "superseded")], f"the write has changed a newer row: {device.get_rows('stock')}")


def commands_cover_all_shards(cluster, _):
    shard_set = start_shards(cluster)
    directory = shard_set.shards[0].write_application(QUERIES | {"photos": "-- access: public\nSELECT id FROM photos"}, MUTATIONS)

    def count_catalogs():
        return [shard.run_sql("SELECT count(*) FROM muster.catalogs") for shard in shard_set.shards]

    for sql, expected in (("SELECT", "shard 1: the application was refused"), ("CREATE TABLE photos (id text PRIMARY KEY)", "different catalogs")):
        shard_set.shards[0].run_sql("CREATE TABLE IF NOT EXISTS photos (id int PRIMARY KEY)")
        shard_set.shards[1].run_sql(sql)
        require_failure(lambda: run_command(*get_command(shard_set, "deploy", directory)), expected)
        require_promise(count_catalogs() == ["1", "1"], "a refused deployment has changed a shard")
    shard_set.shards[1].run_sql("ALTER TABLE photos ALTER id TYPE int USING 0")
    run_command(*get_command(shard_set, "deploy", directory))
    require_promise(count_catalogs() == ["2", "2"], "a shard lacks the catalog")
    text = run_command(*get_command(shard_set, "status"))
    require_promise(all(shard.nodes[0].url in text for shard in shard_set.shards), text)
    shard_set.shards[0].database.stop()
    result = subprocess.run(get_command(shard_set, "status", "--json"), capture_output=True, text=True, check=False)
    urls = [status and status["nodes"][0]["url"] for status in json.loads(result.stdout)]
    require_promise(urls == [None, shard_set.shards[1].nodes[0].url] and result.returncode == 1 and "shard 0: " in result.stderr, result)


def devices_are_listed(cluster, _):
    shard_set = start_shards(cluster)
    shard = shard_set.shards[0]

    def list_devices(*filters):
        return json.loads(run_command(*get_command(shard_set, "devices", "--json", *filters)))

    def list_subjects(*filters):
        return [device["subject"] for device in list_devices(*filters)]

    blocked, old, traveller = open_device(shard_set, 1, 1), open_device(shard_set, 2, 2, LastReleaseDevice), open_device(shard_set, 3, 1)
    traveller.run_mutation("use", id="decided")
    traveller.wait_until_settled()
    traveller.send_request("set_token", token=shard_set.create_token(3, 3))
    traveller.set_online(False)
    traveller.set_online(True)
    wait_until(lambda: list_subjects("--shard-key", "3", "--connected") == ["user3"], "the device has changed shard")
    shard.run_sql("ALTER TABLE marks ADD color text NOT NULL DEFAULT ''; ALTER TABLE marks ALTER color DROP DEFAULT")
    blocked.set_online(False)
    for key in "abc":
        blocked.run_mutation("use", id=key)
    blocked.set_online(True)
    blocked.wait_until_blocked()
    old.stop()
    wait_until(lambda: list_subjects("--disconnected", "--lag-s", "1") == ["user2"], lambda: f"one device is behind: {list_devices()}")
    columns = "subject", "shard_index", "is_connected", "protocol_version", "pending_write_count", "blocked_code"
    rows = [tuple(device[name] for name in columns) for device in list_devices()]
    require_promise(rows == [("user1", 0, True, 4, 3, "23502"), ("user2", 0, False, 3, 0, None), ("user3", 1, True, 4, 0, None)], rows)
    catalog_id = shard.run_sql("SELECT encode(id, 'hex') FROM muster.catalogs")
    subjects = [list_subjects(*filters) for filters in (["--blocked", "--pending"], ["--protocol", "3", "--catalog", catalog_id], ["--subject", "user3"])]
    require_promise(subjects == [["user1"], ["user2"], ["user3"]], subjects)
    require_promise(list_devices()[0]["device_id"] in run_command(*get_command(shard_set, "devices")), "the table lacks a device")
    shard.nodes[0].stop()
    require_promise(list_subjects("--disconnected") == ["user1", "user2"], "a killed node's device is connected, or is missing")


run_cases(reconnect_touches_one_shard, dead_shard_exempts_no_write_from_the_restore_rule, commands_cover_all_shards, devices_are_listed)
