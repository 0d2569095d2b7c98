"""When a downloaded catalog changes a subscribed query of a table into a derived query with
other columns, the result has the new values under the new column names.

Control: the new version has the same new columns, and still reads the table.
"""


from harness import BrokenPromise, run_reproducer, wait_until
from offline_support import MUTATIONS, SCHEMA, deploy_queries, format_result

PARENT = {"my_jobs": "SELECT id, title, priority, minutes FROM jobs WHERE owner_id = :auth_owner_id ORDER BY id"}
OLD_SQL = "SELECT id, minutes FROM jobs WHERE owner_id = :auth_owner_id AND id = :id"
TRIGGER_SQL = "SELECT id, priority, minutes FROM my_jobs WHERE id = :id"
CONTROL_SQL = "SELECT id, priority, minutes FROM jobs WHERE owner_id = :auth_owner_id AND id = :id"


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {**PARENT, "job_detail": OLD_SQL}, MUTATIONS)
    device = cluster.open_device("my_jobs")
    device.subscribe("job_detail", id=2)
    device.wait_until_settled()
    device.set_online(False)
    deploy_queries(cluster, {**PARENT, "job_detail": TRIGGER_SQL if has_trigger else CONTROL_SQL})
    cluster.wait_for_nodes()
    device.set_online(True)
    expected_rows = [{"id": 2, "priority": 2, "minutes": 20}]
    try:
        wait_until(lambda: device.get_rows("job_detail") == expected_rows, f"expected {expected_rows}")
    except AssertionError as error:
        raise BrokenPromise(f"{error}, got {format_result(device.last_results['job_detail'])}") from error


run_reproducer(check)
