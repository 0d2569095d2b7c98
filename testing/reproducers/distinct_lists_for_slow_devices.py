"""Slow devices that download distinct large lists delay no other device, and each gets its whole list.

12 devices on links of 20 kB/s each open a list of 20 MB, which is more than a node keeps in memory for transfers. Another
device meanwhile gets five of them, which is more than one checkpoint has. Then the links recover.

Control: all links are fast.
"""

from harness import Proxy, require_promise, run_reproducer, wait_until
from stress_support import count_current_results, poll_until
from transfer_support import DEVICE_COUNT, QUERIES, SCHEMA, ProxiedDevice

OTHER_LIST_COUNT, TIMEOUT_S = 5, 120


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    node = cluster.start_node(partition_count=2)
    # Without the public URL, each device stays on its own link.
    node.proxy.close()
    slow_proxy, fast_proxy = (Proxy(cluster.stack, node.proxy.target_port) for _ in range(2))
    slow_proxy.downstream_bytes_per_s = 20_000 if has_trigger else None
    devices = [ProxiedDevice(cluster, slow_proxy, f"user{index}") for index in range(DEVICE_COUNT)]
    for index, device in enumerate(devices):
        device.subscribe("manuals", start_id=index)
    if has_trigger:
        require_promise(poll_until(lambda: any(node.directory.glob("cache/transfers/*")), TIMEOUT_S), "no transfer is kept in a file")
    other = ProxiedDevice(cluster, fast_proxy, "other")
    other.set_online(False)
    for index in range(OTHER_LIST_COUNT):
        other.subscribe("manuals", start_id=index)
    other.set_online(True)
    wait_until(lambda: count_current_results(other, "manuals") == OTHER_LIST_COUNT, "the other device's lists are current", TIMEOUT_S)
    slow_proxy.downstream_bytes_per_s = None
    for device in devices:
        device.wait_until_settled(timeout_s=TIMEOUT_S)
    wait_until(lambda: not any(node.directory.glob("cache/transfers/*")), "the node has deleted the files")


run_reproducer(check)
