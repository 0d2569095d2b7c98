"""After a declared restore of one shard, a device that returns with another shard key is not blocked.

Its lost write goes to the other shard, where no restore is declared, and must be replayed or reported.

Control: the device returns with its old key.
"""

import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from operator_support import ShardSet, create_base_backup, restore_base_backup


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, TICKET_SCHEMA, TICKET_QUERIES, TICKET_MUTATIONS)
    first_shard, _ = shard_set.add_shard(), shard_set.add_shard()
    shard_set.run_command("assign", 1, 0)
    shard_set.run_command("assign", 2, 1)
    shard_set.restart_nodes()
    device = first_shard.open_device("all_tickets", token=shard_set.create_token(owner_id=1, region_id=1))
    backup_directory = create_base_backup(first_shard)
    device.run_mutation("create_ticket", id=100, due_at="2030-01-01T00:00:00Z")
    device.wait_until_settled()
    device.set_online(False)

    restore_base_backup(first_shard, backup_directory)
    device.send_request("set_token", token=shard_set.create_token(owner_id=1, region_id=2 if has_trigger else 1))
    device.set_online(True)

    def is_replayed_or_reported():
        has_row = any(shard.run_sql("SELECT count(*) FROM tickets WHERE id = 100") == "1" for shard in shard_set.shards)
        return has_row or device.get_rejections()

    deadline = time.monotonic() + 30
    while not is_replayed_or_reported() and time.monotonic() < deadline:
        time.sleep(0.5)
    require_promise(is_replayed_or_reported(),
                    f"30 s after a declared restore, the write is neither replayed nor reported: {device.get_status()['blocked_write']}")


run_reproducer(check)
