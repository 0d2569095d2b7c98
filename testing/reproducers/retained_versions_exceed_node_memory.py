"""LIM-4, LIM-9: a node's memory stays within the sizing formula while devices of a shared list go offline.

A team of 30 devices has shown one list of the 50 newest reports, with 600 kB each. The list's rows are replaced
again and again, and between two replacements one device connects, syncs and goes offline.

The node keeps the last version of each disconnected device. `VersionStore` (views/src/version_store.rs) must count the rows that
only such a version has, so that `view_memory_mb` evicts them.

Control: the list's rows stay the same.
"""

import signal

from harness import Device, require_promise, run_reproducer, wait_until
from stress_support import get_peak_memory_mb

TEAM_DEVICE_COUNT, ROUND_COUNT = 30, 60
LIMITS = {"view_memory_mb": 128, "set_memory_mb": 16, "push_memory_mb": 16}
MEMORY_MB_MAX = (LIMITS["view_memory_mb"] + LIMITS["set_memory_mb"] + 1.5 * LIMITS["push_memory_mb"] + 1) * 4 / 3 + 1024
SCHEMA = """
CREATE TABLE reports (id int PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL);
INSERT INTO reports SELECT n, 1, '' FROM generate_series(1, 50) n;
"""
QUERIES = {"newest_reports": "SELECT id, body FROM reports WHERE owner_id = :auth_owner_id ORDER BY id DESC LIMIT 50"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA, default_toast_compression="lz4")
    cluster.deploy_application(QUERIES, {})
    node = cluster.start_node(has_proxy=False, partition_count=1, **LIMITS)
    token = cluster.create_token(1)
    for device in [cluster.open_device("newest_reports", token=token) for _ in range(TEAM_DEVICE_COUNT)]:
        device.stop(signal.SIGTERM)
    for number in range(ROUND_COUNT):
        if has_trigger or number == 0:
            cluster.run_sql(f"UPDATE reports SET body = repeat(md5(id || '/{number}'), 600000 / 32)")
        device = Device(cluster, 1, token)
        device.start()
        # A preload prints no rows.
        device.send_request("subscribe", query="newest_reports", args={}, is_preload=True)
        wait_until(lambda: device.get_status()["is_synced"], "the device has the list")
        device.stop()
        for path in cluster.directory.glob(f"{device.store_path.name}*"):
            path.unlink()
        peak_mb = get_peak_memory_mb(node.process)
        require_promise(peak_mb <= MEMORY_MB_MAX, f"after {number + 1} devices went offline, the node has {peak_mb} MB, above the formula's {MEMORY_MB_MAX:.0f} MB; "
                                                  f"its view metric says {read_view_memory_mb(node)} MB")
    return f"with {peak_mb} MB"


def read_view_memory_mb(node):
    lines = node.read_admin_path("metrics").splitlines()
    return round(sum(float(line.split()[-1]) for line in lines if line.startswith("muster_view_memory_bytes")) / 2**20)


run_reproducer(check)
