"""The restore of a shard reports no write as `lost` whose row has moved to another shard with its key.

The last release moves key 1. Keys 2 and 3, under which one device has written, are fenced together and then assigned.
Control: no restore.
"""

import os

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer, wait_until
from operator_support import ShardSet, create_base_backup, list_rejection_codes, restore_base_backup, wait_for_database


def move_keys(shard_set, device, *keys):
    source, target = shard_set.shards
    device.set_online(False)
    for key in keys:
        shard_set.run_command("fence", key)
    rows = source.run_sql(f"COPY (SELECT * FROM tickets WHERE owner_id = {device.owner_id}) TO STDOUT")
    target.run_sql(f"COPY tickets FROM STDIN;\n{rows}\n\\.\n")
    for key in keys:
        shard_set.run_command("assign", key, 1)
    device.cluster = target


def write_ticket(shard_set, device, key, ticket_id):
    device.token = shard_set.create_token(device.owner_id, key)
    device.restart()
    wait_until(lambda: (device.get_status()["url"] or "").rstrip("/") == device.cluster.nodes[0].url, "the connection to the key's shard")
    device.run_mutation("create_ticket", id=ticket_id, due_at="2030-01-01T00:00:00Z")
    wait_for_database(device.cluster, device)


def check(cluster, has_trigger):
    own_path = os.environ["PATH"]
    (cluster.directory / "muster").symlink_to(os.environ["MUSTER_RELEASE"])
    os.environ["PATH"] = f"{cluster.directory}:{own_path}"
    shard_set = ShardSet(cluster, TICKET_SCHEMA, TICKET_QUERIES, TICKET_MUTATIONS)
    former_shard, _ = shard_set.add_shard(), shard_set.add_shard()
    for key, index in ((1, 0), (2, 0), (3, 0), (4, 1), (5, 1)):
        shard_set.run_command("assign", key, index)
    shard_set.restart_nodes()
    backup_directory = create_base_backup(former_shard)
    first_device = former_shard.open_device(owner_id=2, token=shard_set.create_token(2, 1))
    write_ticket(shard_set, first_device, 1, 100)
    move_keys(shard_set, first_device, 1)
    first_device.set_online(True)
    first_device.run_mutation("rename_ticket", id=100, title="moved")
    wait_for_database(first_device.cluster, first_device)

    os.environ["PATH"] = own_path
    for shard in shard_set.shards:
        shard.deploy_application()
    shard_set.restart_nodes()
    write_ticket(shard_set, first_device, 4, 101)
    second_device = former_shard.open_device(owner_id=3, token=shard_set.create_token(3, 2))
    for key in (2, 3):
        write_ticket(shard_set, second_device, key, 100 + key)
    move_keys(shard_set, second_device, 2, 3)

    if has_trigger:
        restore_base_backup(former_shard, backup_directory)
    for device in (first_device, second_device):
        write_ticket(shard_set, device, 5, 200 + device.owner_id)
    codes = [list_rejection_codes(device) for device in (first_device, second_device)]
    assert shard_set.shards[1].run_sql("SELECT count(*) FROM tickets WHERE id >= 100") == "6"
    require_promise(codes == [[], []], f"every write is present, and the devices report {codes}")


run_reproducer(check)
