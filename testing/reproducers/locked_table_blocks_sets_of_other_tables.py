"""The set builds of one locked table delay no set of another table.

Devices hold 150 large sets of the table `assets` (`set_row_count = 100` keeps them small). The node restarts, and a
migration locks that table. A device that reconnects with a set of another, unlocked table must settle.

Control: the table is not locked.
"""

import signal
import time

from harness import SETTLE_TIMEOUT_S, require_promise, run_reproducer, wait_until
from stress_support import count_current_results, describe_result, poll_until

DEVICE_COUNT, SETS_PER_DEVICE = 5, 30
SCHEMA = f"""
CREATE TABLE assets (id bigint PRIMARY KEY, owner_id int NOT NULL, site_id int NOT NULL, quantity int NOT NULL);
CREATE INDEX ON assets (owner_id, site_id);
INSERT INTO assets SELECT row_number() OVER (), owner_id, site_id, 0
FROM generate_series(1, {DEVICE_COUNT}) owner_id, generate_series(1, {SETS_PER_DEVICE}) site_id, generate_series(1, 200);
CREATE TABLE parts (id bigint PRIMARY KEY, owner_id int NOT NULL);
INSERT INTO parts SELECT n, 99 FROM generate_series(1, 200) n;
"""
QUERIES = {"site_assets": "SELECT id, quantity FROM assets WHERE owner_id = :auth_owner_id AND site_id = :site_id",
           "parts": "SELECT id FROM parts WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    node = cluster.start_node(partition_count=2, set_row_count=100)
    for owner_id in range(1, DEVICE_COUNT + 1):
        other = cluster.open_device(owner_id=owner_id)
        for site_id in range(1, SETS_PER_DEVICE + 1):
            other.send_request("subscribe", query="site_assets", args={"site_id": site_id})
        wait_until(lambda: count_current_results(other, "site_assets") == SETS_PER_DEVICE, "the sets are current")
    device = cluster.open_device("parts", owner_id=99)
    device.set_online(False)
    node.stop(signal.SIGTERM)
    cluster.run_sql("DELETE FROM parts WHERE id = 1")
    node.proxy.is_downstream_paused = True
    node.start()
    session = cluster.database.open_session()
    session.run_sql("BEGIN; LOCK assets" if has_trigger else "SELECT")
    node.proxy.is_downstream_paused = False
    wait_until(lambda: node.get_metric("muster_sessions") >= DEVICE_COUNT, "the devices have reconnected")
    time.sleep(3)
    device.set_online(True)
    start_time = time.monotonic()
    is_settled = poll_until(lambda: not device.find_difference("parts"), SETTLE_TIMEOUT_S + 10)
    require_promise(is_settled, f"{SETTLE_TIMEOUT_S + 10} s after reconnecting, a set of 200 rows of an unlocked table is "
                    f"{describe_result(device.last_results['parts'])}, and still has a deleted row")
    return f"settled in {time.monotonic() - start_time:.1f} s"


run_reproducer(check)
