"""A pending edit keeps its position in a top-3 list when its column is widened from integer to numeric.

A row lock keeps the write pending for some seconds after the reconnect.

Control: the column is numeric from the start.
"""


from harness import require_promise, run_reproducer
from offline_support import MUTATIONS, SCHEMA, format_result, wait_until_current

QUERIES = {"shortest_jobs": "SELECT id, minutes FROM jobs WHERE owner_id = :auth_owner_id ORDER BY minutes, id LIMIT 3"}
WIDEN_COLUMN = "ALTER TABLE jobs ALTER minutes TYPE numeric(8, 1);"


def check(cluster, has_trigger):
    cluster.start(SCHEMA + ("" if has_trigger else WIDEN_COLUMN), QUERIES, MUTATIONS)
    device = cluster.open_device()
    device.subscribe("shortest_jobs")
    wait_until_current(device)
    device.set_online(False)
    device.run_mutation("set_minutes", id=5, minutes=15)
    assert device.get_ids("shortest_jobs") == [1, 5, 2]
    start_index = len(device.events)
    if has_trigger:
        cluster.run_sql(WIDEN_COLUMN)
        cluster.deploy_application()
    cluster.wait_for_nodes()
    session = cluster.database.open_session()
    session.run_sql("BEGIN; SELECT FROM jobs WHERE id = 5 FOR UPDATE")
    device.set_online(True)
    device.wait_until_blocked()
    device.wait_for_commits()
    session.run_sql("COMMIT")
    wait_until_current(device)
    for result in device.list_results("shortest_jobs", start_index):
        require_promise([row["id"] for row in result["rows"]] == [1, 5, 2],
                        f"expected the ids [1, 5, 2] throughout, got {device.list_shown_ids('shortest_jobs', start_index)}; "
                        f"the first wrong result has {format_result(result)}")


run_reproducer(check)
