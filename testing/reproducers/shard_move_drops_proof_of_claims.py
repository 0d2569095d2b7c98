"""A pending write survives a change of claims that does not change its effect, also after its key has moved.

The device is offline while its role changes from `member` to `lead`.
Control: the key does not move.
"""

from harness import OWN_ROW, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from operator_support import ShardSet

MUTATIONS = {"rename_ticket": f"UPDATE tickets SET title = :title {OWN_ROW} AND CAST(:auth_role AS text) IN ('member', 'lead')"}


def check(cluster, has_trigger):
    def create_token(role):
        return cluster.create_token(1, extra_claims=("--claim", "region_id=1", "--claim", f"role={role}"))

    shard_set = ShardSet(cluster, TICKET_SCHEMA, TICKET_QUERIES, MUTATIONS)
    source, target = shard_set.add_shard(), shard_set.add_shard()
    shard_set.run_command("assign", 1, 0)
    shard_set.restart_nodes()
    device = source.open_device("all_tickets", token=create_token("member"))
    source.wait_for_value("SELECT count(*) FROM muster.claim_sets", 1)
    device.set_online(False)
    device.run_mutation("rename_ticket", id=1, title="renamed")
    if has_trigger:
        # The target has the same rows already.
        shard_set.run_command("fence", 1)
        shard_set.run_command("assign", 1, 1)
        device.cluster = target
    device.restart("--offline")
    device.send_request("set_token", token=create_token("lead"))
    device.set_online(True)
    device.wait_until_settled()
    reasons = [rejection["reason"] for rejection in device.get_rejections()]
    require_promise(not reasons, f"a valid write was rejected: {reasons}")


run_reproducer(check)
