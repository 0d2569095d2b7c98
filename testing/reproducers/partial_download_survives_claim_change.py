"""The downloaded part of a large set leaves the store after a node accepts a token of another tenant.

The device goes offline during the set's first download. The old tenant's values are incompressible, so they can be
found in the store's files. Control: the download is complete before the claim changes.
"""

import hashlib

from access_support import create_token, fetch_result, is_true_within, read_store_bytes, start_device
from harness import require_promise, run_reproducer, wait_until

ROW_COUNT = 20000
SCHEMA = f"""
CREATE TABLE parts (id int PRIMARY KEY, tenant_id int NOT NULL, content bytea NOT NULL);
INSERT INTO parts SELECT n, CASE WHEN n <= {ROW_COUNT} THEN 1 ELSE 2 END,
    (SELECT string_agg(sha512((n || ' ' || k)::bytea), '' ORDER BY k) FROM generate_series(1, 8) k)
FROM generate_series(1, {ROW_COUNT} + 5) n;
"""
QUERIES = {"all_parts": "SELECT id, content FROM parts WHERE tenant_id = :auth_tenant_id ORDER BY id"}
SAMPLES = [hashlib.sha512(f"{row_id} 1".encode()).digest()[:16] for row_id in range(1, ROW_COUNT, 100)]


def count_stored_samples(device):
    content = read_store_bytes(device)
    return sum(sample in content for sample in SAMPLES)


def check(cluster, has_trigger):
    node = cluster.start(SCHEMA, QUERIES, {})
    node.proxy.downstream_bytes_per_s = 2_000_000
    device = start_device(cluster, "user1", options=("--result-row-count-max", 10), tenant_id=1)
    if has_trigger:
        device.subscribe("all_parts")
        wait_until(lambda: any(event["event"] == "download" and event["stored_row_count"] > 3000 for event in device.events),
                   "3,000 rows are stored")
    else:
        fetch_result(device, "all_parts")
    device.set_online(False)
    initial_count = count_stored_samples(device)
    assert initial_count > 0, "the store contains no sample before the change"
    device.send_request("set_token", token=create_token(cluster, "user1", tenant_id=2))
    device.set_online(True)
    wait_until(lambda: device.last_results["all_parts"]["status"] == "current" and device.last_results["all_parts"]["row_count"] == 5,
               "the device has the rows of tenant 2")
    require_promise(is_true_within(lambda: count_stored_samples(device) == 0, 30),
                    f"after 30 s the store has {count_stored_samples(device)} of the {initial_count} sampled rows of tenant 1")


run_reproducer(check)
