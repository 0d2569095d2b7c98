"""`muster reject` ends an offline device's wait on one of the shards after its key has moved.

Control: the key does not move.
"""

from contextlib import suppress

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from operator_support import ShardSet, list_rejection_codes, run_muster

SCHEMA = TICKET_SCHEMA + """
CREATE FUNCTION raise_wait() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE SQLSTATE '55006'; END $$;
CREATE TRIGGER block_note BEFORE UPDATE OF note ON tickets FOR EACH ROW EXECUTE FUNCTION raise_wait();
"""


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, SCHEMA, TICKET_QUERIES, TICKET_MUTATIONS)
    source, target = shard_set.add_shard(), shard_set.add_shard()
    shard_set.run_command("assign", 1, 0)
    shard_set.restart_nodes()
    device = source.open_device("all_tickets", token=shard_set.create_token(owner_id=1, region_id=1))
    device.run_mutation("set_note", id=1, note="blocked")
    source.wait_for_value("SELECT count(*) FROM muster.waiting_writes", 1)
    device.set_online(False)
    write_id = source.run_sql("SELECT stream_id || ':' || sequence FROM muster.waiting_writes")
    if has_trigger:
        # The target has the same rows already.
        shard_set.run_command("fence", 1)
        shard_set.run_command("assign", 1, 1)
        device.cluster = target
    is_rejected = False
    for shard in shard_set.shards:
        with suppress(AssertionError):
            run_muster(shard, "reject", "--subject", "user1", "--write", write_id)
            is_rejected = True
    require_promise(is_rejected, "muster reject fails on every shard")
    device.set_online(True)
    device.wait_until_settled()
    assert list_rejection_codes(device) == [("set_note", "rejected_by_operator")]


run_reproducer(check)
