"""A single-table query without LIMIT that compares a column with `now()` never becomes a large set.

With the default limits it fails at 64 MB, as if it had a join.

Control: the same rows are selected by a comparison with a constant.
"""

from harness import require_promise, run_reproducer, wait_until

ROW_COUNT = 150_000
SCHEMA = f"""
CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL, closed_at timestamptz NOT NULL, report text NOT NULL);
INSERT INTO visits SELECT n, 1, now() - n * interval '1 second', repeat(md5(n::text), 16) FROM generate_series(1, {ROW_COUNT}) n;
ANALYZE visits;
"""


def check(cluster, has_trigger):
    start = "now() - interval '90 days'" if has_trigger else "timestamptz '2000-01-01 00:00:00+00'"
    sql = f"SELECT id, closed_at, report FROM visits WHERE owner_id = :auth_owner_id AND closed_at > {start}"
    cluster.start(SCHEMA, {"recent_visits": sql}, {})
    device = cluster.open_device()
    device.subscribe("recent_visits")
    wait_until(lambda: device.last_results["recent_visits"]["status"] in ("current", "error"), "a result", 90)
    result = device.last_results["recent_visits"]
    require_promise(result["status"] == "current" and result["row_count"] == ROW_COUNT,
                    f"recent_visits is {result['status']} with {result['row_count']} of {ROW_COUNT} rows: {result.get('message')}")


run_reproducer(check, known_failure="recent_visits is")
