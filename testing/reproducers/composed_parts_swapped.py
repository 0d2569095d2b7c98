"""After an application update that reorders the subqueries of a composed query, an offline
device shows each count under its own column's name.

Control: the update keeps the order of the subqueries.
"""

from harness import require_promise, run_reproducer
from offline_support import MUTATIONS, SCHEMA, format_result, open_bundled_device, update_application

COUNT = "(SELECT count(*) FROM jobs WHERE owner_id = :auth_owner_id AND status = '{0}') AS {0}_count"


def create_queries(*statuses):
    return {"job_counts": "-- inputs: jobs\nSELECT " + ", ".join(map(COUNT.format, statuses))}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, create_queries("assigned", "closed"), MUTATIONS)
    device = open_bundled_device(cluster, "job_counts")
    expected_rows = [{"assigned_count": 4, "closed_count": 1}]
    assert device.get_rows("job_counts") == expected_rows
    statuses = ("closed", "assigned") if has_trigger else ("assigned", "closed")
    update_application(cluster, device, create_queries(*statuses))
    result = device.last_results["job_counts"]
    require_promise(result["rows"] == expected_rows, f"expected {expected_rows}, got {format_result(result)}")


run_reproducer(check)
