"""A node that has followed a copy for testing, with no device, stops the original shard when it returns with its data directory.

Control: it only restarts.
"""

from declaration_before_cutover_holds_shard import move_node, require_service, start_with_copy
from harness import run_reproducer


def check(cluster, has_trigger):
    proxy, device, copy = start_with_copy(cluster)
    original = cluster.database
    if has_trigger:
        move_node(cluster, proxy, copy)
    move_node(cluster, proxy, original)
    require_service(device)


run_reproducer(check)
