"""A node closes the files of unused large sets, so new sets load under an open file limit.

The node has a limit of 400 files, and users open and close 450 sets, one at a time. `set_row_count = 5` only keeps the
data small.

Control: the limit is 4,000 files.
"""

import os
import resource
import time

from harness import Device, require_promise, run_reproducer

SET_COUNT = 450
SCHEMA = f"""
CREATE TABLE assets (id int PRIMARY KEY, owner_id int NOT NULL, site_id int NOT NULL);
CREATE INDEX ON assets (owner_id, site_id);
INSERT INTO assets SELECT n, 1, n / 10 FROM generate_series(0, {SET_COUNT * 10 + 9}) n;
"""
QUERIES = {"site_assets": "SELECT id FROM assets WHERE owner_id = :auth_owner_id AND site_id = :site_id ORDER BY id"}


def wait_for_outcome(device, timeout_s):
    deadline = time.monotonic() + timeout_s
    while device.last_results.get("site_assets", {}).get("status") != "current" and time.monotonic() < deadline:
        time.sleep(0.005)
    return device.last_results.get("site_assets", {})


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    # The node inherits the limit, and reads it when it starts.
    file_count = 400 if has_trigger else 4000
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_count, file_count))
    node = cluster.start_node(has_proxy=False, set_row_count=5)
    device = None
    for site_id in range(SET_COUNT):
        # A subject may open 32 new sets in 10 minutes.
        if site_id % 25 == 0:
            if device:
                device.stop()
            device = Device(cluster, 1, cluster.create_token(1, subject=f"user{site_id}"))
            device.start()
        device.send_request("subscribe", query="site_assets", args={"site_id": site_id})
        result = wait_for_outcome(device, 45)
        open_file_count = len(os.listdir(f"/proc/{node.process.pid}/fd"))
        require_promise(result.get("status") == "current",
                        f"with one device and one subscription, set {site_id + 1} is {result.get('status')} after 45 s ({result.get('message')}); "
                        f"the node has {open_file_count} of {file_count} files open")
        device.send_request("unsubscribe", query="site_assets", args={"site_id": site_id})
        del device.last_results["site_assets"]


run_reproducer(check)
