"""A node keeps offering its replication slot after its relay could not accept a connection.

The first node has no free file descriptor while the second one subscribes.

Control: the first node keeps its open file limit.
"""

import resource

from harness import require_promise, run_reproducer, wait_until
from stress_support import poll_until

TIMEOUT_S = 180


def check(cluster, has_trigger):
    node = cluster.start()
    device = cluster.open_device("all_tickets")
    cluster.wait_for_value("SELECT count(*) FROM muster.live_relays", 1)
    limits = resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE)
    if has_trigger:
        resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    cluster.start_node()
    if has_trigger:
        wait_until(lambda: "the relay cannot accept" in node.log_path.read_text(), "an accept has failed", TIMEOUT_S)
    resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE, limits)
    is_shared = poll_until(lambda: cluster.run_sql("SELECT count(*) FROM pg_replication_slots WHERE active") == "1", TIMEOUT_S)
    require_promise(is_shared, "the second node still reads a slot of its own")
    cluster.run_sql("DELETE FROM tickets WHERE id = 1")
    device.wait_until_settled(timeout_s=TIMEOUT_S)


run_reproducer(check)
