"""A large set may exceed 2,000,000 rows even if a derived query sorts its text under a linguistic collation.

The parent has one table, and no ORDER BY, LIMIT or count. The device does not subscribe to the derived query.
All limits have their defaults.

Control: the derived query sorts with COLLATE "C".
"""

from harness import require_promise, run_reproducer, wait_until

ROW_COUNT = 2_050_000
SCHEMA = f"""
CREATE TABLE assets (id int NOT NULL, owner_id int NOT NULL, model text COLLATE "en-x-icu" NOT NULL);
INSERT INTO assets SELECT n, 1, 'model ' || n % 50 FROM generate_series(1, {ROW_COUNT}) n;
ALTER TABLE assets ADD PRIMARY KEY (id);
ANALYZE assets;
"""


def check(cluster, has_trigger):
    collation = "" if has_trigger else 'COLLATE "C"'
    cluster.start(SCHEMA, {
        "region_assets": "SELECT id, model FROM assets WHERE owner_id = :auth_owner_id",
        "search_assets": f"SELECT id, model FROM region_assets WHERE model LIKE :pattern ORDER BY model {collation}, id LIMIT 20",
    }, {})
    device = cluster.open_device()
    device.subscribe("region_assets")
    wait_until(lambda: device.last_results["region_assets"]["status"] in ("current", "error"), "a result", 100)
    result = device.last_results["region_assets"]
    require_promise(result["status"] == "current" and result["row_count"] == ROW_COUNT,
                    f"region_assets is {result['status']} with {result['row_count']} of {ROW_COUNT} rows: {result.get('message')}")


run_reproducer(check)
