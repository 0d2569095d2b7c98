"""A shard's restore replays or reports the writes of a key that has moved away and back since the backup.

Control: the key does not move.
"""

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from operator_support import ShardSet, create_base_backup, restore_base_backup, wait_for_verdicts


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, TICKET_SCHEMA, TICKET_QUERIES, TICKET_MUTATIONS)
    first_shard = shard_set.add_shard()
    shard_set.add_shard().run_sql("DELETE FROM tickets")
    shard_set.run_command("assign", 1, 0)
    shard_set.restart_nodes()
    device = first_shard.open_device("all_tickets", token=shard_set.create_token(owner_id=1, region_id=1))
    backup_directory = create_base_backup(first_shard)
    for ticket_id, target_index in ((1, 1), (2, 0), (3, None)):
        device.run_mutation("rename_ticket", id=ticket_id, title="confirmed")
        device.wait_until_settled()
        if has_trigger and target_index is not None:
            source, target = shard_set.shards[1 - target_index], shard_set.shards[target_index]
            shard_set.run_command("fence", 1)
            target.run_sql(f"COPY tickets FROM STDIN;\n{source.run_sql('COPY tickets TO STDOUT')}\n\\.\n")
            shard_set.run_command("assign", 1, target_index)
            source.run_sql("DELETE FROM tickets")
            device.cluster = target
    restore_base_backup(first_shard, backup_directory)
    wait_for_verdicts(device)
    stored_ids = set(map(int, first_shard.run_sql("SELECT id FROM tickets WHERE title = 'confirmed'").split()))
    reported_ids = {rejection["args"]["id"] for rejection in device.get_rejections()}
    missing_ids = {1, 2, 3} - stored_ids - reported_ids
    require_promise(not missing_ids, f"the confirmed writes {missing_ids} are neither stored nor reported")


run_reproducer(check)
