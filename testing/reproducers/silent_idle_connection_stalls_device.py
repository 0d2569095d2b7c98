"""P4: a node replaces the pooled connections that a TCP proxy has silently lost.

The node reaches the database through a proxy, which stops forwarding the connections of its fetches and pushes, and leaves
them open. A load balancer does this when a NAT gateway behind it has expired an idle flow, so TCP keepalives still succeed.
New connections and the change stream work. A device then reconnects with a write, and opens a query.

Control: the proxy closes the same connections.
"""

import re
import socket
import time
from contextlib import suppress

from harness import SETTLE_TIMEOUT_S, TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, Proxy, poll_until, require_promise, run_reproducer


def list_pooled_ports(cluster):
    """The client ports of the connections that were opened for a fetch or a push, which alone begin with both timeouts."""
    log = (cluster.database.directory / "server.log").read_text()
    ports = re.findall(r"^127\.0\.0\.1\((\d+)\) LOG: +statement: SET statement_timeout = \d+; .*lock_timeout", log, re.MULTILINE)
    assert len(ports) >= 2, ports
    return set(map(int, ports))


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA, log_statement="all", log_line_prefix="%r ")
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    proxy = Proxy(cluster.stack, cluster.database.port)
    cluster.start_node(cluster.database.url.replace(str(cluster.database.port), str(proxy.port)), partition_count=2)
    device = cluster.open_device("next_tickets")
    device.run_mutation("rename_ticket", id=1, title="first")
    device.wait_until_settled()
    device.set_online(False)
    device.run_mutation("rename_ticket", id=1, title="second")
    ports = list_pooled_ports(cluster)
    for client, server in zip(proxy.sockets[::2], proxy.sockets[1::2]):
        with suppress(OSError):
            if server.getsockname()[1] in ports and has_trigger:
                proxy.upstream_dropped_sockets.add(client)
            elif server.getsockname()[1] in ports:
                client.shutdown(socket.SHUT_RDWR)
    assert bool(proxy.upstream_dropped_sockets) == has_trigger

    start_time = time.monotonic()
    device.set_online(True)
    device.subscribe("all_tickets")
    is_settled = poll_until(lambda: not device.get_status()["pending_write_count"] and not any(map(device.find_difference, device.subscriptions)),
                            SETTLE_TIMEOUT_S)
    statuses = {query: result["status"] for query, result in device.last_results.items()}
    detail = f"with {len(ports)} connections lost, the lists are {statuses} after {time.monotonic() - start_time:.1f} s"
    require_promise(is_settled, detail)
    return detail


run_reproducer(check)
