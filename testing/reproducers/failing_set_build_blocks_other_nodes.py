"""A node that cannot store a large set does not keep the healthy nodes from building it.

The first node cannot write files (a file size limit stands for a full disk), so its build of a set fails and its
devices retry. A device of the second, healthy node must get the set.

Control: no device asks the first node for the set.
"""

import subprocess
import time

from harness import Device, Node, require_promise, run_reproducer, start_process, wait_until
from stress_support import describe_result, poll_until

SCHEMA = """
CREATE TABLE assets (id bigint PRIMARY KEY, owner_id int NOT NULL, name text NOT NULL);
INSERT INTO assets SELECT n, 1, 'asset' FROM generate_series(1, 12000) n;
"""
QUERIES = {"assets": "SELECT id, name FROM assets WHERE owner_id = :auth_owner_id"}


def start_full_node(cluster):
    """Starts a node on which every write to a regular file fails."""
    node = Node(cluster, cluster.database.url, {"partition_count": 2, "warm_views": False})
    node.log_path.touch()
    node.process = start_process(cluster.stack, "sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec muster serve --config "$0"',
                                 node.directory / "muster.toml", stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_until(node.is_ready, "the full node is ready")
    return node


class PinnedDevice(Device):
    """A device that has only the URL of `node`."""

    def __init__(self, cluster, node, subject):
        super().__init__(cluster, 1, cluster.create_token(1, subject))
        self.url = f"ws://127.0.0.1:{node.proxy.target_port}"
        self.start()

    def get_command(self):
        return ["muster", "device", "--store", self.store_path, "--url", self.url, "--token", self.token,
                "--result-row-count-max", "100"]


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    full_node = start_full_node(cluster)
    healthy_node = cluster.start_node(partition_count=2, warm_views=False)
    # Without the public URLs, each device stays on the node that it was given.
    full_node.proxy.close()
    healthy_node.proxy.close()
    devices = [PinnedDevice(cluster, full_node, f"user{index}") for index in range(6)]
    for device in devices if has_trigger else []:
        device.subscribe("assets")
        poll_until(lambda: device.last_results["assets"]["status"] != "loading", 5)
    device = PinnedDevice(cluster, healthy_node, "healthy")
    device.subscribe("assets")
    start_time = time.monotonic()
    is_current = poll_until(lambda: device.last_results["assets"]["status"] == "current", 45)
    require_promise(is_current, f"after 45 s on the healthy node ({device.get_status()['connection']}), a set of 12,000 rows is "
                    f"{describe_result(device.last_results['assets'])}; on the full node it is "
                    f"{has_trigger and describe_result(devices[0].last_results['assets'])}")
    return f"current after {time.monotonic() - start_time:.1f} s"


run_reproducer(check)
