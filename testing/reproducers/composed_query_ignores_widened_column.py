"""A composed query is adapted to a wider integer or float column.

Control: the columns are wide from the start, and an unrelated column is added.
"""

import time
from decimal import Decimal

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, minutes int NOT NULL, weight real NOT NULL);
CREATE INDEX ON jobs (owner_id);
INSERT INTO jobs VALUES (1, 1, 1, 0.5), (2, 1, 2, 1.25);
"""
WIDEN_COLUMNS = "ALTER TABLE jobs ALTER minutes TYPE bigint, ALTER weight TYPE double precision;"
OWN_JOBS = "FROM jobs WHERE owner_id = :auth_owner_id"
QUERIES = {
    "mean_minutes": f"-- inputs: jobs\nSELECT sum(minutes) / count(*) AS total {OWN_JOBS}",
    "next_minutes": f"-- inputs: jobs\nSELECT max(minutes) + 1 AS total {OWN_JOBS}",
    "total_weight": f"-- inputs: jobs\nSELECT sum(weight) AS total {OWN_JOBS}",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA + ("" if has_trigger else WIDEN_COLUMNS), QUERIES, {})
    device = cluster.open_device()
    for name in QUERIES:
        device.subscribe(name)
        device.wait_for_status(name, "current")
    cluster.run_sql(WIDEN_COLUMNS if has_trigger else "ALTER TABLE jobs ADD note text")
    cluster.run_sql("UPDATE jobs SET minutes = 5000000000 WHERE id = 2")

    def find_problem(name):
        result, expected = device.last_results[name], device.get_expected_rows(name)[0]["total"]
        if result["status"] != "current" or [Decimal(row["total"]) for row in result["rows"]] != [expected]:
            return f"{name} is {result['status']} ({result.get('message')}) with {result['rows']}; expected {expected}"

    deadline = time.monotonic() + 30
    while (problems := list(filter(None, map(find_problem, QUERIES)))) and time.monotonic() < deadline:
        time.sleep(1)
    require_promise(not problems, " | ".join(problems))


run_reproducer(check)
