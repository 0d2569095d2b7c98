"""A node reads a large set from its table if the object store is too slow for the snapshot's parts.

The store sends 20 kB/s, so the index arrives within the node's timeout, and no part does.

Control: the store is so slow that the index times out too.
"""

import shutil
import time

from clients_support import poll_until
from harness import require_promise, run_reproducer
from object_store_support import ObjectStore

SCHEMA = """
CREATE TABLE assets (id int PRIMARY KEY, owner_id int NOT NULL, tag text NOT NULL);
INSERT INTO assets SELECT n, 1, md5(n::text) FROM generate_series(1, 20000) n"""
QUERIES = {"my_assets": "SELECT id, tag FROM assets WHERE owner_id = :auth_owner_id ORDER BY id"}
TIMEOUT_S = 120


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    store = ObjectStore(cluster)
    node = store.start_node()
    cluster.open_device("my_assets").stop()
    cluster.wait_for_value("SELECT sum(byte_count) > 0 FROM muster.set_snapshots", "t")
    node.stop()
    shutil.rmtree(node.directory / "cache")
    bytes_per_s = 20_000 if has_trigger else 1
    store.find_fault = lambda _, key: time.sleep(len(store.objects.get(key, b"")) / bytes_per_s)
    node.start()
    device = cluster.open_device()
    device.subscribe("my_assets")
    is_current = poll_until(lambda: device.last_results["my_assets"]["status"] == "current", TIMEOUT_S)
    require_promise(is_current, f"after {TIMEOUT_S} s, the set is {device.last_results['my_assets']['status']}; expected current")
    device.wait_until_settled()


run_reproducer(check)
