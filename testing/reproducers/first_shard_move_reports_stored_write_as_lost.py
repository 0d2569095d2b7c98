"""A restore of a move's source reports no write as lost that the target has.

The write is confirmed before the database is split into shards, and its key then moves.
Control: the split precedes the write.
"""

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from operator_support import ShardSet, create_base_backup, list_rejection_codes, restore_base_backup, wait_for_verdicts


def check(cluster, has_trigger):
    def enable_shards():
        shard_set.run_command("assign", 1, 0)
        shard_set.restart_nodes()

    shard_set = ShardSet(cluster, TICKET_SCHEMA, TICKET_QUERIES, TICKET_MUTATIONS)
    source, target = shard_set.add_shard(), shard_set.add_shard()
    source.nodes[0].start()
    backup_directory = create_base_backup(source)
    if not has_trigger:
        enable_shards()
    device = source.open_device("all_tickets", token=shard_set.create_token(owner_id=1, region_id=1))
    device.run_mutation("add_quantity", id=1, amount=5)
    device.wait_until_settled()
    device.set_online(False)
    if has_trigger:
        enable_shards()

    shard_set.run_command("fence", 1)
    target.run_sql(f"DELETE FROM tickets; COPY tickets FROM STDIN;\n{source.run_sql('COPY tickets TO STDOUT')}\n\\.\n")
    shard_set.run_command("assign", 1, 1)
    source.run_sql("DELETE FROM tickets")
    device.cluster = target
    device.set_online(True)
    wait_for_verdicts(device)

    restore_base_backup(source, backup_directory)
    wait_for_verdicts(device)
    assert target.run_sql("SELECT quantity FROM tickets WHERE id = 1") == "5"
    require_promise(not list_rejection_codes(device), f"the target has a write that is reported as {list_rejection_codes(device)}")


run_reproducer(check)
