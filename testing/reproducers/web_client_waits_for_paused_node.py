"""LNK1, P4: a page that loads while its best node is paused connects to the other node.

One reverse proxy serves both nodes. A browser makes one WebSocket handshake at a time per address, so the attempt on the
other node waits behind the first one. Control: the page stays open, and leaves the node because its connection is silent.
"""

import signal
import socket

import clients_support
from clients_support import poll_until
from harness import (
    SETTLE_TIMEOUT_S,
    TICKET_MUTATIONS,
    TICKET_QUERIES,
    TICKET_SCHEMA,
    Node,
    Proxy,
    require_promise,
    run_reproducer,
)


class ReverseProxy(Proxy):
    """Forwards a request for `/INDEX` to that node."""

    def __init__(self, cluster):
        super().__init__(cluster.stack, None)
        self.nodes = cluster.nodes

    def serve_connection(self, client):
        if prefix := client.recv(len("GET /0"), socket.MSG_PEEK | socket.MSG_WAITALL):
            self.nodes[int(prefix[-1:])].proxy.serve_connection(client)


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA)
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    proxy = ReverseProxy(cluster)
    for index in range(2):
        node, url = Node(cluster, cluster.database.url, {}), f"ws://127.0.0.1:{proxy.port}/{index}"
        config_path = node.directory / "muster.toml"
        config_path.write_text(config_path.read_text().replace(node.url, url))
        node.url = url
        cluster.nodes.append(node)
    best_node, other_node = cluster.nodes
    best_node.start()
    tab = clients_support.Browser(cluster).open_client("next_tickets")
    if has_trigger:
        tab.load_page()
    other_node.start()
    best_node.process.send_signal(signal.SIGSTOP)
    if has_trigger:
        tab.open_client()
    assert "mutationId" in tab.run_mutation("rename_ticket", id=1, title="edited")
    is_applied = poll_until(lambda: cluster.run_sql("SELECT title FROM tickets WHERE id = 1") == "edited", SETTLE_TIMEOUT_S)
    require_promise(is_applied, f"the write is not applied after {SETTLE_TIMEOUT_S} s: {tab.get_status()}")


run_reproducer(check)
