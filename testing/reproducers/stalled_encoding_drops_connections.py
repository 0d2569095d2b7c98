"""While a stalled disk holds up the encoding of large lists, their connections stay open and other devices sync. It needs `cc`.

The node has two threads for its connections, and the stall outlasts the 15 s after which each device sends a heartbeat.

Control: the disk does not stall.
"""

import os
import time
from unittest.mock import patch

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, Proxy, require_promise, run_command, run_reproducer, wait_until
from stress_support import poll_until
from transfer_support import DEVICE_COUNT, QUERIES, SCHEMA, ProxiedDevice

KEEPALIVE_COUNT, TIMEOUT_S = 10, 120
MKDIR_LIBRARY = """
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int mkdir(const char *path, mode_t mode) {
    while (strstr(path, "/transfers") && access(FAULT_PATH, F_OK) == 0) mkdirat(AT_FDCWD, FAULT_PATH ".reached", 0700), sleep(1);
    return mkdirat(AT_FDCWD, path, mode);
}
"""


def count_keepalives(proxy):
    """Counts the separate seconds in which the node sends bytes, until the device opens another connection."""
    socket_count = len(proxy.sockets)
    for count in range(KEEPALIVE_COUNT):
        time.sleep(1)
        byte_count = proxy.downstream_byte_count
        if not poll_until(lambda start=byte_count: proxy.downstream_byte_count > start, 30) or len(proxy.sockets) > socket_count:
            return count
    return KEEPALIVE_COUNT


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA + TICKET_SCHEMA)
    cluster.deploy_application(QUERIES | TICKET_QUERIES, TICKET_MUTATIONS)
    library_path, fault_path = cluster.directory / "mkdir.so", cluster.directory / "fault"
    run_command("cc", "-shared", "-fPIC", f'-DFAULT_PATH="{fault_path}"', "-x", "c", "-", "-o", library_path, input=MKDIR_LIBRARY)
    with patch.dict(os.environ, LD_PRELOAD=str(library_path), TOKIO_WORKER_THREADS="2"):
        node = cluster.start_node(partition_count=2)
    # Without the public URL, each device stays on its own link.
    node.proxy.close()
    slow_proxy, waiting_proxy, other_proxy = (Proxy(cluster.stack, node.proxy.target_port) for _ in range(3))
    slow_proxy.downstream_bytes_per_s = 20_000
    if has_trigger:
        fault_path.touch()
    for index in range(DEVICE_COUNT):
        ProxiedDevice(cluster, slow_proxy, f"user{index}").subscribe("manuals", start_id=index)
    wait_until(lambda: fault_path.with_suffix(".reached").exists() or (node.directory / "cache/transfers").exists(), "a transfer needs a file", TIMEOUT_S)
    waiting = ProxiedDevice(cluster, waiting_proxy, "waiting")
    waiting.subscribe("manuals", start_id=DEVICE_COUNT)
    require_promise(poll_until(lambda: count_keepalives(waiting_proxy) == KEEPALIVE_COUNT, TIMEOUT_S),
                    f"none of the device's {len(waiting_proxy.sockets) // 2} connections got {KEEPALIVE_COUNT} keepalives")
    other = ProxiedDevice(cluster, other_proxy, "other")
    other.subscribe("next_tickets")
    require_promise(poll_until(lambda: not other.find_difference("next_tickets"), TIMEOUT_S), "another device's small list does not become current")
    fault_path.unlink(missing_ok=True)
    waiting.wait_until_settled(timeout_s=TIMEOUT_S)


run_reproducer(check)
