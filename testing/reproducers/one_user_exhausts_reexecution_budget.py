"""QU11, P4: one user opens three reports that reach the time limit. Another user's quick re-executed query follows a change within 30 s.

Control: the first user opens no report.
"""

import time

from harness import run_reproducer, wait_until
from limits_finds_support import ITEM_QUERIES, ITEM_SCHEMA, require_median_settles
from stress_support import get_latest_results

REPORT_COUNT = 3
SCHEMA = ITEM_SCHEMA + "INSERT INTO items SELECT n, 1, n % 7, n FROM generate_series(1001, 60000) n; ANALYZE items;"
QUERIES = ITEM_QUERIES | {
    "report": """SELECT count(*) AS pair_count FROM items AS a JOIN items AS b ON a.amount < b.amount
                 WHERE a.owner_id = :auth_owner_id AND b.owner_id = :auth_owner_id AND a.kind <> :kind""",
}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA, max_parallel_workers_per_gather=0)
    cluster.deploy_application(QUERIES, {})
    cluster.start_node()
    observer, device = cluster.open_device("first_items", "median", owner_id=2), cluster.open_device(owner_id=1)
    if has_trigger:
        for kind in range(REPORT_COUNT):
            device.send_request("subscribe", query="report", args={"kind": kind})
        wait_until(lambda: any(result["status"] == "error" for result in get_latest_results(device, "report").values()), "a report fails")
        # The last run ends within one more time limit.
        time.sleep(6)
    device.stop()
    return require_median_settles(cluster, observer)


run_reproducer(check)
