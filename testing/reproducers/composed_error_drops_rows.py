"""When an expression of a composed query fails for one row, the result has the status `error`
and keeps its rows.

Control: the same division by zero occurs in an ordinary query, which keeps its rows.
"""

from harness import require_promise, run_reproducer
from offline_support import MUTATIONS, SCHEMA, format_result

COMPOSED = """-- inputs: jobs, part_usage
SELECT j.id, j.title, 60 * sum(p.quantity) / j.minutes AS hourly_rate FROM jobs j LEFT JOIN part_usage p ON p.job_id = j.id
WHERE j.owner_id = :auth_owner_id GROUP BY j.id ORDER BY j.id"""
ORDINARY = "SELECT id, title, 60 * priority / minutes AS hourly_rate FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {"job_rates": COMPOSED if has_trigger else ORDINARY}, MUTATIONS)
    device = cluster.open_device("job_rates")
    cluster.run_sql("UPDATE jobs SET minutes = 0 WHERE id = 2")
    device.wait_for_status("job_rates", "error")
    result = device.last_results["job_rates"]
    require_promise(device.get_ids("job_rates") == [1, 2, 3, 4, 5], f"expected the last 5 rows, got {format_result(result)}")


run_reproducer(check)
