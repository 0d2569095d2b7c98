"""A device replaces a WebSocket on which a proxy forwards only the node's bytes.

The device is idle until the stall, and then makes a write. New connections work.

Control: the proxy closes the connection instead.
"""

from harness import SETTLE_TIMEOUT_S, require_promise, run_reproducer
from stress_support import poll_until


def check(cluster, has_trigger):
    proxy = cluster.start().proxy
    device = cluster.open_device("next_tickets")
    # On a busy machine, a silent node can end a connection too, so one success proves nothing.
    for index in range(2):
        if has_trigger:
            proxy.upstream_dropped_sockets.update(proxy.sockets)
        else:
            proxy.cut_connections()
        device.run_mutation("rename_ticket", id=1, title=f"title {index}")
        is_applied = poll_until(lambda: not device.get_status()["pending_write_count"], SETTLE_TIMEOUT_S)
        require_promise(is_applied, f"the write is pending after {SETTLE_TIMEOUT_S} s")


run_reproducer(check)
