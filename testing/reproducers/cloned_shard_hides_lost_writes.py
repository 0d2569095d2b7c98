"""A shard's restore reports a moved device's lost write, also if the other shard began as a copy of it.

`muster shards assign` refuses the copy, and prints the SQL that gives it an id of its own.
Control: the second shard begins as an empty database.
"""

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, Postgres, require_promise, run_reproducer
from operator_support import ShardSet, create_base_backup, list_rejection_codes, restore_base_backup, wait_for_verdicts


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, TICKET_SCHEMA, TICKET_QUERIES, TICKET_MUTATIONS)
    first_shard, second_shard = shard_set.add_shard(), shard_set.add_shard()
    if has_trigger:
        second_shard.database.stop()
        second_shard.database = Postgres(cluster.stack, create_base_backup(first_shard, "copy"), port=second_shard.database.port)
        second_shard.database.start()
        second_shard.deploy_application()
    try:
        shard_set.run_command("assign", 1, 0)
    except AssertionError as error:
        assert has_trigger and "same id" in str(error), error
        second_shard.run_sql(str(error).split("run this on it: ")[1])
        shard_set.run_command("assign", 1, 0)
    shard_set.run_command("assign", 2, 1)
    shard_set.restart_nodes()
    device = first_shard.open_device("all_tickets", token=shard_set.create_token(owner_id=1, region_id=1))
    backup_directory = create_base_backup(first_shard)
    device.run_mutation("rename_ticket", id=1, title="confirmed")
    device.wait_until_settled()
    device.send_request("set_token", token=shard_set.create_token(owner_id=1, region_id=2))
    device.cluster = second_shard
    device.wait_until_settled()
    restore_base_backup(first_shard, backup_directory)
    wait_for_verdicts(device)
    device.restart()
    wait_for_verdicts(device)
    titles = [shard.run_sql("SELECT title FROM tickets WHERE id = 1") for shard in shard_set.shards]
    require_promise("confirmed" in titles or list_rejection_codes(device), "the confirmed write is neither stored nor reported")


run_reproducer(check)
