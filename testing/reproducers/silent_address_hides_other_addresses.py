"""LNK1, P4: a device whose URL has a name with several addresses connects although the first address is silent.

docs/deployment.md allows one name that resolves to all nodes. The first address drops every SYN, as a machine that is off
or a broken IPv6 route does. Control: the first address refuses connections.
"""

import socket
import threading
from contextlib import suppress

from clients_support import poll_until
from harness import SETTLE_TIMEOUT_S, Device, find_free_port, require_promise, run_reproducer


def check(cluster, has_trigger):
    node, port = cluster.start(), find_free_port()
    listener = cluster.stack.enter_context(socket.create_server(("127.0.0.2", port)))

    def accept_connections():
        with suppress(OSError):
            while True:
                threading.Thread(target=node.proxy.serve_connection, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    if has_trigger:
        # The kernel drops the SYNs for a listener whose accept queue is full.
        cluster.stack.enter_context(socket.create_server(("127.0.0.1", port), backlog=0))
        cluster.stack.enter_context(socket.create_connection(("127.0.0.1", port)))
    hosts_path = cluster.directory / "hosts"
    hosts_path.write_text("127.0.0.1 sync.test\n127.0.0.2 sync.test\n")
    device = Device(cluster, 1, cluster.create_token(1))
    device.get_command = lambda: [
        "unshare", "--user", "--map-root-user", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && RESOLV_MULTI=on exec "$@"',
        hosts_path, "muster", "device", "--store", device.store_path, "--url", f"ws://sync.test:{port}", "--token", device.token]
    device.start()
    is_connected = poll_until(lambda: device.get_status()["connection"] == "connected", SETTLE_TIMEOUT_S)
    require_promise(is_connected, f"the device is not connected after {SETTLE_TIMEOUT_S} s: {device.get_status()['last_error']}")


run_reproducer(check)
