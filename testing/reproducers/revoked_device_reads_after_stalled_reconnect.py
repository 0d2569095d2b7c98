"""Regression test: a subject that is revoked while its reconnect waits for a stalled encoding receives rows from after the revocation. It needs `cc`.

Control: the disk does not stall.
"""

import os
import time
from unittest.mock import patch

from harness import TICKET_QUERIES, TICKET_SCHEMA, Proxy, require_promise, run_command, run_reproducer, wait_until
from operator_support import run_muster
from stress_support import poll_until
from transfer_support import DEVICE_COUNT, QUERIES, SCHEMA, ProxiedDevice

MKDIR_LIBRARY = """
#include <fcntl.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int mkdir(const char *path, mode_t mode) {
    while (strstr(path, "/transfers") && access(FAULT_PATH, F_OK) == 0) mkdirat(AT_FDCWD, FAULT_PATH ".reached", 0700), usleep(10000);
    return mkdirat(AT_FDCWD, path, mode);
}
"""
REVOCATION_DELAY_S = 12


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA + TICKET_SCHEMA)
    cluster.deploy_application(QUERIES | TICKET_QUERIES, {})
    library_path, fault_path = cluster.directory / "mkdir.so", cluster.directory / "fault"
    run_command("cc", "-shared", "-fPIC", f'-DFAULT_PATH="{fault_path}"', "-x", "c", "-", "-o", library_path, input=MKDIR_LIBRARY)
    with patch.dict(os.environ, LD_PRELOAD=str(library_path)):
        node = cluster.start_node(partition_count=2)
    node.proxy.close()
    slow_proxy, fast_proxy = (Proxy(cluster.stack, node.proxy.target_port) for _ in range(2))
    slow_proxy.downstream_bytes_per_s = 20_000
    if has_trigger:
        fault_path.touch()
    devices = [ProxiedDevice(cluster, slow_proxy, f"user{index}") for index in range(DEVICE_COUNT)]
    for index, device in enumerate(devices):
        device.subscribe("manuals", start_id=index)
    wait_until(lambda: fault_path.with_suffix(".reached").exists() or (node.directory / "cache/transfers").exists(), "a transfer needs a file", 120)
    # Each device changes its network, so the node sees no end of the old connection.
    half_open_sockets = [own.dup() for own in slow_proxy.sockets[1::2] if own.fileno() >= 0]
    with patch("socket.socket.shutdown"):
        for device in devices:
            device.url, device.subscriptions = f"ws://127.0.0.1:{fast_proxy.port}", {"next_tickets": {}}
            device.restart("--offline")
            device.set_online(True)
        poll_until(lambda: all(not own.find_difference("next_tickets") for own in devices), 2)
        for index in range(DEVICE_COUNT):
            run_muster(cluster, "revoke", "--subject", f"user{index}")
        time.sleep(REVOCATION_DELAY_S)
        cluster.run_sql("UPDATE tickets SET title = 'secret'")
        fault_path.unlink(missing_ok=True)
        has_leaked = poll_until(lambda: any("secret" in str(own.list_results("next_tickets")) for own in devices), 5)
    for own in half_open_sockets:
        own.close()
    require_promise(not has_leaked, f"a device received rows that were written {REVOCATION_DELAY_S} s after its revocation")


run_reproducer(check)
