"""After a restore of a shard, the confirmed writes of a device that has since changed shard are replayed or reported.

Control: the device keeps its shard key, so it replays the write.
"""

import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer, wait_until
from operator_support import ShardSet, create_base_backup, list_rejection_codes, restore_base_backup


def change_region(shard_set, device, region_id):
    device.cluster, device.token = shard_set.shards[region_id - 1], shard_set.create_token(1, region_id)
    device.send_request("set_token", token=device.token)
    wait_until(lambda: (device.get_status()["url"] or "").rstrip("/") == device.cluster.nodes[0].url, f"the redirect to region {region_id}")


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, TICKET_SCHEMA, TICKET_QUERIES, TICKET_MUTATIONS)
    first_shard, _ = shard_set.add_shard(), shard_set.add_shard()
    shard_set.run_command("assign", 1, 0)
    shard_set.run_command("assign", 2, 1)
    shard_set.restart_nodes()
    device = first_shard.open_device("all_tickets", token=shard_set.create_token(1, 1))
    backup_directory = create_base_backup(first_shard)
    device.run_mutation("create_ticket", id=100, due_at="2030-01-01T00:00:00Z")
    device.wait_until_settled()
    if has_trigger:
        change_region(shard_set, device, 2)
        device.wait_until_settled()

    restore_base_backup(first_shard, backup_directory)

    def is_replayed_or_reported():
        has_row = any(shard.run_sql("SELECT count(*) FROM tickets WHERE id = 100") == "1" for shard in shard_set.shards)
        return has_row or device.get_rejections() or device.get_status()["blocked_write"]

    time.sleep(5)
    change_region(shard_set, device, 1)
    deadline = time.monotonic() + 30
    while not is_replayed_or_reported() and time.monotonic() < deadline:
        time.sleep(0.5)
    status = device.get_status()
    require_promise(is_replayed_or_reported(),
                    f"the confirmed ticket 100 is on no shard, 30 s after the device returned to the restored shard; the device is "
                    f"{status['connection']}, with {status['pending_write_count']} pending writes and the rejections {list_rejection_codes(device)}")


run_reproducer(check)
