"""When a sum or a running sum overflows its type, the composed query has the status `error` and keeps its rows.

Control: the sums do not overflow.
"""

from harness import require_promise, run_reproducer, wait_until
from offline_support import MUTATIONS, SCHEMA, format_result

QUERIES = {
    "job_totals": """-- inputs: jobs, part_usage
        SELECT j.id, sum(p.quantity) AS total FROM jobs j LEFT JOIN part_usage p ON p.job_id = j.id
        WHERE j.owner_id = :auth_owner_id GROUP BY j.id ORDER BY j.id""",
    "running_totals": """-- inputs: jobs, part_usage
        SELECT p.id, sum(p.quantity) OVER (ORDER BY p.id) AS total FROM part_usage p JOIN jobs j ON p.job_id = j.id
        WHERE j.owner_id = :auth_owner_id ORDER BY p.id""",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA + "ALTER TABLE part_usage ALTER quantity TYPE float8", QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    expected_ids = {query: device.get_ids(query) for query in QUERIES}
    cluster.run_sql(f"UPDATE part_usage SET quantity = {1e308 if has_trigger else 7} WHERE job_id = 1")
    if has_trigger:
        wait_until(lambda: all(result["status"] == "error" for result in device.last_results.values()), "both queries fail")
    else:
        device.wait_until_settled()
    for query, ids in expected_ids.items():
        require_promise(device.get_ids(query) == ids, f"expected the rows {ids}, got {format_result(device.last_results[query])}")


run_reproducer(check)
