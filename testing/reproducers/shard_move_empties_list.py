"""A scripted move of a small key never empties the list of a connected device.

The script runs steps 2 to 5 of docs/shards.md without a delay, so step 5 deletes the rows before the old shard's node
has polled the keys.

Control: a delay of 2 s before step 5.
"""

import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from operator_support import ShardSet

MOVE_COUNT = 8


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, TICKET_SCHEMA, TICKET_QUERIES, TICKET_MUTATIONS)
    shard_set.add_shard()
    shard_set.add_shard().run_sql("DELETE FROM tickets")
    shard_set.run_command("assign", 1, 0)
    shard_set.restart_nodes()
    device = shard_set.shards[0].open_device("all_tickets", token=shard_set.create_token(owner_id=1, region_id=1))
    start_index = len(device.events)
    for move_number in range(1, MOVE_COUNT + 1):
        target_index = move_number % 2
        source, target = shard_set.shards[1 - target_index], shard_set.shards[target_index]
        shard_set.run_command("fence", 1)
        rows = source.run_sql("COPY tickets TO STDOUT")
        target.run_sql(f"SET session_replication_role = replica; COPY tickets FROM STDIN;\n{rows}\n\\.\n")
        shard_set.run_command("assign", 1, target_index)
        if not has_trigger:
            time.sleep(2)
        source.run_sql("DELETE FROM tickets")
        device.cluster = target
        time.sleep(2.1)
        device.wait_until_settled()
        empty_results = [(result["status"], result["is_complete"]) for result in device.list_results("all_tickets", start_index) if not result["rows"]]
        require_promise(not empty_results, f"move {move_number} emptied a list of 60 rows; (status, is_complete) was {empty_results}")


run_reproducer(check)
