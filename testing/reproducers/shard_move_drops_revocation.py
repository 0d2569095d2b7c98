"""A revoked subject stays revoked after its key has moved to a new shard.

The subject is revoked on every shard that exists. The operator then adds a shard and moves the key as docs/shards.md says.

Control: the shard is added, and the key stays on the old one.
"""

import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, Device, require_promise, run_reproducer, wait_until
from operator_support import ShardSet, run_muster


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, TICKET_SCHEMA, TICKET_QUERIES, TICKET_MUTATIONS)
    old_shard = shard_set.add_shard()
    shard_set.run_command("assign", 1, 0)
    shard_set.restart_nodes()
    token = shard_set.create_token(owner_id=1, region_id=1)
    device = old_shard.open_device("all_tickets", token=token)
    run_muster(old_shard, "revoke", "--subject", "user1")
    wait_until(lambda: not device.get_rows("all_tickets"), "the revoked device erases its rows")

    # TICKET_SCHEMA inserts the same rows on each shard, which stands for the copy in step 3.
    new_shard = shard_set.add_shard()
    shard_set.restart_nodes()
    if has_trigger:
        shard_set.run_command("fence", 1)
        try:
            shard_set.run_command("assign", 1, 1)
        except AssertionError as error:
            if "revo" in str(error):
                return f"(the move is refused: {error})"
            raise
    new_shard.wait_for_nodes()
    # A device may connect to any node. This one is a new store of the revoked subject, with the new shard's URL.
    device = Device(new_shard, 1, token)
    device.start()
    time.sleep(3)
    device.subscribe("all_tickets")
    time.sleep(3)
    device.try_request("mutate", mutation="rename_ticket", args={"id": 1, "title": "revoked"})
    time.sleep(3)
    row_count, title = len(device.get_rows("all_tickets")), new_shard.run_sql("SELECT title FROM tickets WHERE id = 1")
    require_promise(row_count == 0 and title == "ticket",
                    f"the revoked device received {row_count} rows, and the title that it wrote is {title!r} on the new shard")


run_reproducer(check)
